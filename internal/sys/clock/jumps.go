package clock

import "time"

// leastJump is more than a time daemon slews the wall clock between two renewals of a lease.
const leastJump = time.Second

// JumpDetector notices that the wall clock was set forward. That is the only trace of a virtual
// machine that was paused with its clocks, and it shows only once a time daemon has caught up.
type JumpDetector struct {
	wall time.Time
	now  Time
}

// Observe takes a reading of both clocks, and returns the jump since the last one, or 0.
func (d *JumpDetector) Observe(wall time.Time, now Time) time.Duration {
	last := *d
	d.wall, d.now = wall.Round(0), now // without Go's monotonic reading
	elapsed := now - last.now
	jump := d.wall.Sub(last.wall) - elapsed
	if last.wall.IsZero() || jump < max(leastJump, elapsed/5) {
		return 0
	}
	return jump
}
