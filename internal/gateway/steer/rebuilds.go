package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
)

// This file has survivors share the rebuilds of a large loss.

// raceAfter is longer than a stream waits for a standby that only has a few positions to catch up on.
const raceAfter = 400 * time.Millisecond

// A longRebuild is raced though nothing is wrong. If its holder turned slow near its end, the verdict
// and a second rebuild would come too late.
const longRebuild = time.Second

// promptRaceAfter is raceAfter for a prompt, which no stream waits for. It only must not stall.
const promptRaceAfter = 5 * time.Second

// awaitsRebuild reports whether a generation has long waited for an heir that has more rebuilds to do, or is still importing.
func (p *place) awaitsRebuild() bool {
	waited := p.now - p.g.ProgressAt()
	if p.g.Fresh() {
		return p.current.Unproven() && waited > promptRaceAfter && (p.racing() || p.holder.Report.Backlog > promptRaceAfter)
	}
	return (queued(p.current) || p.current.Unproven() && p.holder.Report.Running > raceAfter/2) && waited > raceAfter
}

func (p *place) racing() bool { return slices.ContainsFunc(p.copies(), isRebuild) }

func queued(b *owner.Binding) bool {
	return b.Unproven() && holderOf(b.Peer()).Report.Rebuilds > 0
}

// needsRebuild reports whether a copy that rebuilds can still be of use to a stage that is serving. It does
// not follow the stream, so it cannot once the alarm was false, or the stage has gone on beyond it.
func (s *Gateway) needsRebuild(p *place, b *owner.Binding) bool {
	h := at(b)
	if losesWork(h) || s.blocked(p, h) {
		return false
	}
	passed := p.holder.Verdict == health.Serving || p.holder.Leaving && p.g.Fresh()
	return p.current.Unproven() || !passed
}

// farBehind reports whether a stage has been taken over by a binding that had much to compute, and has given nothing since.
func (s *Gateway) farBehind(p *place) bool {
	if !p.current.Unproven() || 2*p.current.Has() >= p.g.Delivered() {
		return false
	}
	return s.sourceIsStuck(p) || s.catchUpTime(p, p.current)+s.fleet.RefillTime(p.holder) >= maxMovedRebuild
}

// sourceIsStuck reports whether the inputs of a rebuild would have to come from an engine that is stuck.
func (s *Gateway) sourceIsStuck(p *place) bool {
	return s.behindLargeLog(p) && s.health.Stuck(s.neighbour(p, -1))
}

// overtaken reports whether a stage's first copy could serve before its current binding has caught up. A stream goes
// back to a kept copy only once for each token, since going back and forth would never finish a rebuild that can advance.
func (s *Gateway) overtaken(p *place) bool {
	b := p.spare()
	if b == nil || !p.current.Serving() || !p.current.Unproven() {
		return false
	}
	if s.blocked(p, at(b)) || at(b).Verdict == health.Suspect || b.Peer().Halting() {
		return false
	}
	tried := p.plan.isolated(p.stage)
	if isRebuild(b) {
		return b.Ready() && (p.holder.Verdict == health.Broken || !tried && p.awaitsRebuild())
	}
	ahead := b.Kept() && 2*b.Has() > p.g.Delivered() && s.farBehind(p)
	mayReturn := p.plan.overtakenAt(p.stage) != p.g.Length() || s.sourceIsStuck(p)
	return ahead && !tried && mayReturn
}

// giveWay hands a stage to the copy that has overtaken it.
func (s *Gateway) giveWay(p *place) {
	reason := "a peer rebuilt it sooner"
	if !isRebuild(p.spare()) {
		reason, s.stagePlan(p.g, p.stage).overtakenAt = "its earlier holder still had the state", p.g.Length()
	}
	s.HandOver(p.g, p.stage, reason, true, p.now)
}

// raceRebuild has an idle peer rebuild the stage too. A rebuild runs no step, so two at once are
// harmless, and whichever is ready first goes on.
func (s *Gateway) raceRebuild(p *place) {
	if p.racing() {
		return
	}
	if p.stage > 0 && queued(p.g.Current(p.stage-1)) {
		return // a peer would wait for the same inputs
	}
	if b := p.spare(); b != nil && 2*b.Has() > p.g.Delivered() && !s.blocked(p, at(b)) {
		return // its standby has come through the move, and is worth more than a race
	}
	need := s.need(p)
	need.Positions, need.Backup = p.g.Length(), nil
	own := time.Duration(need.Positions) * p.holder.Report.Bulk
	h := s.fleet.Heir(need, p.now)
	mayLose := p.holder.Verdict == health.Slow || p.holder.Unwell || own > longRebuild || 2*own < s.fleet.RebuildWait(p.holder, p.now)
	if p.g.Fresh() && h != nil { // the rest of it will wait behind that peer's prompts
		mayLose = 2*(h.Report.Backlog+own) < p.holder.Report.Backlog
	}
	if h != nil && h.Verdict == health.Serving && s.fleet.RebuildWait(h, p.now) == 0 && mayLose {
		s.Drop(p.copyAt(h), p.now) // it has little
		s.addRebuild(p, h, need)
	}
}
