package steer

import "fernhollow.example/baton/internal/sys/clock"

// MayStartAnew reports whether a gateway with no lease would gain by becoming a guest. A new instance takes its streams'
// state over from stages that have leases. Stages that have none would lose it, and the directory may yet renew them.
// A gateway that is cut off would only forget that, and take clients back.
func (s *Gateway) MayStartAnew(now clock.Time) bool {
	if s.health.EveryStageIsLeased(now) {
		return true
	}
	return s.Live() == 0 && !s.health.CutOff()
}
