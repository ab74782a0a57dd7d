package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps Config.Memory. Generations are admitted on the length that they are expected to
// reach, and claim memory as they grow. When it runs out, the cheapest thing goes first: chunks that an engine has too, then finished
// turns, then state that waits for a resume, then batch work, then large logs, then standbys, which go to the disk
// if they can: see unload.go. After that, the youngest generations are preempted: see preemption.go.

// The store's buffers get a share of the memory. Half of that is only for chunks on their way
// between the engine and the disk, so that unloading never lacks room to work in.
const (
	bufferShare = 16
	maxBuffers  = 32 << 20
)

type memory struct {
	// wanted is the limit that was last set, and largest the highest. See applyLimit.
	wanted, largest int64
	logPositions    int // see wire.LogPositions

	claimed        int64
	most           int64      // see wire.Report
	waiting        []*binding // for memory
	spares         []*binding // that wait for memory to come free
	pausing        []uint64   // the bindings that owe a wire.Paused
	fullLogs       []*binding // that wait for their readers
	restoring      []*binding // see followSave
	next           *binding   // of those that wait, the one for which memory is being freed
	overdue        *binding   // see isOverdue
	unloading      *binding   // the standby that is making way, since unloadingSince
	unloadingSince clock.Time
	retry          bool
	batch          batchUse
}

// SetMemory changes Config.Memory. Running generations that no longer fit together are preempted as they grow.
func (h *Holder) SetMemory(bytes int64) {
	h.memory.wanted, h.memory.largest = bytes, max(h.memory.largest, bytes)
	h.applyLimit()
}

// Memory returns Config.Memory as it was last set.
func (h *Holder) Memory() int64 { return h.memory.wanted }

// ClaimedBytes is the memory that bindings have been granted.
func (h *Holder) ClaimedBytes() int64 { return h.memory.claimed }

// applyLimit puts the wanted limit in force. A generation that was accepted under a higher one, and
// would not fit even alone, has its memory on top.
func (h *Holder) applyLimit() {
	m, limit := &h.memory, h.memory.wanted
	m.logPositions = wire.LogPositions(h.config.Spec, h.config.Stage)
	for i := 0; m.wanted < m.largest && i < len(h.bindings); i++ {
		b := h.bindings[i]
		soon := h.bytesOf(b, min(max(b.computed(), b.target)+2*h.chunkPositions, b.positions))
		if b.owner != nil && !b.residence.cold() && soon > capacityOf(m.wanted) {
			limit = max(limit, min(m.wanted+soon, m.largest))
		}
	}
	h.config.Memory, m.retry = limit, true
	h.store.LimitTransfers(h.buffers() / 2) // so that a disk which hangs takes nothing from generations
	h.shrinkStore(0)
}

func buffersOf(memory int64) int64 { return min(memory/bufferShare, maxBuffers) }

func capacityOf(memory int64) int64 { return memory - buffersOf(memory) }

func (h *Holder) buffers() int64 { return buffersOf(h.config.Memory) }

// capacity is the most that bindings can claim.
func (h *Holder) capacity() int64 { return capacityOf(h.config.Memory) }

// overflow is what the store takes of the capacity.
func (h *Holder) overflow() int64 { return max(h.store.Memory()-h.buffers()/2, 0) }

func (h *Holder) free() int64 {
	return h.capacity() - h.memory.claimed - h.overflow() - h.savedNotes.bytes
}

// spare is the memory that is in use only while nothing else wants it.
func (h *Holder) spare() int64 { return h.store.Spare() + h.spentBytes() }

// committed is the memory that no new work can have: what running generations above batch work are expected
// to grow to, and the results that are kept.
func (h *Holder) committed() int64 { return h.stats.ReservedBytes + h.committedResults() }

// storeRoom is how much the store could grow before the limit itself is reached. It has its buffers also while
// bindings are over a limit that was lowered, or a standby would be dropped on its way to the disk.
func (h *Holder) storeRoom() int64 {
	return h.config.Memory - min(h.memory.claimed, h.capacity()) - h.store.Memory()
}

// heldBy is the bytes of a binding's state and log that are in memory.
func (h *Holder) heldBy(b *binding) int64 {
	own := max(b.log.Len()-b.baseLength(), 0)
	if b.stateless {
		own = 0
	}
	return int64(own)*int64(h.config.Spec.StateBytes) + int64(b.log.Len()-h.ownLogStart(b))*int64(h.outBytes) + b.extraBytes
}

func (h *Holder) bytesFor(positions int) int64 {
	return wire.Reservation(h.config.Spec, h.config.Stage, positions)
}

// bytesOf is what a binding takes at a length, without what it shares, and the part of its log that is gone.
func (h *Holder) bytesOf(b *binding, positions int) int64 {
	return h.bytesFor(positions) - h.sparedBytes(b, positions) + b.extraBytes + b.decodedBytes
}

// takes reports whether there is room for a new binding.
func (h *Holder) takes(m *wire.Bind, now clock.Time) bool {
	fieldsBytes := wire.FieldsBytes(m.Sampling.Fields)
	shared := h.likelyShared(m, now)
	size := func(positions int) int64 {
		return h.bytesFor(positions) + fieldsBytes - h.sharedBytes(shared, positions)
	}
	switch {
	case h.bytesFor(m.Positions)+fieldsBytes > capacityOf(h.memory.largest):
		return false
	case m.Force:
		return true
	case m.Role == wire.Copying && m.Stored:
		fields := int64(len(m.Sampling.Fields)) // they never go to the disk
		if !h.store.Spills(now) {
			return h.keepsInMemory(fields + int64((m.Expected-shared)*h.copyBytes))
		}
		return fields < h.bytesFor(0) || h.keepsInMemory(fields)
	case m.Role == wire.Current:
		return h.committed()+size(m.Expected) <= h.capacity()
	}
	return h.committed()+size(max(m.Known, m.Limit)) <= h.capacity()
}

// keepsInMemory reports whether what a standby cannot put on the disk is likely to last. One that only just
// fits would soon be dropped, and copied again, unless there is nothing else here.
func (h *Holder) keepsInMemory(bytes int64) bool {
	used := max(h.committed(), h.memory.claimed-h.memory.batch.claimed) + h.store.Memory() - h.spare()
	return used+bytes <= h.capacity()-h.capacity()/8 || len(h.bindings) == 0 && used+bytes <= h.capacity()
}

// loadedBytes is as in wire.Report.
func (h *Holder) loadedBytes() (bytes int64) {
	diskless := !h.store.Holds(capacityOf(h.memory.wanted))
	for i := 0; h.stats.Spares > 0 && i < len(h.bindings); i++ {
		if b := h.bindings[i]; b.role == wire.Copying && (!b.residence.cold() || diskless) && b.owner != nil {
			bytes += h.bytesOf(b, max(b.expected, b.room))
		}
	}
	return bytes + h.standbyPrefixBytes()
}

// loadTime is wire.Report.Loads.
func (h *Holder) loadTime() time.Duration {
	positions := 0
	for i := 0; h.stats.Spares > 0 && i < len(h.bindings); i++ {
		if b := h.bindings[i]; b.role == wire.Copying && !b.residence.cold() && b.owner != nil && b.turn != turnShelved {
			positions += b.inStore()
		}
	}
	return time.Duration(float64(positions) * h.costs.Import.Slope)
}

// finalSizes is the fields and notes of the current bindings after their last tokens, with batch work apart, and wire.Report.Longest.
func (h *Holder) finalSizes() (higher, batch wire.Extras, longest int64) {
	for _, b := range h.bindings {
		if b.role == wire.Current && b.owner != nil && !b.owner.absent {
			fields, sum := int64(len(b.sampling.Fields))+b.decodedBytes, &batch
			if !b.isBatch() {
				longest, sum = max(longest, h.bytesFor(b.positions)+fields), &higher
			}
			sum.Fields, sum.Notes = sum.Fields+fields, sum.Notes+b.finalNoteBytes(h.noteCopies())
		}
	}
	if h.memory.most <= capacityOf(h.memory.wanted)/8 {
		return higher, batch, 0
	}
	return higher, batch, longest
}

// reserve counts what a current binding is expected to grow to, or takes it off the count.
func (h *Holder) reserve(b *binding, counted bool) {
	total := &h.stats.ReservedBytes
	if b.isBatch() {
		total = &h.memory.batch.reserved
	}
	before := b.countsAsRunning()
	*total -= b.reserved
	b.reserved = 0
	if counted && !b.owner.absent {
		b.reserved = h.bytesOf(b, max(b.expected, b.target, b.room)) - h.extraLogBytes(b)
	}
	*total += b.reserved
	h.countRunning(b.base, b.countsAsRunning()-before)
}

func (h *Holder) setClaim(b *binding, room int, bytes int64) {
	h.memory.retry = h.memory.retry || bytes < b.claimed
	h.memory.claimed += bytes - b.claimed
	if b.isBatch() {
		h.memory.batch.claimed += bytes - b.claimed
	}
	b.room, b.claimed = room, bytes
}

// claimExtras counts the fields and notes of a binding that has no memory for positions. It holds them all the same.
func (h *Holder) claimExtras(b *binding) { h.setClaim(b, b.room, max(b.claimed, b.extraBytes)) }

// holdsMemory reports whether ending a binding would free more than a trifle of what is claimed.
func (h *Holder) holdsMemory(b *binding) bool {
	return b.claimed > b.extraBytes || b.claimed >= h.bytesFor(0)
}

// lowerClaim gives back the memory of the outputs that a binding's log has lost.
func (h *Holder) lowerClaim(b *binding) {
	if b.stateless {
		h.freeState(b)
		return
	}
	h.setClaim(b, b.room, min(b.claimed, h.bytesOf(b, b.room)))
	if b.role == wire.Current && b.owner != nil {
		h.reserve(b, true)
	}
}

// needs is how many positions a binding's next piece of work needs memory for.
func (b *binding) needs() int { return max(b.log.Len()+1, b.loadTo) }

// claim gets memory for a binding's first positions, and for all that it is known to need.
func (h *Holder) claim(b *binding, positions int, now clock.Time) bool {
	if positions <= b.room || b.stateless {
		return true
	}
	if h.mustQueue(b) {
		return false
	}
	room := h.roomFor(b, positions)
	more := h.bytesOf(b, room) - b.claimed
	found := h.makeRoomFor(b, more, now) || h.findsAfterJob(b, more)
	if !found && (b.role != wire.Current || !h.insistOnRoom(b, more, now)) {
		return false
	}
	first := b.room == 0
	h.setClaim(b, room, h.bytesOf(b, room))
	if b.role == wire.Current {
		h.reserve(b, true)
	}
	if first {
		h.unflushed, b.service.lastAt = true, now
		h.grant(b, 1)
	}
	if !b.isBatch() {
		h.keepSlack(now)
	}
	return true
}

// roomFor is how many positions a claim for some of them takes.
func (h *Holder) roomFor(b *binding, positions int) int {
	size := h.chunkPositions
	// A rebuild is of use only with room for a step after it. Otherwise two can displace each other for ever.
	wanted := max(positions, b.target, b.loadTo, b.limit+1, b.resume+1)
	return max(min((wanted+size-1)/size*size, b.positions), positions)
}

// runningFit reports whether the running generations would all fit, if all that can make way did.
func (h *Holder) runningFit() bool { return h.committed() <= h.capacity() }

// insistOnRoom frees logs and standbys that are kept only for a failover, and reports whether a binding can then have some more bytes.
func (h *Holder) insistOnRoom(b *binding, bytes int64, now clock.Time) bool {
	h.takeBackUnused(b, bytes, now)
	h.forgetExtraLogs(bytes)
	if b.isBatch() { // it leaves what protects the higher tiers
		h.lendUnused(bytes, now)
		return h.free()+h.ownChunkBytes(b) >= bytes
	}
	h.forgetSentLogs(bytes)
	if h.free() < bytes && h.standbyToUnload(b, now) != nil {
		return false
	}
	if h.free()+h.standbyBytes(now) >= bytes && h.dropStandbys(b, bytes, !h.store.Spills(now) || h.runningFit() && !h.store.Writing(now), now) {
		return true
	}
	return h.free()+h.ownChunkBytes(b) >= bytes
}

// ownChunkBytes is the memory that a binding's chunks will give back as they enter the engine. Those that
// cannot go to the disk would otherwise keep it waiting for ever.
func (h *Holder) ownChunkBytes(b *binding) int64 {
	var own int64
	for _, c := range b.stored {
		if c != nil && h.store.Monopolize(c) {
			own += int64(len(c.Bytes))
		}
	}
	return min(own, h.overflow())
}

func (b *binding) hasUnusedClaim() bool {
	return b.role == wire.Current && b.in.Cursor == 0 && b.room > 0
}

// takeBackUnused sends younger bindings that still wait for their first input back into the line, until some bytes are free.
func (h *Holder) takeBackUnused(needy *binding, bytes int64, now clock.Time) {
	for _, b := range h.bindings {
		if h.free() >= bytes {
			return
		}
		if b.hasUnusedClaim() && bySeniority(needy, b) < 0 {
			h.setClaim(b, 0, b.extraBytes)
			h.joinLine(b, now)
		}
	}
}

// hasRoomForCopy reports whether the store can take a standby's positions up to a length.
func (h *Holder) hasRoomForCopy(b *binding, from, end int, now clock.Time) bool {
	var bytes int64
	for number := from / h.chunkPositions; number*h.chunkPositions < end; number++ {
		if number >= len(b.stored) || b.stored[number] == nil {
			bytes += int64(h.chunkPositions * h.copyBytes)
		}
	}
	unusedBuffers := max(h.buffers()/2-h.store.Memory(), 0)
	passesThrough := !b.residence.cold() || h.diskWorks(now)
	return h.makeRoomFor(b, max(bytes-unusedBuffers, 0), now) || passesThrough && h.storeRoom()+h.loadingBytes() >= bytes
}

// loadingBytes is the memory that counts twice: in the store as chunks that are being loaded, and in their bindings' claims.
func (h *Holder) loadingBytes() (bytes int64) {
	for _, b := range h.bindings {
		if b.room > 0 && b.loading() {
			fetched := min(b.fetched*h.chunkPositions, b.loadTo) - b.loadFrom
			bytes += max(min(int64(fetched*h.copyBytes), b.claimed-h.heldBy(b)), 0)
		}
	}
	return min(bytes, h.overflow())
}

func (h *Holder) diskWorks(now clock.Time) bool { return h.store.Spills(now) && !h.store.Behind(now) }

// shrinkStore forgets finished turns until some bytes are free, and reports whether they are.
func (h *Holder) shrinkStore(bytes int64) bool {
	h.freeSpent(bytes)
	if lacking := bytes - h.free(); lacking > 0 {
		h.store.Shrink(lacking)
	}
	return h.free() >= bytes
}

func (h *Holder) makeRoomFor(b *binding, bytes int64, now clock.Time) bool {
	if b.isBatch() {
		h.freeIdle(bytes, now)
	} else {
		h.makeRoom(bytes, now)
	}
	h.depositForRoom(b, bytes, now)
	return h.free() >= bytes
}

// makeRoom frees what no higher tier depends on, and reports whether some bytes are then free.
func (h *Holder) makeRoom(bytes int64, now clock.Time) bool {
	if !h.freeIdle(bytes, now) {
		h.evictBatch(bytes, now)
		h.shedRetired(bytes, wire.Priority, now)
	}
	return h.free() >= bytes
}

// freeIdle frees cached prefixes, and what batch work keeps for a resume. It reports whether some bytes are then free.
func (h *Holder) freeIdle(bytes int64, now clock.Time) bool {
	if h.shrinkStore(bytes) {
		return true
	}
	h.store.Flush(now)
	h.shedRetired(bytes, wire.Batch, now)
	return h.free() >= bytes
}

// shedRetired frees state that waits for a resume, up to some tier, until some bytes are free.
func (h *Holder) shedRetired(bytes int64, upTo wire.Tier, now clock.Time) {
	for _, b := range h.cache.retired {
		if b.tier > upTo {
			continue
		}
		if h.free() < bytes && !b.ended.handedOff {
			h.shedOnceSaved(b, now)
		}
	}
}

// isExpendable reports whether a binding is a standby that may be dropped. One that was preempted first gets the time for its save.
func (b *binding) isExpendable(now clock.Time) bool {
	return b.role != wire.Current && !b.life.dropped() && now >= b.service.saveUntil
}

// standbyBytes is the most that dropStandbys could free.
func (h *Holder) standbyBytes(now clock.Time) int64 {
	bytes := h.overflow() + h.standbyPrefixBytes()
	for _, b := range h.bindings {
		if b.isExpendable(now) {
			bytes += b.claimed
		}
	}
	return bytes
}

// dropStandbys gives up standbys until some bytes are free. A cold one takes little while the disk works.
func (h *Holder) dropStandbys(needy *binding, bytes int64, evenCold bool, now clock.Time) bool {
	for _, b := range slices.Clone(h.bindings) {
		if h.free() >= bytes {
			break
		}
		if needy.isBatch() && !b.isBatch() {
			continue
		}
		frees := h.holdsMemory(b) || b.fetched > 0 || evenCold && (b.claimed+h.overflow() > 0 || b.keepsIdlePrefix(needy))
		if frees && b.isExpendable(now) {
			h.giveUp(b, wire.Full, now)
		}
	}
	return h.free() >= bytes
}

// awaitMemory is for a binding whose claim has failed.
func (h *Holder) awaitMemory(b *binding, now clock.Time) {
	h.unflushed = true
	switch {
	case b.role == wire.Current:
		h.memory.waiting, h.memory.retry = append(h.memory.waiting, b), true
	case b.role == wire.Copying && !b.urgent && b.log.Len() == 0 && b.fetched == 0:
		b.residence, b.turn = crowdedOut, turnIdle
		h.reportReady(b)
	case !b.urgent && b.sealing == nil && h.mayUnload(b, now):
		if h.memory.unloading == nil {
			h.startUnloading(b, now)
		}
		b.turn, h.memory.spares = turnShelved, append(h.memory.spares, b)
	case b.role == wire.Copying && !b.urgent, b.sealing != nil: // one that owes a seal would hold up a handover for ever
		h.giveUp(b, wire.Full, now)
	default: // it displaces no running generation until it is current
		h.unloadForHeir(now)
		b.turn, h.memory.spares = turnShelved, append(h.memory.spares, b)
	}
}
