package holder

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file frees the memory of a running generation at this stage alone, when its owner is absent
// or its next token is far off. It loses no output that is still to be delivered.

// handBack frees a binding's state, unless a job uses it. A current one goes on serving its log,
// and yields when its next input comes, so that its heir only rebuilds.
func (h *Holder) handBack(b *binding, now clock.Time) {
	switch {
	case b.pins > 0:
	case b.owner == nil:
		h.shed(b, now)
	case b.role != wire.Current || b.log.Len() <= b.resume: // it has stepped nothing
		h.giveUp(b, wire.Full, now)
	default:
		h.abandonState(b, now)
		h.coder.Send(b.owner.link, &wire.Vacated{Ref: wire.Ref{Binding: b.id}})
		h.serveOnlyLog(b, now)
	}
}

// serveOnlyLog does what follows when a current binding has abandoned its state.
func (h *Holder) serveOnlyLog(b *binding, now clock.Time) {
	b.yield = min(b.yield, yieldAsked) // so that it yields again: its owner may be waiting for a copy of the state
	if h.verify(b, now) {              // a reader may be waiting for outputs that only the store had
		h.finishYield(b)
	}
}

// abandonState frees a binding's state for good, wherever it is.
func (h *Holder) abandonState(b *binding, now clock.Time) {
	h.stopSaving(b, now)
	h.releaseStored(b)
	b.loadFrom, b.loadTo, b.stateless = 0, 0, true
	if !b.stepping { // it will compute none of them, and no claim counts them
		b.inputs.clear()
	}
	h.freeState(b)
}

// hasLeftLog reports whether a binding has no state, and has sent all its log. Only a rebuild would read that.
func (h *Holder) hasLeftLog(b *binding) bool {
	return b.stateless && !h.isLast() && b.sent() == b.log.Len()
}

func (h *Holder) forgetLeftLog(b *binding) {
	if h.hasLeftLog(b) {
		b.log.Skip(0)
		h.freeState(b)
	}
}

// freeState leaves a binding only the memory of its log.
func (h *Holder) freeState(b *binding) {
	h.closeState(b)
	if b.stateless {
		h.releaseBase(b)
	}
	checksums := int64(2 * wire.SumBytes * b.log.Len())
	h.setClaim(b, 0, h.heldBy(b)+checksums)
}
