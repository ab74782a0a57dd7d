package holder

import (
	"cmp"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file ends a drain whose time is up, so that heirs will only rebuild.
//
// An output is not safe once it is sent, since its reader may be leaving too. So a binding stays until a reader
// says that it has taken all its outputs: one that goes on, or one that has used them. Neighbours that halt together
// stop in the order of their stages, each after the last output of the one before. One that lacks the time for that
// stops at once, and its source then waits for its heir.

// HaltTime is how long a holder may take to halt.
const HaltTime = 5 * time.Second

// halt is a binding's part in its own holder's halt, and in that of its source.
type halt struct {
	asked    bool         // its source has been sent a wire.Halting
	ending   *wire.Ending // from its source, or nil
	answered bool
	// promised is the most that it has said in a wire.Taken, and taken the most that a reader has.
	promised, taken int
}

// Halt reports whether the holder may leave. It must be asked often.
func (h *Holder) Halt(now clock.Time) (done bool) {
	h.haltedAt = cmp.Or(h.haltedAt, now)
	// The second half of the time is for calls that run late, and for the heirs of readers.
	hurried := now+h.costs.Run.Of(h.costs.Slice)+h.config.Spec.StepDelay > h.haltedAt+HaltTime/2
	// A resume may come for the results of a stream that has ended.
	done = len(h.remnants.cut) == 0 && !h.remnants.onlyHere()
	for _, b := range h.bindings {
		if b.role == wire.Current && b.owner == nil && now < b.retireUntil {
			done = false
		}
		if b.role != wire.Current || b.owner == nil || b.owner.absent || b.refills != nil {
			continue
		}
		h.finishSeal(b)
		if !hurried && h.awaitSource(b) {
			done = false
			continue
		}
		b.sourceFrom, b.halt.promised = 0, 0 // there is no time to use up other inputs
		h.takeYield(b, new(wire.Yield), now)
		done = b.yielded && h.deliver(b) && done
	}
	return done
}

// awaitSource reports whether a binding should go on for the sake of a source that is leaving, or may be.
func (h *Holder) awaitSource(b *binding) bool {
	switch {
	case h.config.Stage == 0 || b.yielded || b.stateless:
		return false
	case b.in.Link == nil:
		return b.log.Len() < b.in.Cursor
	case !b.halt.asked:
		b.halt.asked = true
		h.coder.Send(b.in.Link, &wire.Halting{Pair: b.in.Pair})
	}
	return b.halt.ending == nil || b.log.Len() < max(b.halt.ending.Length, b.sourceFrom)
}

// deliver tells the readers of a binding that has handed back where its log ends, and reports whether that is safe.
func (h *Holder) deliver(b *binding) bool {
	if h.isLast() {
		return b.sent() >= b.finalLength()
	}
	for _, f := range b.feeds {
		if !f.copying && !f.toldEnd {
			f.toldEnd = true
			h.coder.Send(f.Link, &wire.Ending{Pair: f.Pair(), Length: b.finalLength()})
		}
	}
	return b.halt.taken >= b.finalLength()
}

func (h *Holder) takeHalting(b *binding, s *link.Session, m *wire.Halting) {
	switch {
	case h.haltedAt != 0: // deliver answers
	case h.draining: // its time may be up in a moment
		h.coder.Send(s, &wire.Ending{Pair: m.Pair, Length: b.in.Cursor})
	default:
		h.coder.Send(s, &wire.Ending{Pair: m.Pair})
	}
}

func (h *Holder) takeEnding(b *binding, m *wire.Ending) {
	if m.Source == b.in.Source {
		b.halt.ending, b.halt.answered = m, false
		h.answerEnding(b)
	}
}

// answerEnding lets a binding's source leave, once that would waste none of its outputs.
func (h *Holder) answerEnding(b *binding) {
	m := b.halt.ending
	if m == nil || b.halt.answered || b.in.Link == nil || b.role != wire.Current || b.refills != nil || b.in.Cursor < m.Length {
		return
	}
	if goesOn := h.haltedAt == 0 && !b.yielding && !b.stateless; goesOn || b.log.Len() >= m.Length {
		b.halt.answered, b.halt.promised = true, max(b.halt.promised, m.Length)
		h.coder.Send(b.in.Link, (*wire.Taken)(m))
	}
}

// mayStopShort reports whether a halt may keep a binding from using its inputs up to some length. Its source would
// have to stay for its heir, so its owner gets no answer to a seal yet.
func (h *Holder) mayStopShort(b *binding, length int) bool {
	return h.haltedAt != 0 && b.role == wire.Current && b.log.Len() < length
}

func (b *binding) owesTaken() bool {
	return b.log.Len() < min(b.halt.promised, b.in.Cursor) && !b.stateless
}
