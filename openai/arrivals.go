package openai

import (
	"container/list"
	"math/rand/v2"
	"net/http"
	"slices"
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

// marks returns those that leave one remainder when divided by parts, or nil if even they are too many to list.
// In a crowd the remainder is random, so that every request is soon spoken of.
func (a *arrivals) marks() (marks []uint32, part, parts uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if parts = 1; a.waiting.Len() > maxMarks {
		parts = uint32(2 * a.waiting.Len() / maxMarks)
	}
	marks, part = []uint32{}, rand.Uint32N(parts)
	for entry := a.waiting.Front(); entry != nil; entry = entry.Next() {
		mark := entry.Value.(arrival).mark
		if mark%parts != part || slices.Contains(marks, mark) {
			continue
		}
		if marks = append(marks, mark); len(marks) > maxMarks {
			return nil, part, parts
		}
	}
	return marks, part, parts
}
