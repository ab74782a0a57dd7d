package member

import (
	"context"
	"errors"
	"expvar"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
)

// sealPause times the cost of one seal passes before the next, so a large directory is sealed less often.
const sealPause = 30

var errOutvoted = errors.New("its data differs from that of the other members")

// verify reports whether most voters have the same data as this member, which has caught up. It
// fails if so many differ that they never will.
func (m *Member) verify(ctx context.Context, s *server) (bool, error) {
	var own mvcc.KeyValueHash
	if s.useStore(func(store mvcc.KV) (err error) {
		own, _, err = store.HashStorage().HashByRev(store.Rev()) // for zero, etcd may return that of a compaction
		return err
	}) != nil {
		return false, nil // etcd is stopping, which the caller sees
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	voters := s.voters()
	size := len(voters)
	delete(voters, m.cfg.Name)
	type verdict struct{ comparable, same bool }
	verdicts := make(chan verdict, len(voters))
	for _, address := range voters {
		go func() {
			theirs, err := etcdserver.HashByRev(ctx, s.etcd.Cluster().ID(), m.peers, m.cfg.url(address), own.Revision)
			verdicts <- verdict{err == nil && sameStart(theirs.CompactRevision, own.CompactRevision), theirs.GetHash() == own.Hash}
		}()
	}
	agree, possible := 1, size
	for left := len(voters); left > 0 && agree <= size/2; left-- {
		if got := <-verdicts; got.comparable && got.same {
			agree++
		} else if got.comparable {
			possible--
		}
	}
	if agree <= size/2 && possible <= size/2 {
		return false, errOutvoted
	}
	return agree > size/2, nil
}

// sameStart reports whether two histories were compacted alike. A compaction to 0 drops nothing, and a
// restart may forget it, which etcd shows as -1.
func sameStart(a, b int64) bool { return max(a, 0) == max(b, 0) }

// seal returns a checksum of the present keys, unless it is too soon for another.
func (s *server) seal(ctx context.Context) (sealed []seal) {
	began := time.Now()
	if began.Before(s.nextSeal) {
		return nil
	}
	if all, err := s.keysAt(ctx, 0); err == nil { // otherwise the earlier seals still hold
		sealed = []seal{{all.Rev, checksum(all.KVs)}}
	}
	s.nextSeal = time.Now().Add(min(sealPause*time.Since(began), commitInterval))
	return sealed
}

// keysAt returns all keys as they were at a revision, or for zero as they are.
func (s *server) keysAt(ctx context.Context, revision int64) (all *mvcc.RangeResult, err error) {
	err = s.useStore(func(store mvcc.KV) (err error) {
		all, err = store.Range(ctx, []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision})
		return err
	})
	return all, err
}

// useStore keeps etcd from closing its store during a call, as it otherwise may when it is removed.
func (s *server) useStore(use func(mvcc.KV) error) error {
	done := make(chan error, 1)
	s.etcd.GoAttach(func() { done <- use(s.etcd.KV()) })
	select {
	case err := <-done:
		return err
	case <-s.etcd.StopNotify():
		return errNotRunning
	}
}

// acknowledged returns, for a leader, how much of the committed log each member has said that it has.
// etcd tells this only through expvar, and only for the server that a process started last.
func (s *server) acknowledged() map[string]position {
	status, _ := expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
	if status.ID != uint64(s.etcd.MemberID()) {
		return nil
	}
	reached := map[string]position{}
	for _, member := range s.etcd.Cluster().Members() {
		index := min(status.Progress[uint64(member.ID)].Match, status.GetCommit())
		reached[member.Name] = position{revivalOf(s.screen.termAt(index)), index}
	}
	return reached
}
