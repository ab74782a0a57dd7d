package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a prompt run whose outputs would not all fit. Its claim has room for wire.LogPositions of them.
// Outputs that have been sent stay beyond that only in memory that is free, to spare a failover the refill.
// A binding whose reader is that far behind waits for it.

// logRoom is the outputs that a binding's claim is for. A quarter of those that were reserved is left for its refill.
func (h *Holder) logRoom(b *binding) int {
	if b.refills != nil {
		return h.memory.logPositions / 4
	}
	return h.memory.logPositions - h.memory.logPositions/4
}

// logLimit is the length up to which a binding's log has memory.
func (h *Holder) logLimit(b *binding) int { return max(h.logStart(b)+h.logRoom(b), b.logEnd) }

// extraLogBytes is the part of a binding's claim that is only for outputs which it can forget.
func (h *Holder) extraLogBytes(b *binding) int64 {
	return int64(max(b.logEnd-h.logStart(b)-h.logRoom(b), 0)) * int64(h.outBytes)
}

// dispensable is how much of a log may be forgotten. Results that are being computed again have all been delivered before.
func (h *Holder) dispensable(b *binding) int {
	switch {
	case b.refills != nil:
		return min(b.refills.sent(), b.refills.refilled)
	case b.role != wire.Current || b.consumed.Length > 0:
		return b.log.Len()
	}
	return max(b.sent(), b.logEnd-h.logRoom(b)) // the second was sent before the log grew to logEnd, perhaps to a reader that has gone since
}

// makeLogRoom reports whether a binding's log has room for more outputs, and finds some if it can.
func (h *Holder) makeLogRoom(b *binding) bool {
	length, more := b.log.Len(), h.logRoom(b)/2
	if h.logLimit(b) >= min(length+more, b.room) {
		return true
	}
	end := min(h.dispensable(b)+h.logRoom(b), b.room)
	switch bytes := int64(end-h.logLimit(b)) * int64(h.outBytes); {
	case bytes <= 0:
	case bytes <= h.free() && len(h.memory.waiting) == 0:
		b.logEnd = end
		h.setClaim(b, b.room, b.claimed+bytes)
	default:
		h.forgetLog(b, h.dispensable(b))
		h.wantRefill(b)
	}
	return h.logLimit(b) > length
}

// forgetExtraLogs frees what logs have beyond their room, until some bytes are free.
func (h *Holder) forgetExtraLogs(bytes int64) {
	for i := 0; !h.copiesLog && i < len(h.bindings) && h.free() < bytes; i++ {
		if b := h.bindings[i]; h.extraLogBytes(b) > 0 {
			h.forgetLog(b, min(h.dispensable(b), b.log.Len()))
			h.wantRefill(b)
		}
	}
}

// retryFullLogs offers the bindings again whose readers have gone on.
func (h *Holder) retryFullLogs(now clock.Time) {
	h.memory.fullLogs = slices.DeleteFunc(h.memory.fullLogs, func(b *binding) bool {
		if b.owner != nil && !b.stateless && b.role != wire.Copying && !h.makeLogRoom(b) {
			return false
		}
		b.turn = turnIdle
		h.schedule(b, now)
		return true
	})
}
