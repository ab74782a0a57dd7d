package holder

import (
	"cmp"
	"math"
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file brings a generation to rest for its owner, which is about to preempt it. See wire.Pause.

// pause stops a binding's steps at a position, and counts its memory as soon to be free. If another stage asked for
// the preemption, this one then need not choose a victim of its own.
func (h *Holder) pause(b *binding, m *wire.Pause, now clock.Time) {
	s := &b.service
	s.paused, s.stopAt, s.askedAt, h.memory.retry = !m.Over, math.MaxInt, cmp.Or(s.askedAt, now), true
	if m.Over {
		s.askedAt = 0
	} else if h.config.Stage == 0 {
		s.stopAt, h.memory.pausing = m.At, append(h.memory.pausing, b.id)
	}
	h.schedule(b, now)
}

// answerPauses answers each pause once, when the engine runs no step of its binding.
func (h *Holder) answerPauses() {
	h.memory.pausing = slices.DeleteFunc(h.memory.pausing, func(id uint64) bool {
		b := h.byID.Get(id)
		if b != nil && b.stepping {
			return false
		}
		if b != nil {
			h.release(b)
			h.coder.Send(b.owner.link, &wire.Paused{Ref: wire.Ref{Binding: b.id}, Length: b.computed()})
		}
		return true
	})
}

// lendStep gives a victim that waits for memory enough of the store's buffers for one step, and reports whether it did.
// It can leave only once the step that it has begun has passed every stage. Chunks that are being loaded count once.
func (h *Holder) lendStep(b *binding) bool {
	if !b.service.paused || b.log.Len() < b.target-1 {
		return false
	}
	bytes := h.bytesOf(b, b.needs())
	if bytes-b.claimed > h.free()+h.loadingBytes()+h.buffers()/4 {
		return false
	}
	h.setClaim(b, b.needs(), bytes)
	return true
}
