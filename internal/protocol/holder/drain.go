package holder

import (
	"maps"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file decides when a draining holder may leave. Having no binding is not enough: a generation
// that has lost its binding here fails if its stage's last holder goes before it is bound again.

// ownerPatience is how long an owner keeps a generation that makes no progress.
const ownerPatience = 30 * time.Second

// expected has the generations that may be bound here again, each with the time until which it may.
type expected map[uint64]clock.Time

func (e expected) add(b *binding, until clock.Time) { e[b.generation] = max(e[b.generation], until) }

func (e expected) expire(now clock.Time) {
	maps.DeleteFunc(e, func(_ uint64, until clock.Time) bool { return now >= until })
}

// Drain tells owners to move their generations elsewhere.
func (h *Holder) Drain(now clock.Time) {
	h.draining = true
	h.reportToAll(now)
}

// Empty reports whether the holder has no bindings, and nothing left to hand on.
func (h *Holder) Empty() bool { return len(h.bindings) == 0 && !h.cacheMove.pending() }

// Drained reports whether no generation needs the holder any more.
func (h *Holder) Drained(now clock.Time) bool {
	h.expected.expire(now)
	return h.Empty() && len(h.expected) == 0
}
