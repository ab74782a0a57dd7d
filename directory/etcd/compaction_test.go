package etcd_test

import (
	"errors"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A crash can come between the start and the end of the first compaction, which is to revision 0.
func TestMembersAgreeThoughOneForgotTheFirstCompaction(t *testing.T) {
	t.Parallel()
	b := newBed(t, 2)
	for _, member := range b.members {
		_, err := b.store(member.ClientAddress).Compact(t.Context(), &pb.CompactionRequest{Physical: true})
		if !errors.Is(err, rpctypes.ErrGRPCCompacted) { // the reaper may have been first
			b.must(err)
		}
	}
	b.must(b.members.Stop())
	db, err := bolt.Open(filepath.Join(b.members[0].DataDir, "baton-etcd/member/snap/db"), 0o600, nil)
	b.must(err)
	b.must(errors.Join(db.Update(func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Meta.Name()).Delete(schema.FinishedCompactKeyName)
	}), db.Close()))
	b.must(b.members.Start())
	b.await(b.members)
}
