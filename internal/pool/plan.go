// Package pool spreads identical processes over the stages of a model. It says which stage the next process
// should run, and which process is cheapest to remove. See journal/one-pool.md.
package pool

import (
	"cmp"
	"math"
	"slices"
)

// tolerance is how much better off than the neediest stage another may be, and still be chosen for an even spread over zones.
const tolerance = 1.05

// Member is a process that runs a stage, or is about to.
type Member struct {
	Name       string
	Stage      int
	Host, Zone string
	Live       int
}

// Plan is the processes of one version of a model.
type Plan struct {
	// Weights are in proportion to the processes that each stage should have. They are nil while unknown.
	Weights []float64

	stages []tally
	// domainOf names the processes that are lost together.
	domainOf func(Member) string
	// toCome counts those of each domain that have yet to be added.
	toCome map[string]int
}

// tally is one stage's members.
type tally struct {
	members  []Member
	byDomain map[string]int
}

// NewPlan returns one with no members. It takes all who may become one, to see what a stage must be spread over.
func NewPlan(stages int, all []Member) *Plan {
	p := &Plan{stages: make([]tally, stages), domainOf: func(m Member) string { return m.Name }}
	for _, domainOf := range []func(Member) string{func(m Member) string { return m.Host }, func(m Member) string { return m.Zone }} {
		if slices.ContainsFunc(all, func(m Member) bool { return domainOf(m) != domainOf(all[0]) }) {
			p.domainOf = domainOf
		}
	}
	p.toCome = map[string]int{}
	for _, m := range all {
		p.toCome[p.domainOf(m)]++
	}
	for stage := range p.stages {
		p.stages[stage].byDomain = map[string]int{}
	}
	return p
}

// Add counts a member.
func (p *Plan) Add(m Member) {
	t := &p.stages[m.Stage]
	t.members = append(t.members, m)
	t.byDomain[p.domainOf(m)]++
	p.toCome[p.domainOf(m)]--
}

// Missing returns a stage that nobody runs, or else one that lacks a peer which a newcomer would give it: in another
// zone, or if there is only one, on another machine.
func (p *Plan) Missing(newcomer Member) (stage int, ok bool) {
	here := p.domainOf(newcomer)
	if stage := slices.IndexFunc(p.stages, func(t tally) bool { return len(t.members) == 0 }); stage >= 0 {
		return stage, true
	}
	// A stage that is where most are still to come has the fewest others that could help it.
	most := math.MinInt
	for other, t := range p.stages {
		if only := p.domainOf(t.members[0]); len(t.byDomain) == 1 && only != here && p.toCome[only] > most {
			stage, most, ok = other, p.toCome[only], true
		}
	}
	return stage, ok
}

// Slowest returns the stage that limits the pipeline. Of several, it takes the one that a newcomer's zone or machine
// has least of. It reports false while the weights are unknown.
func (p *Plan) Slowest(newcomer Member) (stage int, ok bool) {
	here := p.domainOf(newcomer)
	if stage := slices.IndexFunc(p.stages, func(t tally) bool { return len(t.members) < 2 }); stage >= 0 { // a near peer is better than none
		return stage, true
	}
	if p.Weights == nil {
		return 0, false
	}
	for other := range p.stages {
		if p.supply(other, 0) < p.supply(stage, 0) {
			stage = other
		}
	}
	least := p.supply(stage, 0)
	for other := range p.stages {
		if p.supply(other, 0) <= tolerance*least && p.partIn(other, here) < p.partIn(stage, here) {
			stage = other
		}
	}
	return stage, true
}

// Spare returns the member that is cheapest to remove: one whose stage keeps a peer, and has the most to spare.
// It reports false if each is the last of its stage.
func (p *Plan) Spare() (spare Member, ok bool) {
	var candidates []Member
	for _, t := range p.stages {
		if len(t.members) > 1 {
			candidates = append(candidates, t.members...)
		}
	}
	if len(candidates) == 0 {
		return Member{}, false
	}
	return slices.MaxFunc(candidates, func(a, b Member) int {
		return cmp.Or(
			cmp.Compare(min(p.domainsWithout(a), 2), min(p.domainsWithout(b), 2)),
			cmp.Compare(p.supply(a.Stage, -1), p.supply(b.Stage, -1)),
			cmp.Compare(p.partIn(a.Stage, p.domainOf(a)), p.partIn(b.Stage, p.domainOf(b))),
			cmp.Compare(b.Live, a.Live),
			cmp.Compare(a.Name, b.Name),
		)
	}), true
}

// supply is how much traffic a stage could carry with some more members, in any unit.
func (p *Plan) supply(stage, more int) float64 {
	count := float64(len(p.stages[stage].members) + more)
	if p.Weights == nil {
		return count
	}
	return count / p.Weights[stage]
}

// partIn is the share of a stage's members that one domain has.
func (p *Plan) partIn(stage int, domain string) float64 {
	return float64(p.stages[stage].byDomain[domain]) / float64(max(len(p.stages[stage].members), 1))
}

// domainsWithout counts those that a member's stage would be left with.
func (p *Plan) domainsWithout(m Member) int {
	byDomain := p.stages[m.Stage].byDomain
	if byDomain[p.domainOf(m)] == 1 {
		return len(byDomain) - 1
	}
	return len(byDomain)
}
