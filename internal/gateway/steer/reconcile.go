package steer

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives each stage of a generation the spare that it should have, and hands over when it should.
// It looks only at the present state, so it can be called at any time.

const (
	// strandAfter is how long a reader gets to say that it has everything, before a dead link is given up.
	strandAfter = 30 * time.Millisecond
	// dearRebuildAfter is how long a stuck call is waited for, by a stage that could leave only by having earlier ones recompute too.
	dearRebuildAfter = 3 * time.Second
	deadLink         = "a link to its neighbour was dead"
)

// place is one stage of one generation, as it is now.
type place struct {
	g       *owner.Generation
	plan    *plan
	stage   int
	current *owner.Binding
	holder  *health.Holder
	now     clock.Time
}

func placeOf(g *owner.Generation, stage int, now clock.Time) *place {
	current := g.Current(stage)
	return &place{g: g, plan: planOf(g), stage: stage, current: current, holder: holderOf(current.Peer()), now: now}
}

func (p *place) spare() *owner.Binding { return p.g.Spare(p.stage) }

func (s *Gateway) reconcile(g *owner.Generation, now clock.Time) {
	s.visits++
	s.dropPassedStrikes(g, now)
	if planOf(g).record.Convicted() {
		s.Cancel(g, owner.ErrPoisonous, now)
	}
	if s.seek(g, now) && g.Routed() {
		return
	}
	if !g.Routed() && !g.Ended() {
		s.launchUnlessBarred(g, now)
	}
	// The last stage first, since a repair needs to know what its reader has.
	for stage := s.config.Spec.Stages - 1; stage >= 0 && g.Routed(); stage-- {
		s.reconcileStage(placeOf(g, stage, now))
	}
	if g.Held() && g.Routed() {
		s.tendHold(g, now)
	}
}

func (s *Gateway) reconcileStage(p *place) {
	if p.g.Reserve(p.stage) != nil && !s.worthKeeping(p, p.spare()) {
		s.SwapReserve(p.g, p.stage, p.now) // or its copy would begin again
	}
	if spare := p.spare(); spare != nil && !s.worthKeeping(p, spare) {
		s.DropSpare(p.g, p.stage, p.now)
	}
	if p.current.Lost() {
		p.plan.record = s.recordOf(p.g, p.now) // its last try may have been made elsewhere
	}
	switch verdict := p.holder.Verdict; {
	case p.current.Lost() && p.plan.record.Spent(p.stage):
		s.health.Verify(p.plan.record, p.now)
		if err := s.judge(p.plan.record, p.stage); err != nil {
			s.Cancel(p.g, err, p.now)
		}
	case verdict == health.Broken && p.lostRace():
		s.raceRebuild(p)
	case verdict == health.Broken && s.inStuckCall(p.current, p.now): // it is waited for, or its steps would run twice
		s.awaitCall(p)
	case p.g.Seeks(p.stage) && (p.current.Lost() || verdict >= health.Suspect): // an heir might pass its state over
	case !p.current.Serving():
		s.replace(p)
	case verdict >= health.Suspect:
		if s.health.Trusted() || verdict == health.Gone || p.current.Peer().Revoked() {
			s.prepareHeir(p, false)
		}
	case p.mayGoBack() && p.spare().Kept() && !s.health.Stuck(holderOf(p.spare().Peer())):
		s.goBack(p)
	case verdict == health.Broken && s.health.Stuck(p.holder):
		if p.spare() != nil || s.mayRebuildEarly(p) || p.holder.Report.Running > dearRebuildAfter {
			s.leaveStuck(p)
		}
	case s.cutOff(p):
		s.leaveAtOnce(p, deadLink)
	case verdict <= health.Draining && s.awaitsNewStandby(p):
		s.tendStandby(p)
	case (verdict == health.Slow || verdict == health.Draining) && (!p.holder.Leaving && s.needsNoCopy(p) || p.plan.record.Pinned()):
		s.moveWithoutCopy(p)
	case p.awaitsRebuild() && s.mayRebuildEarly(p) && !p.plan.onTrial(p.stage):
		s.raceRebuild(p)
	case verdict == health.Slow || verdict == health.Draining:
		s.drain(p)
	case p.plan.onTrial(p.stage):
		s.protectOnTrial(p)
	default:
		s.reconcileHealthy(p)
	}
}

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

// neighbour returns the holder of a stage beside this one, or nil at either end.
func (s *Gateway) neighbour(p *place, offset int) *health.Holder {
	if stage := p.stage + offset; stage >= 0 && stage < s.config.Spec.Stages {
		return holderOf(p.g.Current(stage).Peer())
	}
	return nil
}

// unreachable reports whether a holder could not take this place, for a dead link to a neighbour that stays.
// An isolated one is expected to go. But the next stage is tended first, so if it still serves on another
// machine, it has nowhere to go.
func (s *Gateway) unreachable(p *place, h *health.Holder) bool {
	for _, stage := range []int{p.stage - 1, p.stage + 1} { // a neighbour may be moving at the same time
		moves := stage >= 0 && stage < s.config.Spec.Stages && !p.g.Current(stage).Serving() && p.g.Spare(stage) != nil
		if moves && s.health.Dead(h, holderOf(p.g.Spare(stage).Peer()), p.now) {
			return true
		}
	}
	if up := s.neighbour(p, -1); up != nil && up.Verdict != health.Isolated && s.health.Dead(h, up, p.now) {
		return true
	}
	down := s.neighbour(p, +1)
	if down == nil || !s.health.Dead(h, down, p.now) {
		return false
	}
	return down.Verdict != health.Isolated || p.g.Current(p.stage+1).Serving() && !down.Together(p.holder)
}

// cutOff reports whether this is the end of a dead link that should go: the one that is blamed,
// or else the reader, if it has somewhere to go.
func (s *Gateway) cutOff(p *place) bool {
	if p.holder.Verdict == health.Isolated {
		for stage := range s.config.Spec.Stages {
			if h := holderOf(p.g.Current(stage).Peer()); stage != p.stage && (!s.health.Machines() || !h.Together(p.holder)) {
				return true
			}
		}
	}
	if up := s.neighbour(p, -1); up != nil && up.Verdict != health.Isolated && s.health.Dead(up, p.holder, p.now) {
		return true
	}
	return s.undeliverable(p)
}

// undeliverable reports whether the link to this stage's reader is dead, and the reader has nowhere to go. It is
// tended first, so it would have left by now, unless its peer has just declined it and is yet to be asked again.
func (s *Gateway) undeliverable(p *place) bool {
	down := s.neighbour(p, +1)
	return down != nil && s.health.Dead(p.holder, down, p.now) && p.g.Current(p.stage+1).Serving() && !p.plan.rests(p.stage+1, p.now)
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
