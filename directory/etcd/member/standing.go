package member

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// standing is what a member tells the others about itself. Members of two releases exchange it in an upgrade.
type standing struct {
	Name string `json:"name"`
	// Cluster is etcd's id for the cluster that the member runs in or has on its disk, or zero.
	Cluster uint64 `json:"cluster"`
	// Voter means that the member was a voter in that cluster, at this address, while it was large
	// enough to serve, and is not known to have forgotten anything since.
	Voter   bool `json:"voter"`
	Running bool `json:"running"`
	Leading bool `json:"leading"`
	// Serving means that the member takes clients and knows the leader.
	Serving bool `json:"serving"`
	// Copied means that etcd is not running and the folder is a copy, whose original may have got further.
	Copied bool `json:"copied,omitempty"`
	// Restored means that the folder is a copy from which the member has yet to serve.
	Restored bool `json:"restored,omitempty"`
	// Served means that a member has served from this folder, in any directory.
	Served bool `json:"served,omitempty"`
	// Peers is the member's list of peers, which says what the operator wants. Listed has its names, sorted.
	Peers  seats    `json:"peers"`
	Listed []string `json:"listed"`
	// Voters are the directory's real members, as this one last recorded them.
	Voters seats `json:"voters"`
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

	// Whoever asked adds these.
	address  string        // where the member answered
	delay    time.Duration // and how soon
	members  seats         // those of a confirmed leader, with its learner
	voterIDs []uint64      // and etcd's ids of those that vote

	// A member knows these only of itself.
	id     uint64   // etcd's, from the disk
	beside []string // the others that served when it last did, while etcd is not running
}

// standing returns how this member stands now.
func (m *Member) standing() standing {
	self := m.disk.standing()
	self.Served, self.Restored = m.disk.hasServed(), self.Copied
	if server := m.server.Load(); server != nil {
		self.Cluster = uint64(server.etcd.Cluster().ID())
		self.Leading = server.etcd.Leader() == server.etcd.MemberID()
		self.Serving = server.serving.Load() && !server.left.Load() && server.etcd.Leader() != 0
		self.Revival, self.Term = revivalOf(server.etcd.Term()), max(self.Term, server.screen.term.Load())
		self.Index = min(server.etcd.AppliedIndex(), server.store.stored.Load()) // etcd applies while it writes
		if delays := m.delays.Load(); delays != nil {
			self.Delays = *delays
		}
		self.Running, self.beside, self.Copied = true, nil, false
		if self.Leading {
			self.sightings = self.addSightings(server.acknowledged())
		}
	}
	return self
}

func (s standing) hasDataOf(cluster uint64) bool { return s.Voter && s.Cluster == cluster }

func (s standing) sharesDataWith(other standing) bool { return other.hasDataOf(s.Cluster) }

func (s standing) isServedBy(other standing) bool { return other.Serving && other.Cluster == s.Cluster }

func (s standing) listDiffers(other standing) bool { return !slices.Equal(s.Listed, other.Listed) }

// leavesOut reports whether the member's list of peers lacks a name.
func (s standing) leavesOut(name string) bool {
	return s.Listed != nil && !slices.Contains(s.Listed, name)
}

// seats are the peer addresses of some members, by name. A process sits in a seat only if it has both the
// name and the address, so the old machine of a member that has moved counts for nothing.
type seats map[string]string

func (g seats) names() []string { return slices.Sorted(maps.Keys(g)) }

// String has the form of the flag --peers.
func (g seats) String() string {
	list := g.names()
	for i, name := range list {
		list[i] += "=" + g[name]
	}
	return strings.Join(list, ",")
}

// hold reports whether a process sits in one of the seats.
func (g seats) hold(one standing) bool {
	address, named := g[one.Name]
	return named && (address == one.Peers[one.Name] || address == one.address)
}

// elsewhere returns the address of the seat with a process's name, if the process is not there.
func (g seats) elsewhere(one standing) string {
	if g.hold(one) {
		return ""
	}
	return g[one.Name]
}

func (g seats) without(name string) seats {
	rest := maps.Clone(g)
	delete(rest, name)
	return rest
}

func (g seats) areAmong(all seats) bool {
	return !slices.ContainsFunc(g.names(), func(name string) bool { return g[name] != all[name] })
}

// count returns how many of the seats have a process that is present and meets a condition.
func (g seats) count(present []standing, meets func(standing) bool) int {
	filled := map[string]bool{}
	for _, one := range present {
		if g.hold(one) && meets(one) {
			filled[one.Name] = true
		}
	}
	return len(filled)
}

// mostly reports whether most of the seats have such a process.
func (g seats) mostly(present []standing, meets func(standing) bool) bool {
	return g.count(present, meets) > len(g)/2
}

func (g seats) absent(present []standing) int {
	return len(g) - g.count(present, func(standing) bool { return true })
}

// mayMostly is mostly, if all that are absent meet the condition too.
func (g seats) mayMostly(present []standing, meets func(standing) bool) bool {
	return g.count(present, meets)+g.absent(present) > len(g)/2
}

// mayHaveQuorum reports whether most of the seats could have the data of one cluster.
func (g seats) mayHaveQuorum(present []standing) bool {
	return g.absent(present) > len(g)/2 ||
		slices.ContainsFunc(present, func(one standing) bool { return g.mayMostly(present, one.sharesDataWith) })
}
