package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives the memory of batch work to the higher tiers, so that they never wait for it.

// The higher tiers keep one part in slackShare of the memory clear of batch work.
const slackShare = 32

// batchUse is the part of the holder that batch work has.
type batchUse struct {
	live              int
	claimed, reserved int64
	unsent            int64       // as last reported
	extras            wire.Extras // likewise
}

func (b *binding) isBatch() bool { return b.tier == wire.Batch }

// Tier is that of the binding's generation.
func (b *binding) Tier() wire.Tier { return b.tier }

// LiveAboveBatch is [Holder.Live] without batch work.
func (h *Holder) LiveAboveBatch() int { return h.stats.Live - h.memory.batch.live }

// setTier is for a binding that is not counted. One that a resume takes over may have memory already.
func (h *Holder) setTier(b *binding, tier wire.Tier) {
	if b.isBatch() {
		h.memory.batch.claimed -= b.claimed
	}
	if b.tier = tier; b.isBatch() {
		h.memory.batch.claimed += b.claimed
	}
}

// countGrowth adds a current binding to what gateways admit by, or with -1 takes it off.
func (h *Holder) countGrowth(b *binding, sign int) {
	if b.isBatch() {
		h.memory.batch.live += sign
	} else {
		h.memory.most += int64(sign) * (h.bytesFor(b.positions) + wire.FieldsBytes(b.sampling.Fields))
	}
}

// batchVictims returns the batch work that has memory: first what is leaving anyway, and then the youngest.
func (h *Holder) batchVictims() (victims []*binding) {
	for _, b := range h.bindings {
		if b.isBatch() && b.claimed > b.extraBytes {
			victims = append(victims, b)
		}
	}
	slices.SortFunc(victims, func(a, b *binding) int {
		if order := trueFirst(a.isLeaving(), b.isLeaving()); order != 0 {
			return order
		}
		return bySeniority(b, a)
	})
	return victims
}

// evictBatch frees some bytes at once, if batch work has them. Its victims lose their state here, and no step.
func (h *Holder) evictBatch(bytes int64, now clock.Time) {
	if h.memory.batch.claimed == 0 || h.free() >= bytes {
		return
	}
	h.unflushed = true
	for _, b := range h.batchVictims() {
		if h.free() >= bytes {
			return
		}
		if b.pins > 0 || b.life.dropped() || b.refills != nil { // unsent outputs cannot leave before their refill is done
			continue
		}
		if !b.isLeaving() {
			h.stats.Preemptions++
		}
		if !b.stateless {
			h.handBack(b, now)
		}
		if h.free() < bytes && !b.life.dropped() {
			h.forgetPassedLog(b)
		}
	}
}

// passedOn is how many outputs the next stage has had. Only a rebuild would read them again.
func (b *binding) passedOn() int {
	passed := max(b.service.passed, b.service.read)
	if b.in.Cursor > b.known { // its last input is a generated token, so all its earlier outputs have been delivered
		passed = max(passed, b.in.Cursor-1)
	}
	return min(passed, b.log.Len())
}

// forgetPassedLog frees those, even if a rebuild is reading them.
func (h *Holder) forgetPassedLog(b *binding) {
	if b.owner != nil && !h.isLast() {
		h.forgetLog(b, b.passedOn())
		h.wantRefill(b)
	}
}

// unsentBatchBytes is the memory of batch work that no eviction can free, since those steps would run twice.
func (h *Holder) unsentBatchBytes() (bytes int64) {
	for i := 0; h.memory.batch.live > 0 && i < len(h.bindings); i++ {
		if b := h.bindings[i]; b.isBatch() && b.role == wire.Current && b.refills == nil && b.owner != nil && !b.owner.absent {
			bytes += int64(b.log.Len()-max(b.passedOn(), b.sent(), b.log.First())) * int64(h.outBytes)
		}
	}
	return bytes
}

// lendUnused lets batch work have the memory that higher tiers have claimed here and long not used. Such a request may be
// waiting at an earlier stage for memory that batch outputs fill until they have passed this one. Its first input takes it back.
func (h *Holder) lendUnused(bytes int64, now clock.Time) {
	for _, b := range h.bindings {
		if h.free() >= bytes {
			return
		}
		if b.hasUnusedClaim() && !b.isBatch() && h.isStalled(b, now) {
			h.setClaim(b, 0, b.extraBytes)
		}
	}
}

// findsAfterJob reports whether a higher tier may claim some bytes that batch work has in the running job.
// The engine can put nothing there before that job ends, and the batch work is evicted then.
func (h *Holder) findsAfterJob(b *binding, bytes int64) bool {
	if b.isBatch() || h.job.phase != jobRunning || h.memory.batch.claimed == 0 {
		return false
	}
	for _, other := range h.job.bindings {
		if other.isBatch() {
			bytes -= other.claimed - other.extraBytes - int64(other.room*h.outBytes)
		}
	}
	return h.free() >= bytes
}

// keepSlack has batch work preempted before its memory is needed. Unlike an eviction, that can save its state.
func (h *Holder) keepSlack(now clock.Time) {
	if h.memory.batch.claimed == 0 {
		return
	}
	lacking := h.capacity()/slackShare - h.free() - h.spare()
	if lacking <= 0 {
		return
	}
	for _, b := range h.batchVictims() {
		if lacking <= 0 {
			return
		}
		runs := b.role == wire.Current && b.refills == nil && b.owner != nil
		if runs && !b.isLeaving() {
			h.askToLeave(b, 0, now)
			h.unflushed = true
		}
		lacking -= b.claimed
	}
}
