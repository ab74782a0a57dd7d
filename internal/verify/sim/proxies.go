package sim

import (
	"cmp"
	"slices"
	"time"
)

// This file stands in for `baton proxy`, in workloads that have some. Only its choices are played, and not its costs.

// A proxy leaves a lost machine after proxyLossTime, and a frozen gateway after proxyFreezeTime. A client waits for silenceLimit.
const proxyLossTime, proxyFreezeTime, silenceLimit = 175 * time.Millisecond, 375 * time.Millisecond, 2500 * time.Millisecond

func (r *replay) hasProxies() bool { return r.file.Cluster.Proxies > 0 }

// patienceWith is how long callers wait for a gateway that sends nothing at all.
func (r *replay) patienceWith(p *process) time.Duration {
	switch {
	case !r.hasProxies():
		return silenceLimit
	case p.dead:
		return proxyLossTime
	}
	return proxyFreezeTime
}

// sortAsProxy puts first the gateways that answer, and of those the ones in the cell of a lost one.
func (r *replay) sortAsProxy(gateways []int, lost *process) {
	rank := func(i int) int {
		switch p := r.fronts[i].process; {
		case p.dead || p.paused || p.lease == nil:
			return 2
		case lost.owner == nil || p.owner.CellName() != lost.owner.CellName():
			return 1
		}
		return 0
	}
	slices.SortStableFunc(gateways, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
}
