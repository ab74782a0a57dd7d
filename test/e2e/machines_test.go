package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
)

// fleet is a cluster as on real machines: nodes that are started one by one, and no supervisor.
type fleet struct {
	observer
	member *daemon
	audit  string
}

func newFleet(t *testing.T, keyFlags ...string) *fleet {
	t.Helper()
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	port, err := ports.Choose(2)
	must(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	return &fleet{
		observer: observer{t, append([]string{"--directory", address}, keyFlags...)},
		audit:    t.TempDir(),
		member: background(t, append([]string{
			"directory", "--new-cluster", "--data-dir", filepath.Join(t.TempDir(), "data"), "--listen", address, "--peer-listen", fmt.Sprint("127.0.0.1:", port+1),
		}, keyFlags...)...),
	}
}

// node returns once the process serves.
func (f *fleet) node(role string, flags ...string) (*daemon, status.Process) {
	f.t.Helper()
	d := background(f.t, slices.Concat([]string{role, "--stages=2", "--audit", f.audit}, f.flags, modelFlags, flags)...)
	return d, f.awaitRow(fmt.Sprint(role, flags), func(p status.Process) bool { return p.PID == d.cmd.Process.Pid && p.State == status.Serving })
}

func TestGatewayRefusesWhileItWaitsForTheDirectory(t *testing.T) {
	begin(t)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	port, err := ports.Choose(2)
	must(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	background(t, "gateway", "--http", address, "--directory", fmt.Sprint("127.0.0.1:", port+1), "--history", t.TempDir())
	client := http.Client{Timeout: 5 * time.Second}
	eventually(t, func() error {
		reply, err := client.Post("http://"+address+"/v1/completions", "application/json", nil)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusServiceUnavailable || reply.Header.Get("Retry-After") == "" {
			return fmt.Errorf("got %s, want a 503 with Retry-After", reply.Status)
		}
		return nil
	})
}

func TestNodesWithoutASupervisor(t *testing.T) {
	begin(t)
	key, wrongKey, apiKeys := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "api-keys")
	succeeds(t, "keygen", key)
	succeeds(t, "keygen", wrongKey)
	must(t, os.WriteFile(apiKeys, []byte("secret name=test\n"), 0o600))
	f := newFleet(t, "--key", key)

	// Identical command lines take different names.
	nodes := map[string]*daemon{}
	for _, stage := range []string{"0", "0", "1", "1"} {
		d, row := f.node("stage", "--tls", "--stage", stage)
		nodes[row.Name] = d
	}
	if nodes[stageName(1, 0)] == nil || nodes[stageName(1, 1)] == nil {
		t.Fatalf("the stages took the names %v", nodes)
	}
	gateway, row := f.node("gateway", "--tls", "--http=127.0.0.1:0", "--history", t.TempDir(), "--api-keys", apiKeys, calm[0])
	awaitReady(t, row.URL)
	traffic := startTraffic(t, newFakeModel(2), []string{row.URL}, expectations{apiKey: "secret"})

	moved := f.busy(0)
	heir, _ := f.node("stage", "--tls", "--replace", moved.Name)
	nodes[moved.Name].awaitExit(0)
	nodes[moved.Name] = heir
	drained := f.busy(1)
	f.run("drain", drained.Name, "--tls")
	nodes[drained.Name].awaitExit(0)
	f.fails("fake/r7/s0", "drain", "fake/r7/s0", "--tls")
	terminated := f.busy(0)
	nodes[terminated.Name].signal(syscall.SIGTERM)
	nodes[terminated.Name].awaitExit(0)
	traffic.round()
	traffic.finish()

	fails(t, "cannot be reached", "status", "--directory", f.flags[1], "--key", wrongKey)
	fails(t, "cannot be reached", "status", "--directory", f.flags[1])
	f.run("drain", row.Name, "--tls")
	gateway.awaitExit(0)
	for _, d := range nodes {
		d.signal(syscall.SIGTERM)
		d.awaitExit(0)
	}
	f.member.signal(syscall.SIGTERM)
	f.member.awaitExit(0)
	if report, err := audit.Check([]string{f.audit}, audit.Options{}); err != nil || !report.OK() || report.RedoneSteps > 0 {
		t.Errorf("%v\n%v", err, report)
	}
}

func TestDifferentModelSettingsNeverShareARoute(t *testing.T) {
	begin(t)
	f := newFleet(t)
	f.node("stage", "--stage=0")
	_, stranger := f.node("stage", "--stage=1", "--work=21")
	_, gateway := f.node("gateway", "--http=127.0.0.1:0", "--history", t.TempDir())
	awaitRefusal(t, newClient(t, []string{gateway.URL}, expectations{}), "no_live_stage")

	f.node("stage", "--stage=1")
	awaitReady(t, gateway.URL)
	traffic := startTraffic(t, newFakeModel(2), []string{gateway.URL}, expectations{})
	traffic.round()
	if busy := f.busy(1); busy.Name == stranger.Name {
		t.Errorf("%s has work", stranger.Name)
	}
	traffic.finish()
}

func TestNodeThatWaitsForItsNameStopsCleanly(t *testing.T) {
	begin(t)
	f := newFleet(t)
	first, held := f.node("stage", "--name", stageName(0, 0))
	waiting := func() *daemon {
		return background(t, slices.Concat([]string{"stage", "--stages=2", "--name", held.Name}, f.flags, modelFlags)...)
	}
	impatient, patient := waiting(), waiting()
	impatient.awaitOutput("starting")
	impatient.signal(syscall.SIGTERM)
	impatient.awaitExit(0)

	first.signal(syscall.SIGTERM)
	first.awaitExit(0)
	if heir := f.awaitSuccessor(held); heir.PID != patient.cmd.Process.Pid {
		t.Errorf("%s went to pid %d", held.Name, heir.PID)
	}
}
