package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// embeddedHistory is how much history embedded members keep, at least. Watchers that fall
	// further behind list again.
	embeddedHistory = 5 * time.Second
	// sharedHistory is the same for an operator's etcd. Compaction affects all of its users, and
	// five minutes is what Kubernetes has taught them to expect.
	sharedHistory = 5 * time.Minute
)

// keepCompacting drops old revisions, of which every renewal makes one, until ctx ends.
func (d *Directory) keepCompacting(ctx context.Context, era *era) {
	for {
		history := sharedHistory
		if d.pool.embedded.Load() {
			history = embeddedHistory
		}
		revision := era.revision.Load()
		if !sleep(ctx, history) {
			return
		}
		tryCtx, cancel := context.WithTimeout(ctx, tryTimeout)
		_, err := pb.NewKVClient(d.pool.preferred.Load().conn).Compact(tryCtx, &pb.CompactionRequest{Revision: revision})
		cancel()
		if err != nil {
			d.log.Debug("compaction skipped", "error", err) // the next one covers it
		}
	}
}
