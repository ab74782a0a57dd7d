package node

import (
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/fifo"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is the node's lock. Behind thousands of requests, the node's links, lease and signs of life would be so
// late that it would be taken for lost. So each kind of event has a queue of its own, and every turn serves all queues.
//
// Whichever goroutine finds the lock free takes the next turn, and runs the others' events as well as its own. A mutex
// would stand idle while each next holder waited for a core, and would need a tick and a write for every event.

// slice is how long one turn serves one queue, apart from the event that it has begun by then.
const slice = time.Millisecond

// queue is a kind of event. A turn serves the queues in this order.
type queue uint8

const (
	// looks send nothing. They come first, so that they see the machine as its last tick left it.
	looks queue = iota
	// crowd is what clients cause. It alone can grow without limit.
	crowd
	// vital is the node's own: its timer, lease, watch and engine, and the frames of jurors and witnesses.
	vital
	// arrivals has at most one event for each connection. It comes last, so that the tick judges by the latest news.
	arrivals
	queues
)

// waiter is one caller's event.
type waiter struct {
	event func(now clock.Time)
	queue queue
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
	waiting [queues]fifo.Queue[*waiter]
	taken   bool // a turn is under way
	takenAt clock.Time

	// Only the goroutine that has the turn uses these.
	due    [queues]int // how many waited when the turn began
	served []*waiter
}

func (l *line) join(w *waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting[w.queue].Push(w)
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
	for q := range queues {
		l.due[q] = l.waiting[q].Len()
	}
	return true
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

// serve applies a queue's events for one slice.
func (l *line) serve(q queue, apply func(*waiter, clock.Time)) {
	for end := clock.Never; l.due[q] > 0; l.due[q]-- {
		now := clock.Now()
		if end = min(end, now+slice); now >= end {
			return
		}
		l.mu.Lock()
		w := l.waiting[q].Pop()
		l.mu.Unlock()
		l.served = append(l.served, w)
		apply(w, now)
	}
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
	for q := range queues {
		for _, w := range l.waiting[q].Front(2) {
			if w != holder {
				w.nudge()
				return
			}
		}
	}
}
