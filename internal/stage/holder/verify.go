package holder

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file checks that a rebuilt log is the one that its readers had from the lost holder.

// verify compares the log with what downstream consumed, and with what each reader had before it
// subscribed. It drops the binding and returns false if they differ.
func (h *Holder) verify(b *binding, now clock.Time) bool {
	h.wantRefill(b)
	for _, f := range b.feeds {
		if !h.matches(b, &f.consumed, now) {
			return false
		}
	}
	return h.matches(b, &b.consumed, now)
}

// matches is verify for one mark, which it clears once the log is long enough and has matched it.
func (h *Holder) matches(b *binding, mark *wire.Mark, now clock.Time) bool {
	if mark.Length == 0 || b.log.Len() < mark.Length {
		return true
	}
	if b.logSums.at[mark.Length] != mark.Sum && !h.mayDiffer() {
		cause := wire.Forked
		if mark.Length <= b.in.Cursor && !b.presumed { // it had the right inputs
			cause = wire.Diverged
			h.stats.Diverged++
		}
		h.giveUpWith(b, wire.Dropped{Cause: cause, Positions: wire.Span{To: b.released}}, now)
		return false
	}
	*mark = wire.Mark{}
	return true
}

// mayDiffer reports whether the stage may rebuild other tokens than the history has.
func (h *Holder) mayDiffer() bool { return h.config.Spec.Inexact && h.isLast() }
