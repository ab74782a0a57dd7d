package holder

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file hands a generation's stage back to its owner, at a length that readers can then rely on.

// owes reports whether a binding must go on before it hands back. Either it has inputs that its source has forgotten, which an heir
// could not get. Or it has taken over results that it may not release yet, which an heir would compute again.
func (h *Holder) owes(b *binding) bool {
	return !h.sourceCopiesLog && b.log.Len() < b.sourceFrom && !b.stateless || b.replaying() || b.loadsInherited()
}

func (h *Holder) takeYield(b *binding, now clock.Time) {
	b.yield.ask()
	if h.overdue(now) {
		b.sourceFrom = 0 // rebuilding the source is quicker than waiting for an engine that may never return
	}
	h.finishYield(b)
}

// finishYield hands a binding back, once the model runs no step of it, if that was asked for or it has
// an input and no state.
func (h *Holder) finishYield(b *binding) {
	if b.stateless && b.log.Len() < b.in.Cursor {
		b.yield.ask()
	}
	inStep := b.stepping && b.consumed.Length == 0 // a rebuild that has yet to match runs none
	if b.yield == yieldAsked && !inStep && b.owner != nil && !h.owes(b) {
		b.yield = yieldDone
		h.stopDeciding(b) // or its source would skip positions that its heir needs
		h.coder.Send(b.owner.link, &wire.Yielded{Binding: b.id, Length: b.finalLength(), Stateless: b.stateless})
		h.release(b)
	}
}

// finalLength is how much of the log readers can get from a binding that computes no more.
func (b *binding) finalLength() int {
	if b.consumed.Length > 0 {
		return 0
	}
	return b.log.Len()
}
