package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file moves a stage whose holder still works: off one that is leaving or failing, or back to its home.

const (
	// handoverTime is how long the last exports of all handovers from one holder may hold up its tokens.
	handoverTime = 10 * time.Millisecond
	// maxMoves is how many whole copies leave a draining holder at once. Each has given up its standby meanwhile.
	maxMoves = 8
)

// handOver starts the switch to a spare that is loaded, at one stage of a generation at a time.
func (s *Gateway) handOver(p *place, reason string) {
	spare := p.spare()
	if spare == nil || !spare.Loaded() || holderOf(spare.Peer()).Verdict != health.Serving {
		return
	}
	for stage := range s.config.Spec.Stages {
		if !p.g.Current(stage).Serving() {
			return
		}
	}
	if time.Duration(p.current.Peer().Leaving())*p.holder.Report.Export <= handoverTime {
		holderOf(spare.Peer()).Report.Exposed += s.exposure(p, p.g.Reserve(p.stage))
		s.leaveStandby(p)
		s.HandOver(p.g, p.stage, reason, false, p.now)
	}
}

// needsNoCopy reports whether another holder could soon go on with no help from this one.
func (s *Gateway) needsNoCopy(p *place) bool {
	// What a slow holder would take says little of a peer. A stream that has begun waits for a rebuild,
	// so that must take less than one more call would here.
	quick := func(h *health.Holder) bool {
		sooner := p.g.Fresh() || h != p.holder && time.Duration(p.g.Length())*h.Report.Bulk < p.holder.Report.RecentTime
		return sooner && (h == p.holder || h.Report.Bulk > 0) && movable(p.g, h)
	}
	return p.spare() != nil && p.spareIsNear() || s.mayRebuildEarly(p) && slices.ContainsFunc(s.fleet.Column(p.stage), quick)
}

// spareIsNear reports whether a stream would hardly wait for its spare. A copy of an heir that was
// still loading has once caught up, and may be far behind.
func (p *place) spareIsNear() bool {
	spare := p.spare()
	behind := placement.RebuildTime(holderOf(spare.Peer()), p.g.Delivered()-spare.Secured())
	return spare.Ready() && (spare.Role() == wire.Rebuilding || p.g.Fresh() || behind < maxMovedRebuild)
}

// moveWithoutCopy moves a stage off a holder that is failing, and so would be slow to copy. As in a failover,
// the heir computes what it lacks, but the stream goes on until the heir is loaded, and no step is redone.
func (s *Gateway) moveWithoutCopy(p *place) {
	switch spare := p.spare(); {
	case spare == nil || !spare.Ready():
		s.DropSpare(p.g, p.stage, p.now)
		s.startRebuild(p, false)
		if p.spare() != nil {
			s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
		}
	case spare.Loaded() || spare.Role() == wire.Rebuilding:
		s.leaveStandby(p)
		s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
	default:
		s.Load(p.g, p.stage, wire.AtOnce, p.now)
	}
}

// leaveStandby has a holder keep a long stream's state. The move would otherwise use up its only copy.
// One that drains keeps it only if its heir turns out to lack it.
func (s *Gateway) leaveStandby(p *place) {
	if p.plan.record.Pinned() || p.spare() == nil || !s.wantsStandby(p.g, p.holder) {
		return
	}
	when := owner.Always
	if p.holder.Verdict == health.Draining || p.holder.Leaving {
		if p.spare().Role() != wire.Copying { // the rebuild is meant
			return
		}
		when = owner.IfHeirLacks
	}
	if heir := holderOf(p.spare().Peer()); placement.RebuildTime(heir, p.g.Length())+s.fleet.RefillTime(heir) >= maxMovedRebuild {
		s.StayOn(p.g, p.stage, when)
	}
}

// mayGoBack reports whether a stage is being rebuilt, while the holder that it left has kept the state.
// That holder was stuck, or the heir that the state was meant for has been lost during the handover.
func (p *place) mayGoBack() bool {
	spare, rebuilds := p.spare(), p.current.Unproven() && p.current.Lacks()
	return rebuilds && spare != nil && spare.Adopted() && holderOf(spare.Peer()).Verdict <= health.Broken && !p.plan.onTrial(p.stage)
}

// goBack gives up the rebuild.
func (s *Gateway) goBack(p *place) {
	s.stagePlan(p.g, p.stage).wentBackAt = p.g.Length()
	s.HandOver(p.g, p.stage, "its earlier holder still had the state", true, p.now)
}

// mayOutlastCall reports whether a standby whose holder is stuck takes a lost stage over all the same. It leaves for a rebuild
// at once, as from any stuck holder, but its state stays. So the stream goes on when either the call or the rebuild ends.
func (p *place) mayOutlastCall(spare *owner.Binding) bool {
	if reserve := p.g.Reserve(p.stage); reserve != nil && !reserve.Lacks() && p.current.Serving() {
		return false // that can still take its place
	}
	lost := p.current.Lost() || p.holder.Verdict >= health.Suspect
	return lost && spare.Role() == wire.Copying && spare.Call().Steps == 0 && !p.plan.onTrial(p.stage) &&
		placement.RebuildTime(p.holder, spare.Secured()) >= maxMovedRebuild
}

// leaveStuck moves a stage off a stuck holder. An heir there leaves its copy behind, but only once for each
// token, since going back and forth would never finish a rebuild.
func (s *Gateway) leaveStuck(p *place) {
	if p.current.Unproven() && p.current.Copied().Length > 0 && s.stagePlan(p.g, p.stage).wentBackAt != p.g.Length() {
		s.prepareHeir(p, true)
	}
	s.leaveStandby(p)
	s.leaveAtOnce(p, p.holder.Reason)
}

// drain moves a stage to the process that is taking over its holder's name, or else to its standby.
func (s *Gateway) drain(p *place) {
	spare, home := p.spare(), s.homeOf(p)
	toSuccessor := home != nil && home.Replica == p.holder.Replica && (spare == nil || movable(p.g, p.holder))
	switch {
	case spare != nil && spare.Urgent():
		switch {
		case !s.staysProtected(p):
		case s.outrunsHeir(p):
			s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
		default:
			s.handOver(p, p.holder.Reason)
		}
	case spare != nil && (!toSuccessor || !spare.Ready()):
		s.Load(p.g, p.stage, wire.CatchingUp, p.now)
	case spare == nil && s.adoptsInTime(p):
	case p.current.Peer().Copies() >= maxMoves:
	case toSuccessor:
		s.startCopy(p, home, owner.Spare{Urgent: true})
	default:
		s.startCopy(p, s.standbyHolder(p, true), owner.Spare{Urgent: true})
	}
}

// outrunsHeir reports whether a drain has long waited for an heir to catch up, which could compute the rest in time.
func (s *Gateway) outrunsHeir(p *place) bool {
	spare := p.spare()
	return p.holder.Leaving && !spare.Loaded() && holderOf(spare.Peer()).Verdict == health.Serving &&
		drainWait(p.holder, p.now) > maxHold && s.fleet.Bears(p.holder, s.exposure(p, spare)) && p.g.KeepsReserve(p.stage)
}

// homeOf returns the holder at the generation's home if the stage could move there, and otherwise nil.
func (s *Gateway) homeOf(p *place) *health.Holder {
	home := p.plan.home.At(p.stage)
	if home == nil || home == p.holder {
		return nil
	}
	if need := s.need(p); need.Unwanted(home) || !placement.HasRoom(home, need.Bytes) || !placement.CanHold(home, need.Most) {
		return nil
	}
	return home
}

// reconcileHealthy is for a stage whose holder is well: it goes home if it is away, and otherwise gets a standby.
func (s *Gateway) reconcileHealthy(p *place) {
	spare, home := p.spare(), s.homeOf(p)
	goesHome := home != nil && s.shouldGoHome(p, home)
	switch {
	case spare != nil && spare.Urgent() && holderOf(spare.Peer()) == home:
		if spare.Loaded() && s.Announce(p.g, p.stage) {
			s.handOver(p, "rebalancing")
		}
	case goesHome && spare != nil && holderOf(spare.Peer()) == home:
		s.Load(p.g, p.stage, wire.CatchingUp, p.now)
	case goesHome:
		s.startCopy(p, home, owner.Spare{Urgent: true})
	case spare == nil && s.wantsStandby(p.g, p.holder):
		s.addStandby(p)
	case spare != nil:
		s.tendStandby(p)
	}
}

// shouldGoHome lets a move that nothing forces start only while no copy is behind at either end.
func (s *Gateway) shouldGoHome(p *place, home *health.Holder) bool {
	if !p.g.Findable() {
		return false // it has had no token since its last move, and might never get one
	}
	if p.spare() == nil && p.g.MayAdoptOnceLost(p.stage) && s.earlierStandby(p) != nil && s.wantsStandby(p.g, p.holder) {
		return false // the copy would take the place of a standby that has nearly everything
	}
	return p.current.Peer().Copies()+peerOf(home).Copies() == 0 && s.repaysMove(p.g, p.holder) &&
		!placement.Backlogged(home) && s.fleet.Lighter(home, p.holder, p.now) && !p.plan.rests(p.stage, p.now)
}

// repaysMove reports whether a generation is likely to last long enough to be worth copying again.
func (s *Gateway) repaysMove(g *owner.Generation, from *health.Holder) bool {
	plan := planOf(g)
	// One that has outlasted most others will probably last as long again.
	left := min(plan.positions-g.Length(), max(int(s.admission.output), g.Length()-plan.prompt))
	return movable(g, from) && s.fleet.Repays(from, g.Length(), left)
}
