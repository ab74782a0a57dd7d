// Package cputime asks the kernel how long this process has run, and how long it has waited for a core.
package cputime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Times are totals, of which only differences mean anything.
type Times struct {
	// Ran is the CPU time of all threads.
	Ran time.Duration
	// Queued is the time that the working threads spent in the kernel's run queue, over so many Waits.
	// Only Linux counts these.
	Queued time.Duration
	Waits  int64
	// FirstCore is no total, but the lowest of the cores on which they are spent. Only Linux knows it.
	FirstCore int
}

// Read returns the present totals. It takes some microseconds, and is safe for concurrent use.
func Read() Times {
	ran := Ran()
	times := readRunQueue(ran)
	times.Ran, times.FirstCore = ran, firstCore()
	return times
}

// Ran is [Times.Ran] alone, for one system call.
func Ran() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Since returns what has been added to earlier totals.
func (t Times) Since(earlier Times) Times {
	return Times{Ran: t.Ran - earlier.Ran, Queued: t.Queued - earlier.Queued, Waits: t.Waits - earlier.Waits}
}
