package steer

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/blame"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file limits what a request that may end engines can cost the others, before it is judged.

// replicaWait is how long a suspect that has found the last replica busy waits for a second. It then has
// the time of a repair left before it would stall.
const replicaWait = 24 * time.Second

// inPrompt reports whether a generation has no output yet.
func inPrompt(g *owner.Generation) bool { return g.Length() == planOf(g).prompt }

func (s policy) Isolation(g *owner.Generation, stage int) wire.Isolation {
	p := planOf(g)
	s.passFailures(g)
	isolation := wire.Isolation{Transfers: p.transfers.Count(stage) > 1, Pinned: p.pinned()}
	failures := p.record.Count(stage)
	if failures == 0 {
		return isolation
	}
	isolation.Level, isolation.Positions.To = p.record.Level(stage, p.tag), max(g.Length(), p.record.Length())
	if inPrompt(g) {
		isolation.Level = max(isolation.Level, wire.Announced)
		return isolation
	}
	// A token's own call slows a failover, so one loss calls for it only if the next would leave one replica.
	if p.record.Repeats(stage) > 0 && len(s.working(p.record, stage)) == 2 {
		isolation.Level = max(isolation.Level, wire.Apart)
	}
	if failures == 1 { // what has worked before is not in question yet
		isolation.Positions.From = g.Length() - 1
	}
	return isolation
}

// holdBack keeps a generation off a stage's only working holder, which it might end too, and reports whether it
// does. One that was alone in a reported crash never gets that holder while it has other work, and one that
// has had all its tries gets none. Any other may only have met kills, and gets it before it would stall.
func (s *Gateway) holdBack(g *owner.Generation, stage int, now clock.Time) bool {
	p := planOf(g)
	if s.spent(g, stage, now) || s.awaitsCopy(g, stage) || s.awaitsInputCheck(g, stage) {
		return true
	}
	deadly, proven := p.record.Deadly(stage)
	if !deadly {
		return false
	}
	working := s.working(p.record, stage)
	if len(working) != 1 {
		return len(working) == 0
	}
	busy := servesOthers(working[0])
	p.heldBack = p.heldBack || busy
	hasTime := now-g.ProgressAt()+placement.RebuildTime(working[0], g.Length()) < replicaWait
	return busy && proven || p.heldBack && hasTime
}

// awaitsCopy reports whether a short prompt that has lost two processes waits for a copy that still runs, which
// will either clear it or end a process by itself. One that has yet to start also lets a copy's rebuild go first.
func (s *Gateway) awaitsCopy(g *owner.Generation, stage int) bool {
	p := planOf(g)
	if !inPrompt(g) || p.record.Repeats(stage) < 2 {
		return false
	}
	runs := func(other *owner.Generation) bool {
		if planOf(other).request != p.request || !other.Routed() {
			return false
		}
		b := other.Current(stage)
		return (!b.Lost() || !g.Routed()) && movable(g, at(b))
	}
	return slices.ContainsFunc(s.Generations(), runs) && !s.provenByCopy(g, stage)
}

// holdOrEnd is holdBack for a generation that may meanwhile have been judged.
func (s *Gateway) holdOrEnd(g *owner.Generation, stage int, now clock.Time) bool {
	s.joinPromptsRecord(g, now)
	if err := s.judge(g, stage, now); err != nil {
		s.Cancel(g, err, now)
		return true
	}
	return s.holdBack(g, stage, now)
}

// holdLaunch is holdOrEnd for a generation that has no route.
func (s *Gateway) holdLaunch(g *owner.Generation, now clock.Time) bool {
	for stage := 0; stage < s.config.Spec.Stages && planOf(g).record != nil; stage++ {
		if s.holdOrEnd(g, stage, now) {
			return true
		}
	}
	return false
}

// holdRebuild is holdOrEnd for a rebuild. A suspect's also waits until a silent holder's loss has been judged.
func (s *Gateway) holdRebuild(p *place) bool {
	if p.current.Lost() {
		return s.holdOrEnd(p.g, p.stage, p.now)
	}
	return p.holder.Verdict >= health.Suspect && p.plan.record.Count(p.stage) > 0 && p.current.Isolation().Level != wire.Trusted
}

// refuseSuspect returns the refusal of a new request that might end or hang a last replica that is busy.
func (s *Gateway) refuseSuspect(record *blame.Record) error {
	for stage := range s.config.Spec.Stages {
		if deadly, _ := record.Deadly(stage); !deadly && !record.Hangs(stage) {
			continue
		}
		if working := s.working(record, stage); len(working) == 1 && servesOthers(working[0]) {
			return s.refuse("engines have just failed under this prompt, and only one replica is left", 5*time.Second)
		}
	}
	return nil
}

func (s *Gateway) refuse(cause string, wait time.Duration) error {
	s.admission.refusedOverloaded++
	return &placement.OverloadedError{Cause: cause, RetryAfter: wait}
}

// working returns the holders of a stage that a request with some record has not ended, and that could run it.
func (s *Gateway) working(record *blame.Record, stage int) []*health.Holder {
	return slices.DeleteFunc(slices.Clone(s.fleet.Column(stage)), func(h *health.Holder) bool {
		return h.Verdict > health.Broken || s.health.Stuck(h) || record.LostAt(h)
	})
}

func servesOthers(h *health.Holder) bool {
	return h.Report.Others > 0 || slices.ContainsFunc(peerOf(h).Bindings(), func(b *owner.Binding) bool {
		deadly, _ := planOf(b.Generation()).record.Deadly(h.Stage)
		return b.Role() == wire.Current && !deadly
	})
}

// joinCopies returns the replacement for a holder that may have ended: the one that was chosen, or the one that
// has just got a copy of the same prompt. If the prompt is bad, that is lost anyway. A crowd of copies spreads out.
func (s *Gateway) joinCopies(p *place, need placement.Need, chosen *health.Holder) *health.Holder {
	if !inPrompt(p.g) || p.holder.Verdict < health.Suspect {
		return chosen
	}
	record := s.ledger.Open(wire.Subject{Request: p.plan.request}, p.now)
	h := record.TriedAt
	fits := slices.Contains(s.working(record, p.stage), h) && placement.HasRoom(h, need.Bytes) && !need.Unwanted(h)
	if !fits || s.fleet.RebuildWait(h, p.now) > maxMovedRebuild {
		record.TriedAt = chosen
	}
	return record.TriedAt
}

// leavesStandby reports whether a short prompt that has lost its holder should join its copies, and not go to its standby.
func (s *Gateway) leavesStandby(p *place) bool {
	spare := p.spare()
	return spare != nil && movable(p.g, p.holder) && s.joinCopies(p, s.need(p), at(spare)) != at(spare)
}

// relapsed reports whether a stream has had to rebuild a stage twice, with tokens between. It then gets a
// standby at once: each rebuild may compute a position that ends the engine later, and an import does not.
func (s *Gateway) relapsed(p *plan, stage int) bool {
	return s.config.Standby != placement.Never && p.relapses.Count(stage) > 1
}

// awaitCall gets a replacement ready while a stuck call is waited for, unless that call is itself a rebuild
// and might hang the replacement too, or a resume's state is still looked for.
func (s *Gateway) awaitCall(p *place) {
	if p.current.Call().Positions.From >= p.g.Delivered() && !p.g.Seeks(p.stage) {
		s.prepareHeir(p, false)
	}
}
