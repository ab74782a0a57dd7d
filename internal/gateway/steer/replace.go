package steer

import (
	"cmp"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file finds a stage's replacement, and sees the handover through.

// worthKeeping reports whether a spare could take over, or soon will be able to.
func (s *Gateway) worthKeeping(p *place, spare *owner.Binding) bool {
	h := holderOf(spare.Peer())
	source := p.holder
	if spare.Role() == wire.Rebuilding && p.stage > 0 {
		source = holderOf(p.g.Current(p.stage - 1).Peer())
	}
	switch {
	case s.inStuckCall(spare, p.now):
		return true // its rebuild may be the cause, and would hang the next holder too
	case p.current.Lost() && spare.Role() == wire.Copying && p.g.Fresh() && movable(p.g, p.holder) && s.unreachable(p, h):
		return false // it saves little, and could pass nothing on
	case spare.Role() == wire.Rebuilding && s.health.LostWith(h, p.holder) && s.health.HasPeer(h):
		return false
	case !p.current.Serving() || p.holder.Verdict >= health.Suspect:
		return !s.health.Stuck(h) || !s.health.HasPeer(h) || p.mayOutlastCall(spare) // it is all that there is
	case p.mayGoBack():
		return true
	case spare.Role() == wire.Rebuilding && (p.holder.Verdict == health.Serving || p.holder.Leaving && p.g.Fresh() && !p.plan.record.Pinned()):
		return p.current.Unproven() && h.Verdict == health.Serving // or else the alarm was false, or the race is lost
	case spare.Role() == wire.Copying && spare.Ready() && p.holder.Verdict == health.Isolated:
		return h.Verdict == health.Serving || h.Verdict == health.Suspect
	case (spare.Role() == wire.Copying || p.stage > 0) && s.health.Dead(source, h, p.now):
		return false
	case s.losesWork(h):
		return s.awaitsRelief(p, spare)
	}
	return h.Verdict == health.Serving || h.Verdict == health.Suspect || h.Verdict == health.Broken
}

// leaveAtOnce hands a stage over to any heir that there is, without waiting for a copy.
func (s *Gateway) leaveAtOnce(p *place, reason string) {
	s.prepareHeir(p, true)
	if p.spare() != nil {
		s.HandOver(p.g, p.stage, reason, true, p.now)
	}
}

// replace sees a binding that is on its way out through to its heir.
func (s *Gateway) replace(p *place) {
	s.prepareHeir(p, true)
	if p.plan.withheld {
		s.leaveStreams(p)
		s.Repair(p.g, p.now)
	}
	if !p.g.Routed() || p.g.Current(p.stage) != p.current || p.current.Lost() {
		return
	}
	if spare := p.spare(); spare != nil && s.health.Dead(p.holder, holderOf(spare.Peer()), p.now) {
		s.HandOver(p.g, p.stage, deadLink, true, p.now)
	}
	// A machine may be blamed for one holder's links, and the others on it can then still deliver.
	// Inputs that a stage has had before go round a dead link, by the gateway.
	stalls := p.holder.Stalls(s.neighbour(p, -1)) && !p.g.Replays(p.stage) || p.holder.Stalls(s.neighbour(p, +1)) && !p.g.Replays(p.stage+1)
	if stalls && p.now-p.current.LeftAt() > strandAfter && (s.undeliverable(p) || !p.current.Fenced() && s.cutOff(p)) {
		s.Strand(p.g, p.stage, p.now)
	}
}

// prepareHeir has a stage's spare get ready at once, or starts a rebuild. A stream waits, or soon will.
func (s *Gateway) prepareHeir(p *place, lastResort bool) {
	// A resume's old standby may be ahead of it, and is then of use only once the holder is lost.
	if p.spare() == nil && (lastResort || !p.g.Fresh() && !p.g.Replays(p.stage)) && s.adoptStandby(p, true) && p.g.Current(p.stage) != p.current {
		return // it has taken over already
	}
	spare := p.spare()
	if spare == nil {
		// A rebuild would take the place of the earlier standby, which has nearly everything.
		if lastResort || s.mayRebuildEarly(p) && (!p.g.MayAdoptOnceLost(p.stage) || s.earlierStandby(p) == nil) {
			s.startRebuild(p, lastResort)
		}
		return
	}
	if p.current.Serving() {
		s.Load(p.g, p.stage, wire.AtOnce, p.now)
	}
	// It may have been lost too, and sends no heartbeats that would show it.
	if h := holderOf(spare.Peer()); spare.Peer().Running() == 0 && !spare.Peer().Awaited() && p.now-h.HeardAt > s.config.Permit/2 {
		s.Poll(spare.Peer(), p.now)
	}
}

// mayRebuildEarly reports whether a stage can be rebuilt while its holder may still go on. If its source has a
// large log, that may have every stage before it recompute the whole history. And it must not be a second run
// of positions that the holder computes for the first time.
func (s *Gateway) mayRebuildEarly(p *place) bool {
	return (p.stage == 0 || wire.CopiesLog(s.config.Spec, p.stage-1)) && !p.g.Trails(p.stage)
}

func (s *Gateway) startRebuild(p *place, lastResort bool) {
	p.plan.record = s.recordOf(p.g, p.now) // the heir will do again what has failed elsewhere
	if s.awaitsStrike(p) || p.current.Lost() && s.sparesLast(p.g, p.stage, p.now) {
		return
	}
	need := s.need(p)
	need.LastResort, need.Positions = lastResort, p.g.Length()
	h := cmp.Or(s.holderOfCopy(p), s.holderOfResults(p, need))
	if h == nil {
		h = s.fleet.Heir(need, p.now)
	}
	if h == nil || s.health.Stuck(h) || h.Leaving && peerOf(h).Halting() || p.plan.avoids(h) && p.plan.rests(p.stage, p.now) {
		return
	}
	if p.current.Serving() && (h == p.holder || s.unreachable(p, h)) {
		return // it would be no better
	}
	s.fleet.ChargeRebuild(h, need, p.now)
	if p.plan.backup == nil {
		p.plan.backup = s.fleet.Replica(h) // so that its other stages follow
	}
	s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{Force: lastResort}, p.now)
}

func (s *Gateway) need(p *place) placement.Need {
	bytes := func(positions int) int64 { return wire.Reservation(s.config.Spec, p.stage, positions) }
	return placement.Need{
		Away: p.holder, Bytes: bytes(max(p.g.Length(), p.plan.expected)) + p.plan.extras.Fields, Backup: p.plan.backup,
		Most:        bytes(p.plan.positions) + p.plan.extras.At(s.config.Spec, p.stage),
		Unwanted:    func(h *health.Holder) bool { return p.plan.avoids(h) || s.unreachable(p, h) },
		Unreachable: func(h *health.Holder) bool { return s.unreachable(p, h) },
	}
}
