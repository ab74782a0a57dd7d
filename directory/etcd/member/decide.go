package member

import (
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
	// Index is an index of the Raft log that the member has on its disk.
	Index uint64 `json:"index"`
	// Witnessed has the highest Index that each other member has shown in that cluster.
	Witnessed map[string]uint64 `json:"witnessed"`
	// Flushes are how long the disk took for the member's last two flushes.
	Flushes [2]time.Duration `json:"flushes"`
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

// decide picks a course from the standings of the members that answered, out of size in all.
// For join, it also returns the leader.
//
// A member joins whenever it can, even with a disk that looks good. That costs a copy of a few
// megabytes, and means that a disk has to be judged only when the quorum depends on it.
func decide(self standing, others []standing, size int) (course, standing) {
	present := append([]standing{self}, others...)
	slices.SortFunc(present, func(a, b standing) int { return strings.Compare(a.Name, b.Name) })
	if i := slices.IndexFunc(present, func(s standing) bool { return s.Leading && s.Voter }); i >= 0 {
		return join, present[i]
	}

	voters, most := map[uint64]int{}, 0
	for _, member := range present {
		if member.Voter {
			voters[member.Cluster]++
			most = max(most, voters[member.Cluster])
		}
	}
	quorum, absent := size/2+1, size-len(present)
	if most+absent >= quorum {
		if self.Voter && voters[self.Cluster] >= quorum {
			return resume, standing{}
		}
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

// votersToServe is the fewest voters whose quorum is a majority of all members. Since a cluster
// takes no clients with fewer, two clusters never serve at once.
func votersToServe(size int) int { return size / 2 * 2 }
