package steer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps a stage's list of copies by three rules:
//
//   - The copy that could serve soonest is first.
//   - A copy is added when there is a place that ranks better than all that have one. A long stream gets a second.
//   - A copy is dropped only when a better one has caught up with it. Drains have a limit: see drains.go.
//
// Asking for a copy costs nothing, since the stages pace the bytes.

const (
	// resumeTime is how long a resume's standbys wait for its first token, since resumes come in a crowd.
	// A loss meanwhile finds the old standby, which copies no more and lasts only a few seconds.
	resumeTime = time.Second
	// level is the difference below which two copies cannot be told apart.
	level = 2 * wire.SecuredEvery
	// maxMoves is how many copies may be catching up, to or from a holder, before those that are no stage's only one wait.
	maxMoves = 8
)

func (p *place) copies() []*owner.Binding { return p.g.Copies(p.stage) }

func (p *place) copyAt(h *health.Holder) *owner.Binding { return p.g.CopyAt(peerOf(h)) }

func at(b *owner.Binding) *health.Holder { return holderOf(b.Peer()) }

func isRebuild(b *owner.Binding) bool { return b.Role() == wire.Rebuilding }

// site describes a holder as the place of one of the stage's copies. A late answer changes nothing, since most are false alarms.
func (s *Gateway) site(p *place, h *health.Holder) placement.Site {
	return placement.Site{
		Doomed:   h.Leaving || h == p.holder || s.fallsBehind(p, h),
		Risk:     s.fleet.Risk(p.holder, h),
		Troubled: losesWork(h) || s.onSlowDisk(p, h),
	}
}

func losesWork(h *health.Holder) bool {
	return h.Verdict == health.Slow || h.Verdict == health.Draining
}

// onSlowDisk reports whether a copy on a holder is not in its engine, and could not get there in time.
func (s *Gateway) onSlowDisk(p *place, h *health.Holder) bool {
	if !s.fleet.LoadsTooSlowly(p.holder, h, p.g.Length()) {
		return false
	}
	b := p.copyAt(h)
	return b == nil || b.Stored()
}

// fallsBehind reports whether a copy on a holder gets nothing new, or could do nothing with it.
func (s *Gateway) fallsBehind(p *place, h *health.Holder) bool {
	return s.blocked(p, h) || s.health.Dead(p.holder, h, p.now)
}

// sortCopies drops the copies that a stage does not need, and puts the quickest first.
func (s *Gateway) sortCopies(p *place) {
	for _, b := range p.copies() {
		// One whose rebuild hangs an engine would hang the next holder too.
		if !s.inStuckCall(b) && p.unchanged() && !s.needs(p, b) {
			s.Drop(b, p.now)
		}
	}
	if len(p.copies()) < 2 || !p.unchanged() {
		return
	}
	if b := p.spare(); p.handsOver() && b.Urgent() && at(b).Verdict == health.Serving {
		return // it was chosen, and a quicker one may be on a holder that is leaving too
	}
	quickest := slices.MinFunc(p.copies(), func(a, b *owner.Binding) int { return cmp.Compare(s.timeToServe(p, a), s.timeToServe(p, b)) })
	if s.timeToServe(p, quickest)+level < s.timeToServe(p, p.spare()) {
		s.Prefer(quickest, p.now)
	}
}

func (p *place) handsOver() bool { return !p.current.Serving() && !p.current.Lost() }

// needs reports whether a stage should keep a copy.
func (s *Gateway) needs(p *place, b *owner.Binding) bool {
	h := at(b)
	switch {
	case s.mayHaveHarmed(b):
		return true
	case isRebuild(b) && s.health.LostWith(h, p.holder) && s.health.HasPeer(h):
		return false
	case !p.current.Serving():
		return b == p.spare() || h.Verdict < health.Suspect // the takeover waits for every copy's seal
	case p.holder.Verdict >= health.Suspect:
		return true
	case isRebuild(b):
		return s.needsRebuild(p, b)
	case p.holder.Verdict > health.Draining || b.Kept() && s.farBehind(p):
		return true // the stage is about to leave, or may go back
	case p.plan.pinned() && (b.Kept() || s.health.Stuck(h)):
		return false // it would have the next engine export the state too
	case b == s.destination(p):
		return true
	case b.Kept() && (h == p.holder || !s.wantsStandby(p.g, p.holder)):
		return false
	case s.holdsBackLog(p, b) || s.superseded(p, b):
		return false
	}
	return !h.Leaving || s.holdsDrain(p, b)
}

// holdsBackLog reports whether a copy that is cut off has begun to cost more than it saves. Behind a large log,
// the copies of all earlier stages go no further than it.
func (s *Gateway) holdsBackLog(p *place, b *owner.Binding) bool {
	return s.behindLargeLog(p) && s.health.Dead(p.holder, at(b), p.now) && !s.fleet.Bears(p.holder, s.timeToServe(p, b))
}

// superseded reports whether as many better copies as the stage wants have caught up with one.
func (s *Gateway) superseded(p *place, b *owner.Binding) bool {
	better := 0
	for _, other := range p.copies() {
		if other != b && s.isBetter(p, other, b) && p.caughtUp(other, b) {
			better++
		}
	}
	return better > 1 || better == 1 && !s.wantsSecondAt(p, at(b))
}

// wantsSecondAt reports whether a holder should have a stage's second copy. A stream that could not be rebuilt in time
// would otherwise depend on one engine, which may be in a long call. It gets one only where that takes no memory,
// which a request or its first copy may need.
func (s *Gateway) wantsSecondAt(p *place, h *health.Holder) bool {
	long := p.plan.long || s.tooLongToRebuild(p)
	return long && !h.Report.Diskless && s.site(p, h).Rank() == 0
}

func (s *Gateway) tooLongToRebuild(p *place) bool {
	return !s.fleet.InTime(p.holder, s.timeToServe(p, nil))
}

// addSecondCopy starts that copy once the first is whole, and no other is catching up at either end.
func (s *Gateway) addSecondCopy(p *place) {
	if p.g.Fresh() || p.current.Peer().Copies() > 0 {
		return
	}
	need := s.needOfStandby(p)
	unwanted := need.Unwanted
	need.Unwanted = func(h *health.Holder) bool {
		return !s.wantsSecondAt(p, h) || !s.fleet.LoadsAtLeisure(p.holder, h, p.g.Length()) || unwanted(h)
	}
	if to := s.newPlace(p, need, math.MaxInt); to != nil && peerOf(to).Copies() == 0 {
		p.plan.long = true
		s.startCopy(p, to, owner.Spare{Stored: true})
	}
}

// isBetter reports whether a copy is better placed than another, and outlasts every loss that the other would. Of two
// that rank alike it is the newer: that was made for a reason, and a slow holder looks well again once it has no work.
func (s *Gateway) isBetter(p *place, b, than *owner.Binding) bool {
	own, other := s.site(p, at(b)), s.site(p, at(than))
	switch {
	case own.Risk > other.Risk || s.fallsBehind(p, at(b)):
		return false
	case own.Rank() == other.Rank():
		return own.Doomed || !than.Newer(b)
	}
	return own.Rank() < other.Rank()
}

// caughtUp reports whether a copy has about as much as another. That of a prompt may never have all that its source has.
func (p *place) caughtUp(b, with *owner.Binding) bool {
	if isRebuild(b) || at(b).Verdict >= health.Suspect {
		return false
	}
	shown := b.Ready() || b.Has() > 0
	return with.Empty() || shown && placement.RebuildTime(p.holder, with.Has()-b.Has()) <= level
}

// betterPlace returns a holder that ranks better than all that have a copy of the stage, or nil.
func (s *Gateway) betterPlace(p *place) *health.Holder {
	best := math.MaxInt
	for _, b := range p.copies() {
		best = min(best, s.site(p, at(b)).Rank())
	}
	if best == 0 {
		return nil
	}
	return s.newPlace(p, s.needOfStandby(p), best)
}

func (s *Gateway) needOfStandby(p *place) placement.Need {
	need := s.needOfNewCopy(p)
	need.Bytes = 0 // a standby can wait in the store
	need.EvenSlow = true
	if fields := p.plan.extras.Fields; fields > wire.Reservation(s.config.Spec, p.stage, 0) {
		// Large fields cannot, and a holder that is nearly full would decline only once they had been sent.
		// Those of its other standbys are held, and not reserved.
		bytes, unwanted := fields+p.holder.Report.Memory/8, need.Unwanted
		need.Bytes, need.Unwanted = bytes, func(h *health.Holder) bool { return unwanted(h) || h.Report.Held+bytes > h.Report.Memory }
	}
	if unwanted := need.Unwanted; s.onlyIfLoaded(p) {
		need.Unwanted = func(h *health.Holder) bool { return !s.fleet.HasLastRoom(h, s.ownLength(p, h)) || unwanted(h) }
	}
	return need
}

// onlyIfLoaded reports whether a stage is better off with no standby than with one in a store.
func (s *Gateway) onlyIfLoaded(p *place) bool {
	return s.config.Standby == placement.ByBudget && !s.fleet.WorthStoring(p.holder, p.g.Length()) && !s.relapsed(p.plan, p.stage)
}

// newPlace returns the best holder for a new copy, or nil if none ranks below a limit.
func (s *Gateway) newPlace(p *place, need placement.Need, limit int) *health.Holder {
	var stored placement.Prefix
	if placement.RebuildTime(p.holder, p.plan.saved) >= wire.SecuredEvery {
		_, stored = s.prefixes.Find(p.g.Keys(), wire.ChunkPositions(s.config.Spec), p.now)
	}
	worthFinding := placement.RebuildTime(p.holder, stored.Positions) >= wire.SecuredEvery
	growth := max(p.plan.expected-p.g.Length(), 0)
	lent, _ := s.lentStandby(p)
	site := func(h *health.Holder) placement.Site {
		bytes := wire.Reservation(s.config.Spec, p.stage, s.ownLength(p, h)+growth)
		site, warm := s.site(p, h), worthFinding && stored.At(h) || lent != nil && at(lent) == h
		warm = warm || p.g.Length()-s.ownLength(p, h)+wire.HintEvery > p.plan.saved && s.ownLength(p, h) < p.g.Length()
		site.Full, site.Cold = !placement.KeepsStandby(h, bytes), (worthFinding || lent != nil) && !warm
		return site
	}
	return s.fleet.Place(need, site, min(limit, placement.Site{Doomed: true}.Rank()), p.g.ID(), p.now)
}

func (s *Gateway) wantsStandby(g *owner.Generation, h *health.Holder) bool {
	if isBatch(g) {
		return false
	}
	l := listingOf(peerOf(h))
	exempt := s.config.Standby == placement.ByBudget && l.exemption.Covers(g.ID(), g.Length())
	return s.config.Standby.Wants(g.Length(), l.allowance) && !exempt || s.relapsed(planOf(g), h.Stage)
}

// protect gives a stage the copies that it lacks, and has them loaded if the store would be too slow.
func (s *Gateway) protect(p *place) {
	if slices.ContainsFunc(p.copies(), isRebuild) {
		return
	}
	switch {
	case !s.wantsStandby(p.g, p.holder):
	case p.spare() == nil:
		s.addFirstCopy(p)
	case p.current.Peer().Copies() < maxMoves && !p.justMoved():
		s.startStandby(p)
	}
	if len(p.copies()) == 1 && s.tooLongToRebuild(p) && s.wantsStandby(p.g, p.holder) {
		s.addSecondCopy(p)
	}
	if b := p.spare(); b != nil && b.Stored() && s.shouldLoad(p, b) {
		placement.ChargeLoaded(at(b), wire.Reservation(s.config.Spec, p.stage, s.ownLength(p, at(b))))
		s.Load(b, wire.InTime, p.now)
	}
}

// justMoved reports whether a short stream has had no token from its new holder. Such moves come in a crowd,
// and their new copies must not queue before the other handovers.
func (p *place) justMoved() bool {
	return p.current.Unproven() && !p.g.Fresh() && movable(p.g, p.holder)
}

func (s *Gateway) addFirstCopy(p *place) {
	sinceLaunch := p.now - p.plan.launchedAt
	longPrompt := inPrompt(p.g) && !movable(p.g, p.holder) && p.g.MayAdopt(p.stage) // it would run on with no copy
	switch {
	case s.relapsed(p.plan, p.stage) && !p.g.Fresh(): // its holder may have only moments left
		s.startCopy(p, s.betterPlace(p), owner.Spare{})
	case p.g.Fresh() && !longPrompt && s.earlierStandby(p) != nil && sinceLaunch < resumeTime:
	case p.g.Seeks(p.stage) && p.holder.HeardAt-p.plan.launchedAt < resumeTime:
		// If its holder lacks the state, a standby would take over, and step while that is looked for.
	case s.adoptsInTime(p):
	case !wire.CopiesLog(s.config.Spec, p.stage) && p.plan.saved > 0 && p.g.Consumed(p.stage) == 0 && sinceLaunch < owner.RoundTime+s.followingTime(p):
		// Its holder is about to say how much the standby may take from the store.
	case p.justMoved():
	default:
		s.startStandby(p)
	}
}

// startStandby starts a copy that no stream waits for, if there is a holder. The kernel shares cores equally, so
// rebuilds get them first only if no copy starts beside them. What the five-second promise needs still goes.
func (s *Gateway) startStandby(p *place) {
	mayWait := movable(p.g, p.holder) && !p.g.Held()
	if mayWait && s.recovering() { // choosing a place costs the lock far more than the rest of a visit
		return
	}
	if to := s.betterPlace(p); to != nil && (!mayWait || !s.fleet.CopySlowsRebuilds(p.holder, to, p.now)) {
		s.startCopy(p, to, owner.Spare{Stored: !s.fleet.KeepsLoaded(p.holder, to, s.ownLength(p, to)) && !s.onlyIfLoaded(p)})
	}
}

func (s *Gateway) shouldLoad(p *place, b *owner.Binding) bool {
	h, length := at(b), s.ownLength(p, at(b))
	atLeisure := b.Ready() && !p.g.Fresh() && s.fleet.RebuildWait(h, p.now) == 0
	return s.fleet.KeepsLoaded(p.holder, h, length) || atLeisure && s.fleet.LoadsAtLeisure(p.holder, h, length)
}

// startCopy adds a copy on a holder, if there is one.
func (s *Gateway) startCopy(p *place, to *health.Holder, kind owner.Spare) {
	if to == nil || len(p.copies()) == owner.MaxCopies {
		return
	}
	if p.plan.rests(p.stage, p.now) || !p.mayCopy() || s.waitsForLink(p.g, peerOf(to), kind.Urgent) {
		return
	}
	bytes := wire.Reservation(s.config.Spec, p.stage, s.ownLength(p, to)) + p.plan.extras.Fields
	if kind.Urgent {
		placement.Charge(to, bytes, 0)
	} else if !kind.Stored || to.Report.Diskless {
		placement.ChargeLoaded(to, bytes)
	}
	if lent, chunks := s.lentStandby(p); lent != nil && at(lent) == to {
		s.Lend(lent, chunks, p.now)
	}
	kind.Copy = true
	s.AddSpare(p.g, p.stage, peerOf(to), kind, p.now)
}

// followingTime is how long a new generation may wait at its holder for another to compute a prefix that they share.
func (s *Gateway) followingTime(p *place) time.Duration {
	return min(2*placement.RebuildTime(p.holder, p.g.Length()-s.ownLength(p, p.holder)), wire.MaxFollowing)
}
