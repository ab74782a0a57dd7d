package steer

import (
	"time"

	"fernhollow.example/baton/internal/roster"
)

// Whereis returns a holder's place, and the quickest recent round trip to it. All are zero if unknown.
func (s *Gateway) Whereis(name string) (roundTrip time.Duration, host, zone string) {
	l := s.view.byName[name]
	if l == nil {
		l = s.view.byName[roster.PublicName(name)]
	}
	if l == nil || l.peer.Session() == nil {
		return 0, "", ""
	}
	return l.peer.Session().Quickest(), l.Host, l.Zone
}
