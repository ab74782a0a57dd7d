package schedule

import (
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file orders a crowd of rebuilds that cannot all be in time, as after a restart of everything. The last ends at
// the same time in any order, so the shortest go first: that gets the most streams going soonest.

// reviewRebuilds puts the rebuilds in the other order, once they have become such a crowd or have ceased to be one.
// Those that come for lack of memory are no crowd: short ones would keep coming.
func (s *scheduler) reviewRebuilds(now clock.Time) {
	waiting := s.rebuilds.Len()
	left := time.Duration(float64(s.backlog.rebuilds) * float64(s.sizes.pace+1) / float64(s.sizes.bulk+1)) // with the waits for a core
	crowded := waiting > 1 && !s.holder.ShortOfMemory() && now-s.rebuildsSince+left > promisedWait
	if crowded == (s.rebuildCrowd > 0) {
		return
	}
	if s.rebuildCrowd = 0; crowded {
		s.rebuildCrowd = waiting
	}
	all := make([]*holder.Binding, waiting)
	for i := range all {
		all[i] = s.rebuilds.Pop()
	}
	for _, b := range all {
		s.rebuilds.Push(b, s.rebuildOrder(new(b.View())))
	}
}

// crowdOrder is when a rebuild would end if the whole crowd shared the engine. So later ones cannot pass it for ever.
func (s *scheduler) crowdOrder(v *holder.View, own time.Duration) clock.Time {
	return v.WorkSince + own*time.Duration(s.rebuildCrowd)
}
