package external

import (
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"syscall"
	"time"
)

const (
	// maxSharedBytes is the most that baton maps of an engine's file. Larger calls use the socket.
	maxSharedBytes = 256 << 20
	// minSharedBytes is the size of payload below which the socket is as fast. Such calls leave
	// the memory idle, so that its pages can be freed.
	minSharedBytes = 32 << 10
	// sharedAlignment keeps a reply's payload aligned for any kind of number.
	sharedAlignment = 64
	// sharedIdleTime is how long shared pages are kept after their last use.
	sharedIdleTime = 10 * time.Second
)

// memory is a file that an engine has offered, mapped by both processes. Its zero value has no room.
//
// The engine can change the file at any time. So it holds only payloads, which baton copies out
// once and never parses. Lengths, indexes and notes stay on the socket.
type memory struct {
	file  *os.File
	bytes []byte
}

// mapMemory takes over a file. If that is nil, is empty or cannot be mapped, the memory has no room.
func mapMemory(file *os.File) memory {
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		var bytes []byte
		size := int(min(info.Size(), maxSharedBytes))
		if bytes, err = syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED); err == nil {
			return memory{file, bytes}
		}
	}
	if err != nil {
		slog.Warn("large calls will be slower, because the engine's shared memory cannot be mapped", "error", err)
	}
	file.Close()
	return memory{}
}

func (m *memory) close() {
	if m.file != nil {
		_ = syscall.Munmap(m.bytes) // it fails only for bytes that are no mapping
		m.file.Close()
	}
	*m = memory{}
}

// freePages gives the pages back to the system, in both processes. A sealed file keeps them.
func (m *memory) freePages() {
	info, err := m.file.Stat()
	if err == nil && m.file.Truncate(0) == nil && m.file.Truncate(info.Size()) != nil {
		m.close()
	}
}

// layout is where one call's payloads are in shared memory. That of the request is at its start.
type layout struct{ inBytes, outAt, outBytes int }

func layoutOf(request call) layout {
	in := request.in.size()
	return layout{inBytes: in, outAt: (in + sharedAlignment - 1) &^ (sharedAlignment - 1), outBytes: request.out.size()}
}

// suits reports whether a call's payloads should go through the memory.
func (m *memory) suits(l layout) bool {
	return l.inBytes+l.outBytes >= minSharedBytes && l.outAt+l.outBytes <= len(m.bytes)
}

// put also clears the reply's place, so that bytes which the engine skips are not another request's.
func (m *memory) put(in payload, l layout) error {
	return catchFault(func() {
		in.appendTo(m.bytes[:0])
		clear(m.bytes[l.outAt:][:l.outBytes])
	})
}

func (m *memory) get(out payload, l layout) error {
	return catchFault(func() { out.fillFrom(m.bytes[l.outAt:]) })
}

var errFault = errors.New("its shared memory has shrunk, or has no space behind it")

// catchFault turns the SIGBUS of a page that the file no longer has into an error.
func catchFault(touch func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = errFault
		default:
			panic(failure)
		}
	}()
	touch()
	return nil
}
