package openai

import (
	"container/list"
	"sync"
	"time"
)

// arrivals has the times at which the requests came that have yet to be accepted or refused.
type arrivals struct {
	mu    sync.Mutex
	times list.List
}

func (a *arrivals) add() (answered func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := a.times.PushBack(time.Now())
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.times.Remove(entry)
	}
}

func (a *arrivals) longestWait() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.times.Len() == 0 {
		return 0
	}
	return time.Since(a.times.Front().Value.(time.Time))
}
