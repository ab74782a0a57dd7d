package steer

import "fernhollow.example/baton/internal/sys/clock"

// MayStartAnew reports whether a gateway with no lease would gain by becoming a guest. A new instance takes its streams'
// state over from stages that have leases. Stages that have none would lose it, and the directory may yet renew them.
// A gateway that is cut off would only forget that, and take clients back. And a fleet that is short of CPU would
// stay so, if its gateways remade all their links and bindings.
func (s *Gateway) MayStartAnew(now clock.Time) bool {
	keepsUp := !s.health.FleetIsBehind(now)
	if s.health.EveryStageIsLeased(now) {
		return keepsUp
	}
	return keepsUp && s.Live() == 0 && !s.health.CutOff()
}
