package placement

import (
	"cmp"
	"maps"
	"slices"
)

// This file makes replicas of stages that fail together, so that a loss hits few streams. Names say little
// of that, since a stage takes the first that is free. So where a machine, or else a zone, has every
// stage, they trade seats until they are in one replica. Stage 0 stays, and gives the replica its number.

// seat is a stage of one replica, or the name of one.
type seat struct{ stage, number int }

func nameOf(h *Holder) seat { return seat{h.Stage, h.Replica} }

// seating pairs names with seats. Those that it does not list have the same number. It outlasts
// the holders, so that one that comes or goes does not unseat the rest.
type seating struct{ seats, names map[seat]seat }

func lookUp(pairs map[seat]seat, key seat) seat {
	if value, found := pairs[key]; found {
		return value
	}
	return key
}

func (s *seating) replicaOf(h *Holder) int { return lookUp(s.seats, nameOf(h)).number }

// move seats a holder in a replica. The name that sat there gets its old seat.
func (s *seating) move(h *Holder, replica int) {
	name, to := nameOf(h), seat{h.Stage, replica}
	other, from := lookUp(s.names, to), lookUp(s.seats, name)
	s.seats[name], s.names[to] = to, name
	s.seats[other], s.names[from] = from, other
}

// site is what the stages of a replica have in common.
type site struct {
	place  string
	number int
}

// regroup tries machines and then zones. In each, stages of one number come first, so that most gateways agree.
func (f *Fleet) regroup(holders []*Holder) {
	loose := map[seat]*Holder{}
	for _, h := range holders {
		if !h.Leaving {
			loose[nameOf(h)] = h // a successor is listed later
		}
	}
	if f.machines {
		f.seating.gather(loose, f.spec.Stages, func(h *Holder) site { return site{h.Host, h.Replica} })
		f.seating.gather(loose, f.spec.Stages, f.machineSite)
	}
	if f.zones {
		f.seating.gather(loose, f.spec.Stages, func(h *Holder) site { return site{h.Zone, h.Replica} })
		f.seating.gather(loose, f.spec.Stages, func(h *Holder) site { return site{place: h.Zone} })
	}
	if f.Divided { // the other stages of a number may be in other cells
		f.seating.gather(loose, f.spec.Stages, func(*Holder) site { return site{} })
	}
}

// machineSite keeps the stages apart on a machine with fewer cores than that. A prompt would have its stages
// compute in turn there, and hold up the machine's streams for longer.
func (f *Fleet) machineSite(h *Holder) site {
	if h.Report.Cores < f.spec.Stages {
		return site{h.Host, h.Stage}
	}
	return site{place: h.Host}
}

// gather makes as many replicas as it can that are each at one site, and takes their holders out of loose.
func (s *seating) gather(loose map[seat]*Holder, stages int, siteOf func(*Holder) site) {
	// seated returns the holder of a stage that is already with a first one, and at its site.
	seated := func(first *Holder, stage int) *Holder {
		if h := loose[lookUp(s.names, seat{stage, first.Replica})]; h != nil && siteOf(h) == siteOf(first) {
			return h
		}
		return nil
	}
	members := make([]*Holder, stages)
	take := func(first *Holder, find func(first *Holder, stage int) *Holder) {
		for stage := range members {
			if members[stage] = find(first, stage); members[stage] == nil {
				return
			}
		}
		for _, h := range members {
			if s.replicaOf(h) != first.Replica {
				s.move(h, first.Replica)
			}
			delete(loose, nameOf(h))
		}
	}
	for _, h := range loose {
		if h.Stage == 0 {
			take(h, seated)
		}
	}

	rest := slices.SortedFunc(maps.Values(loose), func(a, b *Holder) int { return cmp.Or(a.Stage-b.Stage, a.Replica-b.Replica) })
	bySite := map[site][]*Holder{}
	for _, h := range rest {
		bySite[siteOf(h)] = append(bySite[siteOf(h)], h)
	}
	nearby := func(first *Holder, stage int) *Holder {
		for _, h := range bySite[siteOf(first)] {
			if h.Stage == stage && loose[nameOf(h)] != nil {
				return cmp.Or(seated(first, stage), h)
			}
		}
		return nil
	}
	for _, h := range rest {
		if h.Stage == 0 {
			take(h, nearby)
		}
	}
}
