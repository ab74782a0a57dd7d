package steer

import (
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file moves a stage whose holder still works: off one that is leaving or failing, or back to its home.

// handoverTime is how long the last exports of all handovers from one holder may hold up its tokens.
const handoverTime = 10 * time.Millisecond

// shortWait is how long a stream may have to wait for its heir, when it leaves a holder that is slow but works.
const shortWait = 150 * time.Millisecond

// fewInputBytes is what one message carries on a link that has not proved fast. Each further one may wait for an answer.
const fewInputBytes = 4 << 10

// destination returns the copy that a stage is to move to, or nil. That is one which was made ready for it at its
// home or, if its holder is being left, the first that is on a sound holder.
func (s *Gateway) destination(p *place) *owner.Binding {
	if home := s.homeOf(p); home != nil {
		if b := p.copyAt(home); b != nil && b.Urgent() && !s.fallsBehind(p, home) {
			return b
		}
	}
	if p.holder.Verdict == health.Serving {
		return nil
	}
	for _, b := range p.copies() {
		if !s.site(p, at(b)).Doomed && !losesWork(at(b)) && !p.isAsSlow(b) {
			return b
		}
	}
	return nil
}

// isAsSlow reports whether a standby's holder is slow like the stage's own, and serves only because its peers lack room.
func (p *place) isAsSlow(b *owner.Binding) bool {
	return p.holder.Verdict == health.Slow && at(b).Unwell && !isRebuild(b)
}

// leavesThoughLate reports whether a stage need not wait for its holder's late answer. Most of a slow holder's are late.
func (s *Gateway) leavesThoughLate(p *place) bool {
	mayAnswer := p.holder.Verdict == health.Suspect && !p.holder.LikelyLost() && !p.current.Peer().Revoked()
	return mayAnswer && p.holder.IsLeftForSlowness(p.now) && !p.holder.Leaving && !isBatch(p.g) && s.needsNoCopy(p)
}

// moveTo hands a stage over to one of its copies. If abrupt, that computes what it lacks.
func (s *Gateway) moveTo(p *place, b *owner.Binding, reason string, abrupt bool) {
	s.Prefer(b, p.now)
	s.HandOver(p.g, p.stage, reason, abrupt, p.now)
}

// moveSmoothly moves a stage to a copy once that is loaded, at one stage of a generation at a time.
func (s *Gateway) moveSmoothly(p *place, b *owner.Binding, reason string) {
	if !b.Loaded() || at(b).Verdict != health.Serving {
		return
	}
	for stage := range s.config.Spec.Stages {
		if !p.g.Current(stage).Serving() {
			return
		}
	}
	if time.Duration(p.current.Peer().Leaving())*p.holder.Report.Export <= handoverTime {
		s.moveTo(p, b, reason, false)
	}
}

// needsNoCopy reports whether another holder could soon go on with no help from this one.
func (s *Gateway) needsNoCopy(p *place) bool {
	if b := s.destination(p); b != nil && s.isNear(p, b) {
		return true
	}
	// What a slow holder would take says little of a peer. A stream that has begun waits for a rebuild,
	// so that must take less than one more call would here, with those that are ahead of it.
	quick := func(h *health.Holder) bool {
		rebuilt := s.fleet.RebuildQueue(h, p.now) + time.Duration(p.g.Length())*h.Report.Bulk
		sooner := inPrompt(p.g) || h != p.holder && h.Verdict == health.Serving && rebuilt < p.holder.Report.RecentTime
		return sooner && (h == p.holder || h.Report.Bulk > 0) && movable(p.g, h)
	}
	return s.mayRebuildEarly(p) && !s.needsSlowInputs(p, 0) && slices.ContainsFunc(s.fleet.Column(p.stage), quick)
}

// isNear reports whether a stream would hardly wait for a copy. One whose source was still loading has
// once caught up, and may be far behind.
func (s *Gateway) isNear(p *place, b *owner.Binding) bool {
	soon := p.g.Fresh() || p.lacking(b)+s.fleet.RebuildQueue(at(b), p.now) < p.patience()
	return b.Ready() && soon && !s.lacksSlowInputs(p, b)
}

// lacksSlowInputs is needsSlowInputs for a copy. That says how much it has only once it is asked to take over.
func (s *Gateway) lacksSlowInputs(p *place, b *owner.Binding) bool {
	return b.Urgent() && s.needsSlowInputs(p, b.Has())
}

// needsSlowInputs reports whether an heir that has some positions would read many inputs from a slow holder of the stage
// before. Its stream would stand still meanwhile, for far longer than the computing takes. So that stage has to leave first.
func (s *Gateway) needsSlowInputs(p *place, has int) bool {
	if p.stage == 0 || p.g.Fresh() || (p.g.Delivered()-has)*s.config.Spec.InBytes(p.stage) <= fewInputBytes {
		return false
	}
	source, h := p.g.Current(p.stage-1), s.neighbour(p, -1)
	replaced := source.Lost() || source.LeftNothingNew() && !s.behindLargeLog(p)
	return h.IsLeftForSlowness(p.now) && !replaced
}

// lacking is how long a copy would take to compute what it lacks.
func (p *place) lacking(b *owner.Binding) time.Duration {
	return placement.RebuildTime(at(b), p.g.Delivered()-b.Has())
}

// patience is how long a stream may wait for an heir: briefly, or for as long as its slow holder makes it wait.
func (p *place) patience() time.Duration {
	staying := max(p.holder.Report.RecentTime+p.holder.Report.Lag, p.now-p.g.ProgressAt())
	return min(max(staying, shortWait), maxMovedRebuild)
}

// awaitHeir is for a stage on a slow holder, while no heir could go on soon. The stream must not stop to wait for
// that holder's exports, so a copy takes over only once it has caught up, or once its own holder has time for the rest.
func (s *Gateway) awaitHeir(p *place) {
	switch b := s.destination(p); {
	case b != nil && b.Ready() && !isRebuild(b) && p.lacking(b) < shortWait && !s.lacksSlowInputs(p, b):
	case b != nil && b.LoadedAsItWas():
		s.Load(b, wire.CatchingUp, p.now)
	default:
		s.drain(p)
	}
}

// moveWithoutCopy moves a stage off a holder that is failing, and so would be slow to copy. As in a failover,
// the heir computes what it lacks, but the stream goes on until the heir is loaded, and no step is redone.
func (s *Gateway) moveWithoutCopy(p *place) {
	b := s.destination(p)
	if b == nil || !b.Ready() && !isRebuild(b) {
		s.Drop(b, p.now)
		b = s.startRebuild(p, false)
	}
	switch {
	case b == nil:
	case b.Loaded() || isRebuild(b):
		if need := s.need(p); !isRebuild(b) && p.current.Serving() {
			need.Bytes, need.Positions = 0, max(p.g.Delivered()-b.Has(), 0)
			s.fleet.ChargeRebuild(at(b), need, p.now)
		}
		reason := p.holder.Reason
		if p.holder.IsLeftForSlowness(p.now) && !p.holder.Leaving {
			reason = health.IsSlow // though its answer may be late just now
			// Keeping its state as a copy would hold up its other streams' handovers.
			p.current.AskLittle(movable(p.g, at(b)))
		}
		s.moveTo(p, b, reason, true)
	default:
		s.Load(b, wire.AtOnce, p.now)
	}
}

// drain moves a stage to the process that is taking over its holder's name, or else to a copy that it has.
func (s *Gateway) drain(p *place) {
	b, home := s.destination(p), s.homeOf(p)
	toSuccessor := home != nil && home.Replica == p.holder.Replica && p.copyAt(home) == nil
	if b != nil { // the stream would be kept on a holder whose time is limited
		toSuccessor = toSuccessor && b.Ready() && movable(p.g, p.holder)
	}
	switch {
	case s.outwaitsRoom(p):
		s.leaveAtOnce(p, p.holder.Reason)
	case b != nil && b.Urgent() && s.outruns(p, b):
		s.moveTo(p, b, p.holder.Reason, true)
	case b != nil && b.Urgent():
		s.moveSmoothly(p, b, p.holder.Reason)
	case b != nil && !toSuccessor:
		s.Load(b, wire.CatchingUp, p.now)
	case p.spare() == nil && s.adoptsInTime(p):
	case p.current.Peer().Copies() >= maxMoves:
	case toSuccessor:
		s.startCopy(p, home, owner.Spare{Urgent: true})
	default:
		s.startCopy(p, s.newPlace(p, s.needOfNewCopy(p), math.MaxInt), owner.Spare{Urgent: true})
	}
}

// outruns reports whether a drain has long waited for a copy to catch up, which could compute the rest in time.
func (s *Gateway) outruns(p *place, b *owner.Binding) bool {
	waiting := !b.Loaded() && at(b).Verdict == health.Serving
	return waiting && drainWait(p.holder, p.now) > maxHold && s.fleet.Bears(p.holder, s.timeToServe(p, b))
}

// homeOf returns the holder at the generation's home if the stage could move there, and otherwise nil.
func (s *Gateway) homeOf(p *place) *health.Holder {
	home := p.plan.home.At(p.stage)
	if home == nil || home == p.holder {
		return nil
	}
	if p.plan.avoids(home) || s.unreachable(p, home) {
		return nil
	}
	if need := s.need(p); !placement.HasRoom(home, need.Bytes) || !placement.CanHold(home, need.Most) {
		return nil
	}
	return home
}

// reconcileHealthy is for a stage whose holder is well: it goes home if it is away, and otherwise gets its copies.
func (s *Gateway) reconcileHealthy(p *place) {
	b, home := s.destination(p), s.homeOf(p)
	switch {
	case b != nil:
		if b.Loaded() && s.Announce(b, p.now) {
			s.moveSmoothly(p, b, "rebalancing")
		}
	case home == nil || s.fallsBehind(p, home) || !s.shouldGoHome(p, home):
		s.protect(p)
	case p.copyAt(home) != nil:
		s.Load(p.copyAt(home), wire.CatchingUp, p.now)
	default:
		s.startCopy(p, home, owner.Spare{Urgent: true})
	}
}

// shouldGoHome lets a move that nothing forces start only while no copy is behind at either end.
func (s *Gateway) shouldGoHome(p *place, home *health.Holder) bool {
	if home.Unwell || s.recovering() {
		return false
	}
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
