package cluster

import (
	"encoding/binary"
	"iter"
	"os"
	"sync"
	"syscall"
)

// A lifeline is a socket pair between the supervisor and one child. The child writes one byte when
// it holds its name, and another if its drain times out. The supervisor writes 8 bytes for each change of a stage's
// share of memory. The end of the stream tells the supervisor that the child has exited, and tells the child to stop at once.
const (
	lifelineVariable   = "BATON_LIFELINE"
	lifelineDescriptor = 3

	readyByte, timedOutByte = 1, 2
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

// sendMemory never blocks. A process that is frozen through hundreds of changes misses the last ones.
func (p *process) sendMemory(share int64) {
	message := binary.BigEndian.AppendUint64(nil, uint64(share))
	if raw, err := p.line.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), message) })
	}
}

// Lifeline is a node's tie to the supervisor that started it. With no supervisor it does nothing.
type Lifeline struct {
	file   *os.File
	cut    chan struct{}
	shares chan int64 // holds only the latest
}

// FindLifeline returns this process's lifeline, which stays open until the process exits.
var FindLifeline = sync.OnceValue(func() Lifeline {
	if os.Getenv(lifelineVariable) == "" {
		return Lifeline{}
	}
	l := Lifeline{file: polledFile(lifelineDescriptor), cut: make(chan struct{}), shares: make(chan int64, 1)}
	go l.listen()
	return l
})

func (l Lifeline) listen() {
	defer close(l.cut)
	defer close(l.shares)
	var share int64
	for binary.Read(l.file, binary.BigEndian, &share) == nil {
		select {
		case <-l.shares:
		default:
		}
		l.shares <- share
	}
}

// MemoryShares yields each memory limit that the supervisor gives a stage, until the lifeline is cut.
func (l Lifeline) MemoryShares() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		if l.file == nil {
			return
		}
		for share := range l.shares {
			if !yield(share) {
				return
			}
		}
	}
}

// Ready tells the supervisor that the node holds its name.
func (l Lifeline) Ready() {
	if l.file != nil {
		_, _ = l.file.Write([]byte{readyByte}) // a supervisor that has gone shows in Cut
	}
}

// DrainTimedOut tells the supervisor that the node leaves with work unfinished, which its exit status does not.
func (l Lifeline) DrainTimedOut() {
	if l.file != nil {
		_, _ = l.file.Write([]byte{timedOutByte})
	}
}

// Cut is closed when the node must stop at once: the cluster is stopping or its supervisor died.
func (l Lifeline) Cut() <-chan struct{} { return l.cut }
