package external_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/external"
)

// openKillable starts an engine beside a helper that also holds its socket, as a forked worker would.
// kill ends the latest engine.
func openKillable(t *testing.T) (m *external.Model, kill func()) {
	t.Helper()
	t.Chdir(t.TempDir())
	m = open(t, "sleep 600 & echo $$ > pid; exec "+ownCommand())
	return m, func() {
		pid := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile("pid"))))))
		must(0, syscall.Kill(pid, syscall.SIGKILL))
		for syscall.Kill(pid, 0) == nil { // one that is dying may still take a prompt, which is then not replayed
			time.Sleep(time.Millisecond)
		}
	}
}

func TestDeathIsNoticedWhileIdle(t *testing.T) {
	m, kill := openKillable(t)
	engine := must(m.Load(0))
	batch := firstSteps(m, engine, 1)
	kill()
	lifetime := engine.(model.Watched).Lifetime()
	<-lifetime.Done()
	for _, err := range []error{context.Cause(lifetime), engine.Run(batch), batch[0].State.Import(nil, 0)} {
		if !errors.Is(err, model.ErrEngineLost) || !strings.Contains(err.Error(), "signal: killed") {
			t.Errorf("got %v, want a lost engine and its signal", err)
		}
	}
}

func TestATokenizerOutlivesItsProcess(t *testing.T) {
	m, kill := openKillable(t)
	for range 2 {
		kill()
		var prompts sync.WaitGroup
		for range 8 {
			prompts.Go(func() {
				if got, err := model.Encode(m, "hi"); err != nil || !slices.Equal(got, []model.Token{'h', 'i'}) {
					t.Errorf("got %v, %v", got, err)
				}
			})
		}
		prompts.Wait()
	}
	m.Close()
	if _, err := model.Encode(m, "hi"); !errors.Is(err, model.ErrEngineLost) {
		t.Errorf("after Close, got %v", err)
	}
}

func TestAnEngineThatFailsToStartIsNamed(t *testing.T) {
	_, err := external.Open(t.Context(), external.Config{Engine: "exit 7", Stages: stages})
	if !errors.Is(err, model.ErrEngineLost) || !strings.Contains(err.Error(), "exit status 7") {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err = external.Open(ctx, external.Config{Engine: "sleep 600", Stages: stages}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a silent engine gave %v", err)
	}
}

// The engine here never reads its socket, and is not the shell's own process, so neither the end
// of the socket nor a parent-death signal would stop it.
func TestNothingOutlivesAKilledBaton(t *testing.T) {
	const roleVariable = "ACT_AS_BATON"
	if os.Getenv(roleVariable) != "" {
		open(t, "sleep 600 & echo started; wait")
		return
	}
	output, input, err := os.Pipe()
	must(0, err)
	defer output.Close()
	baton := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run=^"+t.Name()+"$")
	baton.Env = append(os.Environ(), roleVariable+"=1")
	baton.Stderr = input
	must(0, baton.Start())
	input.Close()
	must(0, output.SetReadDeadline(time.Now().Add(30*time.Second)))
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "started\n" {
		t.Fatalf("the engine said %q, %v", line, err)
	}

	must(0, baton.Process.Kill())
	_ = baton.Wait() // it was killed
	if _, err := io.ReadAll(output); err != nil {
		t.Errorf("a process still holds the engine's output open: %v", err)
	}
}

func TestAnEngineThatPrintsDoesNotWaitForItsLog(t *testing.T) {
	const roleVariable = "ACT_AS_BATON"
	if os.Getenv(roleVariable) != "" {
		open(t, "yes | head -c 1000000; yes | head -c 1000000 >&2; exec "+ownCommand())
		return
	}
	unread, log, err := os.Pipe()
	must(0, err)
	defer unread.Close()
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	baton := exec.CommandContext(ctx, must(os.Executable()), "-test.run=^"+t.Name()+"$")
	baton.Env = append(os.Environ(), roleVariable+"=1")
	baton.Stderr = log
	if output, err := baton.Output(); err != nil {
		t.Errorf("the engine did not start: %v: %s", err, output)
	}
}

func TestOnlyAnEndingThatIsNoKillIsACrash(t *testing.T) {
	for signal, crash := range map[syscall.Signal]bool{syscall.SIGKILL: false, syscall.SIGTERM: false, syscall.SIGABRT: true} {
		for _, command := range []string{"echo $$ > pid; exec %s", "%s & echo $! > pid; wait $!"} {
			t.Chdir(t.TempDir())
			lifetime := must(open(t, fmt.Sprintf(command, ownCommand())).Load(0)).(model.Watched).Lifetime()
			must(0, syscall.Kill(must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile("pid")))))), signal))
			<-lifetime.Done()
			if err := context.Cause(lifetime); !errors.Is(err, model.ErrEngineLost) || errors.Is(err, model.ErrEngineCrashed) != crash {
				t.Errorf("%q, after %v: got %v, want a crash: %v", command, signal, err, crash)
			}
		}
	}
}
