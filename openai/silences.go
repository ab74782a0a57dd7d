package openai

import (
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/base/agenda"
	"fernhollow.example/baton/internal/sys/clock"
)

// silences sends every stream's keep-alives, from one goroutine at a time. Its zero value is ready.
//
// If each stream woke for its own, a gateway that is short of CPU would never recover from one second with no tokens:
// whatever brings the next token would wait for a core behind all those goroutines. See journal/a-slow-gateway.md.
type silences struct {
	mu       sync.Mutex
	due      agenda.Queue[*watched]
	timer    *time.Timer
	sweeping bool
}

// watched is emptied when its stream ends, so that an entry keeps no memory.
type watched = atomic.Pointer[eventStream]

// watch looks after a stream until stop is called.
func (q *silences) watch(s *eventStream) (stop func()) {
	entry := new(watched)
	entry.Store(s)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.due.Push(entry, clock.Now()+inStep(min(s.gap, keepAliveGap)))
	if !q.sweeping && q.due.First() == entry {
		q.setTimer()
	}
	return func() { entry.Store(nil) }
}

// setTimer needs the lock, and an entry.
func (q *silences) setTimer() {
	if wait := q.due.FirstAt() - clock.Now(); q.timer == nil {
		q.timer = time.AfterFunc(wait, q.sweep)
	} else {
		q.timer.Reset(wait)
	}
}

func (q *silences) sweep() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.sweeping {
		return
	}
	q.sweeping = true
	for q.due.Len() > 0 && q.due.FirstAt() <= clock.Now() {
		entry := q.due.Pop()
		if s := entry.Load(); s != nil {
			q.mu.Unlock()
			wait := s.tryKeepAlive()
			q.mu.Lock()
			q.due.Push(entry, clock.Now()+wait)
		}
	}
	if q.sweeping = false; q.due.Len() > 0 {
		q.setTimer()
	}
}
