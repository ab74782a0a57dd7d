package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds holders that answer heartbeats and still hold streams up.

const (
	// A holder is slow if its lag stays above slowFactor times its peers' median, plus slowMargin, for slowTime.
	slowFactor = 3
	slowMargin = 15 * time.Millisecond
	slowTime   = 600 * time.Millisecond
	slowShun   = 20 * time.Second
	// Prompts give no lag. A holder with slowBacklog of them is slow at costFactor times its peers'
	// median cost, which is more than healthy machines of different makes are likely to differ by.
	slowBacklog = 2 * time.Second
	costFactor  = 10
	// A call of the model is stuck after stuckTime plus stuckFactor times the peers' median lag.
	stuckTime   = time.Second
	stuckFactor = 10
)

// judgeSpeed compares a holder with its peers, so that nobody is blamed when everyone is slow.
func (o *Owner) judgeSpeed(p *peer, now clock.Time) {
	p.cost = p.Report.Cost
	backlogged := p.Report.Backlog > slowBacklog && now >= o.calmUntil
	if p.Report.Lag <= slowMargin && p.Report.Running <= stuckTime && !backlogged {
		p.slowSince = 0
		return
	}
	var lags, costs []time.Duration
	healthy, shunned := 0, 0
	o.fleet.Column(p.Stage, func(h *placement.Holder) {
		switch {
		case h == &p.Holder:
		case h.Fitness == placement.Shunned:
			shunned++
		case h.Fitness == placement.Healthy:
			if healthy++; h.Report.Memory > 0 {
				lags = append(lags, max(h.Report.Lag, h.Report.Running))
			}
			if cost := o.peerOf(h).cost; cost > 0 {
				costs = append(costs, cost)
			}
		}
	})
	usual := median(lags)
	costly := backlogged && len(costs) > 0 && p.cost > costFactor*median(costs)
	switch {
	case p.Report.Running > stuckTime+stuckFactor*usual && o.hasAlternative(p):
		p.shun(slowShun, "its model is stuck", now)
		o.condemn(p, p.shunnedFor, now) // it could not even hand back the batch that it is in
	case p.Report.Lag <= slowMargin+slowFactor*usual && !costly:
		p.slowSince = 0
	case p.slowSince == 0:
		p.slowSince = now
	case now-p.slowSince >= slowTime && healthy > 3*shunned: // so that no chain of evictions empties a stage
		if p.Fitness == placement.Healthy {
			o.config.Logger.Warn("moving work off a slow stage", "stage", p.address.Name,
				"lag", p.Report.Lag, "peers_lag", usual, "cost", p.cost, "peers_cost", median(costs))
		}
		p.shun(slowShun, "it is slow", now)
	}
}

// median sorts its argument, and returns 0 if it is empty.
func median(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}
