package etcd

import (
	"bytes"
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
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/sys/clock"
)

// ErrFormat means that the directory holds data that this version cannot read.
var ErrFormat = errors.New("the directory's stored format is unknown")

var errEraOver = errors.New("the directory has been wiped, or has resumed from its disks")

// era is one value of the format key, as this client knows it. An incarnation has one more with each lift.
type era struct {
	format.Numbering
	format   []byte       // the format key's value, which guards whatever must not outlast the era
	revision atomic.Int64 // the highest that a reply has shown
}

// enter reads the present era, and starts one if the directory is empty. It also returns the quiet
// key, if the era is so new that the holders of an earlier one may still believe in their leases,
// and makes the quiet last for lease at least.
func (d *Directory) enter(ctx context.Context, lease time.Duration) (*era, *mvccpb.KeyValue, error) {
	for {
		reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(d.keys.format()), txn.Get(d.keys.quiet())))
		if err != nil {
			return nil, nil, err
		}
		format, quiet := txn.One(reply, 0), txn.One(reply, 1)
		if format == nil {
			if _, err := d.pool.txn(ctx, d.newEra(txn.Missing(d.keys.format()))); err != nil {
				return nil, nil, err
			}
			continue
		}
		stored, err := d.keys.decodeFormat(format.Value)
		if err != nil {
			return nil, nil, err
		}
		if quiet != nil && quietTime(quiet) < lease {
			// The wipe took all record of how long leases were, so each client speaks for those that it knows.
			longer := txn.If(txn.WrittenAt(d.keys.quiet(), quiet.ModRevision)).Then(d.putQuiet(lease))
			if _, err := d.pool.txn(ctx, longer); err != nil {
				return nil, nil, err
			}
			continue
		}
		known := d.era.Load()
		if known == nil || !bytes.Equal(known.format, format.Value) {
			known = &era{Numbering: stored.Numbering(), format: format.Value}
			known.revision.Store(reply.Header.Revision)
			d.era.Store(known)
		}
		return known, quiet, nil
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
		era, quiet, err := d.enter(ctx, d.lease)
		if err != nil || quiet == nil {
			return era, err
		}
		// Each member that resumes lifts the epochs, which must not make the wait start over.
		if present := (quietID{era.Incarnation, quiet.ModRevision}); present != waiting {
			wait := quietTime(quiet)
			waiting, end = present, clock.Now()+wait+wait/clock.MaxDrift+rand.N(patience/2)
		}
		for clock.Now() < end { // Go's timers may run fast, so the leases' own clock has the last word
			if !sleep(ctx, end-clock.Now()) {
				return nil, ctx.Err()
			}
		}
		open := txn.If(d.during(era), txn.WrittenAt(d.keys.quiet(), quiet.ModRevision)).Then(txn.Delete(d.keys.quiet()))
		if _, err := d.pool.txn(ctx, open); err != nil {
			return nil, err
		}
	}
}

func (d *Directory) newEra(guard *pb.Compare, more ...txn.Op) *pb.TxnRequest {
	return txn.If(guard).Then(append(more,
		txn.Delete(d.keys.roll()),
		txn.DeleteAll(d.keys.acks("")),
		txn.DeleteAll(d.keys.name("")),
		txn.DeleteAll(d.keys.beats("")),
		txn.Put(d.keys.format(), encode(format.Stored{Version: formatVersion, Incarnation: rand.Uint64()})),
		d.putQuiet(d.lease))...)
}

func (d *Directory) during(era *era) *pb.Compare { return txn.Equals(d.keys.format(), era.format) }

func (d *Directory) putQuiet(wait time.Duration) txn.Op {
	return txn.Put(d.keys.quiet(), []byte(wait.String()))
}

func quietTime(quiet *mvccpb.KeyValue) time.Duration {
	wait, _ := time.ParseDuration(string(quiet.Value)) // if unreadable it is zero, and enter raises it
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
		reply, err := d.pool.txn(ctx, d.newEra(d.during(present), quiet.Close(string(d.keys))))
		if err != nil {
			return err
		}
		if reply.Succeeded {
			d.log.Error("the directory went back to an old copy of itself, so every name must be claimed again",
				"revision", revision, "seen", floor)
		}
	}
}

// write runs a transaction within an era, or returns errEraOver. Its Else must only read.
//
// It does not nest the transaction, since etcd before 3.6 takes nested writes even when it is full.
// A reaper would then see a working store, and end the leases that nobody can renew.
func (d *Directory) write(ctx context.Context, era *era, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	floor := era.revision.Load()
	guarded := txn.If(append([]*pb.Compare{d.during(era)}, request.Compare...)...).Then(request.Success...)
	reply, err := d.pool.txn(ctx, txn.Else(guarded, append(slices.Clone(request.Failure), txn.Get(d.keys.format()))...))
	if err != nil {
		return nil, err
	}
	if !reply.Succeeded && !bytes.Equal(txn.One(reply, len(request.Failure)).GetValue(), era.format) {
		return nil, errEraOver
	}
	if err := d.checkRevision(ctx, era, floor, reply.Header.Revision); err != nil {
		return nil, err
	}
	return reply, nil
}
