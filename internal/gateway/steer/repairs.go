package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file puts repairs before new prompts after a mass restart. Holders cannot: most rebuilds wait for an earlier
// stage's, so no holder's own queue looks long.

// longRepair is more than a stream waits after the loss of a machine or a zone.
const longRepair = time.Second

// noteRepair keeps count of the streams that have long waited on a route where state is being rebuilt.
func (s *Gateway) noteRepair(g *owner.Generation, now clock.Time) {
	waits := false
	if (!g.Fresh() || g.Resumed()) && g.Routed() && !isBatch(g) && now-g.ProgressAt() > longRepair {
		for stage := range s.config.Spec.Stages {
			waits = waits || planOf(g).repairing || holderOf(g.Current(stage).Peer()).Report.Rebuilds > 0
		}
	}
	s.admission.setRepairing(planOf(g), waits)
}

func (a *admission) setRepairing(p *plan, waits bool) {
	switch {
	case waits && !p.repairing:
		a.repairing++
	case !waits && p.repairing:
		a.repairing--
	}
	p.repairing = waits
	// A few streams may all be on one bad machine, and the others' must not keep new work out for their sake.
	a.repairsFirst = a.repairing > max(a.live/4, fewGenerations/2) || a.repairsFirst && a.repairing > a.live/20
}
