package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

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
	if s.beginQuiet(ctx, strconv.FormatUint(due, 10)) != nil {
		return false
	}
	s.settled.Store(due)
	return true
}

// beginQuiet does so in every directory, unless it has been done for this revival.
func (s *server) beginQuiet(ctx context.Context, revival string) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	all, err := s.keysAt(ctx, 0)
	if err != nil {
		return err
	}
	var changes []txn.Op
	if !slices.ContainsFunc(all.KVs, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == revivalKey && string(kv.Value) == revival }) {
		changes = []txn.Op{txn.Nest(quiet.Begin(all.KVs, all.Rev)), txn.Put(revivalKey, []byte(revival))}
	}
	_, err = s.commit(ctx, txn.If().Then(changes...))
	return err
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
