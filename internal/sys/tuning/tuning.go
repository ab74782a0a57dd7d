// Package tuning fits the Go runtime to a process that has one job.
package tuning

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Settings are for one kind of process. Zero keeps Go's default.
type Settings struct {
	Threads   int
	GCPercent int
	// MinGarbage raises GCPercent for a small heap, so that it may grow by this many bytes between collections.
	MinGarbage int64
	// MaxPercent, if set, bounds what MinGarbage raises it to.
	MaxPercent int
	// TimerSlack is how late Go's timers may be. While any thread works, Go's monitor thread looks at
	// it every 20 µs plus the slack, which in a process that wakes often and briefly is much of its CPU.
	TimerSlack time.Duration
}

// Stage is for a stage, which computes on one core. With a second thread, Go wakes it for every
// frame and moves the work between cores, which triples the cost of a cheap step. Nearly all of
// the heap is state with no pointers, so collecting often is cheap and keeps memory tight. But each
// collection also scans every link's stack, which a newcomer would do for every few prompts.
var Stage = Settings{Threads: 1, GCPercent: 10, MinGarbage: 6 << 20}

// OverlappingStage is for a stage whose engine moves state beside its calls. With one thread, those
// moves and the links' work would take turns with the calls' own.
var OverlappingStage = Settings{Threads: 2}

// Member is for a member of the directory. etcd passes each message through several goroutines, and
// Go wakes a spare thread at each pass. It applies writes on one, so more would not carry more holders.
// The slack is a tenth of Raft's tick, which is its shortest timer.
var Member = Settings{Threads: 2, TimerSlack: 5 * time.Millisecond}

var threadsAreSet atomic.Bool

// Apply leaves alone what the environment sets.
func (s Settings) Apply() {
	if s.Threads > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(s.Threads)
		threadsAreSet.Store(true)
	}
	if s.TimerSlack > 0 {
		_ = setTimerSlack(s.TimerSlack) // without it, the process only wakes more often
	}
	if s.GCPercent > 0 && os.Getenv("GOGC") == "" {
		s.applyGCPercent()
		afterEachCollection(s.applyGCPercent)
	}
}

// Widen raises the threads of a process whose number Apply has set, and leaves any other process alone.
func (s Settings) Widen() {
	if threadsAreSet.Load() {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), s.Threads))
	}
}

func (s Settings) applyGCPercent() { debug.SetGCPercent(s.percentFor(liveHeap())) }

func (s Settings) percentFor(live int64) int {
	const leastHeap = 4 << 20 // the runtime scales its first target from this
	raised := int(100 * s.MinGarbage / max(live, leastHeap))
	return max(s.GCPercent, min(raised, cmp.Or(s.MaxPercent, raised)))
}

func liveHeap() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}
