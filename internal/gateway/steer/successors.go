package steer

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// maxSuccessors is how many gateways one that leaves dials.
const maxSuccessors = 8

// DialSuccessors dials some other gateways of this version that are not draining. One whose session is greeted still runs.
func (s *Gateway) DialSuccessors(now clock.Time) (sessions []*link.Session) {
	for cell := range s.scope.Count() {
		for _, p := range s.scope.Gateways(cell) {
			if p != s.scope.self && !p.Info.Draining && len(sessions) < maxSuccessors {
				sessions = append(sessions, s.links.Dial(link.PeerOf(p.Record), false, now))
			}
		}
	}
	return sessions
}
