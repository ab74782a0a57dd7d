package steer

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file fills the juries of a small cell. A stage seats only gateways that it has met. With no directory, the
// loss of half of its cell's gateways would end its lease, while the others went on and ran its last steps again.

// outsideJurors returns as many gateways of the next cells as this one's lacks of a full jury.
func (s *Gateway) outsideJurors() (jurors []link.Peer) {
	c := &s.scope
	lacking := jury.MaxJurors - len(c.Gateways(c.home()))
	for distance := 1; distance < c.Count() && len(jurors) < lacking; distance++ {
		for _, p := range c.Gateways((c.home() + distance) % c.Count()) {
			if len(jurors) < lacking && !p.Info.Draining {
				jurors = append(jurors, link.PeerOf(p.Record))
			}
		}
	}
	return jurors
}

func (s *Gateway) introduceJurors(holders []*listing, now clock.Time) {
	if s.scope.Provisional(now) { // the cell may yet get more gateways, and an outsider would keep its seat
		return
	}
	jurors := s.outsideJurors()
	for _, l := range holders {
		if l.GivenUp() {
			continue
		}
		for _, juror := range jurors {
			if !slices.Contains(l.jurors, juror) {
				s.Advise(&l.peer, &wire.Warm{Peer: juror}, now)
			}
		}
		l.jurors = jurors
	}
}
