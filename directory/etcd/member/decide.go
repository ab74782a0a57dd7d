package member

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// slowFlush is the flush time from which a leader holds up every renewal noticeably. Raft deposes
// a leader only if its flushes take a whole election timeout.
const slowFlush = 80 * time.Millisecond

// standing is what a member tells the others about itself.
type standing struct {
	Name string `json:"name"`
	// Cluster is etcd's id for the cluster that the member runs in or has on its disk, or zero.
	Cluster uint64 `json:"cluster"`
	// Voter means that the member was a voter in that cluster while it was large enough to serve,
	// and is not known to have forgotten anything since.
	Voter   bool `json:"voter"`
	Running bool `json:"running"`
	Leading bool `json:"leading"`
	// Serving means that the member takes clients and knows the leader.
	Serving bool `json:"serving"`
	// Listed has the names in the member's list of peers, sorted. Earlier versions send none.
	Listed []string `json:"listed"`
	// Peers has their addresses.
	Peers map[string]string `json:"peers"`
	// Voters has the peer address of each voter, as the member last saw them. They are the directory's
	// real members. The lists only say what the operator wants, and differ while they are being changed.
	Voters map[string]string `json:"voters"`
	// Seated has the addresses in the list with which the member last joined or served.
	Seated map[string]string `json:"seated,omitempty"`
	// Index is an index of the Raft log that the member has on its disk.
	Index uint64 `json:"index"`
	// Revival is that in which the entry at Index was written, and Term the member's latest in Raft.
	Revival uint64 `json:"revival,omitempty"`
	Term    uint64 `json:"term,omitempty"`
	sightings
	// Flushes are how long the disk took for the member's last two flushes.
	Flushes [2]time.Duration `json:"flushes"`

	// Delays are how long each other member took to answer its last survey.
	Delays map[string]time.Duration `json:"delays"`
	// Strays are the members in which a leader has found a history that it lacks.
	Strays []string `json:"strays,omitempty"`
	// Astray means that the member has found that out by itself.
	Astray bool `json:"astray,omitempty"`

	address string        // where it answered
	delay   time.Duration // and how soon
	seats   []uint64      // the ids of a leader's voters, once a quorum has confirmed that it leads

	// A member knows these only of itself.
	id        uint64   // etcd's, from the disk
	movedFrom string   // the address at which the disk was written, if that was another
	beside    []string // the others that served when it last did, if its disk says so and etcd is not running
	unsure    bool     // the disk is a copy, or has lost its notes, so it does not say who could have seen it get further
	original  bool     // the disk is known to be no copy, though it may be a snapshot
}

// course is what a member should do.
type course int

const (
	// wait for more members, since an absent one may have writes that nobody present has.
	wait course = iota
	// resume from the member's own disk, with its id and its vote.
	resume
	// join a leader's cluster with an empty disk and a new id, and vote only once caught up.
	join
	// found a new cluster, and so a new incarnation, because the old one can never have a quorum.
	found
	// risk resuming, after a wait for a witness: the quorum needs this member's disk, and nobody
	// present could tell if that were old.
	risk
	// expect the members that run to elect a leader, who can judge this member's disk.
	expect
)

// decide picks a course from the standings of the members that answered, of whom only confirmed leaders
// say that they lead. It also returns the leader that the course follows, if there is one.
//
// A member keeps its disk unless a working cluster has no place for it, or its own can never work again.
func decide(self standing, others []standing) (course, standing) {
	present := append([]standing{self}, others...)
	slices.SortFunc(present, func(a, b standing) int { return strings.Compare(a.Name, b.Name) })
	if leader, ok := chooseLeader(self, present); ok {
		if self.Voter && leader.Cluster == self.Cluster && slices.Contains(leader.seats, self.id) {
			return resume, leader
		}
		return join, leader
	}
	// Lists and memories of the voters may each be out of date. Resuming in vain costs nothing.
	completes := func(s standing) bool { return hasQuorum(self.Cluster, s.voterNames(), present) }
	if self.Voter && (hasQuorum(self.Cluster, self.Listed, present) || slices.ContainsFunc(present, completes)) {
		running := func(s standing) bool { return s.Running && s.Voter && s.Cluster == self.Cluster }
		if !self.Running && count(self.voterNames(), others, running) > len(self.Voters)/2 {
			return expect, standing{}
		}
		return self.withNoLeader(others), standing{}
	}
	all := slices.Clone(present)
	present = slices.DeleteFunc(present, func(s standing) bool { return s.isDisownedBy(all) })
	knowsOfOne := func(s standing) bool { return s.Serving || mayHaveQuorum(s.voterNames(), present) }
	if self.isDisownedBy(all) || mayHaveQuorum(self.Listed, present) || slices.ContainsFunc(present, knowsOfOne) {
		return wait, standing{}
	}

	// Majorities of different lists need not overlap, so only members with one list found a directory.
	present = slices.DeleteFunc(present, func(s standing) bool { return !slices.Contains(self.Listed, s.Name) })
	if slices.ContainsFunc(present, self.listDiffers) {
		return wait, standing{}
	}
	if i := slices.IndexFunc(present, func(s standing) bool { return s.Leading }); i >= 0 {
		return join, present[i]
	}
	if present[0].Name == self.Name {
		return found, standing{}
	}
	return wait, standing{}
}

// withNoLeader returns the course of a member that completes a quorum.
func (s standing) withNoLeader(others []standing) course {
	if s.isVouchedFor(others) {
		return resume
	}
	return risk
}

// chooseLeader returns the leader of the member's own cluster, or else that of the largest.
// A member does not leave a larger cluster that is about to elect one.
func chooseLeader(self standing, present []standing) (leader standing, ok bool) {
	for _, one := range present {
		switch {
		case !one.Leading || !one.Voter:
		case self.Voter && one.Cluster == self.Cluster:
			return one, true
		case self.Voter && len(one.Voters) < len(self.Voters) && hasQuorum(self.Cluster, self.voterNames(), present):
		case !ok || len(one.Voters) > len(leader.Voters):
			leader, ok = one, true
		}
	}
	return leader, ok
}

// isVouchedFor reports whether some member is present that would know if this one's disk were old,
// since it was serving at the time when the disk ends. If all of those have lost their own disks,
// this one is taken to be good, since only a minority may be bad. A disk that is unsure needs them all.
func (s standing) isVouchedFor(others []standing) bool {
	witnesses := s.witnesses()
	return !s.unsure && count(witnesses, others, func(o standing) bool { return o.Voter && o.Cluster == s.Cluster }) > 0 ||
		count(witnesses, others, func(standing) bool { return true }) == len(witnesses)
}

// witnesses returns the voters that may have seen the member get further than its disk.
func (s standing) witnesses() []string {
	return slices.DeleteFunc(s.voterNames(), func(name string) bool {
		return name == s.Name || !s.unsure && !slices.Contains(s.beside, name)
	})
}

// isNeededUnvouched reports whether a quorum rests on this member's disk, which may be old.
func (s standing) isNeededUnvouched(others []standing) bool {
	return !s.isVouchedFor(others) && !hasQuorum(s.Cluster, s.voterNames(), others)
}

// takesForStray reports whether this member leads, and lacks the history of another.
func (s standing) takesForStray(other standing) bool {
	return s.Leading && other.Cluster == s.Cluster && (other.Astray || slices.Contains(s.Strays, other.Name))
}

// blocksFounding reports whether this member is a stray or the leader of one, and too few others have data ever to
// remove that. Either may run an earlier version, which would keep its data.
func (s standing) blocksFounding(others []standing) bool {
	all := append([]standing{s}, others...)
	return slices.ContainsFunc(all, func(leader standing) bool {
		present := slices.Clone(all)
		for i, one := range present {
			present[i].Voter = one.Voter && !leader.takesForStray(one)
		}
		involved := leader.takesForStray(s) || leader.Name == s.Name && slices.ContainsFunc(others, s.takesForStray)
		return involved && !mayHaveQuorum(leader.voterNames(), present)
	})
}

// forEarlierVersion returns what a member of one is told. It erases its disk as soon as another says that it leads,
// and a leader with a stray may need that disk for its quorum.
func (s standing) forEarlierVersion(others []standing) standing {
	if s.Revival < revivalOf(s.Term) || slices.ContainsFunc(others, s.takesForStray) {
		s.Leading = false // until an entry of this revival is committed, a stray may have yet to show
	}
	return s
}

// feignsQuorum reports whether this member, which has been removed, is all that makes a quorum seem possible.
// All must be present. An absent one may serve with fewer voters, and empty members would found a second directory.
func (s standing) feignsQuorum(others []standing) bool {
	present := append([]standing{s}, others...)
	missesSome := func(one standing) bool {
		known := slices.Compact(slices.Sorted(slices.Values(slices.Concat(one.Listed, one.voterNames()))))
		return count(known, present, func(standing) bool { return true }) < len(known)
	}
	lacksQuorum := func(one standing) bool { return len(one.Voters) > 0 && !hasQuorum(s.Cluster, one.voterNames(), others) }
	return s.Voter && !slices.ContainsFunc(present, missesSome) && slices.ContainsFunc(present, lacksQuorum)
}

func (s standing) isServedNearBy(other standing) bool {
	return other.Serving && other.Cluster == s.Cluster && other.delay < farTime
}

// shouldHaveCaughtUp reports whether a member reaches its leader, and its disk flushes quickly.
func (s standing) shouldHaveCaughtUp(others []standing, flush time.Duration) bool {
	return flush < slowFlush && slices.ContainsFunc(others, func(other standing) bool { return other.Leading && s.isServedNearBy(other) })
}

// outranks reports whether a member leads another directory, to which a member at an address
// should go over. Two can arise while the lists of peers differ, and the smaller one must end.
func (s standing) outranks(self standing, address string) bool {
	wanted := s.Peers[self.Name] == address || s.Voters[self.Name] == address
	return s.Leading && s.Voter && s.Cluster != self.Cluster && len(s.Voters) > len(self.Voters) && wanted
}

// hasQuorum reports whether most of a group are present with a cluster's data.
func hasQuorum(cluster uint64, group []string, present []standing) bool {
	return count(group, present, func(s standing) bool { return s.Voter && s.Cluster == cluster }) > len(group)/2
}

// mayHaveQuorum reports whether most of a group could have one cluster's data, with those that are absent.
func mayHaveQuorum(group []string, present []standing) bool {
	most := 0
	for _, one := range present {
		most = max(most, count(group, present, func(s standing) bool { return s.Voter && s.Cluster == one.Cluster }))
	}
	absent := len(group) - count(group, present, func(standing) bool { return true })
	return most+absent > len(group)/2
}

// count returns how many of a group are present and meet a condition.
func count(group []string, present []standing, meets func(standing) bool) (n int) {
	for _, one := range present {
		if slices.Contains(group, one.Name) && meets(one) {
			n++
		}
	}
	return n
}

func (s standing) voterNames() []string { return slices.Sorted(maps.Keys(s.Voters)) }

func (s standing) listDiffers(other standing) bool {
	return other.Listed != nil && !slices.Equal(s.Listed, other.Listed)
}

// leavesOut reports whether the member's list of peers lacks a name.
func (s standing) leavesOut(name string) bool {
	return s.Listed != nil && !slices.Contains(s.Listed, name)
}

// mayRetire reports whether a voter that is gone, or about to go, should lose its place: another
// voter's list leaves it out, and the rest are a quorum without it.
func mayRetire(name string, self standing, others []standing) bool {
	present := append([]standing{self}, others...)
	rest := slices.DeleteFunc(self.voterNames(), func(voter string) bool { return voter == name })
	serving := func(s standing) bool { return s.Serving && s.Cluster == self.Cluster }
	unwanted := count(rest, present, func(s standing) bool { return serving(s) && s.leavesOut(name) }) > 0
	return unwanted && count(rest, present, serving) > len(rest)/2
}

// successor returns a member with a much faster disk, if this one leads with a slow one.
func successor(self standing, others []standing) (name string, ok bool) {
	own := slices.Min(self.Flushes[:])
	if !self.Leading || own < slowFlush {
		return "", false
	}
	for _, other := range others {
		measured := slices.Min(other.Flushes[:]) > 0
		if other.Voter && other.Cluster == self.Cluster && measured && slices.Max(other.Flushes[:]) < own/4 {
			return other.Name, true
		}
	}
	return "", false
}

// votersToServe is the fewest voters whose quorum is a majority of all members. Since a new cluster
// takes no clients with fewer, two clusters never serve at once.
func votersToServe(size int) int { return size / 2 * 2 }
