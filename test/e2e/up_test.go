package e2e

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/freeze"
)

// up runs `baton up` with one replica, and returns once it says that it is ready.
func up(t *testing.T, dir string, flags ...string) (*daemon, observer) {
	t.Helper()
	d := background(t, slices.Concat([]string{"up", "--dir", dir, "--port=0", "--replicas=1", "--directories=1"}, modelFlags, flags)...)
	t.Cleanup(func() {
		d.signal(syscall.SIGTERM)
		<-d.exited
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
		checkLogs(t, logs...)
	})
	d.awaitOutput("curl")
	return d, observer{t, []string{"--dir", dir}}
}

func TestUpPrintsARequestThatWorks(t *testing.T) {
	begin(t)
	// The control socket's path is far longer than a socket's address may be.
	dir := filepath.Join(t.TempDir(), strings.Repeat("long folder ", 15))
	d, cluster := up(t, dir)
	curl := regexp.MustCompile(`curl -N (\S+) .* -d '(.*)'`).FindStringSubmatch(d.output())
	reply, err := http.Post(curl[1], "application/json", strings.NewReader(curl[2]))
	must(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || !strings.HasSuffix(string(body), "data: [DONE]\n\n") {
		t.Errorf("%s: %v\n%s", curl[0], err, body)
	}

	if text := succeeds(t, "status", "--dir", dir); !strings.Contains(text, "4/4 stages") {
		t.Errorf("status says:\n%s", text)
	}
	watch := background(t, "status", "--watch", "--dir", dir)
	watch.awaitOutput("4/4 stages")
	cluster.run("drain", stageName(0, 1))
	watch.awaitOutput("no replica serves stage 1")
	watch.signal(os.Interrupt)
	watch.awaitExit(0)

	fails(t, "another cluster is running", "up", "--dir", dir, "--port=0")
	cluster.fails("already running", "start", stageName(0, 0))
	cluster.fails("has no name", "move", stageName(1, 0))
	cluster.fails("only a stage", "move", "gateway/0")
	cluster.fails("replicas is 100000", "scale", "100000")
	if info, err := os.Stat(filepath.Join(dir, "control")); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("other users can reach the control socket: %v, %v", info, err)
	}
}

func TestUpLeavesNothingBehindAndRunsAgain(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	var lastEpoch uint64
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM} {
		d, cluster := up(t, dir)
		report := cluster.status()
		if epoch := report.Endpoints[0].Epoch; epoch <= lastEpoch {
			t.Errorf("epoch %d follows epoch %d of the run before", epoch, lastEpoch)
		}
		lastEpoch = report.Endpoints[0].Epoch
		must(t, freeze.Process(report.Endpoints[0].PID))
		must(t, freeze.Process(report.Gateways[0].PID))
		left := func() error {
			if i := slices.IndexFunc(report.All(), func(p status.Process) bool { return isRunning(p.PID) }); i >= 0 {
				return fmt.Errorf("%s outlived a baton up that got %v", report.All()[i].Name, signal)
			}
			return nil
		}
		d.signal(signal)
		if signal == syscall.SIGKILL {
			d.awaitExit(-1)
			eventually(t, left)
		} else {
			d.awaitExit(0)
			must(t, left())
		}
		cluster.fails("no cluster is running", "status")
	}
}

func TestUpRunsAgainUnderItsOldCordon(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	d, cluster := up(t, dir)
	host := "--host=" + cluster.status().Gateways[0].Host
	cluster.run("cordon", host, "--force")
	d.signal(syscall.SIGTERM)
	d.awaitExit(0)
	d, cluster = up(t, dir)
	d.awaitOutput("baton uncordon")
	cluster.run("uncordon", host)
}

func TestUpRestartsWhatCrashesButNotWhatLeaves(t *testing.T) {
	begin(t)
	_, cluster := up(t, t.TempDir(), "--replicas=2")
	drained, terminated := cluster.awaitState(stageName(1, 0), status.Serving), cluster.awaitState(stageName(1, 1), status.Serving)
	cluster.run("drain", drained.Name)
	must(t, syscall.Kill(terminated.PID, syscall.SIGTERM))
	cluster.run("move", stageName(1, 2))
	for _, name := range []string{stageName(0, 0), "gateway/0", "directory/0"} {
		old := cluster.awaitState(name, status.Serving)
		must(t, syscall.Kill(old.PID, syscall.SIGKILL))
		cluster.awaitRow(name+" restarted", func(p status.Process) bool {
			return p.Name == name && p.State == status.Serving && p.PID != old.PID
		})
	}
	stages := cluster.status().Endpoints
	if len(stages) != 8 || stages[4].State != status.Gone || stages[5].State != status.Gone {
		t.Errorf("a process that left was restarted: %+v", stages)
	}
}

func TestUpNamesAPortInUse(t *testing.T) {
	begin(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	_, port, _ := net.SplitHostPort(taken.Addr().String())
	fails(t, "port "+port, "up", "--dir", t.TempDir(), "--port", port)
}

func TestOnlyItsOwnUserCanJoinUp(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	_, cluster := up(t, dir)
	member := cluster.status().Directories[0].Address
	keyFile, err := os.Stat(filepath.Join(dir, "key"))
	if must(t, err); keyFile.Mode().Perm() != 0o600 {
		t.Errorf("the key's mode is %v", keyFile.Mode())
	}
	stranger, err := etcd.Open(etcd.Config{Endpoints: []string{member}, Observer: true, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer stranger.Close()
	if _, err := status.Read(t.Context(), stranger); err == nil {
		t.Error("the directory answers a process that lacks the key")
	}
	if runtime.GOOS == "linux" {
		background(t, slices.Concat([]string{"stage", "--stage=0", "--directory", member}, modelFlags)...)
		eventually(t, func() error {
			if text := succeeds(t, "status", "--directory", member); !strings.Contains(text, "fake/r1/s0") {
				return errors.New(text)
			}
			return nil
		})
	}
}
