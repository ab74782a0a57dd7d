package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// A member that resumes with no leader begins a revival. Its disk may be old, so the quorum that it completes may
// have forgotten entries, which an absent member still has.
//
// Such a member first raises its Raft term to the time in nanoseconds. So no term is used in both histories, and
// once the new one has an entry, Raft never elects a member with the old one. The [screen] keeps that member from
// passing for a follower. The term also tells every member of the revival. After one, the directory grants nothing
// for a lease, and then goes on with epochs above any that it can have granted.

const (
	// electionBits are the low bits of a term, which count the elections within a revival.
	electionBits = 20
	// revivalKey holds the last revival after which a quiet time has begun.
	revivalKey = "baton-revival"
)

func revivalOf(term uint64) uint64 { return term >> electionBits }

// revivalTerm returns the term in which a revival begins. Where the clock is behind, chance keeps two apart.
func revivalTerm(present []standing, now time.Time) (term uint64) {
	for _, one := range present {
		term = max(term, one.Term)
	}
	return max(uint64(max(0, now.UnixNano())), term+1<<electionBits+rand.Uint64N(16<<electionBits))
}

// settleRevival begins the quiet time if one is due, and reports whether none is due any more.
// Calls that overlap may each begin it, which does no harm.
func (s *server) settleRevival(ctx context.Context) bool {
	due := revivalOf(s.screen.term.Load())
	if s.settled.Load() >= due {
		return true
	}
	if !s.caughtUp(ctx) || s.missesRevival() {
		return false
	}
	due = revivalOf(s.etcd.Term())
	mark := strconv.FormatUint(due, 10)
	begun := s.rewrite(ctx, func(keys []*mvccpb.KeyValue, revision int64) *pb.TxnRequest {
		if slices.ContainsFunc(keys, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == revivalKey && string(kv.Value) == mark }) {
			return txn.If().Then()
		}
		return txn.If().Then(txn.Nest(quiet.Begin(keys, revision)), txn.Put(revivalKey, []byte(mark)))
	})
	if begun {
		s.settled.Store(due)
	}
	return begun
}

// missesRevival reports whether this member has yet to apply an entry of the present revival. With a lost history
// it never does, though a leader of an earlier version tells it that it has caught up.
func (s *server) missesRevival() bool {
	return revivalOf(s.etcd.Term()) < revivalOf(s.screen.term.Load())
}

// awaitLeader returns when there is one, or ctx ends. A call would otherwise wait inside Raft, and slip into a revival.
func (s *server) awaitLeader(ctx context.Context) {
	if changed := s.etcd.LeaderChangedNotify(); s.etcd.Leader() == 0 {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// wipeIfUnvouched empties a directory that rests on what may be a copy, for which no witness has come, so that
// clients start a new incarnation. It reports whether the member may go on.
func (m *Member) wipeIfUnvouched(ctx context.Context, s *server) bool {
	if s.unvouched == nil {
		return true
	}
	if others, _ := m.survey(ctx); s.unvouched.isNeededUnvouched(others) {
		if !s.rewrite(ctx, quiet.Wipe) {
			return false
		}
		m.log.Warn("no member can tell whether this data folder is an old copy, so every name must be claimed again",
			"witnesses", s.unvouched.witnesses())
	}
	s.unvouched = nil
	return true
}

// rewrite commits what follows from the present keys, and reports whether it could.
func (s *server) rewrite(ctx context.Context, change func([]*mvccpb.KeyValue, int64) *pb.TxnRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	all, err := s.keysAt(ctx, 0)
	if err == nil {
		_, err = s.commit(ctx, change(all.KVs, all.Rev))
	}
	return err == nil
}
