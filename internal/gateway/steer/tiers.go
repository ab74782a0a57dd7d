package steer

import (
	"cmp"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps the tiers apart. Batch work has no standbys, and waits at its gateway once it has been preempted.

// tiers is what admission knows of those other than the standard one.
type tiers struct {
	// batch has accounts of its own, so that its refusals are no overload, and its demand is not scaled on.
	batch          accounts
	priorityShares shares
	// waitingUntil is ahead while preempted batch work finds no room.
	waitingUntil clock.Time
}

func isBatch(g *owner.Generation) bool { return g.Tier() == wire.Batch }

func batchLast(a, b *owner.Generation) int {
	return cmp.Compare(min(b.Tier(), wire.Standard), min(a.Tier(), wire.Standard))
}

func (a *admission) accountsOf(batch bool) *accounts {
	if batch {
		return &a.batch
	}
	return &a.accounts
}

func (a *admission) sharesOf(tier wire.Tier) *shares {
	if tier == wire.Priority {
		return &a.priorityShares
	}
	return &a.accountsOf(tier == wire.Batch).shares
}

// leeway is as in placement.Request. While there is priority work, that has the upper half of the range.
func (a *admission) leeway(r *owner.Request, cost float64, now clock.Time) float64 {
	leeway := a.sharesOf(r.Tier).leeway(r.Client, cost, now)
	switch a.priorityShares.fade(now); {
	case r.Tier == wire.Priority:
		return (1 + leeway) / 2
	case len(a.priorityShares.had) > 0:
		return leeway / 2
	}
	return leeway
}

// contested is as in placement.Request.
func (a *admission) contested() bool { return len(a.shares.had)+len(a.priorityShares.had) > 1 }

// takesBatch is false while earlier batch work waits, and while the gateway has lately been behind.
func (a *admission) takesBatch(now clock.Time) bool {
	return now >= a.waitingUntil && a.window == 0 && a.burst == 0
}

// tendBatch moves a stage of batch work only if its holder is being left. A copy would compete with the higher tiers'.
func (s *Gateway) tendBatch(p *place) {
	switch {
	case s.outwaitsRoom(p):
		s.leaveAtOnce(p, p.holder.Reason)
	case losesWork(p.holder) && s.allServe(p.g): // a stage that is handing back may need this one's log for a refill
		s.moveWithoutCopy(p)
	}
}

func (s *Gateway) allServe(g *owner.Generation) bool {
	for stage := range s.config.Spec.Stages {
		if !g.Current(stage).Serving() {
			return false
		}
	}
	return true
}

// waitsInVain reports whether batch work has come to a full holder, as a resume may. It would displace other batch work there.
func waitsInVain(g *owner.Generation) bool {
	return isBatch(g) && g.Routed() && g.Current(0).LacksRoom()
}
