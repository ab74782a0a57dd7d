package external_test

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// daemon leaves a worker that has no parent, environment, group or session in common with the engine.
const daemon = `(setsid env -i sh -c 'sleep 600 & echo $! > worker; wait' &); until [ -s worker ]; do sleep 0.01; done; `

func awaitWorkersEnd(t *testing.T, end func()) {
	t.Helper()
	pid := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile("worker"))))))
	worker := must(os.FindProcess(pid))
	must(0, worker.Signal(syscall.Signal(0)))
	end()
	deadline := time.Now().Add(30 * time.Second)
	for !errors.Is(worker.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		if time.Now().After(deadline) {
			t.Fatalf("the worker outlived its engine; killing it: %v", worker.Kill())
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestADaemonEndsWithItsEngine(t *testing.T) {
	t.Chdir(t.TempDir())
	m := open(t, daemon+"exec "+ownCommand())
	awaitWorkersEnd(t, func() { m.Close() })
}

func TestADaemonEndsWithAKilledBaton(t *testing.T) {
	const roleVariable = "ACT_AS_BATON"
	if os.Getenv(roleVariable) != "" {
		open(t, daemon+"echo started; sleep 600")
		return
	}
	t.Chdir(t.TempDir())
	baton := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run=^"+t.Name()+"$")
	baton.Env = append(os.Environ(), roleVariable+"=1")
	output := must(baton.StderrPipe())
	must(0, baton.Start())
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "started\n" {
		t.Fatalf("the engine said %q, %v", line, err)
	}
	awaitWorkersEnd(t, func() {
		must(0, baton.Process.Kill())
		_ = baton.Wait() // it was killed
	})
}
