package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is for a stage that has lost its lease, and goes on as a guest with its state. Its old name may have a
// new holder, so it delivers nothing that it computed under that name. See journal/results-of-an-old-epoch.md.
//
// Most streams do not notice, since their readers have had every such result. A later reader that lacks some gets
// them from a refill. A result that nobody has accepted can be neither sent nor computed again, so its stream waits.
// It goes on if the directory shows in time that the name had no other holder. Otherwise it fails as stalled.

// oldResults are a binding's outputs from before the holder became a guest.
type oldResults struct {
	end int
	// accepted is how many of them some reader is known to have had.
	accepted int
	// lost is how many are from an earlier name or another holder, of which the directory will say nothing.
	lost int
}

// LeaveEpoch is called just before the holder takes a guest's name.
func (h *Holder) LeaveEpoch(now clock.Time) {
	for _, b := range h.refilling {
		h.endRefill(b, now) // the next Tick begins it again
	}
	h.eachWithResults((*binding).leaveEpoch)
	// An owner that first hears from the directory takes the holder for gone, and would run these steps again.
	for _, o := range h.owners {
		o.until = min(o.until, now)
	}
}

// RegainEpoch is called if the holder has its name again, with no other holder in between.
func (h *Holder) RegainEpoch() {
	h.eachWithResults(func(b *binding) {
		if b.old == nil {
			return
		}
		if b.old.end = b.old.lost; b.old.end == 0 {
			b.old = nil
		}
		if b.owner != nil {
			h.pump(b)
		}
	})
}

// Withholds reports whether a reader or an heir of a generation waits for a result of an old epoch.
func (h *Holder) Withholds(generation uint64) bool {
	return slices.ContainsFunc(h.bindings, func(b *binding) bool {
		return b.generation == generation && slices.ContainsFunc(b.feeds, func(f *feed) bool {
			return b.withholds() || h.isLast() && !f.copying && h.lacksOld(b, f)
		})
	})
}

func (h *Holder) eachWithResults(visit func(*binding)) {
	for _, b := range h.bindings {
		visit(b)
	}
	for _, r := range slices.Concat(h.remnants.cut, h.remnants.finished) {
		visit(r.binding)
	}
}

func (b *binding) leaveEpoch() {
	end := b.ran.length
	if b.role == wire.Current {
		end = b.begun()
	}
	if end > 0 {
		b.old = &oldResults{end: end, accepted: b.ran.delivered, lost: min(b.oldEnd(), end)}
		b.withholds()
	}
	if b.drafts != nil {
		b.drafts.held.out = b.drafts.held.out[:0]
	}
	for _, f := range b.feeds {
		f.Rewound = false
	}
}

// rewind takes the news that some old results were still on their way.
func (h *Holder) rewind(b *binding, m *wire.Rewind) {
	for _, f := range b.feeds {
		if f.Pair() == m.Pair {
			f.Rewind(m)
		}
	}
	h.wantRefill(b)
	h.pump(b)
}

// oldEnd is the first output that the binding may send.
func (b *binding) oldEnd() int {
	if b.old == nil {
		return 0
	}
	return b.old.end
}

// withholds reports whether the binding has an old result that no reader is known to have had.
func (b *binding) withholds() bool {
	old := b.old
	if old == nil || old.accepted >= old.end {
		return false
	}
	old.accepted = max(old.accepted, b.surelyDelivered(), b.resume, b.service.read)
	if b.known > b.prompt { // a token is made of all earlier outputs
		old.accepted = max(old.accepted, b.known-1)
	}
	for _, f := range b.feeds {
		if !f.copying {
			old.accepted = max(old.accepted, f.has)
		}
	}
	return old.accepted < old.end
}

// lacksOld reports whether a reader must not be sent the log from where it is. An owner only compares the tokens that it has.
func (h *Holder) lacksOld(b *binding, f *feed) bool {
	return b.old != nil && f.Next() < b.old.end && (!h.isLast() || b.notedFrom < b.old.end)
}

// refillEnd is the first output that a reader can have from the log, and not only from a refill.
func (h *Holder) refillEnd(b *binding) int {
	if h.isLast() {
		return h.logStart(b)
	}
	return max(h.logStart(b), b.oldEnd())
}
