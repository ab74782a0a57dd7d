package call

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernhollow.example/baton/internal/base/fifo"
)

// What a ledger keeps beside the replies that it still owes. Past these it forgets the oldest.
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
	calls      map[string]*entry // running, recent or owed, by id
	recent     fifo.Queue[*entry]
	replyBytes int               // of the recent
	read       map[uint64]uint64 // for each link, the last request that was taken
	debts      map[uint64]*debt  // by link
	oldLinks   fifo.Queue[uint64]
}

type entry struct {
	ID      string
	Digest  uint64 // of the request's body
	Outcome outcome
	done    chan struct{} // closed once Outcome is set; nil if it was from the start
	owed    int           // to how many requests
	old     bool          // it is no longer among the recent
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
	Debts []handedDebt
}

func newLedger(h history) *ledger {
	l := &ledger{calls: map[string]*entry{}, read: map[uint64]uint64{}, debts: map[uint64]*debt{}}
	for _, e := range h.Calls {
		l.calls[e.ID] = e
	}
	for _, d := range h.Debts {
		l.inherit(d)
	}
	for _, e := range h.Calls {
		l.keep(e)
	}
	for _, p := range h.Links {
		l.read[p.Link] = p.Number
		l.retire(p.Link)
	}
	return l
}

// history needs every call to have finished. Its entries are copies.
func (l *ledger) history() history {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := history{Debts: l.handDebts()}
	add := func(e *entry) { h.Calls = append(h.Calls, &entry{ID: e.ID, Digest: e.Digest, Outcome: e.Outcome}) }
	for _, e := range l.calls {
		if e.old {
			add(e)
		}
	}
	for _, e := range l.recent.Front(maxReplies) {
		add(e)
	}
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

// openLink gives a link its id. received counts the replies that the caller has had on it.
func (l *ledger) openLink(from caller, received func() uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	link := rand.Uint64()
	l.read[link] = 0
	l.debts[link] = &debt{to: from, replies: map[uint64]*entry{}, received: received}
	return link
}

// closeLink is for a link whose caller has gone.
func (l *ledger) closeLink(link uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropDebt(link)
	l.retire(link)
}

func (l *ledger) retire(link uint64) {
	l.oldLinks.Push(link)
	if l.oldLinks.Len() > maxOldLinks {
		oldest := l.oldLinks.Pop()
		delete(l.read, oldest)
		l.dropDebt(oldest)
	}
}

// take returns the entry that answers a request. If it is new, the caller must run the call and finish it.
func (l *ledger) take(link uint64, r request, body []byte) (e *entry, isNew bool) {
	digest := xxhash.Sum64(body)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.read[link] = r.number
	switch e = l.calls[r.id]; {
	case e != nil && e.Digest == digest:
	case e != nil:
		return &entry{Outcome: outcome{Ending: reusedID}}, false
	case slices.ContainsFunc(r.earlier, l.mayHaveRun):
		return &entry{Outcome: outcome{Ending: unknown}}, false
	default:
		e, isNew = &entry{ID: r.id, Digest: digest, done: make(chan struct{})}, true
		l.calls[r.id] = e
	}
	l.debts[link].add(r.number, e)
	return e, isNew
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
	l.recent.Push(e)
	l.replyBytes += len(e.Outcome.Body)
	for l.recent.Len() > maxReplies || l.replyBytes > maxReplyBytes {
		oldest := l.recent.Pop()
		l.replyBytes -= len(oldest.Outcome.Body)
		oldest.old = true
		l.forgetIfSpent(oldest)
	}
}

func (l *ledger) forgetIfSpent(e *entry) {
	if e.old && e.owed == 0 {
		delete(l.calls, e.ID)
	}
}
