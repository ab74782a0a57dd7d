package steer

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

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

// neededToStartAnew returns the holders and vacancies of the stages at which nobody has a lease. Those that can become
// guests with their state end the wait. It returns none while a stream's results may be beyond a cut,
// since going on without them would run a healthy stage's steps again.
func (s *Gateway) neededToStartAnew(now clock.Time) []link.Peer {
	needed, leased := s.Vacancies(now), map[int]bool{}
	for _, l := range s.view.listed {
		session := l.Link.Session()
		switch {
		case session == nil || l.Verdict == health.Gone:
		case keepsResultsInSilence(l, now):
			return nil
		case session.Proven(now):
			leased[l.Stage] = true
		case l.Verdict < health.Unreachable:
			needed = append(needed, l.peer.Address)
		}
	}
	return withoutStages(needed, leased)
}

// keepsResultsInSilence reports whether a stream's holder is silent, and would still have its results if it were only cut off.
// Only batch work outlasts those.
func keepsResultsInSilence(l *listing, now clock.Time) bool {
	silence := l.Link.Session().Silence(now)
	return l.Link.Running() > 0 && silence > health.CutOffTime && silence < wire.ResultsTime+health.CutOffTime
}
