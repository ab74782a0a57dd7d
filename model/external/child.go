package external

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"fernhollow.example/baton/internal/runtime/spool"
)

const (
	shell = "/bin/sh"
	// guardScript kills its own process group when its input ends, which it does however baton
	// dies. Unlike Linux's parent-death signal, this reaches what a wrapper script started.
	guardScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`
	// exitGrace is how long an engine has to exit by itself once its socket is closed.
	exitGrace = 100 * time.Millisecond
)

// child is an engine that baton started. It shares a process group with a guard, and with nothing
// of baton's, so a terminal's Ctrl-C drains the stage and leaves the engine to finish that work.
type child struct {
	engine, guard *exec.Cmd
	output        *spool.Pipe
	exited        chan struct{}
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
	c := &child{output: output, exited: make(chan struct{})}
	if err := c.start(command, theirs); err != nil {
		ours.Close()
		output.Close()
		return nil, err
	}
	go func() {
		_ = c.engine.Wait() // the outcome is in ProcessState
		close(c.exited)
		_ = ours.CloseRead() // a process that the engine started may hold the socket open
	}()
	return newConn(ours, c), nil
}

func (c *child) start(command string, socket *os.File) error {
	c.guard = exec.Command(shell, "-c", guardScript)
	c.guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := c.guard.StdinPipe(); err != nil { // the Cmd holds it open until Wait
		return err
	}
	if err := c.guard.Start(); err != nil {
		return err
	}
	c.engine = exec.Command(shell, "-c", command)
	c.engine.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: c.guard.Process.Pid}
	c.engine.Stdout, c.engine.Stderr = c.output.File, c.output.File
	c.engine.ExtraFiles = []*os.File{socket}
	c.engine.Env = append(os.Environ(), socketVariable+"=3")
	if err := c.engine.Start(); err != nil {
		c.killGroup()
		return err
	}
	return nil
}

// stop ends the engine and all that it started. It returns how the engine exited, or nil if it
// had to be killed.
func (c *child) stop() error {
	defer c.output.Close()
	defer c.killGroup()
	select {
	case <-c.exited:
		return fmt.Errorf("its process ended with %v", c.engine.ProcessState)
	case <-time.After(exitGrace):
		return nil
	}
}

// killGroup cannot hit a stranger: the group's id is not free until its guard has been reaped.
func (c *child) killGroup() {
	_ = syscall.Kill(-c.guard.Process.Pid, syscall.SIGKILL)
	_ = c.guard.Wait() // it was killed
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
