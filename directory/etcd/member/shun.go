package member

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// A member that sleeps through a revival may have a history that the others have lost, and Raft would splice
// the two. Disks are compared only at a start. So those who were there exchange nothing with it until it has
// stopped etcd, which it does when it hears of that.

// shunned are those members, by name.
type shunned struct {
	mu    sync.Mutex
	names map[string]bool
}

func (s *shunned) all() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.names))
}

// toShun returns those that a member must keep out as it resumes: whom the others do and, with no leader, all that are absent.
func toShun(self standing, others []standing, led bool) (names []string) {
	for _, other := range others {
		if other.Cluster == self.Cluster {
			names = append(names, other.Shuns...)
		}
	}
	for _, name := range slices.Concat(self.voterNames(), self.Listed) {
		if !led && !slices.ContainsFunc(others, func(other standing) bool { return other.Name == name }) {
			names = append(names, name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == self.Name })
}

// shun adds some members, and cuts Raft off from all. etcd forgets that when it takes in a snapshot.
func (s *server) shun(names ...string) {
	s.shunned.mu.Lock()
	defer s.shunned.mu.Unlock()
	for _, name := range names {
		s.shunned.names[name] = true
	}
	for _, member := range s.etcd.Cluster().Members() {
		if s.shunned.names[member.Name] {
			s.withPeer(member.ID, rafthttp.Pausable.Pause)
		}
	}
}

// welcome ends that for a member whose etcd does not run, or is of a version that would never stop it.
func (s *server) welcome(name string) {
	s.shunned.mu.Lock()
	defer s.shunned.mu.Unlock()
	for _, member := range s.etcd.Cluster().Members() {
		if member.Name == name && s.shunned.names[name] {
			s.withPeer(member.ID, rafthttp.Pausable.Resume)
		}
	}
	delete(s.shunned.names, name)
}

// resumeSending undoes etcd's PauseSending, for all but the shunned.
func (s *server) resumeSending() {
	s.shunned.mu.Lock()
	defer s.shunned.mu.Unlock()
	for _, member := range s.etcd.Cluster().Members() {
		if !s.shunned.names[member.Name] {
			s.withPeer(member.ID, rafthttp.Pausable.Resume)
		}
	}
}

// withPeer pauses or resumes Raft's traffic with one member. etcd's CutPeer would do, but for a member
// that joined it also stops a second channel, and panics when that is stopped again, as at any end.
func (s *server) withPeer(id types.ID, change func(rafthttp.Pausable)) {
	field := reflect.ValueOf(s.etcd).Elem().FieldByName("r").FieldByName("transport")
	transport := *(*rafthttp.Transporter)(field.Addr().UnsafePointer())
	if peer, ok := transport.(*rafthttp.Transport).Get(id).(rafthttp.Pausable); ok {
		change(peer)
	}
}

// refuses reports whether a request is Raft's, from a member that is shunned. Cutting stops only the streams.
func (s *server) refuses(r *http.Request) bool {
	id, err := types.IDFromString(r.Header.Get("X-Server-From"))
	if err != nil {
		return false
	}
	sender := s.etcd.Cluster().Member(id)
	return sender != nil && slices.Contains(s.shunned.all(), sender.Name)
}

// reviewShunning acts on a survey, and returns a member for whose sake this one has to stop. Two may shun each
// other, after two revivals. The one that has a quorum then goes on, or the two histories would meet with no leader.
func (m *Member) reviewShunning(ctx context.Context, s *server, self standing, others []standing) (name string, stop bool) {
	s.shun()
	for _, other := range others {
		if !other.KnowsRevivals {
			s.welcome(other.Name)
			continue
		}
		shunned := slices.Contains(other.Shuns, self.Name)
		if !other.Running || other.Cluster != self.Cluster || !shunned && !slices.Contains(self.Shuns, other.Name) {
			continue
		}
		quorate := m.call(ctx, other.address, quorumPath, struct{}{}, &struct{}{}) == nil
		if shunned && quorate || (shunned || quorate) && !s.caughtUp(ctx) {
			return other.Name, true
		}
	}
	return "", false
}
