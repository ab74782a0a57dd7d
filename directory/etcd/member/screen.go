package member

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// screen stands between Raft and the network.
//
// Raft assumes that a leader has all that any follower has committed, so a follower answers an append below its
// commit index with that index, and compares nothing. After a revival that may be false. So the leader checks: see [follower].
type screen struct {
	*rafthttp.Transport
	rafthttp.Raft
	server *server
	log    *raft.MemoryStorage

	floor uint64        // nothing is sent in an earlier term
	term  atomic.Uint64 // the latest that is known to have a leader, or that this member began

	mu        sync.Mutex
	led       uint64 // the last term in which this member led
	followers map[uint64]*follower
}

// follower is what a leader has learned of another member's log in its term.
//
// The leader sends no entries, and confirms no read, until the member has answered. A sound member has committed
// nothing past the end of the log with which the leader was elected, and never refuses an index that it has
// accepted. A member with a lost history does one or the other, before it can acknowledge an entry of this term.
type follower struct {
	offered  uint64 // the highest index that it was sent before it answered
	answered bool
	accepted uint64 // the last index
	ahead    bool   // it has committed what the leader never sent
	astray   bool   // it has committed other entries than the leader's
}

// hear notes an answer to an append, and reports whether Raft may have it.
func (f *follower) hear(index uint64, refused bool) bool {
	switch {
	case f.ahead || !f.answered && index > f.offered:
		f.ahead = true
		return false
	case refused:
		f.astray = f.astray || index == f.accepted && index <= f.offered
	default:
		f.accepted = index
		f.astray = f.astray && index <= f.offered // or else a refusal came late
	}
	f.answered = true
	return true
}

// raftField returns a field of etcd's Raft node, which offers no hook.
func raftField[T any](etcd *etcdserver.EtcdServer, name string) *T {
	return (*T)(reflect.ValueOf(etcd).Elem().FieldByName("r").FieldByName(name).Addr().UnsafePointer())
}

// installScreen must come before etcd starts. If term is not zero, Raft goes on from that one.
func (s *server) installScreen(term uint64) {
	field := raftField[rafthttp.Transporter](s.etcd, "transport")
	transport := (*field).(*rafthttp.Transport)
	s.screen = &screen{Transport: transport, Raft: s.etcd, server: s, log: *raftField[*raft.MemoryStorage](s.etcd, "raftStorage"), floor: term}
	s.screen.term.Store(term)
	transport.RemoveAllPeers() // each keeps the receiver that it was started with
	useOwnDialer(transport)
	transport.Raft, *field = s.screen, s.screen
	self := uint64(s.etcd.MemberID())
	if term != 0 {
		// Raft takes on the term of any message, and stores it before it sends one. This one does nothing else.
		_ = s.etcd.Process(context.Background(), &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &self, To: &self, Term: &term})
	}
	for _, member := range s.etcd.Cluster().Members() {
		if member.ID != s.etcd.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
}

// Send is Raft's way out.
func (s *screen) Send(messages []*raftpb.Message) {
	passed := make([]*raftpb.Message, 0, len(messages))
	for _, m := range messages {
		if m = s.outgoing(m); m != nil {
			passed = append(passed, m)
		}
	}
	s.Transport.Send(passed)
}

func (s *screen) outgoing(m *raftpb.Message) *raftpb.Message {
	if m.GetTerm() != 0 && m.GetTerm() < s.floor {
		return nil // an answer to what came before the screen stood
	}
	s.noteTerm(m)
	switch m.GetType() {
	case raftpb.MsgApp:
		if !s.offer(m, m.GetIndex()) {
			return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit}
		}
	case raftpb.MsgReadIndexResp:
		if !s.offer(m, 0) {
			return nil
		}
	default:
	}
	return m
}

// SendSnapshot is the way out for a whole database.
func (s *screen) SendSnapshot(m *snap.Message) {
	s.offer(m.Message, m.GetSnapshot().GetMetadata().GetIndex())
	s.Transport.SendSnapshot(m)
}

// offer notes an index that a leader's message names, and reports whether its receiver has answered in that term.
func (s *screen) offer(m *raftpb.Message, index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.GetTerm() < s.led {
		return false
	} else if m.GetTerm() > s.led {
		s.led, s.followers = m.GetTerm(), map[uint64]*follower{}
	}
	f := s.followers[m.GetTo()]
	if f == nil {
		f = &follower{}
		s.followers[m.GetTo()] = f
	}
	if !f.answered {
		f.offered = max(f.offered, index)
	}
	return f.answered
}

var errMissedRevival = errors.New("the others have resumed without it, and its data is about to be replaced")

// Process is Raft's way in.
func (s *screen) Process(ctx context.Context, m *raftpb.Message) error {
	s.noteTerm(m)
	if m.GetType() == raftpb.MsgAppResp && !s.hear(m) {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeatResp && s.isStray(m.GetFrom()) {
		m.Context = nil // which would confirm a read, and so show a quorum that can commit nothing
	}
	if m.GetType() == raftpb.MsgSnap && s.server.serving.Load() && revivalOf(m.GetTerm()) > revivalOf(s.server.etcd.Term()) {
		s.server.outdated.Store(true) // its watchers may have seen revisions that now mean something else
		return errMissedRevival
	}
	return s.Raft.Process(ctx, m)
}

func (s *screen) hear(m *raftpb.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.followers[m.GetFrom()]
	// An answer with no index only tells the term.
	return f == nil || m.GetTerm() != s.led || m.GetIndex() == 0 || f.hear(m.GetIndex(), m.GetReject())
}

func (s *screen) noteTerm(m *raftpb.Message) {
	if kind := m.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgReadIndexResp {
		for known := s.term.Load(); known < m.GetTerm() && !s.term.CompareAndSwap(known, m.GetTerm()); {
			known = s.term.Load()
		}
	}
}

func (s *screen) termAt(index uint64) uint64 {
	term, _ := s.log.Term(index) // zero, for one that has been dropped
	return term
}

// RemovePeer follows each removal of a member.
func (s *screen) RemovePeer(id types.ID) {
	s.Transport.RemovePeer(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.followers, uint64(id))
}

// isStray reports whether this member leads, and lacks the history of another.
func (s *screen) isStray(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.followers[id]
	return f != nil && s.led == s.term.Load() && (f.ahead || f.astray)
}

func (s *screen) strays() (names []string) {
	for _, member := range s.server.etcd.Cluster().Members() {
		if s.isStray(uint64(member.ID)) {
			names = append(names, member.Name)
		}
	}
	return names
}

// removeStrays has a leader take the seats of those, who then join again. That needs a quorum without them,
// so their history is not erased until another has replaced it.
func (m *Member) removeStrays(ctx context.Context, s *server) {
	for _, name := range s.screen.strays() {
		if s.caughtUp(ctx) && slices.Contains(s.screen.strays(), name) && s.remove(ctx, name) == nil {
			m.log.Warn("removed a member whose data has a history that the directory has lost", "name", name)
		}
	}
}
