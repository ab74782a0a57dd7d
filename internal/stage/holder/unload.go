package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file sends a standby from the engine back to the store when its memory is needed, so that its stream
// stays protected. It is saved while copies go on arriving in the chunks that follow.
// It returns once there is room again.

// promptPatience is how long a prompt that has not begun waits for that. All else waits for maxMemoryWait.
const promptPatience = 10 * time.Second

// hasTaker reports whether a binding has an owner, or a resume is coming for it.
func (b *binding) hasTaker() bool { return b.owner != nil || b.ended.handedOff && !b.life.dropped() }

// mayUnload reports whether a binding is a standby with memory to give, and the disk would take its state.
func (h *Holder) mayUnload(b *binding, now clock.Time) bool {
	return b.role == wire.Copying && b.hasTaker() && b.room > 0 && !b.replaying() && h.diskTakes(b, now)
}

func (h *Holder) diskTakes(b *binding, now clock.Time) bool {
	return h.store.Spills(now) && !h.store.Behind(now) && h.store.Takes(h.chunksOf(b))
}

// standbyToUnload returns a standby that a binding should wait for, or nil. Then standbys may be dropped for it.
func (h *Holder) standbyToUnload(waiting *binding, now clock.Time) *binding {
	patience := maxMemoryWait
	if waiting.log.Len() == 0 && waiting.resume == 0 && waiting.known == waiting.prompt {
		patience = promptPatience
	}
	if h.stats.Spares+len(h.cache.retired) == 0 || slices.Contains(h.memory.waiting, waiting) && now-waiting.queuedAt > patience {
		return nil
	}
	if b := h.memory.unloading; b != nil && b.hasTaker() {
		return b
	}
	for _, b := range h.bindings {
		if h.mayUnload(b, now) {
			return b
		}
	}
	return nil
}

// unloadForHeir sends a standby to the disk, for a copy that is about to take over. The handover waits until that is loaded.
func (h *Holder) unloadForHeir(now clock.Time) {
	if h.memory.unloading != nil {
		return
	}
	idle := func(b *binding) bool { return !b.urgent && h.mayUnload(b, now) }
	if i := slices.IndexFunc(h.bindings, idle); i >= 0 {
		h.startUnloading(h.bindings[i], now)
	}
}

func (h *Holder) startUnloading(b *binding, now clock.Time) {
	h.stopSaving(b, now)
	h.releaseSpent(b)
	b.residence, h.memory.unloading, h.memory.unloadingSince, h.memory.retry = unloading, b, now, true
}

// stopUnloading lets a standby keep the state that it has in the engine.
func (h *Holder) stopUnloading(b *binding, now clock.Time) {
	if b.residence == unloading {
		b.residence, h.memory.unloading, h.memory.retry = inEngine, nil, true
		h.stopSaving(b, now)
		h.schedule(b, now)
	}
}

// chunksOf is how many chunks a binding takes when it is unloaded.
func (h *Holder) chunksOf(b *binding) int {
	return (max(b.log.Len()-b.baseLength(), 0) + h.chunkPositions - 1) / h.chunkPositions
}

// advanceUnloading takes the standby through its stages: no job uses it, it is saved, its state is closed.
func (h *Holder) advanceUnloading(now clock.Time) {
	b := h.memory.unloading
	switch {
	case b == nil:
	case b.life.dropped():
		h.memory.unloading = nil
	case b.saving != nil && b.saving.heldUp && now-h.memory.unloadingSince > max(store.SlowRead, h.costs.Bulk*time.Duration(b.log.Len())):
		h.store.RestDisk(now)
		h.stopUnloading(b, now)
	case b.saving == nil && b.pins == 0: // an import may still add to the log
		shared := min(b.baseLength(), b.log.Len()) // its base stays in the engine
		b.saving = &saving{chunks: make([]*store.Chunk, shared/h.chunkPositions), next: shared, end: b.log.Len(), awaited: true}
		for range h.chunksOf(b) {
			b.saving.chunks = append(b.saving.chunks, h.store.Promise(b))
		}
		if b.log.Len() > shared {
			h.offerSave(b)
		}
	case b.saving != nil && b.saving.next >= b.saving.end && b.pins == 0:
		h.finishUnloading(b, now)
	}
}

// finishUnloading puts the saved chunks in front of those that have come since, and frees the state.
func (h *Holder) finishUnloading(b *binding, now clock.Time) {
	saved, end := b.saving.chunks, b.saving.end
	if end%h.chunkPositions > 0 && !h.joinTail(b, saved[len(saved)-1], now) {
		return
	}
	for number, c := range b.stored[:min(b.fetched, len(b.stored))] {
		switch {
		case c == nil:
		case number < len(saved):
			h.store.Release(c, true)
		default:
			h.store.Unfetch(c, now)
		}
	}
	b.stored = append(saved, b.stored[min(len(saved), len(b.stored)):]...)
	b.fetched, b.loadFrom, b.loadTo = 0, 0, b.computed()
	b.saving, b.residence, h.memory.unloading = nil, crowdedOut, nil
	if b.urgent {
		b.residence = inEngine
	}
	b.log.Free()
	b.logSums = newSums(0)
	h.freeState(b)
	h.reportReady(b)
	h.grant(b, 1)
	h.reschedule(b, now)
}

// joinTail adds to a saved chunk that is not full its later positions, and reports whether they could be had yet.
func (h *Holder) joinTail(b *binding, tail *store.Chunk, now clock.Time) bool {
	size, end := h.chunkPositions, b.saving.end
	number, offset := end/size, end%size
	count := min(size-offset, b.computed()-end)
	if count > 0 {
		h.fetchUpTo(b, number+1)
		h.store.StartReads(now)
		later := b.stored[number]
		if later.Lost() {
			h.giveUp(b, wire.Unreadable, now)
			h.memory.unloading = nil
		}
		if !later.Ready() {
			return false
		}
		h.copyPositions(tail.Bytes, offset, later.Bytes, offset, count)
	}
	tail.Filler = nil
	if offset+count == size {
		tail.InSumBefore, tail.InSum = b.inSums.at[end-offset], lastInSum(tail.Bytes)
		h.store.Filled(tail, now)
	}
	return true
}

// reload brings standbys back that their owners take to be in the engine, as long as a quarter of the memory stays free.
// The disk may be too slow for a failover.
func (h *Holder) reload(now clock.Time) {
	var taken int64
	for i := 0; h.stats.Spares > 0 && i < len(h.bindings); i++ {
		b := h.bindings[i]
		if b.residence != crowdedOut || b.owner == nil {
			continue
		}
		if taken == 0 {
			taken = h.takenBytes()
		}
		if bytes := h.bytesOf(b, max(b.expected, b.computed())); h.mayLoadUpTo(taken + bytes) {
			taken += bytes
			h.load(b, wire.InTime, now)
		}
	}
}

// takenBytes is the memory that is in use, or is expected to be.
func (h *Holder) takenBytes() int64 {
	return max(h.capacity()-h.free()-h.spare(), h.stats.ReservedBytes+h.loadedBytes())
}

// mayLoadUpTo reports whether standbys may leave the store, if some bytes would then be taken.
func (h *Holder) mayLoadUpTo(taken int64) bool {
	return 4*taken < 3*h.capacity() && len(h.memory.waiting) == 0
}
