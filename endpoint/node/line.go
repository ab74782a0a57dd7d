package node

import (
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is the node's lock. Package turns says in which order it serves events.
//
// Whichever goroutine finds the lock free takes the next turn, and runs the others' events as well as its own. A mutex
// would stand idle while each next holder waited for a core, and would need a tick and a write for every event.

// waiter is one caller's event.
type waiter struct {
	event func(now clock.Time)
	queue turns.Queue
	sends bool // so it needs a tick, and a node that runs
	ran   bool
	done  bool // guarded by line.mu
	wake  chan struct{}
}

var waiters = sync.Pool{New: func() any { return &waiter{wake: make(chan struct{}, 1)} }}

// nudge has the waiter look at the line again. One too many does no harm.
func (w *waiter) nudge() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

type line struct {
	mu      sync.Mutex
	waiting turns.Line[*waiter]
	taken   bool // a turn is under way
	takenAt clock.Time
	served  []*waiter // in that turn
}

func (l *line) join(w *waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Join(w.queue, w)
}

// await returns true when the caller is to take a turn, and false once its event has had one.
func (l *line) await(w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.taken && !w.done {
		l.mu.Unlock()
		<-w.wake
		l.mu.Lock()
	}
	if w.done {
		return false
	}
	l.taken, l.takenAt = true, clock.Now()
	return l.waiting.Begin()
}

// heldFor is how long the present turn has lasted, or 0.
func (l *line) heldFor() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.taken {
		return 0
	}
	return clock.Now() - l.takenAt
}

// next returns the turn's next event, or nil at its end.
func (l *line) next(now clock.Time) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, ok := l.waiting.Next(now)
	if ok {
		l.served = append(l.served, w)
	}
	return w
}

// endTurn frees the lock. Its holder has writes to make, so another waiter is woken for the next turn.
func (l *line) endTurn(holder *waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.served {
		if w.done = true; w != holder {
			w.nudge()
		}
	}
	clear(l.served)
	l.served, l.taken = l.served[:0], false
	for w := range l.waiting.All() {
		if w != holder {
			w.nudge()
			return
		}
	}
}
