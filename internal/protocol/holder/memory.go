package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file keeps Config.Memory. Generations are admitted on the length that they are expected to
// reach, and claim memory as they grow. When it runs out, the cheapest thing goes first: finished
// turns, then state that waits for a resume, then standbys. After that, running generations take
// turns: the one that has been in memory longest is paged out to the store.

const (
	// The store's buffers get a share of the memory, so that paging never lacks room to work in.
	bufferShare = 16
	maxBuffers  = 32 << 20
	// Before it may be paged out, a generation runs for residencePerByte of its size, so that paging
	// takes a small part of the time. Longer turns would add up, since it may wait at every stage.
	residencePerByte           = 50 * time.Nanosecond
	minResidence, maxResidence = 50 * time.Millisecond, time.Second
)

type memory struct {
	claimed int64
	waiting []*binding // for memory, in order
	spares  []*binding // that wait for memory to come free
	victim  *binding   // being paged out
	retry   bool
}

// SetMemory changes Config.Memory. Running generations keep what they have, even if it no longer fits.
func (h *Holder) SetMemory(bytes int64) {
	h.config.Memory, h.memory.retry = bytes, true
	h.shrinkStore(0)
}

// Memory returns Config.Memory as it is now.
func (h *Holder) Memory() int64 { return h.config.Memory }

func (h *Holder) buffers() int64 { return min(h.config.Memory/bufferShare, maxBuffers) }

// capacity is the most that bindings can claim.
func (h *Holder) capacity() int64 { return h.config.Memory - h.buffers() }

func (h *Holder) free() int64 {
	return h.capacity() - h.memory.claimed - max(h.store.Memory()-h.buffers(), 0)
}

func (h *Holder) bytesFor(positions int) int64 {
	return wire.Reservation(h.config.Spec, h.config.Stage, positions)
}

// takes reports whether there is room for a new binding.
func (h *Holder) takes(m *wire.Bind) bool {
	switch {
	case h.bytesFor(m.Positions) > h.capacity():
		return false
	case m.Force || m.Role == wire.Copying && m.Stored:
		return true
	case m.Role == wire.Current:
		return h.stats.ReservedBytes+h.bytesFor(m.Expected) <= h.capacity()
	}
	return h.stats.ReservedBytes+h.bytesFor(max(m.Known, m.Limit)) <= h.capacity()
}

// reserve counts what a current binding is expected to grow to, or takes it off the count.
func (h *Holder) reserve(b *binding, counted bool) {
	h.stats.ReservedBytes -= b.reserved
	if b.reserved = 0; counted {
		b.reserved = h.bytesFor(max(b.expected, b.target, b.room))
	}
	h.stats.ReservedBytes += b.reserved
}

func (h *Holder) setClaim(b *binding, room int, bytes int64) {
	h.memory.retry = h.memory.retry || bytes < b.claimed
	h.memory.claimed += bytes - b.claimed
	b.room, b.claimed = room, bytes
}

// needs is how many positions a binding's next piece of work needs memory for.
func (b *binding) needs() int { return max(b.log.Len()+1, b.loadTo) }

// claim gets memory for a binding's first positions, and for all that it is known to need.
func (h *Holder) claim(b *binding, positions int, now clock.Time) bool {
	if positions <= b.room {
		return true
	}
	if b.room == 0 && b.role == wire.Current && len(h.memory.waiting) > 0 && h.memory.waiting[0] != b {
		return false // others came first
	}
	size := h.chunkPositions
	room := max(min((max(positions, b.target, b.loadTo)+size-1)/size*size, b.positions), positions)
	more := h.bytesFor(room) - b.claimed
	if !h.makeRoom(more, now) && (b.role != wire.Current || !h.dropStandbys(more, !h.store.Spills(now), now) && h.free()+h.freedByLoading(b) < more) {
		return false
	}
	first := b.room == 0
	if h.setClaim(b, room, b.claimed+more); b.role == wire.Current {
		h.reserve(b, true)
	}
	if first {
		b.residentAt, h.unflushed = now, true
		h.grant(b, 1)
	}
	return true
}

// freedByLoading is the memory that a binding's own chunks give back as they enter the engine. Those
// that cannot go to the disk would otherwise keep it waiting for ever.
func (h *Holder) freedByLoading(b *binding) (bytes int64) {
	for _, c := range b.stored {
		if c != nil {
			bytes += int64(len(c.Bytes))
		}
	}
	return min(bytes, max(h.store.Memory()-h.buffers(), 0))
}

// shrinkStore forgets finished turns until some bytes are free, and reports whether they are.
func (h *Holder) shrinkStore(bytes int64) bool {
	if lacking := bytes - h.free(); lacking > 0 {
		h.store.Shrink(lacking)
	}
	return h.free() >= bytes
}

// makeRoom frees what nothing depends on, and reports whether some bytes are then free.
func (h *Holder) makeRoom(bytes int64, now clock.Time) bool {
	if h.shrinkStore(bytes) {
		return true
	}
	h.store.Flush(now)
	for _, b := range h.turns.retired {
		if h.free() < bytes {
			h.drop(b, now)
		}
	}
	return h.free() >= bytes
}

// dropStandbys gives up standbys until some bytes are free. A cold one takes little while the disk works.
func (h *Holder) dropStandbys(bytes int64, evenCold bool, now clock.Time) bool {
	for _, b := range slices.Clone(h.bindings) {
		if h.free() >= bytes {
			break
		}
		if b.role != wire.Current && !b.dropped && (b.claimed > 0 || b.fetched > 0 || evenCold) {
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
		b.cold, b.queued = true, false
		h.reportReady(b)
	case b.role == wire.Copying && !b.urgent, b.sealing != nil: // the second would hold up a handover for ever
		h.giveUp(b, wire.Full, now)
	default: // it displaces nothing until it is current
		b.shelved, h.memory.spares = true, append(h.memory.spares, b)
	}
}

// grantMemory serves those that wait, in order, and pages out for the first that cannot be served.
func (h *Holder) grantMemory(now clock.Time) {
	m := &h.memory
	if !m.retry {
		return
	}
	h.finishPagingOut(now)
	for len(m.waiting) > 0 {
		b := m.waiting[0]
		if b.owner != nil && !b.pagingOut && !h.claim(b, b.needs(), now) {
			h.pageOut(b, now)
			break
		}
		m.waiting, b.queued = slices.Delete(m.waiting, 0, 1), false
		h.schedule(b, now)
	}
	for _, b := range m.spares {
		h.reschedule(b, now)
	}
	m.spares, m.retry = nil, false
}

func (h *Holder) pageOut(waiting *binding, now clock.Time) {
	if h.memory.victim != nil {
		return
	}
	var victim *binding
	for _, b := range h.bindings {
		runs := b.owner != nil && b.role == wire.Current && b.room > 0 && b != waiting
		if runs && (victim == nil || b.residentAt < victim.residentAt) {
			victim = b
		}
	}
	switch {
	case victim == nil && h.store.Writing(now): // the last victim's chunks are on their way out
	case victim == nil || !h.store.Spills(now):
		h.dropStandbys(h.bytesFor(waiting.positions)-waiting.claimed, true, now)
		h.displace(now)
	case (victim.yielding || victim.kept != nil) && now-waiting.queuedAt > maxResidence: // it waits for a stage that may wait for memory too
		h.displace(now)
	case now-victim.residentAt >= h.residence(victim) && !victim.loading() && !victim.paged && !victim.yielding && victim.kept == nil:
		victim.pagingOut, h.memory.victim = true, victim
		h.stats.PagedOut++
		h.finishPagingOut(now)
	}
}

func (h *Holder) residence(b *binding) time.Duration {
	swap := h.engine.export.of(b.log.Len()) + h.engine.load.of(b.log.Len())
	return min(max(time.Duration(b.claimed)*residencePerByte, 2*swap, minResidence), maxResidence)
}

// displace is for when paging cannot help: there is no disk, or the logs alone leave no room. One
// generation then has to be recomputed later. Every holder gives up the same ones, those with the
// highest ids, or two could each hold one stage and wait for another.
func (h *Holder) displace(now clock.Time) {
	waiting := h.memory.waiting
	slices.SortFunc(waiting, func(a, b *binding) int { return cmp.Compare(a.generation, b.generation) })
	last := waiting[0]
	for _, b := range h.bindings {
		if (b.claimed > 0 || len(b.stored) > 0) && b.generation > last.generation && b.owner != nil {
			last = b
		}
	}
	if first := waiting[0]; last != first && first.owner != nil && !h.claim(first, first.needs(), now) {
		h.giveUp(last, wire.Full, now)
	}
}

// finishPagingOut takes the victim through its stages: no job uses it, it is saved, its state is closed.
func (h *Holder) finishPagingOut(now clock.Time) {
	b := h.memory.victim
	switch {
	case b == nil:
	case b.dropped:
		h.memory.victim = nil
	case b.saving == nil && b.pins == 0: // a step or an import may still add to the log
		b.saving = &saving{end: b.log.Len(), awaited: true}
		for range (b.log.Len() + h.chunkPositions - 1) / h.chunkPositions {
			b.saving.chunks = append(b.saving.chunks, h.store.Promise(b))
		}
		if b.log.Len() > 0 {
			h.offerSave(b)
		}
	case b.saving != nil && b.saving.next == b.saving.end && b.pins == 0:
		b.stored, b.fetched, b.loadFrom, b.loadTo = b.saving.chunks, 0, 0, b.saving.end
		b.saving, b.pagingOut, b.paged, h.memory.victim = nil, false, b.loadTo > 0, nil
		h.closeState(b)
		h.setClaim(b, 0, h.bytesFor(b.loadTo)-int64(b.loadTo)*int64(h.config.Spec.StateBytes))
		h.schedule(b, now)
	}
}
