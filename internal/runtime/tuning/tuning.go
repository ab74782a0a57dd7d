// Package tuning fits the Go runtime to a process that has one job.
package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
)

// Settings are for one kind of process. Zero keeps Go's default.
type Settings struct {
	Threads   int
	GCPercent int
}

// Stage is for a stage, which computes on one core. With a second thread, Go wakes it for every
// frame and moves the work between cores, which triples the cost of a cheap step. Nearly all of
// the heap is state with no pointers, so collecting often is cheap and keeps memory tight.
var Stage = Settings{Threads: 1, GCPercent: 10}

// Apply leaves alone what the environment sets.
func (s Settings) Apply() {
	if s.Threads > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(s.Threads)
	}
	if s.GCPercent > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(s.GCPercent)
	}
}
