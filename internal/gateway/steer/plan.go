package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// plan is where a generation should be, and what is held against it.
type plan struct {
	changed    bool // it is in Gateway.changed
	rebalanced bool // once is all, so that rebalancing comes to rest
	heldBack   bool // it has found a last replica busy; see holdBack
	long       bool // it has needed a second copy. It only grows, so a quicker measurement must not drop that
	repairing  bool // see noteRepair
	home       *placement.Replica
	backup     *placement.Replica // that has got one of its rebuilds

	records
	prompt, expected, positions int
	extras                      wire.Extras
	saved                       int // the positions that some holders were expected to have, at launchedAt
	launchedAt                  clock.Time
	client                      string
	weight                      float64
	growth                      growth
	paidFor                     int         // the length up to which its client has been charged
	repeated                    int         // see earnCredit
	indexed                     wire.Key    // in Gateway.running
	stages                      []stagePlan // nil until something has gone wrong
}

type stagePlan struct {
	// refused last declined or dropped the stage. It is not asked again before retryAt, and then only
	// as a last resort until refusalLapses more have passed.
	refused  *health.Holder
	retryAt  clock.Time
	standby  foundCopy
	diverged int
	// unreached may have the results of a resume's earlier self. See noteUnreached.
	unreached *health.Holder
	// overtakenAt is the history's length when a rebuild was last given up for a kept copy.
	overtakenAt int
}

// foundCopy is the longest standby that a resume's questions have found.
type foundCopy struct {
	holder *health.Holder
	length int
}

func planOf(g *owner.Generation) *plan {
	p, _ := g.Plan.(*plan)
	return p
}

func (s *Gateway) stagePlan(g *owner.Generation, stage int) *stagePlan {
	p := planOf(g)
	if p.stages == nil {
		p.stages = make([]stagePlan, s.config.Spec.Stages)
	}
	return &p.stages[stage]
}

// avoids reports whether a holder has lately failed the generation.
func (p *plan) avoids(h *health.Holder) bool {
	return p.stages != nil && p.stages[h.Stage].refused == h || p.record.FailedAt(h)
}

// isolated reports whether a stage runs apart from others. No spare may then take over before its next loss is judged.
func (p *plan) isolated(stage int) bool {
	return p.record != nil && p.record.Level(stage, p.tag) != wire.Trusted
}

// mayCopy reports whether a stage's state may be copied. A stream that has just lost a copy or its source
// first has a token, since a new copy would slow its repair.
func (p *place) mayCopy() bool {
	transfers := p.plan.transfers
	repairing := !inPrompt(p.g) && transfers.Count(p.stage) > 0 && transfers.Length() == p.g.Length()
	return !repairing && !p.plan.pinned()
}

// refusalLapses is long enough that a peer which stays full is not sent the same copy all the time.
const refusalLapses = 2 * time.Second

// forgetRefusals has holders asked again. One whose rebuild diverged would only do so again.
func (p *plan) forgetRefusals(now clock.Time) {
	for i := range p.stages {
		if stage := &p.stages[i]; stage.diverged == 0 && now > stage.retryAt+refusalLapses {
			stage.refused = nil
		}
	}
}

func (p *plan) rests(stage int, now clock.Time) bool {
	return p.stages != nil && now < p.stages[stage].retryAt
}

func (p *plan) overtakenAt(stage int) int {
	if p.stages == nil {
		return 0
	}
	return p.stages[stage].overtakenAt
}

func (p *plan) setHome(home *placement.Replica) {
	if p.home != nil {
		p.home.Homed--
	}
	p.home = home
	if home != nil {
		home.Homed++
	}
}

// maxMovedRebuild parts short generations from long ones, which are neither rebuilt nor copied again without need.
const maxMovedRebuild = time.Second

func movable(g *owner.Generation, from *health.Holder) bool {
	return placement.RebuildTime(from, g.Length()) < maxMovedRebuild
}

// review does for a generation what no event calls for, once in each round.
func (s *Gateway) review(g *owner.Generation, now clock.Time) {
	planOf(g).forgetRefusals(now)
	s.admission.sharesOf(g.Tier()).chargeGrowth(planOf(g), g.Length(), now)
	s.admission.accountsOf(isBatch(g)).follow(planOf(g), g.Length())
	s.noteRepair(g, now)
	s.rehome(g, now)
}

// rehome gives a generation a new home if its own is gone or crowded. reconcile then moves it there.
func (s *Gateway) rehome(g *owner.Generation, now clock.Time) {
	if !g.Routed() {
		return
	}
	p, first := planOf(g), holderOf(g.Current(0).Peer())
	if p.home.Abandoned() {
		if home := s.fleet.Replica(first); home != nil && home.Viable() {
			p.setHome(home) // wherever it has ended up
		}
		return
	}
	if !p.rebalanced && s.repaysMove(g, first) {
		if home := s.fleet.Relief(p.home, now); home != nil {
			p.rebalanced = true
			p.setHome(home)
		}
	}
}
