package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// patience bounds every wait for something that must happen. It is no speed goal.
const patience = time.Minute

var (
	programPath string
	// seats keeps the tests' clusters from starving each other.
	seats = make(chan struct{}, max(fewestSeats(), runtime.GOMAXPROCS(0)/2))
)

// Two at a time, the tests outlast go test's ten minutes, mostly in waiting. But the race detector leaves no CPU for more.
func fewestSeats() int {
	if detectsRaces() {
		return 2
	}
	return 4
}

func detectsRaces() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(cap(seats), runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	dir, err := os.MkdirTemp("", "baton-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	programPath = filepath.Join(dir, "baton")
	// A race ends the process that has it, and a clean exit is not delayed.
	_ = os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	m.Run()
}

var buildProgram = sync.OnceValue(func() error {
	// Go reuses a test's result until a file that the test looked at has changed.
	_ = filepath.WalkDir("../..", func(path string, entry fs.DirEntry, _ error) error {
		if entry.Name() == ".git" || entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, ".go") {
			_, _ = os.Stat(path)
		}
		return nil
	})
	args := []string{"build", "-buildvcs=false", "-o", programPath}
	if detectsRaces() {
		args = append(args, "-race")
	}
	if output, err := exec.Command("go", append(args, "../../cmd/baton")...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

// begin starts every test: it builds the program and waits for a share of the machine.
func begin(t *testing.T) {
	t.Helper()
	t.Parallel()
	must(t, buildProgram())
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check returns nil.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// attempt runs a command to its end. If it fails, the error holds its standard error.
func attempt(args ...string) (stdout string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, programPath, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("baton %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return string(output), err
}

func succeeds(t *testing.T, args ...string) (stdout string) {
	t.Helper()
	stdout, err := attempt(args...)
	must(t, err)
	return stdout
}

// fails checks that a command exits 1 and names the cause.
func fails(t *testing.T, cause string, args ...string) {
	t.Helper()
	_, err := attempt(args...)
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok || exit.ExitCode() != 1 || !bytes.Contains(exit.Stderr, []byte(cause)) {
		t.Fatalf("baton %s: got %v, want exit status 1 and %q", strings.Join(args, " "), err, cause)
	}
}

// daemon is a command that keeps running, with no supervisor.
type daemon struct {
	t      *testing.T
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
}

func background(t *testing.T, args ...string) *daemon {
	t.Helper()
	return backgroundProgram(t, programPath, args...)
}

func backgroundProgram(t *testing.T, program string, args ...string) *daemon {
	t.Helper()
	d := &daemon{t: t, cmd: exec.Command(program, args...), log: filepath.Join(t.TempDir(), args[0]+".log"), exited: make(chan struct{})}
	log, err := os.Create(d.log)
	must(t, err)
	defer log.Close()
	d.cmd.Stdout, d.cmd.Stderr = log, log
	must(t, d.cmd.Start())
	go func() {
		_ = d.cmd.Wait() // the outcome is in ProcessState
		close(d.exited)
	}()
	t.Cleanup(func() {
		d.signal(syscall.SIGKILL)
		<-d.exited
		checkLogs(t, d.log)
	})
	return d
}

func (d *daemon) signal(signal os.Signal) { _ = d.cmd.Process.Signal(signal) }

func (d *daemon) output() string {
	output, _ := os.ReadFile(d.log)
	return string(output)
}

func (d *daemon) awaitOutput(text string) {
	d.t.Helper()
	eventually(d.t, func() error {
		if !strings.Contains(d.output(), text) {
			return fmt.Errorf("%v has not printed %q", d.cmd.Args[1:], text)
		}
		return nil
	})
}

func (d *daemon) awaitExit(code int) {
	d.t.Helper()
	select {
	case <-d.exited:
	case <-time.After(patience):
		d.t.Fatalf("%v is still running", d.cmd.Args[1:])
	}
	if d.cmd.ProcessState.ExitCode() != code {
		d.t.Fatalf("%v ended with %v, want exit status %d", d.cmd.Args[1:], d.cmd.ProcessState, code)
	}
}

// checkLogs fails the test for a race or a panic in a process, and shows a failed test's logs.
func checkLogs(t *testing.T, paths ...string) {
	t.Helper()
	const tailBytes = 2000
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		for _, sign := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if _, rest, found := bytes.Cut(log, []byte(sign)); found {
				t.Errorf("%s: %s%.4000s", filepath.Base(path), sign, rest)
			}
		}
	}
	for _, path := range paths {
		if log, _ := os.ReadFile(path); t.Failed() && len(log) > 0 {
			t.Logf("the end of %s:\n%s", filepath.Base(path), log[max(len(log)-tailBytes, 0):])
		}
	}
}

// isRunning is false for a process that has exited, even if nobody has reaped it.
func isRunning(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) == nil && !bytes.Contains(stat, []byte(") Z "))
}
