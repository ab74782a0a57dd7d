package etcd

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

const (
	// embeddedHistory is how much history embedded members keep, at least. Watchers that fall
	// further behind list again.
	embeddedHistory = 5 * time.Second
	// operatorHistory is the same for an operator's etcd that holds nothing else.
	operatorHistory = 5 * time.Minute
	// maxUncompacted is the revisions of history in a shared etcd from which it is reported.
	maxUncompacted = 1_000_000
)

var errShared = errors.New("the etcd has other users")

// keepCompacting drops old revisions, of which every renewal makes one, until ctx ends.
func (d *Directory) keepCompacting(ctx context.Context, era *era) {
	for {
		history := operatorHistory
		if d.pool.embedded.Load() {
			history = embeddedHistory
		}
		revision := era.revision.Load()
		if !sleep(ctx, history) {
			return
		}
		switch err := d.compact(ctx, revision); {
		case errors.Is(err, errShared) && d.remembers(ctx, revision-maxUncompacted):
			d.log.Error("this etcd has other users, so baton does not compact it, and it will fill up unless they do: "+
				"set its --auto-compaction-retention", "uncompacted_revisions_at_least", maxUncompacted)
		case err != nil:
			d.log.Debug("compaction skipped", "error", err) // the next one covers it
		}
	}
}

// compact drops the history before a revision. etcd can do that only for the whole store, so it
// returns errShared if the history may be someone else's too.
func (d *Directory) compact(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	if !d.pool.embedded.Load() {
		reply, err := d.pool.txn(ctx, txn.If().Then(txn.CountOutside(string(d.keys))...))
		if errors.Is(err, rpctypes.ErrGRPCPermissionDenied) || err == nil && txn.Counted(reply) > 0 {
			return errShared
		} else if err != nil {
			return err
		}
	}
	_, err := d.store().Compact(ctx, &pb.CompactionRequest{Revision: revision})
	return err
}

// remembers reports whether the store still has a revision.
func (d *Directory) remembers(ctx context.Context, revision int64) bool {
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	_, err := d.store().Range(ctx, &pb.RangeRequest{Key: []byte(d.keys.format()), Revision: revision})
	return revision > 0 && err == nil
}

func (d *Directory) store() pb.KVClient { return pb.NewKVClient(d.pool.preferred.Load().conn) }
