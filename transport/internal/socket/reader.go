package socket

import (
	"sync/atomic"
	"syscall"

	"fernhollow.example/baton/internal/sys/rawio"
)

// reader reads a socket, and lets other goroutines see whether it has caught up.
type reader struct {
	waits atomic.Bool // its latest read found nothing
}

func (r *reader) read(fd uintptr, space []byte) (int, error) {
	r.waits.Store(false)
	n, err := rawio.Read(fd, space)
	r.waits.Store(err == syscall.EAGAIN) //nolint:errorlint // A bare Errno, on the hot path.
	return n, err
}

// drained asks the kernel first. In the other order, bytes could leave the kernel between the two looks.
func (r *reader) drained(fd uintptr) bool { return !rawio.Arrived(fd) && r.waits.Load() }
