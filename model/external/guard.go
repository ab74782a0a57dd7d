package external

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// A guard is this program, run again under another name, as the parent of one engine. It writes to
// its output how the engine ended. When its input ends, which it does however baton dies, it kills
// all that the engine started. On Linux it adopts their orphans, so leaving the process group or
// the session hides nothing from it.
const (
	guardName = "engine-guard"
	shell     = "/bin/sh"
	// socketDescriptor is where the guard, and then the engine, finds the socket.
	socketDescriptor = 3
)

// A guard must start before main, which belongs to whoever imports this package.
func init() {
	if len(os.Args) == 2 && os.Args[0] == guardName {
		guard(os.Args[1])
		os.Exit(1)
	}
}

func guard(command string) {
	// These are caught, because the engine would inherit their being ignored.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	adoptOrphans()
	engine, err := startEngine(command)
	if err != nil {
		fmt.Println(err)
		return
	}
	batonGone := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error is an end too
		close(batonGone)
	}()
	for {
		select {
		case <-exits:
			reap(engine)
		case <-batonGone:
			killDescendants()
			_ = syscall.Kill(0, syscall.SIGKILL) // the whole group, and so the guard
			return
		}
	}
}

func startEngine(command string) (pid int, err error) {
	defer syscall.Close(socketDescriptor)
	nothing, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer nothing.Close()
	output := uintptr(syscall.Stderr)
	return syscall.ForkExec(shell, []string{shell, "-c", command}, &syscall.ProcAttr{
		Env:   append(os.Environ(), fmt.Sprintf("%s=%d", socketVariable, socketDescriptor)),
		Files: []uintptr{nothing.Fd(), output, output, socketDescriptor},
	})
}

// reap collects the children that have exited, and reports the engine if it is one.
func reap(engine int) {
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		switch {
		case pid <= 0:
			return
		case pid == engine && status.Signaled():
			fmt.Println("signal:", status.Signal())
		case pid == engine:
			fmt.Println("exit status", status.ExitStatus())
		}
	}
}
