package steer

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file gives a stage its standby. Asking for one costs nothing, since the stages pace the bytes.

// resumeTime is how long a resume's standbys wait for its first token, since resumes come in a crowd.
// A loss meanwhile finds the old standby, which copies no more and lasts only a few seconds.
const resumeTime = time.Second

func (s *Gateway) wantsStandby(g *owner.Generation, h *health.Holder) bool {
	return s.config.Standby.Wants(g.Length(), listingOf(peerOf(h)).allowance) || s.relapsed(planOf(g), h.Stage)
}

func (s *Gateway) addStandby(p *place) {
	sinceLaunch := p.now - p.plan.launchedAt
	longPrompt := inPrompt(p.g) && !movable(p.g, p.holder) && p.g.MayAdopt(p.stage) // it would run on with no copy
	switch {
	case s.relapsed(p.plan, p.stage) && !p.g.Fresh(): // its holder may have only moments left
		s.startCopy(p, s.standbyHolder(p, false), owner.Spare{})
	case p.g.Fresh() && !longPrompt && s.earlierStandby(p) != nil && sinceLaunch < resumeTime:
	case p.g.Seeks(p.stage) && p.holder.HeardAt-p.plan.launchedAt < resumeTime:
		// If its holder lacks the state, a standby would take over, and step while that is looked for.
	case s.adoptsInTime(p):
	case !wire.CopiesLog(s.config.Spec, p.stage) && p.plan.saved > 0 && p.g.Consumed(p.stage) == 0 && sinceLaunch < owner.RoundTime:
		// Its holder is about to say how much the standby may take from the store.
	case p.current.Unproven() && !p.g.Fresh() && movable(p.g, p.holder):
		// Heirs come in a crowd. Their copies wait for the next round, so that they do not queue before the other handovers.
	default:
		// The kernel shares cores equally, so rebuilds get them first only if no copy starts beside them.
		// What the five-second promise needs still goes.
		to := s.standbyHolder(p, false)
		if to != nil && (s.fleet.RebuildWait(p.holder, p.now)+s.fleet.RebuildWait(to, p.now) == 0 || !movable(p.g, p.holder) || p.g.Held()) {
			s.startStandby(p, to)
		}
	}
}

// protectOnTrial gives a standby to a stage on trial that would be slow to rebuild, or has relapsed. Copies of
// a prompt get none while they are to be tried on one holder.
func (s *Gateway) protectOnTrial(p *place) {
	switch {
	case movable(p.g, p.holder) && !s.relapsed(p.plan, p.stage):
	case p.spare() != nil:
		s.tendStandby(p)
	case s.wantsStandby(p.g, p.holder) && (len(s.copiesOf(p.g)) == 0 || s.trialPassed(p.g, p.stage)):
		s.addStandby(p)
	}
}

func (s *Gateway) startStandby(p *place, to *health.Holder) {
	s.startCopy(p, to, owner.Spare{Stored: !s.fleet.KeepsLoaded(p.holder, to, p.g.Length())})
}

// standbyHolder returns a holder for the stage's copy, or nil.
func (s *Gateway) standbyHolder(p *place, toRun bool) *health.Holder {
	need := s.need(p)
	if unwanted := need.Unwanted; !toRun {
		need.Bytes = 0 // a standby can wait in the store
		if fields := p.plan.extras.Fields; fields > wire.Reservation(s.config.Spec, p.stage, 0) {
			// Large fields cannot, and a holder that is nearly full would decline only once they had been sent.
			need.Bytes = fields + p.holder.Report.Memory/8
		}
		bytes := need.Bytes
		need.Unwanted = func(h *health.Holder) bool { // the fields of its other standbys are held, and not reserved
			return unwanted(h) || s.health.Dead(p.holder, h, p.now) || bytes > 0 && h.Report.Held+bytes > h.Report.Memory
		}
	}
	return s.prefersStored(p, need, s.prefersRoomy(p, need, s.fleet.Partner(need, p.g.ID(), p.now)))
}

// prefersRoomy returns a holder that can keep a standby, or else another. The draw might never come to the only one that can.
func (s *Gateway) prefersRoomy(p *place, need placement.Need, other *health.Holder) *health.Holder {
	bytes := wire.Reservation(s.config.Spec, p.stage, max(p.g.Length(), p.plan.expected))
	if other == nil || placement.KeepsStandby(other, bytes) {
		return other
	}
	unwanted, risk := need.Unwanted, s.fleet.Risk(p.holder, other)
	need.Unwanted = func(h *health.Holder) bool {
		return !placement.KeepsStandby(h, bytes) || s.fleet.Risk(p.holder, h) > risk || unwanted(h)
	}
	return cmp.Or(s.fleet.Partner(need, p.g.ID(), p.now), other)
}

// prefersStored returns a holder that has stored the start of the history and is as safe as another, or else that other.
func (s *Gateway) prefersStored(p *place, need placement.Need, other *health.Holder) *health.Holder {
	if other == nil || placement.RebuildTime(p.holder, p.plan.saved) < wire.SecuredEvery {
		return other
	}
	_, stored := s.prefixes.Find(p.g.Keys(), wire.ChunkPositions(s.config.Spec), p.now)
	if stored.At(other) || placement.RebuildTime(p.holder, stored.Positions) < wire.SecuredEvery {
		return other
	}
	unwanted, risk := need.Unwanted, s.fleet.Risk(p.holder, other)
	need.Unwanted = func(h *health.Holder) bool { return !stored.At(h) || s.fleet.Risk(p.holder, h) > risk || unwanted(h) }
	return cmp.Or(s.fleet.Heir(need, p.now), other)
}

// saferHolder returns a holder that is less likely than the standby's to be gone when the stage's own is lost, or nil.
func (s *Gateway) saferHolder(p *place) *health.Holder {
	at := holderOf(p.spare().Peer())
	risk := s.fleet.Risk(p.holder, at)
	if s.losesWork(at) {
		h := s.standbyHolder(p, false)
		// One that stays and works still protects better than one that would be lost with the stage's own.
		stays := !at.Leaving && !s.health.Stuck(at)
		if h == nil || s.mayFindSafer(at, p.holder, h, p.now) || stays && p.holder.Verdict == health.Serving && s.fleet.Risk(p.holder, h) > risk {
			return nil
		}
		return h
	}
	if risk == 0 {
		return nil
	}
	if h := s.standbyHolder(p, false); h != nil && s.fleet.Risk(p.holder, h) < risk {
		return h
	}
	return nil
}

// awaitsNewStandby reports whether the stage's standby has been kept on a holder that is losing its work.
func (s *Gateway) awaitsNewStandby(p *place) bool {
	spare := p.spare()
	return spare != nil && spare.Role() == wire.Copying && s.losesWork(holderOf(spare.Peer()))
}

// tendStandby moves a standby to a safer holder, or has it loaded. The new copy is a reserve until it
// has caught up, so the stage is never without one, even if that holder turns out to have no room.
func (s *Gateway) tendStandby(p *place) {
	spare, reserve := p.spare(), p.g.Reserve(p.stage)
	if spare.Role() != wire.Copying {
		return
	}
	if reserve != nil {
		s.followReserve(p, reserve)
	} else if to := s.saferHolder(p); to != nil && p.mayCopy() && p.current.Peer().Copies() < maxMoves && !congested(peerOf(to)) {
		s.AddReserve(p.g, p.stage, peerOf(to), p.now)
	}
	if h := holderOf(spare.Peer()); p.spare() == spare && spare.Stored() && s.shouldLoad(p, h) {
		placement.ChargeLoaded(h, wire.Reservation(s.config.Spec, p.stage, p.g.Length()))
		s.Load(p.g, p.stage, wire.InTime, p.now)
	}
}

func (s *Gateway) shouldLoad(p *place, at *health.Holder) bool {
	length := p.g.Length()
	return s.fleet.KeepsLoaded(p.holder, at, length) ||
		p.spare().Ready() && !p.g.Fresh() && s.fleet.LoadsAtLeisure(p.holder, at, length) && s.fleet.RebuildWait(at, p.now) == 0
}

// followReserve makes a reserve the standby once it has as much, and gives up one that never will, or that is badly placed.
func (s *Gateway) followReserve(p *place, reserve *owner.Binding) {
	h, exposure := holderOf(reserve.Peer()), s.exposure(p, reserve)
	risk, riskNow := s.fleet.Risk(p.holder, h), s.fleet.Risk(p.holder, holderOf(p.spare().Peer()))
	// A prompt's copies may never catch up, and an adopted one may not have said yet what it has.
	measured := reserve.Secured() > 0 && p.spare().Secured() > 0
	behind := placement.RebuildTime(p.holder, p.spare().Secured()-reserve.Secured())
	caughtUp := (measured || reserve.Ready() && exposure <= s.exposure(p, p.spare())+2*wire.SecuredEvery) && behind <= 2*wire.SecuredEvery
	var safer *health.Holder
	if risk > riskNow {
		safer = s.saferHolder(p)
	}
	switch {
	case h.Verdict > health.Suspect || reserve.Sealed() || s.health.Dead(p.holder, h, p.now):
		s.DropReserve(p.g, p.stage, p.now)
	case h.Leaving && risk < riskNow && measured && s.fleet.Bears(p.holder, behind):
		s.SwapReserve(p.g, p.stage, p.now) // so it is kept until another is as safe
	case h.Leaving && risk < riskNow && placement.RebuildTime(p.holder, reserve.Secured()) >= maxMovedRebuild && stalledWait(h, p) <= maxHold:
		// Only it would outlast the standby's machine or zone, so the drain waits for it to get that far.
	case h.Leaving:
		s.DropReserve(p.g, p.stage, p.now)
	case risk > riskNow && (safer == nil || s.fleet.Risk(p.holder, safer) < risk): // it was placed for an heir
		if safer != nil || !s.awaitsNewStandby(p) {
			s.DropReserve(p.g, p.stage, p.now)
		}
	case h.Verdict == health.Serving && caughtUp:
		s.SwapReserve(p.g, p.stage, p.now)
	}
}

// startCopy replaces a stage's spare by a copy on a holder, if there is one.
func (s *Gateway) startCopy(p *place, to *health.Holder, kind owner.Spare) {
	if to == nil || p.plan.rests(p.stage, p.now) || !p.mayCopy() || s.waitsForLink(p.g, peerOf(to), kind.Urgent) {
		return
	}
	bytes := wire.Reservation(s.config.Spec, p.stage, p.g.Length()) + p.plan.extras.Fields
	if kind.Urgent {
		placement.Charge(to, bytes, 0)
	} else if !kind.Stored || to.Report.Diskless {
		placement.ChargeLoaded(to, bytes)
	}
	kind.Copy = true
	s.DropSpare(p.g, p.stage, p.now)
	s.AddSpare(p.g, p.stage, peerOf(to), kind, p.now)
}
