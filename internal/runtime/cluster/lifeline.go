package cluster

import (
	"io"
	"os"
	"sync"
	"syscall"
)

// A lifeline is a socket pair between the supervisor and one child. The child writes one byte when
// it holds its name. The end of the stream tells the supervisor that the child has exited, and
// tells the child to stop at once.
const (
	lifelineVariable   = "BATON_LIFELINE"
	lifelineDescriptor = 3
)

func newLifeline() (ours, theirs *os.File, err error) {
	syscall.ForkLock.RLock() // so that no other child inherits the pair
	defer syscall.ForkLock.RUnlock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return polledFile(pair[0]), polledFile(pair[1]), nil
}

// polledFile returns a file whose reads take no thread, and which is not inherited by accident.
func polledFile(descriptor int) *os.File {
	syscall.CloseOnExec(descriptor)
	_ = syscall.SetNonblock(descriptor, true) // a blocking file works too
	return os.NewFile(uintptr(descriptor), "lifeline")
}

// dismiss tells the process to stop without a drain.
func (p *process) dismiss() {
	if raw, err := p.line.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) })
	}
}

// Lifeline is a node's tie to the supervisor that started it. With no supervisor it does nothing.
type Lifeline struct {
	file *os.File
	cut  chan struct{}
}

// FindLifeline returns this process's lifeline, which stays open until the process exits.
var FindLifeline = sync.OnceValue(func() Lifeline {
	if os.Getenv(lifelineVariable) == "" {
		return Lifeline{}
	}
	l := Lifeline{file: polledFile(lifelineDescriptor), cut: make(chan struct{})}
	go func() {
		_, _ = io.Copy(io.Discard, l.file)
		close(l.cut)
	}()
	return l
})

// Ready tells the supervisor that the node holds its name.
func (l Lifeline) Ready() {
	if l.file != nil {
		_, _ = l.file.Write([]byte{1}) // a supervisor that has gone shows in Cut
	}
}

// Cut is closed when the node must stop at once: the cluster is stopping or its supervisor died.
func (l Lifeline) Cut() <-chan struct{} { return l.cut }
