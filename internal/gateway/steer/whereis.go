package steer

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/roster"
)

func (s *Gateway) listingOf(name string) *listing {
	return cmp.Or(s.view.byName[name], s.view.byName[roster.PublicName(name)])
}

// Whereis returns a holder's place, and the quickest recent round trip to it. All are zero if unknown.
func (s *Gateway) Whereis(name string) (roundTrip time.Duration, host, zone string) {
	l := s.listingOf(name)
	if l == nil || l.peer.Session() == nil {
		return 0, "", ""
	}
	return l.peer.Session().Quickest(), l.Host, l.Zone
}

// RoundTripBetween is that from a holder to its source, if the holder has reported it as slow, and otherwise 0.
func (s *Gateway) RoundTripBetween(source, reader string) time.Duration {
	from, to := s.listingOf(source), s.listingOf(reader)
	if from == nil || to == nil {
		return 0
	}
	for _, far := range to.Report.FarSources {
		if far.Instance == from.Instance {
			return far.RoundTrip
		}
	}
	return 0
}
