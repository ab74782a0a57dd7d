package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/sys/tuning"
	"fernhollow.example/baton/internal/verify/freeze"
)

// nodeLog returns what the processes of a name have logged under `baton up`.
func nodeLog(dir, name string) string {
	log, _ := os.ReadFile(filepath.Join(dir, "logs", strings.ReplaceAll(name, "/", "-")+".log"))
	return string(log)
}

// askStage gets a path from the --metrics port of a stage of `baton up --stage-metrics`.
func askStage(t *testing.T, dir, name, path string) (code int, body string) {
	t.Helper()
	var url string
	eventually(t, func() error {
		if url = regexp.MustCompile(`http://127\.0\.0\.1:\d+`).FindString(nodeLog(dir, name)); url == "" {
			return fmt.Errorf("%s has logged no URL", name)
		}
		return nil
	})
	reply, err := http.Get(url + path)
	must(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(t, err)
	return reply.StatusCode, string(text)
}

func TestUpSharesMemoryAmongItsStagesAsItIsScaled(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	_, cluster := up(t, dir, "--stage-metrics")
	limit := regexp.MustCompile(`(?m)^baton_stage_memory_limit_bytes\S* (\S+)$`)
	for _, replicas := range []int{1, 2, 1} {
		cluster.run("scale", strconv.Itoa(replicas))
		want := float64(tuning.SharedMemory(4 * replicas))
		for replica := range replicas {
			eventually(t, func() error {
				_, metrics := askStage(t, dir, stageName(replica, 0), "/metrics")
				found := limit.FindStringSubmatch(metrics)
				if found == nil {
					return fmt.Errorf("no limit in %q", metrics)
				}
				if got, _ := strconv.ParseFloat(found[1], 64); got != want {
					return fmt.Errorf("with %d replicas, replica %d has %v bytes, want %v", replicas, replica, got, want)
				}
				return nil
			})
		}
	}
}

func TestAStageWithNoLeaseIsAliveButNotReady(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	_, cluster := up(t, dir, "--stage-metrics")
	awaitProbes := func(wantReady int) {
		eventually(t, func() error {
			live, _ := askStage(t, dir, stageName(0, 0), "/livez")
			ready, why := askStage(t, dir, stageName(0, 0), "/readyz")
			if live != http.StatusOK || ready != wantReady {
				return fmt.Errorf("/livez gives %d, and /readyz %d: %s", live, ready, why)
			}
			return nil
		})
	}
	awaitProbes(http.StatusOK)
	member, juror := cluster.awaitState("directory/0", status.Serving), cluster.awaitState("gateway/0", status.Serving)
	must(t, freeze.Process(member.PID))
	must(t, freeze.Process(juror.PID))
	awaitProbes(http.StatusServiceUnavailable)
	must(t, syscall.Kill(juror.PID, syscall.SIGCONT))
	must(t, syscall.Kill(member.PID, syscall.SIGCONT))
	awaitProbes(http.StatusOK)
}

func TestAHangupEndsNothingAndReachesTheGateways(t *testing.T) {
	begin(t)
	dir := t.TempDir()
	keys := filepath.Join(dir, "api-keys")
	must(t, os.WriteFile(keys, []byte("5f1c09e2d7a41be6307c\n"), 0o600))
	d, cluster := up(t, dir, "--api-keys", keys, "--no-restart")
	before := cluster.status()
	for _, p := range slices.Concat(before.Directories, before.Endpoints) {
		must(t, syscall.Kill(p.PID, syscall.SIGHUP))
	}

	const newKey = "a41be6307c5f1c09e2d7"
	must(t, os.WriteFile(keys, []byte(newKey+"\n"), 0o600))
	d.signal(syscall.SIGHUP)
	request, err := http.NewRequest(http.MethodGet, before.Gateways[0].URL+"/v1/models", nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+newKey)
	eventually(t, func() error {
		reply, err := http.DefaultClient.Do(request)
		must(t, err)
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return fmt.Errorf("the new key gets %s", reply.Status)
		}
		return nil
	})
	for _, p := range cluster.status().All() {
		if p.State != status.Serving {
			t.Errorf("%s is %s", p.Name, p.State)
		}
	}
}

// fullPipe returns both ends of a pipe that takes no more.
func fullPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	must(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := writer.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
		t.Fatalf("filling the pipe gave %v", err)
	}
	return reader, writer
}

func TestUpWorksAndEndsWhateverBecomesOfItsOutput(t *testing.T) {
	begin(t)
	for _, readerIsGone := range []bool{false, true} {
		dir := t.TempDir()
		reader, writer := fullPipe(t)
		cmd := exec.CommandContext(t.Context(), programPath, slices.Concat([]string{"up", "--dir", dir, "--port=0", "--replicas=1", "--directories=1"}, modelFlags)...)
		cmd.Stdout, cmd.Stderr = writer, writer
		if readerIsGone {
			must(t, reader.Close())
		}
		must(t, cmd.Start())
		d := &daemon{t: t, cmd: cmd, exited: make(chan struct{})}
		go func() {
			_ = cmd.Wait() // the outcome is in ProcessState
			close(d.exited)
		}()

		cluster := observer{t, []string{"--dir", dir}}
		old := cluster.awaitState(stageName(0, 0), status.Serving)
		eventually(t, func() error { // until `up` has started, a crash would end it
			reply, err := http.Get(cluster.awaitState("gateway/0", status.Serving).URL + "/ready")
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				return fmt.Errorf("/ready gives %s", reply.Status)
			}
			return nil
		})
		must(t, syscall.Kill(old.PID, syscall.SIGKILL)) // which `up` logs before it restarts the stage
		cluster.awaitSuccessor(old)
		d.signal(syscall.SIGTERM)
		d.awaitExit(0)
	}
}
