package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// tendUnrouted is for a gateway that has become a new instance, as after a pause. It tries to route the old one's
// generations at every look, since a round would take up to owner.RoundTime to come to each.
func (s *Gateway) tendUnrouted(now clock.Time) {
	if !s.links.Leased(now) {
		return
	}
	s.unrouted = slices.DeleteFunc(s.unrouted, func(g *owner.Generation) bool { return g.Routed() || g.Ended() })
	for _, g := range s.unrouted {
		s.noteChange(g)
	}
}
