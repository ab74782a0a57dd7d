package member

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft counts votes by the changes of members that it knows to be committed, and etcd stores that knowledge only
// with the next entry. Members that crashed before then would wait for a quorum of the earlier voters.

// logStore stands between Raft and its log on the disk, and flushes the commit of a change at once.
type logStore struct {
	storage.Storage
	change uint64        // no later entry changes the members
	stored atomic.Uint64 // the disk has the log this far, and the commit of each change in it
}

// installLogStore must come before etcd starts.
func (s *server) installLogStore() {
	field, log := raftField[storage.Storage](s.etcd, "storage"), *raftField[*raft.MemoryStorage](s.etcd, "raftStorage")
	state, _, _ := log.InitialState() // a log in memory cannot fail
	s.store = &logStore{Storage: *field}
	s.store.change, _ = log.LastIndex()
	s.store.stored.Store(state.GetCommit())
	*field = s.store
}

// Save is called by Raft's one goroutine.
func (l *logStore) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.change = max(l.change, entry.GetIndex())
		}
	}
	stored := l.stored.Load()
	if err := l.Storage.Save(state, entries); err != nil || state.GetCommit() <= stored {
		return err
	}
	if stored < l.change && len(entries) == 0 { // entries bring a flush of their own
		if err := l.Sync(); err != nil {
			return err
		}
	}
	l.stored.Store(state.GetCommit())
	return nil
}

// announceTime is the longest that a member waits for the running voters to store that it has come or gone.
const announceTime = 5 * time.Second

// promotion is the wait of a member that has joined, until the others would count its vote after a crash.
type promotion struct {
	due   bool
	index uint64 // one that is no earlier than the promotion, once this member has applied that
	since time.Time
}

// isStored reports whether the running voters have stored the promotion and the address, or have had their time for that.
// This member comes first in present.
func (p *promotion) isStored(committed uint64, present []standing) bool {
	if p.due && p.index == 0 {
		p.index, p.since = committed, time.Now()
	}
	self := present[0]
	lacks := func(one standing) bool {
		stored := one.Index >= p.index && one.Voters.hold(self)
		return one.Running && self.sharesDataWith(one) && !stored
	}
	p.due = p.due && time.Since(p.since) < announceTime && slices.ContainsFunc(present, lacks)
	return !p.due
}
