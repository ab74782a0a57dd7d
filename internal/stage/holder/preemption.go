package holder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file serves the running generations that lack memory, the oldest first. Younger ones are preempted for them:
// their owners free them at every stage, and launch them again. See also victimsaves.go.

// maxMemoryWait is how long a generation waits for memory that is on its way: from the disk, or from a victim's owner.
const maxMemoryWait = time.Second

func bySeniority(a, b *binding) int { return a.seniority().compare(b.seniority()) }

// grantMemory serves those that wait, until it comes to one for which memory is being freed. It passes
// one for which that cannot be done, so that the rest go on meanwhile.
func (h *Holder) grantMemory(now clock.Time) {
	m := &h.memory
	h.answerPauses()
	h.retryFullLogs(now)
	if !m.retry {
		return
	}
	h.dropHollowCopies(now)
	h.advanceUnloading(now)
	slices.SortStableFunc(m.waiting, bySeniority)
	m.next, m.overdue = nil, nil
	unmet := int64(math.MaxInt64) // what an older one cannot get, a younger need not try for
	for _, b := range slices.Clone(m.waiting) {
		switch bytes := h.unclaimed(b); {
		case b.owner == nil || b.stateless || b.role != wire.Current: // a handover has made it a copy
			h.stopWaiting(b, now)
		case !b.couldUseMemory(now):
		case h.lendStep(b):
			h.stopWaiting(b, now)
		case m.next != nil:
		case bytes >= unmet || h.mustQueue(b):
			h.tellOfRoom(b, false)
		case h.claim(b, b.needs(), now):
			h.stopWaiting(b, now)
		case !h.makeWay(b, bytes, now):
			if !h.isStalled(b, now) || b.room == 0 { // if it is stalled, younger ones might get room by preempting it
				unmet = bytes
			}
			if m.overdue == nil && h.isOverdue(b, bytes, now) {
				m.overdue = b
			}
			h.tellOfRoom(b, false)
		case !h.claim(b, b.needs(), now):
			m.next = b
		default:
			h.stopWaiting(b, now)
		}
	}
	for _, b := range m.spares {
		h.reschedule(b, now)
	}
	m.spares, m.retry = nil, false
}

// couldUseMemory is false for a binding that is about to leave, and for one that returns to a gateway which has fallen silent.
func (b *binding) couldUseMemory(now clock.Time) bool {
	if b.service.paused && now-b.service.askedAt < maxMemoryWait {
		return b.owesSteps()
	}
	return !b.returnsInVain(now)
}

// isOverdue reports whether a binding has waited long for some bytes, which it will get if no more generations come in.
func (h *Holder) isOverdue(b *binding, bytes int64, now clock.Time) bool {
	return b.waited(now) > patience && h.free()+totalBytes(h.occupants(b, now))+h.remnants.bytes >= bytes
}

// mustQueue reports whether the memory that is free is for an older binding. Smaller ones could otherwise pass that for ever.
func (h *Holder) mustQueue(b *binding) bool {
	older := h.memory.next
	if b.room == 0 {
		older = cmp.Or(h.memory.overdue, older)
	}
	return older != nil && b.role == wire.Current && bySeniority(older, b) < 0
}

// claimFirst is for a new binding. It gets in line before its first input, so that every stage serves the same generation next.
func (h *Holder) claimFirst(b *binding, now clock.Time) {
	if !h.claim(b, b.in.Cursor+1, now) && b.role == wire.Current {
		h.joinLine(b, now)
	}
}

func (h *Holder) joinLine(b *binding, now clock.Time) {
	if b.turn == turnIdle {
		b.turn, b.queuedAt = turnBusy, now
		h.awaitMemory(b, now)
	}
}

// unclaimed is the memory that a binding lacks for its next piece of work.
func (h *Holder) unclaimed(b *binding) int64 {
	return h.bytesOf(b, h.roomFor(b, b.needs())) - b.claimed
}

func (h *Holder) stopWaiting(b *binding, now clock.Time) {
	h.memory.waiting = slices.DeleteFunc(h.memory.waiting, func(other *binding) bool { return other == b })
	h.tellOfRoom(b, true)
	b.turn = turnIdle
	h.schedule(b, now)
}

// tellOfRoom tells a binding's owner whether it should look for a peer, if that is news.
func (h *Holder) tellOfRoom(b *binding, found bool) {
	if b.owner != nil && b.toldNoRoom == found {
		b.toldNoRoom = !found
		h.coder.Send(b.owner.link, &wire.NoRoom{Ref: wire.Ref{Binding: b.principal().id}, Over: found, Empty: h.hasHardlyBegun(b.principal())})
	}
}

// hasHardlyBegun reports whether a binding has no state, or only the one chunk that it had room for as a spare.
func (h *Holder) hasHardlyBegun(b *binding) bool {
	return b.computed() == 0 || b.computed() <= h.chunkPositions && b.room < b.target
}

// makeWay begins to free some bytes for a binding, and reports whether they will be free soon.
func (h *Holder) makeWay(b *binding, bytes int64, now clock.Time) bool {
	if standby := h.standbyToUnload(b, now); standby != nil && !b.isBatch() {
		if h.memory.unloading == nil {
			h.startUnloading(standby, now)
			h.advanceUnloading(now)
		}
		return true
	}
	if h.store.Writing(now) && now-b.queuedAt < maxMemoryWait {
		return true // chunks that take the room are on their way out
	}
	suffices := h.runningFit() && h.free()+h.standbyBytes(now) >= bytes
	if h.dropStandbys(b, bytes, suffices || !h.diskWorks(now), now) || h.job.pinsDropped() || h.side.pinsDropped() {
		return true
	}
	lacking := shortfall{seniority: b.seniority(), bytes: bytes - h.free() - h.ownChunkBytes(b), waited: b.waited(now)}
	lacking.holdsUpSource = h.config.Stage > 0 && b.in.Cursor > b.computed()
	occupants := h.occupants(b, now)
	if !b.isBatch() && h.dropSavedNotes(wire.Batch) || totalBytes(occupants)+h.remnants.bytes < lacking.bytes && h.dropSavedNotes(b.tier) {
		return true
	}
	victims := chooseVictims(lacking, occupants)
	for _, victim := range victims {
		h.preempt(victim.binding, b.born, now)
	}
	h.reofferRebuilds(now)
	return len(victims) > 0
}

// reofferRebuilds has the scheduler rank again the rebuilds that have long been at the back of its queue.
// While memory is short, preempted streams keep returning, and would go ahead of them for ever.
func (h *Holder) reofferRebuilds(now clock.Time) {
	for _, b := range h.bindings {
		if b.turn.offered() && now-b.queuedAt > stalledAfter && h.workOf(b) == Rebuild {
			b.turn.putOff()
			h.reschedule(b, now)
		}
	}
}

// preempt asks a victim's owner to free it. If that does not happen in time, the victim
// loses its state here, which costs no step either: see handBack.
func (h *Holder) preempt(b *binding, rival time.Duration, now clock.Time) {
	switch {
	case b.stateless:
		h.forgetLeftLog(b)
	case b.owner == nil:
		h.shedOnceSaved(b, now)
	case b.refills != nil:
		h.handBack(b, now)
	case b.room == 0: // its memory is all chunks that no disk has taken, and a preemption would keep those for its return
		h.handBack(b, now)
	case b.service.askedAt == 0:
		h.askToLeave(b, rival, now)
	case h.failsToLeave(b, now):
		h.handBack(b, now)
	}
}

func (h *Holder) askToLeave(b *binding, rival time.Duration, now clock.Time) {
	b.service.askedAt = now
	h.stats.Preemptions++
	h.coder.Send(b.owner.link, &wire.Preempt{Ref: wire.Ref{Binding: b.id}, For: rival})
}

// failsToLeave reports whether a victim has long done nothing. One whose owner is at work gets longer, the more it has to lose.
func (h *Holder) failsToLeave(b *binding, now clock.Time) bool {
	limit := maxMemoryWait + time.Duration(h.config.Spec.Stages)*h.config.Spec.StepDelay
	if !b.owner.covers(now) {
		return now-b.idleSince() >= limit
	}
	return !b.stepping && now-max(b.idleSince(), b.service.askedAt) >= limit+min(h.rebuildTime(b), savedShare)
}

// pinsDropped reports whether the job's end will free memory.
func (j *Job) pinsDropped() bool {
	for i := range j.transfers { // in place, since Run may be writing their errors
		if j.transfers[i].binding().life.dropped() {
			return true
		}
	}
	return slices.ContainsFunc(j.bindings, func(b *binding) bool { return b.life.dropped() })
}
