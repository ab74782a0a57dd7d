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
// their owners free them at every stage after a token, and launch them again. See also victimsaves.go.

const (
	// maxMemoryWait is how long a generation waits for memory that is on its way: from the disk, or from a victim's owner.
	maxMemoryWait = time.Second
	// stalledAfter is the longest that a loss should leave a stream's other stages without work.
	stalledAfter = 5 * time.Second
)

// service is when a binding's log has grown: first, last, and first with a token's position. Each is 0 until then.
type service struct {
	firstAt, lastAt, streamingAt clock.Time
	// prefill is how long its prompt or rebuild took. A slow link can make that far more than the engine's time.
	prefill time.Duration
}

func (s *service) note(token bool, now clock.Time) {
	s.firstAt, s.lastAt = cmp.Or(s.firstAt, now), now
	if token {
		s.streamingAt = cmp.Or(s.streamingAt, now)
	} else if s.streamingAt == 0 {
		s.prefill = now - s.firstAt
	}
}

// repays is occupant.served.
func (s *service) repays(cost time.Duration, now clock.Time) bool {
	return s.streamingAt != 0 && now-s.streamingAt >= cost
}

func (b *binding) seniority() seniority { return seniority{b.born, b.generation, b.refills != nil} }

func (b *binding) idleSince() clock.Time { return max(b.service.lastAt, b.workSince) }

func (h *Holder) rebuildTime(b *binding) time.Duration {
	return h.costs.Bulk * time.Duration(b.computed())
}

// stalled is as in occupant. A binding that waits for this engine is not, and one with more to lose gets longer.
func (h *Holder) stalled(b *binding, now clock.Time) bool {
	if b.toldNoRoom {
		return now-b.idleSince() > patience
	}
	return !b.queued && now-b.idleSince() > min(patience+h.rebuildTime(b), stalledAfter)
}

func bySeniority(a, b *binding) int { return a.seniority().compare(b.seniority()) }

// grantMemory serves those that wait, until it comes to one for which memory is being freed. It passes
// one for which that cannot be done, so that the rest go on meanwhile.
func (h *Holder) grantMemory(now clock.Time) {
	m := &h.memory
	if !m.retry {
		return
	}
	h.advanceUnloading(now)
	slices.SortStableFunc(m.waiting, bySeniority)
	m.next = nil
	unmet := int64(math.MaxInt64) // what an older one cannot get, a younger need not try for
	for _, b := range slices.Clone(m.waiting) {
		switch bytes := h.unclaimed(b); {
		case !slices.Contains(m.waiting, b): // see lendStep
		case b.owner == nil || b.stateless:
			h.stopWaiting(b, now)
		case m.next != nil:
		case bytes >= unmet:
			h.tellOfRoom(b, false)
		case h.claim(b, b.needs(), now):
			h.stopWaiting(b, now)
		case !h.makeWay(b, bytes, now):
			if !h.stalled(b, now) || b.room == 0 { // or else they could have its own memory
				unmet = bytes
			}
			h.tellOfRoom(b, false)
		case !h.claim(b, b.needs(), now):
			if !h.lendStep(b, now) {
				m.next = b
			}
		default:
			h.stopWaiting(b, now)
		}
	}
	for _, b := range m.spares {
		h.reschedule(b, now)
	}
	m.spares, m.retry = nil, false
}

// unclaimed is the memory that a binding lacks for its next piece of work.
func (h *Holder) unclaimed(b *binding) int64 {
	return h.bytesOf(b, h.roomFor(b, b.needs())) - b.claimed
}

func (h *Holder) stopWaiting(b *binding, now clock.Time) {
	h.memory.waiting = slices.DeleteFunc(h.memory.waiting, func(other *binding) bool { return other == b })
	h.tellOfRoom(b, true)
	b.queued = false
	h.schedule(b, now)
}

// tellOfRoom tells a binding's owner whether it should look for a peer, if that is news.
func (h *Holder) tellOfRoom(b *binding, found bool) {
	if b.owner != nil && b.toldNoRoom == found {
		b.toldNoRoom = !found
		h.coder.Send(b.owner.link, &wire.NoRoom{Ref: wire.Ref{Binding: b.principal().id}, Over: found, Empty: b.principal().computed() == 0})
	}
}

// makeWay begins to free some bytes for a binding, and reports whether they will be free soon.
func (h *Holder) makeWay(b *binding, bytes int64, now clock.Time) bool {
	if standby := h.standbyToUnload(b, now); standby != nil {
		if h.memory.unloading == nil {
			h.startUnloading(standby, now)
			h.advanceUnloading(now)
		}
		return true
	}
	if h.store.Writing(now) && now-b.queuedAt < maxMemoryWait {
		return true // chunks that take the room are on their way out
	}
	if h.dropStandbys(bytes, true, now) || h.job.pinsDropped() {
		return true
	}
	lacking := shortfall{seniority: b.seniority(), bytes: bytes - h.free() - h.ownChunkBytes(b), waited: now - b.idleSince()}
	occupants := h.occupants(b, now)
	victims := chooseVictims(lacking, occupants)
	if victims == nil && lacking.waited > stalledAfter { // those that pass it leave results, which must get time to expire
		for _, r := range h.remnants.finished {
			occupants = append(occupants, occupant{binding: r.binding, bytes: r.claimed, leaving: true})
		}
		victims = chooseVictims(lacking, occupants)
	}
	for _, victim := range victims {
		h.preempt(victim.binding, now)
	}
	return len(victims) > 0
}

// occupants returns the current bindings that could free memory for one.
func (h *Holder) occupants(needy *binding, now clock.Time) (occupants []occupant) {
	for _, b := range h.bindings {
		if bytes := h.freeable(b); b.role == wire.Current && b != needy && bytes > 0 {
			o := occupant{
				binding: b, seniority: b.seniority(), bytes: bytes, rebuild: h.rebuildTime(b),
				leaving: b.vacateAt != 0 || b.stateless || !b.hasTaker(),
				saved:   h.savesVictim(b, now),
				stalled: h.stalled(b, now),
			}
			o.served = b.service.repays(o.cost(b.service.prefill), now)
			occupants = append(occupants, o)
		}
	}
	return occupants
}

// freeable is about what a binding would free by handing back. Its fields, its notes and the outputs that it has yet to send stay.
func (h *Holder) freeable(b *binding) int64 {
	logBytes := func(from int) int64 { return int64(b.log.Len()-max(from, b.log.First())) * int64(h.outBytes) }
	switch {
	case h.hasLeftLog(b):
		return logBytes(0)
	case b.stateless:
		return 0
	}
	var chunks int64
	for _, c := range b.stored {
		if c != nil {
			chunks += int64(len(c.Bytes))
		}
	}
	return b.claimed - b.extraBytes - logBytes(b.sent()) + min(chunks, h.overflow())
}

// preempt asks a victim's owner to free it after its next token. If that is not about to come, the victim
// loses its state here, which costs no step either: see handBack.
func (h *Holder) preempt(b *binding, now clock.Time) {
	if b.stateless {
		h.forgetLeftLog(b)
		return
	}
	if b.vacateAt == 0 && b.owner != nil && b.refills == nil {
		spec, since := &h.config.Spec, b.idleSince()
		if h.savesVictim(b, now) {
			since = now // it may be waiting at another stage, which will lend it a step
		}
		b.vacateAt = since + maxMemoryWait + time.Duration(spec.Stages)*spec.StepDelay
		h.stats.Preemptions++
		h.coder.Send(b.owner.link, &wire.Preempt{Ref: wire.Ref{Binding: b.id}})
	}
	h.lendStep(b, now)
	if now >= b.vacateAt || b.log.Len() < b.target || slices.Contains(h.memory.waiting, b) {
		h.handBack(b, now)
	}
}

// pinsDropped reports whether the job's end will free memory.
func (j *Job) pinsDropped() bool {
	for i := range j.transfers { // in place, since Run may be writing their errors
		if j.transfers[i].binding().dropped {
			return true
		}
	}
	return slices.ContainsFunc(j.bindings, func(b *binding) bool { return b.dropped })
}
