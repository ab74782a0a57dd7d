package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// A member's own writes show that the store works, but not that any holder can reach it. So the
// members' reaper ends leases only while it sees nodes write too.

// membersReap reports whether embedded members run this directory's reaper. It needs an earlier reply.
func (d *Directory) membersReap() bool { return d.pool.embedded.Load() && d.keys == DefaultPrefix }

// otherWrites counts the store's writes so far, apart from those to some keys.
func otherWrites(reply *pb.TxnResponse, ignored ...*mvccpb.KeyValue) int64 {
	writes := reply.Header.Revision
	for _, key := range ignored {
		writes -= key.GetVersion()
	}
	return writes
}

// hearing is when a reaper last saw a write that was not its pulse, by its stopwatch.
type hearing struct {
	writes  int64
	at      time.Duration
	silence time.Duration // from then to the last pulse
}

func (h *hearing) note(writes int64, now time.Duration) {
	if writes != h.writes {
		h.writes, h.at = writes, now
	}
	h.silence = now - h.at
}

// spareTheUnheard gives a suspect a whole lease from the next pulse, if the fleet has been silent for
// longer than holders with such a lease ever are. After a cut, they need time to connect again.
func (r *reaper) spareTheUnheard(now time.Duration) {
	for key, found := range r.suspects {
		if r.fleet.silence > max(found.lease/3, maxStep) {
			found.due = now + pulseInterval + found.lease
			r.suspects[key] = found
		}
	}
}

// noteSilence is for [Directory.Unreaped].
func (r *reaper) noteSilence() txn.Op {
	if r.fleet.silence == 0 {
		return txn.Delete(r.dir.keys.silence())
	}
	return txn.Put(r.dir.keys.silence(), []byte(r.fleet.silence.String()))
}

// breakSilence lets the members' reaper hear a watcher, whose view would otherwise keep the last holders for ever.
func (d *Directory) breakSilence(ctx context.Context, member *endpoint) {
	_, _ = d.pool.txnAt(ctx, member, txn.If().Then(txn.Put(d.keys.probe(), nil))) // the next probe tries again
}
