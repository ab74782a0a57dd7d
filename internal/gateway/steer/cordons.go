package steer

import (
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
)

// A cordoned holder is treated as one that drains, except that it may come back.

// Places is a set of hosts and zones.
type Places func(host, zone string) bool

// SetCordons moves all work off the holders at some places, and lets the others have work again.
func (s *Gateway) SetCordons(cordoned Places, now clock.Time) {
	s.view.cordoned = cordoned
	for _, l := range s.view.listed {
		s.view.cordon(l)
	}
	s.Apply(nil, now)
}

func (v *view) cordon(l *listing) {
	l.Cordon(v.cordoned != nil && v.cordoned(l.Host, l.Zone))
	if !l.Leaving {
		l.heldSince, l.relievedAt = 0, 0
	}
}

// WorkAt counts the generations that run a stage at some places, and the copies that are there.
func (s *Gateway) WorkAt(places Places) (generations, copies int) {
	running := map[*owner.Generation]bool{}
	for _, l := range s.view.listed {
		if !places(l.Host, l.Zone) {
			continue
		}
		for _, b := range l.peer.Bindings() {
			if g := b.Generation(); g.Routed() && g.Current(l.Stage) == b {
				running[g] = true
			} else {
				copies++
			}
		}
	}
	return len(running), copies
}
