package etcd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/sys/clock"
)

// ErrFormat means that the directory holds data that this version cannot read.
var ErrFormat = errors.New("the directory's stored format is unknown")

var errEraOver = errors.New("the directory has been wiped, or has resumed from its disks")

// quietLookEvery is how often a client that waits out a quiet time looks whether that has ended.
const quietLookEvery = 500 * time.Millisecond

// era is one value of the format key, as this client knows it. An incarnation has one more with each lift.
type era struct {
	format.Numbering
	format   []byte       // the format key's value, which guards whatever must not outlast the era
	revision atomic.Int64 // the highest that a reply has shown
	// reached is the highest that is known to be of this era. A renewal's reply does not say which era it is of.
	reached atomic.Int64
	doubt   int64 // the revision that raised the doubt with which this client found it, or 0
}

// bars are the keys that keep an era from granting names. Each may be nil.
type bars struct {
	// quiet exists while the era is so new that the holders of an earlier one may still believe in their leases.
	quiet, doubt *mvccpb.KeyValue
}

// enter reads the present era, and makes its quiet time last for lease at least. It starts an incarnation if the
// directory is empty, or lacks what this client has seen. Otherwise it tells a directory in doubt that it does not.
func (d *Directory) enter(ctx context.Context, lease time.Duration) (*era, bars, error) {
	for {
		if present, found, err := d.tryEnter(ctx, lease); present != nil || err != nil {
			return present, found, err
		}
	}
}

// tryEnter returns no era if it has had to write first.
func (d *Directory) tryEnter(ctx context.Context, lease time.Duration) (_ *era, found bars, err error) {
	known := cmp.Or(d.era.Load(), &era{})
	reached := known.reached.Load() // before the read, which cannot then be the older of the two
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(d.keys.format()), txn.Get(d.keys.quiet()), txn.Get(d.keys.doubt())))
	if err != nil {
		return nil, found, err
	}
	format, found := txn.One(reply, 0), bars{quiet: txn.One(reply, 1), doubt: txn.One(reply, 2)}
	if format == nil {
		closeIfDue := txn.If(txn.Exists(quiet.AllClosedKey(DefaultPrefix))).Then(quiet.Close(string(d.keys)))
		_, err := d.pool.txn(ctx, d.newEra(txn.Missing(d.keys.format()), txn.Nest(closeIfDue)))
		return nil, found, err
	}
	stored, err := d.keys.decodeFormat(format.Value)
	if err != nil {
		return nil, found, err
	}
	present := known
	if !bytes.Equal(known.format, format.Value) {
		present = &era{Numbering: stored.Numbering(), format: format.Value, doubt: found.doubt.GetCreateRevision()}
		present.revision.Store(reply.Header.Revision)
		resumed := format.ModRevision
		if present.doubt != 0 && present.doubt != known.doubt { // they may have resumed again since
			resumed = present.doubt
		}
		if present.Incarnation == known.Incarnation && resumed <= reached {
			return nil, found, d.endOldCopy(ctx, present, resumed, reached)
		}
	}
	if found.quiet != nil && quietTime(found.quiet) < lease {
		// The wipe took all record of how long leases were, so each client speaks for those that it knows.
		_, err := d.pool.txn(relay.AsCheck(ctx), txn.If(txn.WrittenAt(d.keys.quiet(), found.quiet.ModRevision)).Then(d.putQuiet(lease)))
		return nil, found, err
	}
	if tried, err := d.answerDoubt(ctx, present, format.ModRevision, found.doubt); tried || err != nil {
		return nil, found, err
	}
	d.noteReached(present, reply.Header.Revision, found.doubt != nil)
	d.era.Store(present)
	return present, found, nil
}

// noteReached takes the revision of a read within an era.
func (d *Directory) noteReached(present *era, revision int64, inDoubt bool) {
	present.reached.Store(revision)
	if !inDoubt {
		d.noteProgress(progress{present.Incarnation, revision})
	}
}

// enterOpen is enter, but waits until the quiet time is over.
func (d *Directory) enterOpen(ctx context.Context) (*era, error) {
	type quietID struct {
		incarnation uint64
		revision    int64
	}
	var waiting quietID
	for end := clock.Time(0); ; {
		era, found, err := d.enter(ctx, d.lease)
		quiet := found.quiet
		if err != nil || quiet == nil {
			return era, err
		}
		// Each member that resumes lifts the epochs, which must not make the wait start over.
		if present := (quietID{era.Incarnation, quiet.ModRevision}); present != waiting {
			wait := quietTime(quiet)
			waiting, end = present, clock.Now()+wait+wait/clock.MaxDrift+rand.N(patience/2)
		}
		// Go's timers may run fast, so the leases' own clock has the last word. Whoever came earlier may end the wait.
		if left := end - clock.Now(); left > 0 {
			if !sleep(ctx, min(left, jitter(quietLookEvery))) {
				return nil, ctx.Err()
			}
			continue
		}
		open := txn.If(d.during(era), txn.WrittenAt(d.keys.quiet(), quiet.ModRevision)).Then(txn.Delete(d.keys.quiet()))
		if _, err := d.pool.txn(relay.AsCheck(ctx), open); err != nil { // or the whole crowd would queue to do the same
			return nil, err
		}
	}
}

func (d *Directory) newEra(guard *pb.Compare, more ...txn.Op) *pb.TxnRequest {
	return txn.If(guard).Then(append(more,
		txn.Delete(d.keys.roll()),
		txn.Delete(d.keys.doubt()),
		txn.DeleteAll(d.keys.acks("")),
		txn.DeleteAll(d.keys.name("")),
		txn.DeleteAll(d.keys.kept("")),
		txn.DeleteAll(d.keys.allFreed()),
		txn.DeleteAll(d.keys.beats("")),
		txn.Put(d.keys.format(), encode(format.Stored{Version: formatVersion, Incarnation: rand.Uint64()})),
		d.putQuiet(d.lease))...)
}

func (d *Directory) during(era *era) *pb.Compare { return txn.Equals(d.keys.format(), era.format) }

func (d *Directory) putQuiet(wait time.Duration) txn.Op {
	return txn.Put(d.keys.quiet(), []byte(wait.String()))
}

func quietTime(quiet *mvccpb.KeyValue) time.Duration {
	wait, _ := time.ParseDuration(string(quiet.GetValue())) // if unreadable it is zero, and enter raises it
	return wait
}

// checkRevision compares a reply's revision with floor, the era's from before the request was sent.
// If revisions have gone backwards, the store was wiped or put back to an old copy. An old copy
// has holders that were replaced and lacks others, so this ends its incarnation.
func (d *Directory) checkRevision(ctx context.Context, era *era, floor, revision int64) error {
	if revision >= floor {
		era.revision.Store(revision) // a race can only lower the floor, which raises no false alarm
		return nil
	}
	for {
		present, _, err := d.enter(ctx, d.lease)
		if err != nil {
			return err
		}
		if present.Incarnation != era.Incarnation {
			return errEraOver
		}
		if err := d.endOldCopy(ctx, present, revision, floor); err != nil {
			return err
		}
	}
}

// endOldCopy starts a closed incarnation, unless the era has ended already.
func (d *Directory) endOldCopy(ctx context.Context, present *era, revision, seen int64) error {
	reply, err := d.pool.txn(ctx, d.newEra(d.during(present), quiet.Close(string(d.keys))))
	if reply.GetSucceeded() {
		d.log.Error("the directory went back to an old copy of itself, so every name must be claimed again", "revision", revision, "seen", seen)
	}
	return err
}

// write runs a transaction within an era, or returns errEraOver. Its Else must only read.
//
// It does not nest the transaction, since etcd before 3.6 takes nested writes even when it is full.
// A reaper would then see a working store, and end the leases that nobody can renew.
func (d *Directory) write(ctx context.Context, era *era, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return d.writeBy(ctx, d.pool.txn, era, request)
}

// writeInBatch is write for what a whole fleet may do at once. See [relay.InBatch].
func (d *Directory) writeInBatch(ctx context.Context, era *era, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return d.writeBy(ctx, d.pool.txnInBatch, era, request)
}

func (d *Directory) writeBy(
	ctx context.Context, send func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error), era *era, request *pb.TxnRequest,
) (*pb.TxnResponse, error) {
	floor := era.revision.Load()
	guarded := txn.If(append([]*pb.Compare{d.during(era)}, request.Compare...)...).Then(request.Success...)
	reply, err := send(ctx, txn.Else(guarded, append(slices.Clone(request.Failure), txn.Get(d.keys.format()))...))
	if err != nil {
		return nil, err
	}
	if !reply.Succeeded && !bytes.Equal(txn.One(reply, len(request.Failure)).GetValue(), era.format) {
		return nil, errEraOver
	}
	if err := d.checkRevision(ctx, era, floor, reply.Header.Revision); err != nil {
		return nil, err
	}
	era.reached.Store(reply.Header.Revision)
	return reply, nil
}
