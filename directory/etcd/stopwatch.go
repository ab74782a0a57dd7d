package etcd

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// maxStep is the most that one gap between commits counts for, and slowStep the same if the
	// second was slow. Holders whose writes are slow too then get more time.
	maxStep  = pulseInterval * 5 / 4
	slowStep = pulseInterval / 2
	// outageTime is how long a write must take for all holders to get a whole new lease, because
	// they may need time to find the members again.
	outageTime = time.Second
)

// stopwatch counts the time in which the directory was seen to take writes, and so in which a live
// holder could have renewed. It is never ahead of real time, which is all that safety needs.
type stopwatch struct {
	last    clock.Time
	elapsed time.Duration
}

// tick records that a write, sent at some time, has been answered now. It returns the time since the first tick.
func (s *stopwatch) tick(sent, now clock.Time) time.Duration {
	limit := maxStep
	if now-sent > slowRenewal {
		limit = slowStep
	}
	if s.last != 0 {
		s.elapsed += min(now-s.last, limit)
	}
	s.last = now
	return s.elapsed
}

// wasOutage reports whether a write that has just been answered ran into an outage.
func wasOutage(sent clock.Time) bool { return clock.Now()-sent > outageTime }
