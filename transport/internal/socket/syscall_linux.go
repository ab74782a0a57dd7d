package socket

// These calls never block, so they skip the runtime's bookkeeping for calls that might. That
// bookkeeping wakes the runtime's monitor thread, which in a mostly idle process costs more than
// the call itself.

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func receive(fd uintptr, buffer []byte) (int, error) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// vectorWriter writes many pieces with one call.
type vectorWriter struct {
	vectors []unix.Iovec
}

func (w *vectorWriter) write(fd uintptr, pieces [][]byte) (int, error) {
	w.vectors = w.vectors[:0]
	for _, piece := range pieces {
		vector := unix.Iovec{Base: unsafe.SliceData(piece)}
		vector.SetLen(len(piece))
		w.vectors = append(w.vectors, vector)
	}
	message := unix.Msghdr{Iov: &w.vectors[0]}
	message.SetIovlen(len(w.vectors))
	n, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	clear(w.vectors)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
