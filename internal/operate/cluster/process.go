package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// process is one child of the supervisor.
type process struct {
	port  int // for other nodes; guarded by Cluster.mu
	name  string
	cmd   *exec.Cmd
	log   string
	began time.Time
	line  *os.File // our end of its lifeline

	ready    chan struct{} // closed once it holds its name
	exited   chan struct{} // closed once it has been reaped, and cmd.ProcessState is set
	retired  atomic.Bool   // it was told to leave, so its exit is no crash
	overdue  atomic.Bool   // it was killed for not leaving
	timedOut atomic.Bool   // it left with work unfinished
	// jilted counts the newcomers that have crashed, and that it may be leaving for. It is guarded by Cluster.mu.
	jilted int
}

// spawn starts program with a lifeline, and with its output appended to the file at log.
// args is its whole command line.
func spawn(name, program string, args []string, log string) (*process, error) {
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	ours, theirs, err := newLifeline()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()

	cmd := exec.Command(program)
	cmd.Args = args
	cmd.Stdout, cmd.Stderr = output, output
	cmd.ExtraFiles = []*os.File{theirs}
	cmd.SysProcAttr = childAttributes()
	// The supervisor has read the settings in its environment, and passes on those that apply.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "BATON_") })
	cmd.Env = append(cmd.Env, lifelineVariable+"=1")

	started := make(chan error)
	parentThread() <- func() { started <- cmd.Start() }
	if err := <-started; err != nil {
		ours.Close()
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return &process{
		name: name, cmd: cmd, log: log, began: time.Now(), line: ours,
		ready: make(chan struct{}), exited: make(chan struct{}),
	}, nil
}

// parentThread runs functions on a thread that never ends. Linux sends a child its parent-death
// signal when the thread that started it ends, even if the process lives on.
var parentThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for do := range work {
			do()
		}
	}()
	return work
})

// follow returns once the process has been reaped. It waits on the lifeline and not in
// [exec.Cmd.Wait], which would take a thread for each child.
func (p *process) follow() {
	if n, _ := p.line.Read(make([]byte, 1)); n > 0 {
		close(p.ready)
	}
	rest, _ := io.ReadAll(p.line)
	p.timedOut.Store(slices.Contains(rest, timedOutByte))
	_ = p.cmd.Wait() // the outcome is in ProcessState
	p.line.Close()
}

func (p *process) pid() int { return p.cmd.Process.Pid }

// signal does nothing to a process that has been reaped.
func (p *process) signal(signal os.Signal) { _ = p.cmd.Process.Signal(signal) }

// retire starts a drain, and kills the process if it outlasts a limit other than 0. A frozen process
// sees the signal when it wakes, but its own timeout cannot end it.
func (p *process) retire(limit time.Duration) {
	if p.retired.Swap(true) {
		return
	}
	p.signal(syscall.SIGTERM)
	if limit == 0 {
		return
	}
	go func() {
		select {
		case <-p.exited:
		case <-time.After(limit):
			p.overdue.Store(true)
			p.signal(syscall.SIGKILL)
		}
	}()
}

func (p *process) isReady() bool {
	select {
	case <-p.ready:
		return true
	default:
		return false
	}
}

// awaitReady returns once the process holds its name, or explains why it never will.
func (p *process) awaitReady(ctx context.Context) error {
	select {
	case <-p.ready:
	case <-p.exited:
		if !p.isReady() {
			return p.failure()
		}
	case <-ctx.Done():
		return fmt.Errorf("%s is not serving yet (see %s): %w", p.name, p.log, context.Cause(ctx))
	}
	return nil
}

// failure describes how the process ended, in its own last words.
func (p *process) failure() error {
	if p.overdue.Load() {
		return fmt.Errorf("%s was killed, since it did not leave within --drain-timeout (see %s)", p.name, p.log)
	}
	if p.timedOut.Load() {
		return fmt.Errorf("%s: its drain timed out, and what was left has failed (see %s)", p.name, p.log)
	}
	return fmt.Errorf("%s ended with %v; the last line of %s is: %s", p.name, p.cmd.ProcessState, p.log, lastLine(p.log))
}

// awaitExit returns once all the processes have exited.
func awaitExit(ctx context.Context, processes []*process) error {
	for _, p := range processes {
		select {
		case <-p.exited:
		case <-ctx.Done():
			return fmt.Errorf("%s is still running as pid %d: %w", p.name, p.pid(), context.Cause(ctx))
		}
	}
	return nil
}

func lastLine(path string) []byte {
	const longest = 2048
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, _ = file.Seek(-longest, io.SeekEnd) // a shorter file is read from its start
	tail, _ := io.ReadAll(io.LimitReader(file, longest))
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}
