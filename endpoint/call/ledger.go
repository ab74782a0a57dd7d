package call

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernhollow.example/baton/internal/base/fifo"
)

// What a ledger keeps. Past these it forgets the oldest, which can only make an outcome unknown.
const (
	maxReplies    = 1 << 16
	maxReplyBytes = 64 << 20
	maxOldLinks   = 1 << 16
)

// ledger records what a name's holders have done since its last crash, and so decides whether a call
// may run. A missing reply proves nothing, since it may have been forgotten. So a call that was sent
// before runs only if the ledger shows that each of those links was never read that far.
type ledger struct {
	mu         sync.Mutex
	calls      map[string]*entry // running or finished, by id
	finished   fifo.Queue[*entry]
	replyBytes int
	read       map[uint64]uint64 // for each link, the last request that was taken
	oldLinks   fifo.Queue[uint64]
}

type entry struct {
	ID      string
	Digest  uint64 // of the request's body
	Outcome outcome
	done    chan struct{} // closed once Outcome is set; nil if it was from the start
}

func (e *entry) await() outcome {
	if e.done != nil {
		<-e.done
	}
	return e.Outcome
}

// history is a ledger as it goes to the next holder, oldest first.
type history struct {
	Calls []*entry
	Links []position
}

func newLedger(h history) *ledger {
	l := &ledger{calls: map[string]*entry{}, read: map[uint64]uint64{}}
	for _, e := range h.Calls {
		l.calls[e.ID] = e
		l.keep(e)
	}
	for _, p := range h.Links {
		l.read[p.Link] = p.Number
		l.closeLink(p.Link)
	}
	return l
}

func (l *ledger) history() history {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := history{Calls: slices.Clone(l.finished.Front(maxReplies))}
	old := map[uint64]bool{}
	for _, link := range l.oldLinks.Front(maxOldLinks) {
		old[link] = true
		h.Links = append(h.Links, position{link, l.read[link]})
	}
	for link, number := range l.read {
		if !old[link] {
			h.Links = append(h.Links, position{link, number})
		}
	}
	return h
}

func (l *ledger) openLink() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	link := rand.Uint64()
	l.read[link] = 0
	return link
}

func (l *ledger) closeLink(link uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.oldLinks.Push(link)
	if l.oldLinks.Len() > maxOldLinks {
		delete(l.read, l.oldLinks.Pop())
	}
}

// take returns the entry that answers a request. If it is new, the caller must run the call and finish it.
func (l *ledger) take(link uint64, r request, body []byte) (e *entry, isNew bool) {
	digest := xxhash.Sum64(body)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.read[link] = r.number
	switch known := l.calls[r.id]; {
	case known != nil && known.Digest == digest:
		return known, false
	case known != nil:
		return &entry{Outcome: outcome{Ending: reusedID}}, false
	case slices.ContainsFunc(r.earlier, l.mayHaveRun):
		return &entry{Outcome: outcome{Ending: unknown}}, false
	}
	e = &entry{ID: r.id, Digest: digest, done: make(chan struct{})}
	l.calls[r.id] = e
	return e, true
}

func (l *ledger) mayHaveRun(sent position) bool {
	read, known := l.read[sent.Link]
	return !known || sent.Number <= read
}

func (l *ledger) finish(e *entry, o outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.Outcome = o
	close(e.done)
	l.keep(e)
}

func (l *ledger) keep(e *entry) {
	l.finished.Push(e)
	l.replyBytes += len(e.Outcome.Body)
	for l.finished.Len() > maxReplies || l.replyBytes > maxReplyBytes {
		oldest := l.finished.Pop()
		l.replyBytes -= len(oldest.Outcome.Body)
		delete(l.calls, oldest.ID)
	}
}
