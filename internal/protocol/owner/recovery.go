package owner

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file rations copies after the loss of several machines. The survivors then have orphans to
// rebuild, which streams wait for, and about twice as many standbys to replace, which none does.
// A holder puts its own rebuilds first, but not those of the holders that share its cores.

const (
	// A mass loss silences several machines, and at least one in massLossShare of the busy links.
	massLossShare = 10
	// No copy starts for rebuildHeadStart, and they are rationed until recoveryTime.
	rebuildHeadStart = 1500 * time.Millisecond
	recoveryTime     = 20 * time.Second
	// massLossGap keeps a run of losses from putting standbys off for ever.
	massLossGap = 5 * time.Second
	// In recovery, a round starts one standby and one move, and another for each so many generations.
	generationsPerStandby = 20
	generationsPerMove    = 200
)

// noteEviction starts a recovery if the eviction is part of a mass loss.
func (o *Owner) noteEviction(s survey, now clock.Time) {
	if s.lateHosts > 1 && s.late*massLossShare >= s.busy && !o.lostWithin(massLossGap, now) {
		o.massLossAt = now
	}
}

func (o *Owner) lostWithin(d time.Duration, now clock.Time) bool {
	return o.massLossAt != 0 && now < o.massLossAt+d
}

// rationAllows reports whether a copy that can wait may start, when this round has started so many of its kind.
func (o *Owner) rationAllows(started, generationsPerCopy int, now clock.Time) bool {
	if o.lostWithin(rebuildHeadStart, now) {
		return false
	}
	return !o.lostWithin(recoveryTime, now) || started <= len(o.generations)/generationsPerCopy
}
