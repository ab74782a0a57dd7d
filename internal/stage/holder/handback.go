package holder

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file frees the memory of a running generation whose state cannot go to the disk. It must lose no
// undelivered output, so the best time is just after a token has reached the owner, when no stage holds any.

// askToRequeue asks a binding's owner to free it at that time.
func (h *Holder) askToRequeue(b *binding) {
	h.unflushed = true
	h.coder.Send(b.owner.link, &wire.Requeue{Ref: wire.Ref{Binding: b.id}, Stateless: b.stateless && b.owner.absent})
}

// awaitToken stops waiting for a binding's next token once that is late. It may wait for memory too.
func (h *Holder) awaitToken(b *binding, now clock.Time) {
	spec := &h.config.Spec
	if now-b.queuedAt > minResidence+clock.Time(spec.Stages)*spec.StepDelay {
		h.handBack(b, now)
	}
}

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
		h.askToRequeue(b)
		h.serveOnlyLog(b, now)
	}
}

// serveOnlyLog does what follows when a current binding has abandoned its state.
func (h *Holder) serveOnlyLog(b *binding, now clock.Time) {
	b.yielded = false     // or its owner would wait for a copy of the state
	if h.verify(b, now) { // a reader may be waiting for outputs that only the store had
		h.finishYield(b)
	}
}

// abandonState frees a binding's state for good, wherever it is.
func (h *Holder) abandonState(b *binding, now clock.Time) {
	h.stopPagingOut(b, now)
	h.releaseStored(b)
	b.loadFrom, b.loadTo, b.paged, b.stateless = 0, 0, true, true
	h.freeState(b)
}

// forgetLeftLog frees all the log of a binding that has no state, if it has been sent. Only a rebuild would read it.
func (h *Holder) forgetLeftLog(b *binding) {
	if b.stateless && !h.isLast() && b.sent() == b.log.Len() {
		b.log.Skip(0)
		h.freeState(b)
	}
}

// freeState leaves a binding only the memory of its log.
func (h *Holder) freeState(b *binding) {
	h.closeState(b)
	checksums := int64(2 * wire.SumBytes * b.log.Len())
	h.setClaim(b, 0, h.heldBy(b)+checksums)
}
