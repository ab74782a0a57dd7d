package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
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

func (p *place) racing() bool { return p.spare() != nil && p.spare().Role() == wire.Rebuilding }

func queued(b *owner.Binding) bool {
	return b.Unproven() && holderOf(b.Peer()).Report.Rebuilds > 0
}

// lostRace reports whether a peer has finished the rebuild that the holder is still in.
func (p *place) lostRace() bool {
	spare := p.spare()
	return p.current.Serving() && p.current.Unproven() && spare != nil && spare.Role() == wire.Rebuilding && spare.Ready()
}

// raceRebuild has an idle peer rebuild the stage too. A rebuild runs no step, so two at once are
// harmless, and whichever is ready first goes on.
func (s *Gateway) raceRebuild(p *place) {
	if spare := p.spare(); spare != nil && spare.Role() == wire.Rebuilding {
		if spare.Ready() {
			s.HandOver(p.g, p.stage, "a peer rebuilt it sooner", true, p.now)
		}
		return
	}
	if p.stage > 0 && queued(p.g.Current(p.stage-1)) {
		return // a peer would wait for the same inputs
	}
	if spare := p.spare(); 2*s.exposure(p, spare) < s.exposure(p, nil) || spare != nil && 2*spare.Secured() > p.g.Delivered() {
		return // its standby has come through the move, and is worth more than a race
	}
	need := s.need(p)
	need.Positions, need.Backup = p.g.Length(), nil
	own := time.Duration(need.Positions) * p.holder.Report.Bulk
	h := s.fleet.Heir(need, p.now)
	mayLose := p.holder.Verdict == health.Slow || own > longRebuild || 2*own < s.fleet.RebuildWait(p.holder, p.now)
	if p.g.Fresh() && h != nil { // the rest of it will wait behind that peer's prompts
		mayLose = 2*(h.Report.Backlog+own) < p.holder.Report.Backlog
	}
	if h != nil && h.Verdict == health.Serving && s.fleet.RebuildWait(h, p.now) == 0 && mayLose {
		s.DropSpare(p.g, p.stage, p.now)
		s.fleet.ChargeRebuild(h, need, p.now)
		s.AddSpare(p.g, p.stage, peerOf(h), owner.Spare{}, p.now)
	}
}
