package schedule

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file works out how full the engine is. The time in its calls cannot tell, since an engine that batches is
// always in one. So each position counts as what it would take in a full call. See wire.Costs.Use.

type use struct {
	positions float64 // of the higher tiers' steps, fading with wire.UseMemory
	at        clock.Time
	// fullPace is what a position has taken in calls that had nearly a whole slice, or 0.
	fullPace float64
}

func (u *use) recent(now clock.Time) float64 {
	return u.positions * math.Exp(-float64(max(now-u.at, 0))/float64(wire.UseMemory))
}

// countUse is for a call that has worked.
func (s *scheduler) countUse(done *job, positions int, took time.Duration, now clock.Time) {
	u := &s.use
	u.positions, u.at = u.recent(now)+float64(done.tokenPositions+done.promptPositions), now
	if pace := float64(took) / float64(positions); 8*positions >= 7*s.sizes.slice {
		u.fullPace = cmp.Or(u.fullPace, pace)
		u.fullPace += (pace - u.fullPace) / 8
	}
}

// useAt errs low while costs are uncertain, since gateways refuse requests by it.
func (s *scheduler) useAt(now clock.Time) float64 {
	pace := float64(s.run.position())
	if s.run.knowsSlope() { // a slice may be half fixed cost, but any more is a passing lack of CPU
		pace = min(2*float64(s.backlog.steadyBulk), cmp.Or(s.use.fullPace, pace))
	}
	return min(s.use.recent(now)*pace/float64(wire.UseMemory), 1)
}
