package placement

import (
	"math"
	"slices"

	"fernhollow.example/baton/internal/gateway/health"
)

// This file works out how many replicas a demand needs. It goes by what is asked and what that costs,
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
	// Live is how many generations run, and Others how many of other gateways.
	Live, Others float64
}

// costs are means over a stage's holders, as parts of one of them.
type costs struct {
	// prompt and token are for one position each second.
	prompt, token float64
	generation    float64
	// memory is a holder's bytes, and claim those that admission counts for each of its generations.
	memory, claim float64
	// interval is the seconds between two tokens at full speed.
	interval float64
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
		used = used.plus(amount{f.claimed(h) - r.Results + pinned(h), float64(Live(h))})
		c.interval += part * f.idleInterval(h).Seconds()
	}
	if used.generations > 0 {
		c.claim = float64(used.bytes) / used.generations
	}
	f.costs[stage] = c
}

// ReplicasFor returns this gateway's part of the replicas that are needed, with the room that admission keeps.
// It goes by whichever is shortest at any stage: the engines' time, generations or memory.
func (f *Fleet) ReplicasFor(d Demand) (needed float64) {
	for stage, c := range f.costs {
		live := max(d.Live, d.Requests*d.Output*c.interval)
		time := d.Prompts*c.prompt + d.Requests*d.Output*c.token
		memory := c.holdersFor(live, max(float64(f.bytes(stage, int(d.Length))), c.claim))
		needed = max(needed, f.withHeadroom(stage, max(time, live*c.generation, memory)/targetUse, d.share()))
		if !slices.ContainsFunc(f.columns[stage], stays) { // all gateways together ask for at least one
			needed = max(needed, 1/float64(f.Gateways()))
		}
	}
	return needed
}

// holdersFor counts whole generations, since none can be divided.
func (c *costs) holdersFor(generations, bytesEach float64) float64 {
	if c.memory == 0 {
		return 0
	}
	return generations / max(math.Floor(c.memory/bytesEach), 1)
}

// share is the gateway's part of all running work.
func (d Demand) share() float64 {
	if d.Live == 0 {
		return 0
	}
	return d.Live / (d.Live + d.Others)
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
