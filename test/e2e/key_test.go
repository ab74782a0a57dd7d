package e2e

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/transport/tcp"
)

// outOfOrder is part of every refusal for a key that does not fit.
const outOfOrder = "every process must finish a step before any starts the next"

// unit is a command line that an operator restarts with one key file after another.
type unit struct {
	*daemon
	args []string
	web  string // where it takes the operator's token
}

// keyedFleet has three directory members, two replicas of two stages, and two gateways.
type keyedFleet struct {
	observer
	members, stages, gateways []*unit
	// keys are the key files before the change, and after each of its three steps.
	keys           [4]string
	apiKeys, audit string
	memberPorts    []string
	faults         []audit.Fault
}

func newKeyedFleet(t *testing.T, linkFlags ...string) *keyedFleet {
	t.Helper()
	dir := t.TempDir()
	f := &keyedFleet{apiKeys: filepath.Join(dir, "api-keys"), audit: t.TempDir()}
	f.writeKeys(t, dir)
	must(t, os.WriteFile(f.apiKeys, []byte("sk-stays name=stays\nsk-goes name=goes\n"), 0o600))
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	address := func() string {
		port, err := ports.Choose(1)
		must(t, err)
		return fmt.Sprint("127.0.0.1:", port)
	}
	newUnit := func(webFlag string, args ...string) *unit {
		web := address()
		return &unit{args: append(args, webFlag, web), web: "http://" + web}
	}

	var clients, peers []string
	for _, name := range members {
		forClients, forPeers := address(), address()
		clients, peers = append(clients, forClients), append(peers, name+"="+forPeers)
		f.memberPorts = append(f.memberPorts, forClients, forPeers)
	}
	for i, name := range members {
		f.members = append(f.members, newUnit("--metrics", "directory", "--new-cluster", "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen", clients[i], "--peer-listen", strings.TrimPrefix(peers[i], name+"="), "--peers", strings.Join(peers, ",")))
	}
	directory := "--directory=" + strings.Join(clients, ",")
	f.observer = observer{t, []string{directory, "--key", f.keys[1]}}
	node := slices.Concat([]string{directory, "--stages=2", "--audit", f.audit}, modelFlags, linkFlags)
	for i := range 4 {
		// A drain hands on every kept turn, so with the default each restart would take longer than the last.
		stage := []string{"stage", fmt.Sprint("--stage=", i%2), "--keep-turns=2s"}
		f.stages = append(f.stages, newUnit("--metrics", slices.Concat(stage, node)...))
	}
	for range 2 {
		f.gateways = append(f.gateways,
			newUnit("--http", slices.Concat([]string{"gateway", "--history", t.TempDir(), "--api-keys", f.apiKeys}, calm, node)...))
	}
	for _, u := range f.units() {
		f.launch(u, 0)
	}
	for _, u := range f.units() {
		f.awaitServing(u)
	}
	return f
}

func (f *keyedFleet) writeKeys(t *testing.T, dir string) {
	t.Helper()
	for step := range f.keys {
		f.keys[step] = filepath.Join(dir, fmt.Sprint("key-", step))
	}
	generate := func(path string) string {
		succeeds(t, "keygen", path)
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	before, after := generate(f.keys[0]), generate(f.keys[3])
	must(t, os.WriteFile(f.keys[1], []byte(before+"accept "+after), 0o600))
	must(t, os.WriteFile(f.keys[2], []byte(after+"accept "+before), 0o600))
}

func (f *keyedFleet) units() []*unit { return slices.Concat(f.members, f.stages, f.gateways) }

func (f *keyedFleet) launch(u *unit, step int) {
	f.t.Helper()
	u.daemon = background(f.t, slices.Concat(u.args, []string{"--key", f.keys[step]})...)
}

func (f *keyedFleet) awaitServing(u *unit) {
	f.t.Helper()
	probe := "/readyz"
	if slices.Contains(f.gateways, u) {
		probe = "/ready"
	}
	eventually(f.t, func() error { return wantStatus(u.web+probe, "", http.StatusOK) })
	if !slices.Contains(f.members, u) {
		f.awaitRow(u.web+" serving", func(p status.Process) bool { return p.PID == u.cmd.Process.Pid && p.State == status.Serving })
	}
}

func (u *unit) stop() {
	u.t.Helper()
	u.signal(syscall.SIGTERM)
	u.awaitExit(0)
}

// restart takes processes to a step, one at a time.
func (f *keyedFleet) restart(step int, units ...*unit) {
	f.t.Helper()
	for _, u := range units {
		u.stop()
		f.launch(u, step)
		f.awaitServing(u)
	}
}

// wantRefused starts a process at a step that does not fit. It must say why, and then come back at one that does.
func (f *keyedFleet) wantRefused(u *unit, wrong, right int) {
	f.t.Helper()
	u.stop()
	f.launch(u, wrong)
	u.awaitOutput(outOfOrder)
	f.restart(right, u)
}

// wantToken checks how every process answers the operator's token of a step.
func (f *keyedFleet) wantToken(step, code int) {
	f.t.Helper()
	token := strings.TrimSpace(succeeds(f.t, "token", "--key", f.keys[step]))
	for _, u := range f.units() {
		must(f.t, wantStatus(u.web+"/debug/pprof/", token, code))
	}
}

func wantStatus(url, token string, code int) error {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != code {
		return fmt.Errorf("%s: got %s, want %d", url, reply.Status, code)
	}
	return nil
}

// killMidStream kills a gateway under a stream whose API key was revoked, so that the other gateway
// takes the resume only if it accepts the cursor's signature. The gateway comes back at a step.
func (f *keyedFleet) killMidStream(victim *unit, step int) {
	f.t.Helper()
	setAPIKeys := func(text string, code int) {
		must(f.t, os.WriteFile(f.apiKeys, []byte(text), 0o600))
		for _, u := range f.gateways {
			eventually(f.t, func() error { return wantStatus(u.web+"/v1/models", "sk-goes", code) })
		}
	}
	setAPIKeys("sk-stays name=stays\nsk-goes name=goes\n", http.StatusOK)
	c := newClient(f.t, f.urls(), expectations{resumes: true, apiKey: "sk-goes"})
	var stream *client.Stream
	var strays []*client.Stream // they stay open until the victim is the less loaded
	eventually(f.t, func() error {
		stream = open(f.t, c, "across keys", endless)
		if stream.URL() == victim.web {
			return nil
		}
		strays = append(strays, stream)
		return fmt.Errorf("no stream has gone to %s", victim.web)
	})
	for _, stray := range strays {
		stray.Close()
	}
	setAPIKeys("sk-stays name=stays\n", http.StatusUnauthorized)

	f.faults = append(f.faults, audit.Fault{PID: victim.cmd.Process.Pid, At: time.Now()})
	victim.signal(syscall.SIGKILL)
	for after := 0; after < 20; after += stream.Resumes() {
		if !stream.Next() {
			f.t.Fatalf("the stream did not resume: %v", stream.Err())
		}
	}
	stream.Close()
	must(f.t, checkTokens(newFakeModel(2), plain("across keys", len(stream.Seen())), stream.Seen()))
	f.launch(victim, step)
	f.awaitServing(victim)
}

func (f *keyedFleet) urls() []string { return []string{f.gateways[0].web, f.gateways[1].web} }

func TestTheKeyChangesOneProcessAtATime(t *testing.T) {
	for name, useTLS := range map[string]bool{"plain links": false, "TLS links": true} {
		t.Run(name, func(t *testing.T) {
			begin(t)
			changeKey(t, useTLS)
		})
	}
}

func changeKey(t *testing.T, useTLS bool) {
	f := newKeyedFleet(t, fmt.Sprint("--tls=", useTLS))
	traffic := startTraffic(t, newFakeModel(2), f.urls(), expectations{resumes: true, apiKey: "sk-stays"})

	f.restart(1, f.units()...)
	traffic.round()

	f.restart(2, f.members[0], f.stages[0], f.stages[3], f.gateways[0])
	f.wantToken(0, http.StatusOK)
	f.wantToken(3, http.StatusOK)
	f.killMidStream(f.gateways[0], 2) // signed with the new key, and resumed under the old
	f.killMidStream(f.gateways[1], 2) // and the reverse
	f.restart(2, f.members[1], f.stages[1], f.stages[2], f.members[2])
	traffic.round()

	f.flags[2] = f.keys[3]
	f.restart(3, slices.Concat(f.gateways, f.stages, f.members)...)
	traffic.round()
	traffic.finish()

	f.wantToken(3, http.StatusOK)
	f.wantToken(0, http.StatusUnauthorized)
	f.wantOldKeyRefused(useTLS)
	for _, u := range slices.Concat(f.gateways, f.stages) {
		u.stop()
	}
	if report, err := audit.Check([]string{f.audit}, audit.Options{Faults: f.faults}); err != nil || !report.OK() {
		t.Errorf("%v\n%v", err, report)
	}
}

func (f *keyedFleet) wantOldKeyRefused(useTLS bool) {
	f.t.Helper()
	old, err := key.Load(f.keys[0])
	must(f.t, err)
	report := f.status()
	for _, p := range slices.Concat(report.Endpoints, report.Gateways) {
		_, err := tcp.New(tcp.Config{Key: old, TLS: useTLS, Logger: slog.New(slog.DiscardHandler)}).Dial(f.t.Context(), p.Address)
		if err == nil || !strings.Contains(err.Error(), outOfOrder) {
			f.t.Errorf("dialling %s with the old key gave %v", p.Name, err)
		}
	}
	// This one takes the members' new key and shows the old, so it is they that must refuse.
	behind, err := key.Load(f.keys[1])
	must(f.t, err)
	for _, address := range f.memberPorts {
		conn, err := tls.Dial("tcp", address, behind.TLS())
		must(f.t, err)
		must(f.t, conn.SetDeadline(time.Now().Add(patience)))
		if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
			f.t.Errorf("%s answered the old key with %v", address, err)
		}
		_ = conn.Close()
	}
}

func TestAKeyStepOutOfOrderIsNamedAndHarmless(t *testing.T) {
	begin(t)
	f := newKeyedFleet(t)
	traffic := startTraffic(t, newFakeModel(2), f.urls(), expectations{resumes: true, apiKey: "sk-stays"})
	fails(t, outOfOrder, "status", f.flags[0], "--key", f.keys[2])
	f.wantRefused(f.stages[0], 2, 1)   // the others refuse its key
	f.wantRefused(f.gateways[0], 3, 1) // it refuses theirs
	f.wantRefused(f.members[0], 2, 1)
	traffic.round()
	traffic.finish()
}
