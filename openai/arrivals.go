package openai

import (
	"container/list"
	"net/http"
	"sync"
	"time"

	"fernhollow.example/baton/internal/base/ticket"
)

// maxMarks bounds a pulse's line.
const maxMarks = 64

type arrival struct {
	at   time.Time
	mark uint32 // of its ticket
}

// arrivals has the requests that have yet to be accepted or refused.
type arrivals struct {
	mu      sync.Mutex
	waiting list.List
}

func (a *arrivals) add(r *http.Request) (answered func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	entry := a.waiting.PushBack(arrival{time.Now(), ticket.Mark(r.Header.Get(ticket.Header))})
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting.Remove(entry)
	}
}

func (a *arrivals) longestWait() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting.Len() == 0 {
		return 0
	}
	return time.Since(a.waiting.Front().Value.(arrival).at)
}

// marks returns those of all the requests, or nil if there are too many to list.
func (a *arrivals) marks() (marks []uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting.Len() > maxMarks {
		return nil
	}
	for entry := a.waiting.Front(); entry != nil; entry = entry.Next() {
		marks = append(marks, entry.Value.(arrival).mark)
	}
	return marks
}
