package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a prompt run whose outputs would not all fit. Its claim has room for wire.LogPositions of them.
// Outputs that have been sent stay beyond that only in memory that is free, to spare a failover the refill.
// A binding whose reader is that far behind waits for it.

// logLimit is the length up to which a binding's log has memory.
func (h *Holder) logLimit(b *binding) int { return max(h.logStart(b)+h.memory.logPositions, b.logEnd) }

// extraLogBytes is the part of a binding's claim that is only for outputs which it can forget.
func (h *Holder) extraLogBytes(b *binding) int64 {
	return int64(max(b.logEnd-h.logStart(b)-h.memory.logPositions, 0)) * int64(h.outBytes)
}

// dispensable is how much of a log may be forgotten. Results that are being computed again have all been delivered before.
func (b *binding) dispensable() int {
	switch {
	case b.refills != nil:
		return min(b.refills.sent(), b.refills.refilled)
	case b.role != wire.Current || b.consumed.Length > 0:
		return b.log.Len()
	}
	return b.sent()
}

// makeLogRoom reports whether a binding's log has room for more outputs, and finds some if it can.
func (h *Holder) makeLogRoom(b *binding) bool {
	length, more := b.log.Len(), h.memory.logPositions/2
	if h.logLimit(b) >= min(length+more, b.room) {
		return true
	}
	end := min(b.dispensable()+h.memory.logPositions, length+h.memory.logPositions, b.room)
	if b.yielding { // it owes the few inputs that it has, and its reader may be waiting for the handover
		end = max(end, min(b.in.Cursor, b.room))
	}
	if lacking := int64(end-h.logLimit(b)) * int64(h.outBytes); lacking > h.free() || len(h.memory.waiting) > 0 {
		h.forgetLog(b, min(b.dispensable(), end-h.memory.logPositions))
	}
	if lacking := int64(end-h.logLimit(b)) * int64(h.outBytes); lacking > 0 && (lacking <= h.free() || b.yielding) {
		b.logEnd = end
		h.setClaim(b, b.room, b.claimed+lacking)
	}
	return h.logLimit(b) > length
}

// retryFullLogs offers the bindings again whose readers have gone on.
func (h *Holder) retryFullLogs(now clock.Time) {
	h.memory.fullLogs = slices.DeleteFunc(h.memory.fullLogs, func(b *binding) bool {
		if b.owner != nil && !b.stateless && b.role != wire.Copying && !h.makeLogRoom(b) {
			return false
		}
		b.queued = false
		h.schedule(b, now)
		return true
	})
}
