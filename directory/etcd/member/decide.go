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
	Leading bool `json:"leading"`
	// Serving means that the member takes clients and knows the leader.
	Serving bool `json:"serving"`
	// Listed has the names in the member's list of peers, sorted. Earlier versions send none.
	Listed []string `json:"listed"`
	// Voters has the peer address of each voter, as the member last saw them. They are the directory's
	// real members. The lists only say what the operator wants, and differ while they are being changed.
	Voters map[string]string `json:"voters"`
	// Index is an index of the Raft log that the member has on its disk.
	Index uint64 `json:"index"`
	// Witnessed has the highest Index that each other member has shown in that cluster.
	Witnessed map[string]uint64 `json:"witnessed"`
	// Flushes are how long the disk took for the member's last two flushes.
	Flushes [2]time.Duration `json:"flushes"`

	address string // where it answered
}

// course is what a member should do.
type course int

const (
	// wait for more members, since an absent one may have writes that nobody present has.
	wait course = iota
	// resume from the member's own disk, because the others cannot go on without it.
	resume
	// join a leader's cluster with an empty disk and a new id, and vote only once caught up.
	join
	// found a new cluster, and so a new incarnation, because the old one can never have a quorum.
	found
)

// decide picks a course from the standings of the members that answered. For join, it also returns the leader.
//
// A member joins whenever it can, even with a disk that looks good. That costs a copy of a few
// megabytes, and means that a disk has to be judged only when the quorum depends on it.
func decide(self standing, others []standing) (course, standing) {
	present := append([]standing{self}, others...)
	slices.SortFunc(present, func(a, b standing) int { return strings.Compare(a.Name, b.Name) })
	if i := slices.IndexFunc(present, func(s standing) bool { return s.Leading && s.Voter }); i >= 0 {
		return join, present[i]
	}
	if self.Voter && (hasQuorum(self.Cluster, self.Listed, present) || hasQuorum(self.Cluster, self.voterNames(), present)) {
		return resume, standing{}
	}
	remembersOne := func(s standing) bool { return mayHaveQuorum(s.voterNames(), present) }
	if mayHaveQuorum(self.Listed, present) || slices.ContainsFunc(present, remembersOne) {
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

// forgot reports whether another member has seen more of this one's log than its disk now has.
func forgot(self standing, others []standing) bool {
	return self.Voter && slices.ContainsFunc(others, func(other standing) bool {
		return other.Cluster == self.Cluster && other.Witnessed[self.Name] > self.Index
	})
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
