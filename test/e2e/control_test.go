package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
)

func (f *fleet) says(args ...string) string {
	f.t.Helper()
	return succeeds(f.t, append(args, f.flags...)...)
}

// machine starts a gateway and both stages on a host.
func (f *fleet) machine(host, zone string) (url string, processes []*daemon) {
	f.t.Helper()
	at := []string{"--host", host, "--zone", zone}
	for _, stage := range []string{"--stage=0", "--stage=1"} {
		d, _ := f.node("stage", append(at, stage)...)
		processes = append(processes, d)
	}
	gateway, row := f.node("gateway", slices.Concat(at, calm, []string{"--http=127.0.0.1:0", "--standby=always", "--history", f.t.TempDir()})...)
	awaitReady(f.t, row.URL)
	return row.URL, append(processes, gateway)
}

func TestCordonAndDrainOfAHostUnderLoad(t *testing.T) {
	begin(t)
	key := filepath.Join(t.TempDir(), "key")
	succeeds(t, "keygen", key)
	f := newFleet(t, "--key", key)
	alpha, processes := f.machine("alpha", "east")
	beta, _ := f.machine("beta", "west")
	long := open(t, newClient(t, []string{beta}, expectations{}), "outlasts it all", endless)
	traffic := startTraffic(t, newFakeModel(2), []string{alpha, beta}, expectations{handOffs: true})
	hasWork := func(r status.Report) bool {
		return slices.ContainsFunc(r.At(control.Place{Host: "alpha"}), func(p status.Process) bool { return p.Live > 0 })
	}

	f.fails("did you mean host alpha?", "cordon", "--host=alpah")
	f.fails("no gateway answers", "cordon", "--host=alpha", "--tls")
	fails(t, "cannot be reached", "cordon", "--host=alpha", "--directory", f.flags[1])
	if cordons := f.status().Controls.Cordons; len(cordons) > 0 {
		t.Fatalf("commands that failed left %v", cordons)
	}

	wantIn(t, f.says("cordon", "--zone=east"), "zone east has no work\n$")
	f.await("the load that is listed falls", func(r status.Report) bool { return !hasWork(r) })
	traffic.round()
	if hasWork(f.status()) {
		t.Error("the cordoned zone got work")
	}
	wantIn(t, f.says("status"), `2/4 stages, 1/2 gateways.*\ncordoned: zone east\n(?s:.*)gateway/0 +cordoned .* east `)
	f.fails("has the last gateway of fake", "drain", "--host=beta")
	wantIn(t, f.says("uncordon", "--host=alpha"), "zone east is still cordoned")

	f.run("uncordon", "--zone=east")
	f.await("all of the zone has work again", func(r status.Report) bool {
		return !slices.ContainsFunc(r.At(control.Place{Zone: "east"}), func(p status.Process) bool { return p.Live == 0 })
	})

	wantIn(t, f.says("drain", "--host=alpha"), "baton uncordon --host alpha")
	for _, d := range processes {
		d.awaitExit(0)
	}
	traffic.round()
	traffic.finish()
	if !long.Next() || long.Resumes() > 0 {
		t.Errorf("the long stream was resumed %d times, and has the error %v", long.Resumes(), long.Err())
	}
}

func TestAShareReachesAProxyWithinASecondAndOutlastsItsGateway(t *testing.T) {
	begin(t)
	f := newFleet(t)
	old, canary := f.pipeline(1, nil), f.pipeline(2, []string{"--work=21"})
	version := canary[0].Model
	p := startProxy(t, slices.Concat(old, canary), "--share", version+"=0%")
	const conversations = 20
	wantOnCanary := func(want int) {
		t.Helper()
		time.Sleep(time.Second)
		got := 0
		for conversation := range conversations {
			if p.turn("fake", true, conversation, 0).Fingerprint == version {
				got++
			}
		}
		if got != want {
			t.Errorf("the canary took %d conversations, want %d", got, want)
		}
	}
	f.fails(fmt.Sprint("these run: ", min(version, old[0].Model)), "share", "0123456789abcdef=10%")
	wantIn(t, f.says("share", version+"=100%"), "^"+version+"=100%\n$")
	f.fails("add up to 105%", "share", old[0].Model+"=5%")
	wantOnCanary(conversations)

	// The proxy remembers what the dead gateway last said, and must take the newer word.
	must(t, syscall.Kill(canary[0].PID, syscall.SIGKILL))
	f.run("share", "--clear", version)
	wantOnCanary(0)
}

func TestStatusAsksAGatewayWhenNoMemberAnswers(t *testing.T) {
	begin(t)
	f := newFleet(t)
	url, _ := f.machine("alpha", "east")
	address := f.status().Gateways[0].Address
	f.awaitJuries()
	f.member.signal(syscall.SIGKILL)

	// The first remembers the gateway. The second has never seen this directory.
	for _, flags := range [][]string{f.flags, {"--directory", f.flags[1] + "," + f.flags[1], "--gateway", address}} {
		asker := background(t, append([]string{"status"}, flags...)...)
		asker.awaitExit(1)
		wantIn(t, asker.output(), `\? live; 2/2 stages.* 0/\? directory members\nwarning: the directory does not answer gateway/0, which has served without it for \d+s and may for 5h5`)
	}
	_, metrics := get(t, url+"/metrics", "")
	wantIn(t, metrics, `\nbaton_no_directory_left_seconds 21\d{3}\.`)
}
