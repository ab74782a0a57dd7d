package external

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/sys/spool"
)

const (
	// exitGrace is how long an engine has to exit by itself once its socket is closed.
	exitGrace = 100 * time.Millisecond
	// killGrace is how long to wait for killed processes. One that is stuck in a driver never ends.
	killGrace = time.Second
)

// child is an engine that baton started, under a guard. They share a process group with nothing of
// baton's, so a terminal's Ctrl-C drains the stage and leaves the engine to finish that work.
type child struct {
	guard    *exec.Cmd
	lifeline io.Closer     // the guard's input
	reports  *bufio.Reader // the guard's output
	output   *spool.Pipe
	ending   chan string   // how the engine ended
	gone     chan struct{} // closed once the guard has ended
}

// start runs a shell command with a connected socket as its descriptor 3.
func start(command string) (*conn, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	output, err := spool.Stderr.Pipe()
	if err != nil {
		ours.Close()
		return nil, err
	}
	c := &child{output: output, ending: make(chan string, 1), gone: make(chan struct{})}
	if err := c.start(command, theirs); err != nil {
		ours.Close()
		output.Close()
		return nil, err
	}
	go c.follow(ours)
	return newConn(ours, c), nil
}

func (c *child) start(command string, socket *os.File) error {
	program, err := ownProgram()
	if err != nil {
		return err
	}
	c.guard = &exec.Cmd{
		Path: program, Args: []string{guardName, command},
		Stderr: c.output.File, ExtraFiles: []*os.File{socket}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if c.lifeline, err = c.guard.StdinPipe(); err != nil {
		return err
	}
	reports, err := c.guard.StdoutPipe()
	if err != nil {
		return err
	}
	c.reports = bufio.NewReader(reports)
	return c.guard.Start()
}

// follow waits for the engine's end, and then for the guard's.
func (c *child) follow(socket *net.UnixConn) {
	defer close(c.gone)
	report, _ := c.reports.ReadString('\n')
	c.ending <- cmp.Or(strings.TrimSpace(report), guardEnded)
	_ = socket.CloseRead() // a process that the engine started may hold the socket open
	_, _ = io.Copy(io.Discard, c.reports)
	// The guard may have been killed. Its group's id is not free for a stranger until it is reaped.
	_ = syscall.Kill(-c.guard.Process.Pid, syscall.SIGKILL)
	_ = c.guard.Wait() // it always ends by a signal
}

// exit returns how the engine exited, or nil if it still runs.
func (c *child) exit() error {
	select {
	case ending := <-c.ending:
		err := fmt.Errorf("its process ended with %s", ending)
		if wasKilled(ending) {
			return err
		}
		return crashError{err}
	case <-time.After(exitGrace):
		return nil
	}
}

// guardEnded stands for the ending of an engine whose guard did not live to tell.
const guardEnded = "its guard"

// wasKilled reports whether an ending came from outside, as the kernel's does when memory runs out.
// A shell reports its child's signal as an exit status of 128 more.
func wasKilled(ending string) bool {
	sent := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}
	return ending == guardEnded || slices.ContainsFunc(sent, func(s syscall.Signal) bool {
		return ending == "signal: "+s.String() || ending == fmt.Sprint("exit status ", 128+int(s))
	})
}

// stop ends the engine and all that it started.
func (c *child) stop() {
	defer c.output.Close()
	c.lifeline.Close()
	select {
	case <-c.gone:
	case <-time.After(killGrace):
	}
}

// socketPair returns baton's end, and a blocking one for the engine.
func socketPair() (*net.UnixConn, *os.File, error) {
	syscall.ForkLock.RLock() // so that no other child inherits the pair
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "engine"), os.NewFile(uintptr(pair[1]), "baton")
	defer ours.Close()
	socket, err := net.FileConn(ours)
	if err != nil {
		theirs.Close()
		return nil, nil, err
	}
	return socket.(*net.UnixConn), theirs, nil
}
