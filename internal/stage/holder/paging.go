package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file shares memory over time among generations that do not all fit. A generation's time in memory
// is its residence, and the longest resident makes way. It is paged out to the store or, if the disk
// cannot take it, rebuilt later: see handback.go.

const (
	// A residence lasts residencePerByte of the generation's size, so that swapping takes a small part of the time.
	residencePerByte = 50 * time.Nanosecond
	minResidence     = 50 * time.Millisecond
	// maxMemoryWait is how long a generation may wait for memory at one stage.
	maxMemoryWait = time.Second
	// hopelessWait is how long it waits for memory that no generation has, as when a disk has hung with it.
	hopelessWait = 2 * maxMemoryWait
)

// grantMemory serves those that wait, in order, and makes way for the first that cannot be served.
func (h *Holder) grantMemory(now clock.Time) {
	m := &h.memory
	if !m.retry {
		return
	}
	h.finishPagingOut(now)
	for len(m.waiting) > 0 {
		b := m.waiting[0]
		if b.owner != nil && !b.pagingOut && !h.claim(b, b.needs(), now) {
			if h.crowdedOut(b) {
				h.handBack(b, now)
			} else {
				h.makeWay(b, now)
				if b = h.nextServed(b, now); b == nil {
					break
				}
			}
		}
		m.waiting, b.queued = slices.DeleteFunc(m.waiting, func(other *binding) bool { return other == b }), false
		h.schedule(b, now)
	}
	for _, b := range m.spares {
		h.reschedule(b, now)
	}
	m.spares, m.retry = nil, false
}

// crowdedOut reports whether a binding would not fit even if all other state made way, because of the fields and
// notes of running generations. It must not hold up the line, since only their ends can make room.
func (h *Holder) crowdedOut(waiting *binding) bool {
	var unpaged int64
	for _, b := range h.bindings {
		if b != waiting && b.role == wire.Current && b.owner != nil {
			unpaged += b.extraBytes
		}
	}
	own := h.bytesOf(waiting, h.roomFor(waiting, waiting.needs()))
	return own <= h.capacity() && own+unpaged > h.capacity() && waiting.pins == 0 && waiting.refills == nil
}

// nextServed claims memory for the first in line, or else for a refill, and returns which or nil. A refill may
// pass, since the first may need the room of the log that waits for it.
func (h *Holder) nextServed(first *binding, now clock.Time) *binding {
	if h.claim(first, first.needs(), now) {
		return first
	}
	for _, b := range h.memory.waiting {
		if b.refills != nil && b.owner != nil && h.claim(b, b.needs(), now) {
			return b
		}
	}
	return nil
}

func (h *Holder) makeWay(waiting *binding, now clock.Time) {
	if victim := h.memory.victim; victim != nil {
		if !victim.pagingOut {
			h.awaitToken(victim, now)
		}
		return
	}
	if standby := h.standbyToUnload(waiting, now); standby != nil {
		h.startUnloading(standby, now)
		h.finishPagingOut(now)
		return
	}
	spills := h.store.Spills(now) && !h.store.Behind(now) && now >= h.memory.slowDisk.until
	victim := h.longestResident(waiting, spills, now)
	if spills && victim != nil && !h.store.Takes(h.chunksOf(victim)) { // a part of it on the disk would free nothing
		spills, victim = false, h.longestResident(waiting, false, now)
	}
	if (victim == nil || h.runningFit()) && h.store.Writing(now) && now-waiting.queuedAt < hopelessWait {
		return // the chunks that take the room are on their way out
	}
	if (victim == nil || !spills) && h.dropStandbys(h.bytesOf(waiting, waiting.positions)-waiting.claimed, true, now) {
		return
	}
	spills = spills && victim != nil && !victim.trial.Pinned
	switch {
	case victim == nil:
		if now-max(waiting.queuedAt, h.memory.steppedAt) > maxMemoryWait {
			h.displace(now)
		}
	case now-victim.residentAt < h.residence(victim, spills, now-waiting.queuedAt):
	case !spills && h.rebuildsAhead(waiting):
	default:
		h.stopSaving(victim, now) // for a borrower
		victim.pagingOut, h.memory.victim, h.memory.pagingSince = spills, victim, now
		h.stats.PagedOut++
		if spills {
			h.finishPagingOut(now)
		} else {
			h.askToRequeue(victim)
			h.awaitToken(victim, now)
		}
	}
}

// rebuildsAhead reports whether a binding that has to be rebuilt would only wait for the engine, if it had its memory now.
// Its victim would join the same line, and so would the next, until every stream waited for all. Far longer ones can be passed.
func (h *Holder) rebuildsAhead(waiting *binding) bool {
	if waiting.log.Len() > 0 {
		return false
	}
	ahead := 0
	for _, b := range h.bindings {
		if h.workOf(b) == Rebuild && b.room > 0 && b.role == wire.Current && b.target <= 2*waiting.target {
			ahead += min(b.target, b.room) - b.log.Len() // for the rest it waits for memory itself
		}
	}
	return ahead > waiting.target/2
}

// chunksOf is how many chunks a binding takes when it is paged out.
func (h *Holder) chunksOf(b *binding) int {
	return (b.log.Len() + h.chunkPositions - 1) / h.chunkPositions
}

// stopPagingOut lets a binding go on with the state that it still has.
func (h *Holder) stopPagingOut(b *binding, now clock.Time) {
	if h.memory.victim == b {
		h.memory.victim, h.memory.retry = nil, true
	}
	b.pagingOut = false
	h.stopSaving(b, now)
	h.schedule(b, now)
}

// longestResident returns the next binding to make way, or nil.
func (h *Holder) longestResident(waiting *binding, spills bool, now clock.Time) (victim *binding) {
	for _, b := range h.bindings {
		if b.owner == nil || b.role != wire.Current || b.room == 0 || b == waiting || b.loading() || b.paged || b.yielding {
			continue
		}
		// A rebuild would be wasted unless a step has followed it. A refill ends by itself.
		if (!spills || h.memory.slowDisk.rest > 0 || b.trial.Pinned || b.refills != nil) && b.log.Len() < max(b.residentFrom+1, b.resume+1, b.known) {
			b.startingAt = now
			continue
		}
		if victim == nil || b.residentAt < victim.residentAt {
			victim = b
		}
	}
	return victim
}

// longestResidence is shorter in a deep pipeline, since one token may wait for memory at every stage.
func (h *Holder) longestResidence() time.Duration {
	return min(2*maxMemoryWait/time.Duration(h.config.Spec.Stages), maxMemoryWait)
}

func (h *Holder) rebuildTime(b *binding) time.Duration {
	return h.costs.Bulk * time.Duration(b.log.Len())
}

// residence is how long a binding stays in memory. It is cut short once the next in line has waited long, so
// that a longer line makes for shorter residences, and not for longer waits.
func (h *Holder) residence(b *binding, spills bool, waited time.Duration) time.Duration {
	start := max(b.startingAt-b.residentAt, 0)
	least, wanted := max(2*h.rebuildTime(b), start+min(start/2, h.longestResidence())), h.longestResidence()
	if spills {
		least = min(2*(h.costs.Export.Of(b.log.Len())+h.costs.Import.Of(b.log.Len())), wanted)
		if b.pagingInTime > store.SlowRead { // the turn must outlast the same read at each later stage, and repay it
			least = b.pagingInTime*time.Duration(h.config.Spec.Stages-1-h.config.Stage) + min(b.pagingInTime, h.longestResidence())
		}
		wanted = min(time.Duration(b.claimed)*residencePerByte, wanted)
	}
	if waited > h.longestResidence() {
		wanted = 0
	}
	return max(wanted, least, minResidence)
}

// displace breaks a deadlock, in which all that have memory here wait for other stages. Every
// holder favours the same generations, those with the lowest ids, or two could each hold one stage
// and wait for another.
func (h *Holder) displace(now clock.Time) {
	first := slices.MinFunc(h.memory.waiting, func(a, b *binding) int { return cmp.Compare(a.generation, b.generation) })
	var last *binding
	for _, b := range h.bindings {
		h.forgetLeftLog(b)
		holds := (h.holdsMemory(b) || len(b.stored) > 0) && b.owner != nil && !b.stateless
		// A refill that has yet to finish is the only way in which its binding's log can be sent, and freed.
		if holds && b != first && (b.refills == nil || b.log.Len() == b.limit) && (last == nil || b.generation > last.generation) {
			last = b
		}
	}
	waiting := h.memory.waiting
	if last == nil && first.claimed > 0 && !first.stateless && slices.ContainsFunc(waiting, (*binding).onlyRebuilds) {
		last = first // it waits for the room of a log, whose refill waits for the room that it has
	}
	copy(waiting[1:], waiting[:slices.Index(waiting, first)])
	waiting[0] = first
	switch {
	case first.owner == nil || h.claim(first, first.needs(), now):
	case last != nil:
		h.handBack(last, now)
	case now-first.queuedAt > hopelessWait: // nothing here can make way, so it tries a peer
		h.handBack(first, now)
	}
}

// finishPagingOut takes the victim through its stages: no job uses it, it is saved, its state is closed.
func (h *Holder) finishPagingOut(now clock.Time) {
	b := h.memory.victim
	switch {
	case b == nil:
	case b.dropped:
		h.memory.victim = nil
	case !b.pagingOut: // its owner will requeue it
	case b.saving != nil && b.saving.heldUp && now-h.memory.pagingSince > max(store.SlowRead, h.rebuildTime(b)):
		h.store.RestDisk(now)
		h.stopPagingOut(b, now)
	case b.saving == nil && b.pins == 0: // a step or an import may still add to the log
		b.saving = &saving{end: b.log.Len(), awaited: true}
		for range h.chunksOf(b) {
			b.saving.chunks = append(b.saving.chunks, h.store.Promise(b))
		}
		if b.log.Len() > 0 {
			h.offerSave(b)
		}
	case b.saving == nil || b.saving.next < b.saving.end || b.pins > 0:
	case b.unloading():
		h.finishUnloading(b, now)
	default:
		b.stored, b.fetched, b.loadFrom, b.loadTo = b.saving.chunks, 0, 0, b.saving.end
		b.saving, b.pagingOut, b.paged, h.memory.victim = nil, false, b.loadTo > 0, nil
		if !h.isLast() { // tokens take no room, and a takeover reads them
			b.log.Forget(b.sent())
		}
		h.freeState(b)
		h.schedule(b, now)
	}
}

// isWanted reports whether anything waits for a paged binding to come back.
func (b *binding) isWanted() bool {
	lacks := func(f *feed) bool { return f.catchUp || !f.copying && f.Next() < b.log.First() && b.refill == nil }
	return !b.stateless && (b.room > 0 || b.log.Len() < b.in.Cursor || b.yielding || slices.ContainsFunc(b.feeds, lacks))
}

func (h *Holder) finishPagingIn(t *transfer, parts layout, now clock.Time) {
	b := t.to
	h.memory.steppedAt = now // a slow disk is no deadlock
	if h.copiesLog && !h.isLast() {
		b.log.Restore(parts.log, t.start, t.count)
	}
	if b.loadFrom == b.loadTo {
		b.paged, b.pagingInTime, b.residentAt = false, now-b.residentAt, now
		b.loadFrom, b.loadTo = 0, 0
		h.judgePageIn(b, now)
	}
	h.pump(b) // the log may be back before the state, which may yet be given up
	h.schedule(b, now)
}
