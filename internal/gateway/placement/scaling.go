package placement

import (
	"math"
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
)

// This file works out how many holders of each stage a demand needs. It goes by what is asked and what that costs,
// and not by how busy holders are: an engine that batches is always busy.

// targetUse is how full the needed replicas would be after their largest loss. The rest is for bursts.
const targetUse = 0.7

// leastWork is what any running work counts as, in replicas. With the room for a loss it then rounds up to
// a replica and its peer, though the gateways' parts add up only roughly.
const leastWork = 0.5

// Demand is what one gateway's clients ask for, whether or not they get it.
type Demand struct {
	// Requests and Prompts are for each second. The second is in positions.
	Requests, Prompts float64
	// Length and Output are those of a typical generation at its end.
	Length, Output float64
	// Live is how many generations would run at once.
	Live float64
	// Share is the gateway's part of all running work.
	Share float64
}

// costs are means over a stage's holders, as parts of one of them.
type costs struct {
	// prompt and token are for one position each second.
	prompt, token float64
	generation    float64
	// memory is a holder's bytes, and claim those that admission counts for each of its generations.
	memory, claim float64
	// latency is the seconds that a token spends at the stage, at full speed.
	latency float64
}

// learnCosts keeps the last ones while no holder can tell any, so an outage changes nothing.
func (f *Fleet) learnCosts(stage int, measured []*Holder) {
	if len(measured) == 0 {
		return
	}
	c := costs{claim: f.costs[stage].claim}
	var used amount
	for _, h := range measured {
		r, part := &h.Report, 1/float64(len(measured))
		c.prompt += part * f.sharers(h) * r.Bulk.Seconds()
		c.token += part * f.sharers(h) * r.Position.Seconds()
		c.generation += part / float64(f.MaxLive(h))
		c.memory += part * float64(r.Memory)
		used = used.plus(amount{bytes: f.claimed(h) - r.Results + pinned(h), generations: float64(Live(h))})
		c.latency += part * (f.spec.StepDelay + r.Call).Seconds()
	}
	if used.generations > 0 {
		c.claim = float64(used.bytes) / used.generations
	}
	f.costs[stage] = c
}

// StageNeed is one gateway's part of what a stage needs, in holders.
type StageNeed struct {
	// Needed has the room that admission keeps for a loss, and some for bursts.
	Needed float64
	// Load is what the demand takes of the engines' time or of memory, whichever is more.
	Load float64
}

// NeedsFor returns one for each stage. It goes by whichever is shortest there: the engines' time, generations or memory.
func (f *Fleet) NeedsFor(d Demand) []StageNeed {
	interval := 0.0
	for _, c := range f.costs {
		interval += c.latency
	}
	live := max(d.Live, d.Requests*d.Output*interval)
	needs := make([]StageNeed, len(f.costs))
	for stage, c := range f.costs {
		time := d.Prompts*c.prompt + d.Requests*d.Output*c.token
		load := max(time, c.holdersFor(live, max(float64(f.bytes(stage, int(d.Length))), c.claim)))
		needed := f.withHeadroom(stage, max(load, live*c.generation)/targetUse, d.Share)
		if !slices.ContainsFunc(f.columns[stage], stays) { // all gateways together ask for at least one
			needed = max(needed, 1/float64(f.Gateways()))
		}
		needs[stage] = StageNeed{needed, load}
	}
	return needs
}

// holdersFor counts whole generations, since none can be divided.
func (c *costs) holdersFor(generations, bytesEach float64) float64 {
	if c.memory == 0 {
		return 0
	}
	return generations / max(math.Floor(c.memory/bytesEach), 1)
}

// withHeadroom adds the gateway's share of the room for a loss to some holders of a stage. Zones are taken to grow evenly.
func (f *Fleet) withHeadroom(stage int, holders, share float64) float64 {
	holders = max(holders, leastWork*share)
	left := &f.headroom[stage].left
	if left.zones > 0 {
		return holders + max(holders/float64(left.zones), share)
	}
	return holders + max(left.lostHolders, 1)*share
}

// Others is the number of generations that other gateways run.
func (f *Fleet) Others() (count int) {
	for _, h := range f.columns[0] {
		if h.Verdict <= health.Broken {
			count += h.Report.Others
		}
	}
	return count
}
