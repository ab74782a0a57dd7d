package member

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"fernhollow.example/baton/directory/etcd/internal/quiet"
)

// A quorum that comes back with a member's disk may have forgotten grants, and no member may be left that
// knows. So after each such revival the directory grants nothing for a lease, which the clients that can
// tell need to say so, and then goes on with epochs above any that it can have granted.

// announceRevival tells the members that run that this one is about to complete their quorum. They would
// otherwise take claims from the moment of its first vote.
func (m *Member) announceRevival(ctx context.Context, others []standing, shun []string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, other := range others {
		if other.KnowsRevivals && other.Running {
			err = errors.Join(err, m.call(ctx, other.address, revivalPath, shun, &struct{}{}))
		}
	}
	return err
}

func (s *server) noteRevival(ctx context.Context, shun []string) (struct{}, error) {
	s.revivals.Add(1)
	if len(shun) > 0 && !s.caughtUp(ctx) { // or else it has a leader, whom only the caller cannot reach
		s.shun(shun...)
	}
	return struct{}{}, nil
}

// settleRevivals begins the quiet time if one is due, and reports whether none is due any more.
// Calls that overlap may each begin it, which does no harm.
func (s *server) settleRevivals(ctx context.Context) bool {
	due := s.revivals.Load()
	if s.settled.Load() == due {
		return true
	}
	if !s.caughtUp(ctx) {
		return false
	}
	begun := s.rewrite(ctx, quiet.Begin)
	if begun {
		s.settled.Store(due)
	}
	return begun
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

// past is what a stopped member's disk holds as settled.
type past struct {
	Term   uint64 `json:"term"`
	Commit uint64 `json:"commit"`
	Seal   seal   `json:"seal"` // the last, or zero
}

// hasDiverged reports whether this member's disk has a history that a leader's directory has forgotten.
// Raft cannot repair that: the leader would stop sending, or be deposed by what was forgotten.
func (m *Member) hasDiverged(ctx context.Context, leader standing) (diverged bool, err error) {
	if leader.KnowsRevivals {
		err = m.call(ctx, leader.address, divergedPath, m.disk.standing().past, &diverged)
	}
	return diverged, err
}

// contradicts reports whether another member's past is no part of this one's.
func (s *server) contradicts(ctx context.Context, other past) (bool, error) {
	if _, err := s.confirmQuorum(ctx, struct{}{}); err != nil {
		return false, err
	}
	if other.Term > s.etcd.Term() || other.Commit > s.etcd.CommittedIndex() {
		return true, nil
	}
	if other.Seal.Revision == 0 {
		return false, nil
	}
	switch then, err := s.keysAt(ctx, other.Seal.Revision); {
	case errors.Is(err, mvcc.ErrCompacted):
		// Nothing is left to compare with, so it passes only if there has been no revival since.
		now, err := s.keysAt(ctx, 0)
		return err == nil && sealOf(now).Formats != other.Seal.Formats, err
	case errors.Is(err, mvcc.ErrFutureRev):
		return true, nil
	case err != nil:
		return false, err
	default:
		return checksum(then.KVs) != other.Seal.Sum, nil
	}
}
