package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file follows what each running generation does with its memory, for the choice in victims.go.

const (
	// heldAfter is the longest gap between two calls for a binding that is being fed.
	heldAfter = 250 * time.Millisecond
	// stalledAfter is the longest that a loss should leave a stream's other stages without work.
	stalledAfter = 5 * time.Second
	// savedShare is the most that a victim whose state is saved keeps another waiting. The rest of the 5 s is for the disk.
	savedShare = 2 * time.Second
	// almostLate is a wait that is about to break the promise. Others then make way sooner, though less work gets done.
	almostLate = 4 * time.Second
)

// service is the life of one launch at a binding, from its first memory to its preemption.
type service struct {
	passed       int           // see wire.Bind.Limit
	read         int           // the most outputs that any reader has accepted
	told         int           // the length in the latest wire.Advanced
	waitedBefore time.Duration // see wire.Bind.Waited
	// When the log first grew, last grew, first passed what earlier launches had computed, and first got a token's position. Each is 0 until then.
	firstAt, lastAt, gainingAt, streamingAt clock.Time
	// prefill is how long its prompt or rebuild took. A slow link can make that far more than the engine's time.
	prefill time.Duration

	// askedAt is when its memory was asked for, and saveUntil how long it keeps that for a save. Each may be 0.
	askedAt, saveUntil clock.Time
	// paused means that a wire.Pause has come, which lets no step begin at stopAt.
	paused bool
	stopAt int
	saved  savedState
}

// noteReturn takes what a Bind says of an earlier preemption.
func (s *service) noteReturn(m *wire.Bind) {
	if m.Returns || len(m.Keys) > 0 && m.Keys[len(m.Keys)-1].IsPrivate() { // a resume's heir has only been given the names
		s.saved.keys = slices.Clone(m.Keys)
	}
	if m.Returns && m.Role == wire.Current {
		s.passed, s.waitedBefore = m.Limit, m.Waited
	}
}

// noteService is for a binding whose log has grown.
func (b *binding) noteService(now clock.Time) {
	s := &b.service
	s.firstAt, s.lastAt = cmp.Or(s.firstAt, now), now
	if b.log.Len() > max(s.passed, b.resume, b.loadTo) {
		s.gainingAt = cmp.Or(s.gainingAt, now)
	}
	if b.log.Len() > b.target {
		s.streamingAt = cmp.Or(s.streamingAt, now)
	} else if s.streamingAt == 0 {
		s.prefill = now - s.firstAt
	}
}

// computable is how many of a binding's inputs it may compute.
func (b *binding) computable() int {
	if b.service.paused {
		return min(b.in.Cursor, b.service.stopAt)
	}
	return b.in.Cursor
}

// owesSteps reports whether a victim has positions to pass on before its generation can leave.
func (b *binding) owesSteps() bool {
	return b.service.paused && b.computable() > max(b.service.passed, b.log.Len())
}

// returns reports whether a binding's generation was preempted, and has computed nothing new since.
func (b *binding) returns() bool {
	return b.service.passed > 0 && b.service.gainingAt == 0
}

// returnsInVain reports whether such a binding's gateway has fallen silent, or has lost the stream to a resume.
func (b *binding) returnsInVain(now clock.Time) bool {
	return b.returns() && (b.owner == nil || !b.owner.covers(now))
}

func (b *binding) seniority() seniority {
	return seniority{batch: b.isBatch(), owing: b.principal().owesSteps(), born: b.born, generation: b.generation, refill: b.refills != nil}
}

func (b *binding) idleSince() clock.Time { return max(b.service.lastAt, b.workSince) }

// waited is how long a binding's generation has made no progress, as far as the holder knows.
func (b *binding) waited(now clock.Time) time.Duration {
	if b.returns() || b.service.waitedBefore > 0 && b.log.Len() < b.resume {
		return now - b.workSince + b.service.waitedBefore
	}
	return now - b.idleSince()
}

// rebuildTime is the engine's time for a binding's state. An engine that has only held copies knows no more than its warm-up.
func (h *Holder) rebuildTime(b *binding) time.Duration {
	return cmp.Or(h.costs.Bulk, h.config.WarmUpPace) * time.Duration(b.computed())
}

func (b *binding) isLeaving() bool { return b.service.askedAt != 0 || b.stateless || !b.hasTaker() }

func (h *Holder) useOf(b *binding, waited time.Duration, now clock.Time) use {
	switch {
	case b.isLeaving():
		return leaving
	case h.isStalled(b, now):
		return stalled
	case h.isServed(b, waited, now):
		return served
	case !b.stepping && !b.turn.offered() && now-b.idleSince() >= heldAfter:
		return held
	}
	return starting
}

// isServed reports whether a binding has worked for as long as it would take to get its state back after a preemption.
// Taking its memory sooner would leave more time spent on that than on tokens. A part of a prefill counts only if it would be saved.
func (h *Holder) isServed(b *binding, waited time.Duration, now clock.Time) bool {
	s := &b.service
	since, cost := s.streamingAt, min(max(h.rebuildTime(b), s.prefill), stalledAfter)
	if h.savesVictim(b, now) {
		since, cost = s.gainingAt, min(h.reloadTime(b), savedShare)
		if waited+cost > almostLate {
			cost /= 4
		}
		if h.config.Stage > 0 { // it works on while it leaves, until it has caught up with the stage before
			cost -= h.costs.Bulk * time.Duration(max(b.in.Cursor-b.computed(), 0))
		}
	}
	return since != 0 && now-since >= cost
}

// isStalled gives a binding longer, the more it has to lose. One that waits for this engine is not stalled.
func (h *Holder) isStalled(b *binding, now clock.Time) bool {
	idle := now - b.idleSince()
	switch {
	case b.toldNoRoom, b.returnsInVain(now):
		return idle > patience
	case b.turn != turnIdle:
		return false
	case b.returns(): // it is in line at another stage
		return idle > stalledAfter
	}
	return idle > min(patience+h.rebuildTime(b), stalledAfter)
}

// occupants returns the bindings that could free memory for one, apart from live standbys.
func (h *Holder) occupants(needy *binding, now clock.Time) (occupants []occupant) {
	for _, b := range h.bindings {
		counts := b.role == wire.Current || b.isSavedVictim()
		if bytes := h.freeable(b, now) + h.freeableOfBase(b, needy); counts && b != needy && bytes > 0 {
			use := h.useOf(b, needy.waited(now), now)
			occupants = append(occupants, occupant{binding: b, seniority: b.seniority(), bytes: bytes, use: use, idle: now - b.idleSince()})
		}
	}
	return occupants
}

// freeable is about what a binding would free by handing back. Its fields, its notes and the outputs that it has yet to send stay.
func (h *Holder) freeable(b *binding, now clock.Time) int64 {
	logBytes := func(from int) int64 {
		return int64(max(b.log.Len()-max(from, h.ownLogStart(b)), 0)) * int64(h.outBytes)
	}
	switch {
	case h.hasLeftLog(b):
		return logBytes(0)
	case b.stateless:
		return 0
	}
	bytes := b.claimed - b.extraBytes + min(h.unwrittenBytes(b, now), h.overflow())
	if b.returns() { // its outputs have all been delivered before
		return bytes
	}
	return bytes - logBytes(b.sent())
}

// unwrittenBytes is a binding's chunks that no disk will take.
func (h *Holder) unwrittenBytes(b *binding, now clock.Time) (bytes int64) {
	if h.diskWorks(now) {
		return 0
	}
	for _, c := range b.stored {
		if c != nil && !c.Written() && c.Filler == nil {
			bytes += int64(len(c.Bytes))
		}
	}
	return bytes
}
