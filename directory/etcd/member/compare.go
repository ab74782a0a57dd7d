package member

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft answers an append below its commit index with that index, and compares nothing. A leader of an earlier
// version believes it. So a follower acknowledges only what it has compared, and finds a lost history by itself.

// offer is the last part of its log that a leader has shown this member.
type offer struct {
	term uint64
	// start and startTerm are those of the entry that the others follow.
	start, startTerm uint64
	entries          []*raftpb.Entry
	astray           bool // this member has committed other entries than that leader's
}

// note keeps an append or a snapshot, unless it is from an earlier leader.
func (o *offer) note(m *raftpb.Message) {
	if m.GetTerm() < o.term {
		return
	}
	*o = offer{m.GetTerm(), m.GetIndex(), m.GetLogTerm(), m.GetEntries(), o.astray && m.GetTerm() == o.term}
	if sent := m.GetSnapshot().GetMetadata(); m.GetType() == raftpb.MsgSnap {
		o.start, o.startTerm = sent.GetIndex(), sent.GetTerm()
	}
}

// acknowledge returns how much of an index that Raft has accepted in a term the leader may be told of, or zero.
// termAt gives the terms of this member's log, and zero for an entry that it has dropped.
func (o *offer) acknowledge(term, index uint64, termAt func(uint64) uint64) uint64 {
	last := termAt(index)
	if last == term {
		return index // the entry is this leader's own
	}
	if term != o.term || index < o.start || o.astray {
		return 0 // the answer to a later offer will do
	}
	index = min(index, o.start+uint64(len(o.entries)))
	theirs := o.startTerm
	if index > o.start {
		theirs = o.entries[index-o.start-1].GetTerm()
	}
	// An entry that has been dropped passes if it is no later than the last. Only the leader's own commit anything.
	if ours := termAt(index); ours != 0 && ours != theirs || last != 0 && last < theirs {
		o.astray = true
		return 0
	}
	return index
}

// compared returns an acknowledgement that names only what this member shares with its leader, or nil.
func (s *screen) compared(m *raftpb.Message) *raftpb.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch index := s.offered.acknowledge(m.GetTerm(), m.GetIndex(), s.termAt); index {
	case m.GetIndex():
		return m
	case 0:
		return nil
	default:
		return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: &index}
	}
}

func (s *screen) termAt(index uint64) uint64 {
	term, _ := s.log.Term(index) // zero, for one that has been dropped
	return term
}

// isAstray reports whether the latest leader lacks this member's history.
func (s *screen) isAstray() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.offered.astray && s.offered.term == s.term.Load()
}

// isSuperseded reports whether a leader that lacks this member's history has committed its own, which it must before
// it can confirm that it leads. It had no acknowledgement from here, so this history will never be elected again.
func (m *Member) isSuperseded(ctx context.Context, s *server, self standing, others []standing) bool {
	if !self.Astray {
		return false
	}
	leaders := slices.DeleteFunc(slices.Clone(others), func(other standing) bool { return other.Cluster != self.Cluster })
	m.confirmLeaders(ctx, leaders)
	return slices.ContainsFunc(leaders, func(other standing) bool { return other.Leading }) && s.screen.isAstray()
}
