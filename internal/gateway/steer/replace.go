package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file finds a stage's replacement, and sees the handover through.

// leaveAtOnce hands a stage over to any heir that there is, without waiting for a copy.
func (s *Gateway) leaveAtOnce(p *place, reason string) {
	s.prepareHeir(p, true)
	if b := p.spare(); b != nil && !s.blocked(p, at(b)) {
		s.HandOver(p.g, p.stage, reason, true, p.now)
	}
}

// heldUpFor is how long its holder's call has lasted, or the stream has waited if that is longer. Other engines may have held it up before.
func (p *place) heldUpFor() time.Duration {
	if p.g.Fresh() {
		return p.holder.Report.Running
	}
	return max(p.holder.Report.Running, p.now-p.g.ProgressAt())
}

// replace sees a binding that is on its way out through to its heir.
func (s *Gateway) replace(p *place) {
	s.prepareHeir(p, true)
	if !p.unchanged() || p.current.Lost() {
		return
	}
	if spare := p.spare(); spare != nil && s.health.Dead(p.holder, holderOf(spare.Peer()), p.now) {
		s.HandOver(p.g, p.stage, deadLink, true, p.now)
	}
	if s.health.Stuck(p.holder) { // its last export would wait for that call
		s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
	}
	for reader, other := range []*health.Holder{s.neighbour(p, -1), s.neighbour(p, +1)} {
		// A machine may be blamed for one holder's links, and the others on it can then still deliver.
		if p.holder.Stalls(other) && (p.holder.Verdict == health.Isolated || s.health.Dead(p.holder, other, p.now)) {
			s.Detour(p.g, p.stage+reader, p.now)
		}
	}
}

// prepareHeir has a stage's spare get ready at once, or starts a rebuild. A stream waits, or soon will.
func (s *Gateway) prepareHeir(p *place, lastResort bool) {
	// A resume's old standby may be ahead of it, and is then of use only once the holder is lost.
	if p.spare() == nil && (lastResort || !p.g.Fresh() && !p.g.Replays(p.stage)) && s.adoptStandby(p, true) && p.g.Current(p.stage) != p.current {
		return // it has taken over already
	}
	for _, b := range p.copies() { // they may have been lost too, and send no heartbeats that would show it
		if peer := b.Peer(); peer.Running() == 0 && !peer.Awaited() && p.now-at(b).HeardAt > s.config.Permit/2 {
			s.Poll(peer, p.now)
		}
	}
	switch spare := p.spare(); {
	case slices.ContainsFunc(p.copies(), s.mayHaveHarmed):
	case spare != nil && !s.blocked(p, at(spare)):
		if p.current.Serving() {
			s.Load(spare, wire.AtOnce, p.now)
		}
	case lastResort:
		s.startRebuild(p, true)
	case p.g.MayAdoptOnceLost(p.stage) && s.earlierStandby(p) != nil: // which has nearly everything
	case s.mayRebuildEarly(p):
		s.startRebuild(p, false)
	}
}

// mayHaveHarmed reports whether a rebuild may have hung or ended its holder. Until that is recorded, another could do the same uncounted.
func (s *Gateway) mayHaveHarmed(b *owner.Binding) bool {
	hangs := b.Call().Steps > 0 && s.health.Stuck(at(b))
	ended := b.Peer().SeemsDead() && at(b).Verdict >= health.Suspect
	return isRebuild(b) && (hangs || ended)
}

// mayRebuildEarly reports whether a stage can be rebuilt while its holder may still go on. If its source has a
// large log, that may have every stage before it recompute the whole history. And it must not be a second run
// of positions that the holder computes for the first time.
func (s *Gateway) mayRebuildEarly(p *place) bool {
	return !s.behindLargeLog(p) && !p.g.Trails(p.stage)
}

// startRebuild returns a new copy that computes the stage again, or nil if there is no holder for one.
func (s *Gateway) startRebuild(p *place, lastResort bool) *owner.Binding {
	if s.holdRebuild(p) {
		return nil
	}
	need := s.needOfNewCopy(p)
	need.LastResort, need.Positions = lastResort, p.g.Length()
	h := s.holderOfResults(p, need)
	if h == nil {
		h = s.joinCopies(p, need, s.fleet.Heir(need, p.now))
	}
	if h == nil || s.health.Stuck(h) || h.Leaving && peerOf(h).Halting() || p.plan.avoids(h) && p.plan.rests(p.stage, p.now) {
		return nil
	}
	if p.copyAt(h) != nil || p.current.Serving() && (h == p.holder || s.unreachable(p, h)) {
		return nil // it would be no better
	}
	if p.spare() != nil && s.blocked(p, h) {
		return nil
	}
	if p.plan.backup == nil {
		p.plan.backup = s.fleet.Replica(h) // so that its other stages follow
	}
	return s.addRebuild(p, h, need)
}

// addRebuild starts a rebuild on a holder, and puts it first. It returns nil if that has to wait.
func (s *Gateway) addRebuild(p *place, h *health.Holder, need placement.Need) *owner.Binding {
	if copies := p.copies(); len(copies) == owner.MaxCopies {
		s.Drop(copies[len(copies)-1], p.now)
	}
	s.fleet.ChargeRebuild(h, need, p.now)
	s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{Force: need.LastResort}, p.now)
	b := p.copyAt(h)
	s.Prefer(b, p.now)
	return b
}

func (s *Gateway) need(p *place) placement.Need {
	bytes := func(positions int) int64 { return wire.Reservation(s.config.Spec, p.stage, positions) }
	return placement.Need{
		Away: p.holder, Bytes: bytes(max(p.g.Length(), p.plan.expected)) + p.plan.extras.Fields, Backup: p.plan.backup, Batch: isBatch(p.g),
		Most:   bytes(p.plan.positions) + p.plan.extras.At(s.config.Spec, p.stage),
		Prompt: s.sharable(p), SharedBytes: wire.SharedBytes(s.config.Spec, p.stage, 1, p.plan.positions),
		Unwanted:    func(h *health.Holder) bool { return p.plan.avoids(h) || s.unreachable(p, h) },
		Unreachable: func(h *health.Holder) bool { return s.unreachable(p, h) },
	}
}

// needOfNewCopy also rules out the holders that have a copy already.
func (s *Gateway) needOfNewCopy(p *place) placement.Need {
	need := s.need(p)
	unwanted := need.Unwanted
	need.Unwanted = func(h *health.Holder) bool { return p.copyAt(h) != nil || unwanted(h) }
	return need
}
