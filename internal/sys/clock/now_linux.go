package clock

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leastSuspend is less than any suspend, and more than the error of measuring one.
const leastSuspend = time.Millisecond

// Now reads the clock.
//
// No clock of Linux is both safe from time daemons, which may change the rate of the others by a
// tenth, and counts through a suspend. So this is the raw clock plus the time spent suspended.
func Now() Time { return read(unix.CLOCK_MONOTONIC_RAW) + suspends.total(wallLead(), measureSuspended) }

var (
	started  = time.Now()
	suspends suspendCache
)

// wallLead is how far the wall clock has jumped ahead of Go's monotonic one. It takes no system call.
func wallLead() time.Duration {
	now := time.Now()
	return time.Duration(now.UnixNano()-started.UnixNano()) - now.Sub(started)
}

// suspendCache spares the system calls that measure the time spent suspended. Every suspend also
// makes the wall clock jump, so it measures again only after such a jump.
type suspendCache struct {
	latest atomic.Pointer[suspendReading]
}

type suspendReading struct {
	wallLead, suspended time.Duration
}

func (c *suspendCache) total(wallLead time.Duration, measure func() time.Duration) time.Duration {
	last := c.latest.Load()
	if last != nil && (wallLead-last.wallLead).Abs() < leastSuspend {
		return last.suspended
	}
	next := &suspendReading{wallLead: wallLead}
	if last != nil {
		next.suspended = last.suspended
	}
	if measured := measure(); (measured - next.suspended).Abs() >= leastSuspend {
		next.suspended = measured
	}
	c.latest.Store(next)
	return next.suspended
}

// measureSuspended compares two clocks that differ only by suspends. It takes the best of a few
// tries, since the thread may be interrupted between two readings.
func measureSuspended() (suspended time.Duration) {
	narrowest := Never
	for range 8 {
		before := read(unix.CLOCK_MONOTONIC)
		boot := read(unix.CLOCK_BOOTTIME)
		if width := read(unix.CLOCK_MONOTONIC) - before; width < narrowest {
			narrowest, suspended = width, boot-before-width/2
		}
	}
	return suspended
}

func read(id uintptr) time.Duration {
	var ts unix.Timespec
	// A raw call, because an ordinary one wakes the runtime's monitor thread. It cannot fail.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&ts)), 0)
	return time.Duration(ts.Nano())
}
