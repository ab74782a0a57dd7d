package tuning

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// Sprinter lends a process more threads for a burst of work. Kept all the time, they would cost
// CPU, because Go wakes one for every event.
type Sprinter struct {
	usual, most int
	lasts       time.Duration
	setThreads  func(int) int

	mu      sync.Mutex
	running bool
}

// NewSprinter returns a sprinter for up to some threads. Call it before Apply, while Go's own
// count still says how many cores there are. It does nothing if the environment sets the count.
func (s Settings) NewSprinter(threads int, lasts time.Duration) *Sprinter {
	if os.Getenv("GOMAXPROCS") != "" {
		threads = 0
	}
	return &Sprinter{usual: s.Threads, most: min(threads, runtime.GOMAXPROCS(0)), lasts: lasts, setThreads: runtime.GOMAXPROCS}
}

// Sprint starts a sprint, unless one is running.
func (s *Sprinter) Sprint() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running || s.most <= s.usual {
		return
	}
	s.running = true
	s.setThreads(s.most)
	time.AfterFunc(s.lasts, s.end)
}

func (s *Sprinter) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = false
	s.setThreads(s.usual)
}
