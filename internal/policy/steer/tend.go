package steer

import (
	"time"

	"fernhollow.example/baton/internal/policy/health"
	"fernhollow.example/baton/internal/policy/pace"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file gives each stage of a generation the spare that it should have, and hands over when it should.
// It looks only at the present state, so it can be called at any time.

const (
	// strandAfter is how long a reader gets to say that it has everything, before a dead link is given up.
	strandAfter = 30 * time.Millisecond
	// handoverTime is how long the last exports of all handovers from one holder may hold up its tokens.
	handoverTime = 10 * time.Millisecond
	deadLink     = "a link to its neighbour was dead"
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

func (p *place) spare() *owner.Binding { return p.g.Spare(p.stage) }

// slowToRebuild reports whether the stage is too long to go without a standby. Peers cannot share one rebuild.
func (p *place) slowToRebuild() bool { return !movable(p.g, p.holder) }

// mayLinger reports whether a holder is leaving, and the generation's turn to go has not come.
func (p *place) mayLinger(h *health.Holder) bool {
	l := listingOf(peerOf(h))
	return h.Leaving && h.Verdict == health.Draining && !l.drain.Due(p.g.ID(), p.now)
}

func (s *Gateway) tend(g *owner.Generation, now clock.Time) {
	s.dropPassedStrikes(planOf(g), g.Length(), now)
	if !g.Routed() && !g.Ended() {
		s.relaunch(g, now)
	}
	// Backwards, as repairs go.
	for stage := s.config.Spec.Stages - 1; stage >= 0 && g.Routed(); stage-- {
		current := g.Current(stage)
		s.tendStage(&place{g: g, plan: planOf(g), stage: stage, current: current, holder: holderOf(current.Peer()), now: now})
	}
}

func (s *Gateway) tendStage(p *place) {
	if spare := p.spare(); spare != nil && !s.worthKeeping(p, spare) {
		s.DropSpare(p.g, p.stage, p.now)
	}
	switch verdict := p.holder.Verdict; {
	case p.current.Lost() && p.plan.record.Spent(p.stage):
		if err := s.judge(p.plan.record, p.stage); err != nil {
			s.Cancel(p.g, err, p.now)
		}
	case verdict == health.Broken && s.inStuckCall(p.current, p.now): // it is waited for, or its steps would run twice
	case !p.current.Serving():
		s.replace(p)
	case verdict >= health.Suspect:
		if s.health.Trusted() || verdict == health.Gone || p.current.Peer().Revoked() {
			s.prepareHeir(p, false)
		}
	case verdict == health.Broken && s.health.Stuck(p.holder):
		s.prepareHeir(p, true)
		if p.spare() != nil {
			s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
		}
	case s.cutOff(p):
		if s.prepareHeir(p, true); p.spare() != nil {
			s.HandOver(p.g, p.stage, deadLink, true, p.now)
		}
	case (verdict == health.Slow || verdict == health.Draining) && !p.holder.Leaving && p.needsNoCopy():
		s.flee(p)
	case verdict == health.Slow || verdict == health.Draining:
		s.drain(p)
	case !p.plan.onTrial(p.stage):
		s.settle(p)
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
	case !p.current.Serving() || p.holder.Verdict >= health.Suspect:
		return !s.health.Stuck(h) || !s.health.HasPeer(h) // it is all that there is
	case spare.Role() == wire.Rebuilding && p.holder.Verdict == health.Serving:
		return false // the alarm was false
	case spare.Role() == wire.Copying && spare.Ready() && p.holder.Verdict == health.Isolated:
		return h.Verdict == health.Serving || h.Verdict == health.Suspect
	case (spare.Role() == wire.Copying || p.stage > 0) && s.health.Dead(source, h, p.now):
		return false
	case p.holder.Verdict == health.Serving && spare.Ready() && !spare.Urgent() && p.mayLinger(h):
		return true
	}
	return h.Verdict == health.Serving || h.Verdict == health.Suspect || h.Verdict == health.Broken && !s.health.Stuck(h)
}

// neighbour returns the holder of a stage beside this one, or nil at either end.
func (s *Gateway) neighbour(p *place, offset int) *health.Holder {
	if stage := p.stage + offset; stage >= 0 && stage < s.config.Spec.Stages {
		return holderOf(p.g.Current(stage).Peer())
	}
	return nil
}

// unreachable reports whether a holder could not take this place, for a dead link to a neighbour that stays.
func (s *Gateway) unreachable(p *place, h *health.Holder) bool {
	for _, offset := range []int{-1, +1} {
		if other := s.neighbour(p, offset); other != nil && other.Verdict != health.Isolated && s.health.Dead(h, other, p.now) {
			return true
		}
	}
	return false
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
	down := s.neighbour(p, +1)
	return down != nil && s.health.Dead(p.holder, down, p.now) && p.g.Current(p.stage+1).Serving()
}

// replace sees a binding that is on its way out through to its heir.
func (s *Gateway) replace(p *place) {
	s.prepareHeir(p, true)
	if !p.g.Routed() || p.g.Current(p.stage) != p.current || p.current.Lost() {
		return
	}
	if spare := p.spare(); spare != nil && s.health.Dead(p.holder, holderOf(spare.Peer()), p.now) {
		s.HandOver(p.g, p.stage, deadLink, true, p.now)
	}
	down := s.neighbour(p, +1)
	undeliverable := down != nil && p.g.Current(p.stage+1).Serving() && s.health.Dead(p.holder, down, p.now)
	if p.now-p.current.LeftAt() > strandAfter && (undeliverable || !p.current.Fenced() && s.cutOff(p)) {
		s.Strand(p.g, p.stage, p.now)
	}
}

// prepareHeir has a stage's spare get ready at once, or starts a rebuild. A stream waits, or soon will.
func (s *Gateway) prepareHeir(p *place, lastResort bool) {
	if p.spare() == nil && s.adoptStandby(p, true) && p.g.Current(p.stage) != p.current {
		return // it has taken over already
	}
	spare := p.spare()
	if spare == nil {
		// A rebuild would take the place of the earlier standby, which has nearly everything.
		if lastResort || !p.g.MayAdoptOnceLost(p.stage) || s.earlierStandby(p) == nil {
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

func (s *Gateway) startRebuild(p *place, lastResort bool) {
	if !p.current.Lost() && p.holder.Verdict >= health.Suspect && p.plan.onTrial(p.stage) {
		return // the silence may be its doing, and has yet to be counted
	}
	need := s.need(p)
	need.LastResort, need.Positions = lastResort, p.g.Length()
	h := s.fleet.Heir(need, p.now)
	if h == nil || s.health.Stuck(h) || p.plan.avoids(h) && p.plan.rests(p.stage, p.now) {
		return
	}
	if p.current.Serving() && (h == p.holder || s.unreachable(p, h)) {
		return // it would be no better
	}
	kind := owner.Spare{Force: !p.current.Serving()}
	placement.Charge(h, need.Bytes, p.g.Length())
	if p.plan.backup == nil {
		p.plan.backup = s.fleet.Replica(h) // so that its other stages follow
	}
	s.AddSpare(p.g, p.stage, peerOf(h), kind, p.now)
}

func (s *Gateway) need(p *place) placement.Need {
	bytes := func(positions int) int64 { return wire.Reservation(s.config.Spec, p.stage, positions) }
	return placement.Need{
		Away: p.holder, Bytes: bytes(max(p.g.Length(), p.plan.expected)), Most: bytes(p.plan.positions), Backup: p.plan.backup,
		Unwanted: func(h *health.Holder) bool { return p.plan.avoids(h) || s.unreachable(p, h) },
	}
}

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
		s.HandOver(p.g, p.stage, reason, false, p.now)
	}
}

// needsNoCopy reports whether another holder could soon go on with no help from this one.
func (p *place) needsNoCopy() bool {
	return p.spare() != nil && p.spare().Ready() || p.g.Fresh() && movable(p.g, p.holder)
}

// flee moves a stage off a holder that is failing, and so would be slow to copy. As in a failover,
// the heir computes what it lacks, but the stream goes on until the heir is loaded, and no step is redone.
func (s *Gateway) flee(p *place) {
	switch spare := p.spare(); {
	case spare == nil || !spare.Ready():
		s.DropSpare(p.g, p.stage, p.now)
		if s.startRebuild(p, false); p.spare() != nil {
			s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
		}
	case spare.Loaded() || spare.Role() == wire.Rebuilding:
		s.HandOver(p.g, p.stage, p.holder.Reason, true, p.now)
	default:
		s.Load(p.g, p.stage, wire.AtOnce, p.now)
	}
}

// drain moves a stage to the process that is taking over its holder's name, or else to its standby.
func (s *Gateway) drain(p *place) {
	spare, home := p.spare(), s.homeOf(p)
	class := pace.Needed
	if p.holder.Leaving && !listingOf(p.current.Peer()).drain.Overdue(p.now) { // it serves well meanwhile
		class = pace.Standby
	}
	if p.mayLinger(p.holder) && (spare == nil || !spare.Urgent()) {
		return
	}
	switch {
	case s.waitedForRoom(p):
		s.HandOver(p.g, p.stage, p.holder.Reason, false, p.now)
	case spare != nil && spare.Urgent():
		s.handOver(p, p.holder.Reason)
	case home != nil && home.Replica == p.holder.Replica && (spare == nil || movable(p.g, p.holder)):
		s.startCopy(p, home, class, owner.Spare{Urgent: true})
	case spare == nil:
		s.startCopy(p, s.standbyHolder(p, true), class, owner.Spare{Urgent: true})
	case !spare.Ready() || s.mayCopy(p, holderOf(spare.Peer()), class):
		s.Load(p.g, p.stage, wire.CatchingUp, p.now)
	}
}

// homeOf returns the holder at the generation's home if the stage could move there, and otherwise nil.
func (s *Gateway) homeOf(p *place) *health.Holder {
	home := p.plan.home.At(p.stage)
	if home == nil || home == p.holder {
		return nil
	}
	if need := s.need(p); need.Unwanted(home) || !placement.HasRoom(home, need.Bytes) || need.Most > home.Report.Memory {
		return nil
	}
	return home
}

// settle is for a stage whose holder is well: it goes home if it is away, and otherwise gets a standby.
func (s *Gateway) settle(p *place) {
	spare, home := p.spare(), s.homeOf(p)
	switch {
	case spare != nil && spare.Urgent() && holderOf(spare.Peer()) == home:
		if spare.Loaded() && s.Announce(p.g, p.stage) {
			s.handOver(p, "rebalancing")
		}
	case home != nil && s.shouldGoHome(p, home) && spare != nil && holderOf(spare.Peer()) == home:
		s.Load(p.g, p.stage, wire.CatchingUp, p.now)
	case home != nil && s.shouldGoHome(p, home):
		s.startCopy(p, home, s.homecoming(p, home), owner.Spare{Urgent: true})
	case spare == nil && s.wantsStandby(p.g, p.holder):
		s.addStandby(p)
	case spare != nil && spare.Stored() && s.fleet.KeepsLoaded(p.holder, holderOf(spare.Peer()), p.g.Length()):
		holderOf(spare.Peer()).Report.Held += wire.Reservation(s.config.Spec, p.stage, p.g.Length())
		s.Load(p.g, p.stage, wire.InTime, p.now)
	}
}

// homecoming is the class of a stage's move to its home. If the rest of the route is there already, the
// move soon saves more packets than it costs, so a busy fleet needs it all the more.
func (s *Gateway) homecoming(p *place, home *health.Holder) pace.Class {
	for stage := range s.config.Spec.Stages {
		if holderOf(p.g.Current(stage).Peer()).Replica == home.Replica {
			return pace.Standby
		}
	}
	return pace.Rebalance
}

func (s *Gateway) shouldGoHome(p *place, home *health.Holder) bool {
	class := s.homecoming(p, home)
	calm := class != pace.Rebalance || pace.Calm(home.Report.CPUWait) && pace.Calm(p.holder.Report.CPUWait)
	return calm && !placement.Backlogged(home) && s.mayCopy(p, home, class) && movable(p.g, p.holder) && s.fleet.Lighter(home, p.holder, p.now) && !p.plan.rests(p.stage, p.now)
}

func (s *Gateway) wantsStandby(g *owner.Generation, h *health.Holder) bool {
	return s.config.Standby.Wants(g.Length(), listingOf(peerOf(h)).allowance)
}

func (s *Gateway) isExposed(g *owner.Generation) bool {
	for stage := 0; stage < s.config.Spec.Stages && g.Routed(); stage++ {
		if spare := g.Spare(stage); (spare == nil || !spare.Ready()) && s.wantsStandby(g, holderOf(g.Current(stage).Peer())) {
			return true
		}
	}
	return false
}

func (s *Gateway) addStandby(p *place) {
	// Resumes come in a crowd, so their standbys wait for the first token. A loss meanwhile finds the old one.
	if p.g.Fresh() && s.earlierStandby(p) != nil || s.adoptStandby(p, false) {
		return
	}
	class := pace.Standby
	if s.fleet.NeedsStandbys(p.holder) || p.slowToRebuild() {
		class = pace.Needed
	}
	if p.current.Peer().Copies() >= s.budget.Window(class) {
		return
	}
	if to := s.standbyHolder(p, false); to != nil {
		s.startCopy(p, to, class, owner.Spare{Stored: !s.fleet.KeepsLoaded(p.holder, to, p.g.Length())})
	}
}

// standbyHolder returns the stage's holder in the generation's backup replica, or another, or nil.
func (s *Gateway) standbyHolder(p *place, toRun bool) *health.Holder {
	if backup := p.plan.backup; backup == nil || backup.Number == p.holder.Replica && backup == p.plan.home || !backup.Viable() {
		p.plan.backup = s.fleet.Backup(p.plan.home)
	}
	need := s.need(p)
	if unwanted := need.Unwanted; !toRun {
		need.Bytes = 0 // a standby can wait in the store
		need.Unwanted = func(h *health.Holder) bool { return unwanted(h) || s.health.Dead(p.holder, h, p.now) }
	}
	if p.plan.backup != nil {
		h := p.plan.backup.At(p.stage)
		if h != nil && h != p.holder && !need.Unwanted(h) && placement.HasRoom(h, need.Bytes) && need.Most <= h.Report.Memory &&
			(!s.health.Machines() || !h.Together(p.holder)) {
			return h
		}
	}
	return s.fleet.Heir(need, p.now)
}

// mayCopy reports whether a copy of the stage may start. The kernel shares a machine's cores equally,
// so repairs get them first only if no copy starts there. What the five-second promise needs still goes.
func (s *Gateway) mayCopy(p *place, to *health.Holder, class pace.Class) bool {
	from := p.holder
	vital := class == pace.Needed && (from.Verdict != health.Serving || p.slowToRebuild())
	if !vital && (from.Repairing(p.now) || to.Repairing(p.now)) {
		return false
	}
	return max(peerOf(from).Copies(), peerOf(to).Copies()) < s.budget.WindowBetween(class, max(from.Strain(), to.Strain()), s.fleet.CopiesCheaply(from))
}

// startCopy replaces a stage's spare by a copy on a holder, if there is one and the budget allows.
func (s *Gateway) startCopy(p *place, to *health.Holder, class pace.Class, kind owner.Spare) {
	if to == nil || !s.mayCopy(p, to, class) || p.plan.rests(p.stage, p.now) {
		return
	}
	bytes := wire.Reservation(s.config.Spec, p.stage, p.g.Length())
	if kind.Copy = true; kind.Urgent {
		placement.Charge(to, bytes, 0)
	} else if !kind.Stored {
		to.Report.Held += bytes
	}
	s.DropSpare(p.g, p.stage, p.now)
	s.AddSpare(p.g, p.stage, peerOf(to), kind, p.now)
}
