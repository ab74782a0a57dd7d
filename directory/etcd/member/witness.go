package member

import (
	"maps"
	"slices"
)

// position is a place in the Raft log. An index alone means nothing, since a revival may use it again.
type position struct{ revival, index uint64 }

func (p position) isPast(other position) bool {
	return p.revival > other.revival || p.revival == other.revival && p.index > other.index
}

func (s standing) position() position { return position{s.Revival, s.Index} }

// sightings have the furthest position that each other member has shown in a cluster. The maps are never changed.
type sightings struct {
	Witnessed   map[string]uint64 `json:"witnessed"`              // the indexes
	WitnessedIn map[string]uint64 `json:"witnessed_in,omitempty"` // their revivals
}

func (s sightings) sightingOf(name string) position {
	return position{s.WitnessedIn[name], s.Witnessed[name]}
}

// addSightings returns a copy with the positions that are further.
func (s sightings) addSightings(shown map[string]position) sightings {
	all := s.sightingsUpTo(position{revival: ^uint64(0)})
	for name, at := range shown {
		if at.isPast(all.sightingOf(name)) {
			all.Witnessed[name], all.WitnessedIn[name] = at.index, at.revival
		}
	}
	return all
}

// sightingsUpTo returns a copy without the positions past a limit.
func (s sightings) sightingsUpTo(limit position) sightings {
	kept := sightings{map[string]uint64{}, map[string]uint64{}}
	for name := range s.Witnessed {
		if at := s.sightingOf(name); !at.isPast(limit) {
			kept.Witnessed[name], kept.WitnessedIn[name] = at.index, at.revival
		}
	}
	return kept
}

// forgot reports whether another member has seen more of this one's log than its disk now has.
// Backups that were taken in turn all have, so one copy's word counts nothing against another.
func forgot(self standing, others []standing) bool {
	return self.Voter && slices.ContainsFunc(others, func(other standing) bool {
		return other.Cluster == self.Cluster && (!self.Restored || !other.Restored) && other.sightingOf(self.Name).isPast(self.position())
	})
}

// witnesses returns the voters that served when the member's disk ends, and so would have seen it get further.
func (s standing) witnesses() seats {
	witnesses := s.Voters.without(s.Name)
	maps.DeleteFunc(witnesses, func(name, _ string) bool { return !slices.Contains(s.beside, name) })
	return witnesses
}

// isVouchedFor reports whether a witness is present with its data. If all of them have lost their own
// disks, this one is taken to be good, since only a minority may be bad.
func (s standing) isVouchedFor(others []standing) bool {
	witnesses := s.witnesses()
	return witnesses.count(others, s.sharesDataWith) > 0 || witnesses.absent(others) == 0
}
