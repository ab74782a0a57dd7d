package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

// sprintGCPercent puts off the collection that a burst's garbage would start in its midst.
const sprintGCPercent = 400

// Sprinter lends a process threads and memory for a burst of work. Kept all the time, the threads
// would cost CPU, because Go wakes one for every event, and the memory would make the process slow to exit.
type Sprinter struct {
	lasts time.Duration
	begin func() (end func())

	mu      sync.Mutex
	running bool
}

// NewSprinter returns a sprinter for up to some threads. Call it before [Settings.Apply], while Go's
// own count still says how many cores there are. It leaves alone what the environment sets.
func NewSprinter(threads int, lasts time.Duration) *Sprinter {
	threads = min(threads, runtime.GOMAXPROCS(0))
	return &Sprinter{lasts: lasts, begin: func() func() {
		restoreThreads := change("GOMAXPROCS", runtime.GOMAXPROCS, max(threads, runtime.GOMAXPROCS(0)))
		restoreGC := change("GOGC", debug.SetGCPercent, sprintGCPercent)
		return func() {
			restoreGC()
			restoreThreads()
		}
	}}
}

// change gives a setting of the runtime a value, unless an environment variable has given it one.
func change(variable string, swap func(int) int, value int) (restore func()) {
	if os.Getenv(variable) != "" {
		return func() {}
	}
	usual := swap(value)
	return func() { swap(usual) }
}

// Sprint starts a sprint, unless one is running.
func (s *Sprinter) Sprint() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running {
		return
	}
	s.running = true
	end := s.begin()
	time.AfterFunc(s.lasts, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		end()
		s.running = false
	})
}
