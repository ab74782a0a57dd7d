package steer

import (
	"slices"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file routes a generation as soon as the holders of its state have answered. The gateway has yet to hear from
// them if they are in another cell, or if it has just woken from a pause as a new instance.

// awaitsHolders reports whether such a holder has yet to answer. Any other route would have to be given up again.
func (s *Gateway) awaitsHolders(g *owner.Generation, now clock.Time) bool {
	for stage := range s.config.Spec.Stages {
		h, _ := s.earlierHolders(g.Earlier(), stage)
		if h == nil || h.HeardAt > 0 || h.GivenUp() {
			continue
		}
		if min(now-listingOf(peerOf(h)).listedAt, s.links.LeasedFor(now)) < FirstAnswerTime {
			return true
		}
	}
	return false
}

// tendUnrouted tries them at every look. A round would take up to owner.RoundTime to come to each.
func (s *Gateway) tendUnrouted() {
	s.unrouted = slices.DeleteFunc(s.unrouted, func(g *owner.Generation) bool { return g.Routed() || g.Ended() })
	for _, g := range s.unrouted {
		s.noteChange(g)
	}
}
