package cursor

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// No load of new requests refuses a signed resume. These limits keep a client from turning
// one accepted request into endless work by replaying cursors. Past any of them a resume still
// works, but is admitted and billed like a new request.
//
// Each new token takes one resume off both counts. So a client that keeps getting further is never
// refused for so long that its results are gone.
const (
	// Window is how long a cursor keeps the privilege: a stall, then a client's patience, twice over.
	Window = 2 * time.Minute
	// maxResumes bounds a chain of resumes, each of which brings fresh cursors.
	maxResumes = 32
	// maxResumesHere bounds the resumes of one completion at one gateway within a window.
	maxResumesHere = 4
	// maxResumedIDs bounds the memory for that count, to about 18 MB.
	maxResumedIDs = 1 << 17
)

// Ledger counts how often each completion has been started again.
type Ledger struct {
	// Tries with a ticket are counted apart, since they are many and must not crowd resumes out.
	resumes, tries counts
	siblings       counts // by their first choice
}

// Privileged reports whether a resume counts as work that the cluster has already accepted.
func (l *Ledger) Privileged(place *Place, brought Receipt, now clock.Time) bool {
	return brought.Signed && !l.IsReplay(place, brought, now) && l.resumes.hasRoom()
}

// IsReplay reports whether a signed resume, or a try with a ticket, is past its limits.
func (l *Ledger) IsReplay(place *Place, brought Receipt, now clock.Time) bool {
	l.resumes.age(now)
	l.tries.age(now)
	if !brought.Signed {
		return place.ticketed && l.tries.at(place).starts >= maxResumesHere
	}
	return brought.Expired || int(place.Resumes)-place.Tokens > maxResumes || l.resumes.at(place).spent()
}

// Add counts a privileged resume that was accepted.
func (l *Ledger) Add(place *Place) { l.resumes.add(place) }

// AddRun counts what stages computed for such a resume, which has ended with so many tokens.
// If it inherited an earlier stream's results, those cost nothing.
func (l *Ledger) AddRun(id ID, seen, tokens int, inherited bool) {
	c := cmp.Or(l.resumes.current[id], l.resumes.previous[id])
	if c == (count{}) || tokens == seen {
		return
	}
	from, to := int32(seen), int32(tokens)
	if inherited {
		from = max(from, c.held)
	}
	switch {
	case to > c.furthest:
		c.computed, c.furthest = c.computed+to-from, to
	case to > from && !inherited: // it gave nothing new, and the state of the whole answer was rebuilt for that
		c.computed += to
	case to > from:
		c.computed += to - from
	}
	c.held = max(from, to)
	l.resumes.current[id] = c
}

// AddTry counts any other request that was accepted, if it has a ticket.
func (l *Ledger) AddTry(place *Place) {
	if !place.ticketed {
		return
	}
	if !l.tries.hasRoom() {
		l.tries.turn()
	}
	l.tries.add(place)
}

// counts cover the last one or two windows.
type counts struct {
	current, previous map[ID]count
	turnedAt          clock.Time
}

// count has a completion's starts, and the most tokens that any of them had seen.
type count struct {
	starts, tokens int32
	// Its runs have had so many tokens computed. furthest is the end of the longest, and held that of the stages' results.
	computed, furthest, held int32
}

// spent is also true once the answer has been computed several times over, as from each of its cursors in turn.
func (c count) spent() bool {
	return c.starts >= maxResumesHere || c.computed > maxResumesHere*c.furthest
}

func (c *counts) age(now clock.Time) {
	if c.current == nil || now-c.turnedAt > Window {
		c.turn()
		c.turnedAt = now
	}
}

func (c *counts) turn() { c.previous, c.current = c.current, map[ID]count{} }

func (c *counts) hasRoom() bool { return len(c.current) < maxResumedIDs }

func (c *counts) at(place *Place) count {
	last := cmp.Or(c.current[place.ID], c.previous[place.ID])
	gained := max(int32(place.Tokens)-last.tokens, 0)
	last.starts, last.tokens = max(last.starts-gained, 0), last.tokens+gained
	return last
}

func (c *counts) add(place *Place) {
	next := c.at(place)
	next.starts++
	c.current[place.ID] = next
}
