package steer

import "fernhollow.example/baton/internal/sys/clock"

// AtStake is how many generations could lose their state if the gateway became a guest. A new instance takes them
// over from stages that have leases. Stages that have none would have to start anew too, unless the directory returns.
func (s *Gateway) AtStake(now clock.Time) int {
	if s.health.EveryStageIsLeased(now) {
		return 0
	}
	return s.Live()
}
