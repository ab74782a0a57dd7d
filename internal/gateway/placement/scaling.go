package placement

import (
	"slices"
)

// This file works out how many replicas a demand needs. It goes by what is asked and what that costs,
// and not by how busy holders are: an engine that batches is always busy.

// targetUse is how full the needed replicas would be after their largest loss. The rest is for bursts.
const targetUse = 0.7

// Demand is what one gateway's clients ask for, whether or not they get it.
type Demand struct {
	// Requests and Prompts are for each second. The second is in positions.
	Requests, Prompts float64
	// Length and Output are those of a typical generation at its end.
	Length, Output float64
	// Live is how many generations run.
	Live float64
}

// costs are means over a stage's holders, as parts of one of them.
type costs struct {
	// prompt and token are for one position each second.
	prompt, token    float64
	generation, byte float64
	// interval is the seconds between two tokens at full speed.
	interval float64
}

// learnCosts keeps the last ones while no holder can tell any, so an outage changes nothing.
func (f *Fleet) learnCosts(stage int, measured []*Holder) {
	if len(measured) == 0 {
		return
	}
	var c costs
	for _, h := range measured {
		r, part := &h.Report, 1/float64(len(measured))
		c.prompt += part * f.sharers(h) * r.Bulk.Seconds()
		c.token += part * f.sharers(h) * r.Position.Seconds()
		c.generation += part / float64(f.MaxLive(h))
		c.byte += part / float64(max(r.Memory, 1))
		c.interval += part * f.idleInterval(h).Seconds()
	}
	f.costs[stage] = c
}

// ReplicasFor returns this gateway's part of the replicas that are needed, with the room that admission keeps.
// It goes by whichever is shortest at any stage: the engines' time, generations or memory.
func (f *Fleet) ReplicasFor(d Demand) (needed float64) {
	for stage, c := range f.costs {
		live := max(d.Live, d.Requests*d.Output*c.interval)
		time := d.Prompts*c.prompt + d.Requests*d.Output*c.token
		memory := live * float64(f.bytes(stage, int(d.Length))) * c.byte
		needed = max(needed, f.withHeadroom(stage, max(time, live*c.generation, memory)/targetUse))
		if !slices.ContainsFunc(f.columns[stage], stays) { // all gateways together ask for at least one
			needed = max(needed, 1/float64(f.Gateways()))
		}
	}
	return needed
}

// withHeadroom adds the gateway's part of the room for a loss to some holders of a stage. Zones are taken to grow evenly.
func (f *Fleet) withHeadroom(stage int, holders float64) float64 {
	left := &f.headroom[stage].left
	if left.zones > 0 {
		return holders * float64(left.zones+1) / float64(left.zones)
	}
	own, all := 1.0, f.Gateways() // so that idle gateways have equal parts
	for _, h := range f.columns[stage] {
		own, all = own+ownLive(h), all+Live(h)
	}
	return holders + left.lostHolders*own/float64(all)
}
