// Package rawio reads and writes sockets that are in non-blocking mode, as all of package net's are.
//
// Such calls never block, so on Linux they skip the runtime's bookkeeping for calls that might. That
// bookkeeping wakes the runtime's monitor thread, which in a process that often sleeps costs more
// than a small write does. Use them within a [syscall.RawConn]. An error is a bare [syscall.Errno].
package rawio

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"syscall"
)

// Delivery is how the bytes that were written to a TCP socket have fared.
type Delivery struct {
	// Resent counts the packets that were ever sent again.
	Resent uint32
	// Held means that bytes have yet to leave, or that TCP has slowed down for a packet that was lost or marked.
	Held bool
}

// TryWrite returns how much of data a socket took at once. That is 0 after any error, or for a nil socket.
func TryWrite(socket syscall.RawConn, data []byte) int {
	if socket == nil {
		return 0
	}
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	a.data, a.written = data, 0
	_ = socket.Control(a.write)
	a.data = nil
	return a.written
}

// attempt spares each TryWrite the allocation of a closure.
type attempt struct {
	data    []byte
	written int
	write   func(fd uintptr)
}

var attempts = sync.Pool{New: func() any {
	a := new(attempt)
	a.write = func(fd uintptr) {
		if n, err := Write(fd, a.data); err == nil {
			a.written = n
		}
	}
	return a
}}

// Reader is an [io.Reader] of a socket. It keeps the socket's deadlines.
type Reader struct{ Socket syscall.RawConn }

func (r Reader) Read(buffer []byte) (n int, err error) {
	waitErr := r.Socket.Read(func(fd uintptr) (done bool) {
		n, err = Read(fd, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if n > 0 {
		return n, nil
	}
	return 0, cmp.Or(waitErr, err, io.EOF)
}
