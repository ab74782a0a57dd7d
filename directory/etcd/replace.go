package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/jury"
)

// This file gives a lease a heartbeat with a new key: rules 4 and 7 of package jury.

// replacement is a heartbeat that is to take the place of another.
type replacement struct {
	*lease
	old, next hold
	key       uint64
	value     []byte
}

// replace returns only once it knows the outcome, or ctx has ended, since no renewal may be sent until then.
func (l *lease) replace(ctx context.Context, next jury.Jury, load int) error {
	old := *l.hold.Load()
	r := &replacement{lease: l, old: old, next: old, key: next.Key, value: heartbeat{l.dir.lease, load, next.Jurors}.encode()}
	r.next.jurors, r.next.created = next.Jurors, 0
	r.aimAt(old.name)
	ctx = atPace(relay.AsCheck(ctx), l.pace())
	for r.next.created == 0 {
		switch err := r.step(ctx); {
		case err == nil || errors.Is(err, errEraOver):
		case errors.Is(err, directory.ErrLost) || !sleep(ctx, jitter(pulseInterval)):
			return err
		default:
			l.dir.log.Warn("cannot renew a lease", "name", l.claimed.Name, "error", err)
		}
	}
	l.hold.Store(&r.next)
	l.Account().FinishChange()
	return nil
}

func (r *replacement) aimAt(name string) {
	r.next.name, r.next.beat = name, r.firstBeat(name)+"."+encodeID(r.key)
}

// step swaps the heartbeats. If the old one is gone, it acts on what the directory has in its place.
func (r *replacement) step(ctx context.Context) error {
	swap := txn.If(txn.CreatedAt(r.old.beat, r.old.created)).Then(txn.Delete(r.old.beat), txn.Put(r.next.beat, r.value))
	reply, err := r.dir.pool.txnInBatch(ctx, txn.Else(swap, txn.Get(r.dir.keys.name(r.next.name)), txn.GetAll(r.firstBeat(r.next.name))))
	if err != nil {
		return err
	}
	if reply.Succeeded {
		r.next.created = reply.Header.Revision
		return nil
	}
	record, beat := txn.One(reply, 0), txn.One(reply, 1)
	switch key := string(beat.GetKey()); {
	case record == nil:
		return r.claimAgain(ctx)
	case key == r.old.beat+markedSuffix:
		return r.clearMark(ctx, record, key)
	case key == r.next.beat || key == r.next.beat+markedSuffix:
		return r.adopt(ctx, record, beat)
	}
	return r.stepAside(ctx, record)
}

// stepAside turns to a guest's name if members that knew nothing of this holder have given its own to another.
func (r *replacement) stepAside(ctx context.Context, record *mvccpb.KeyValue) error {
	other, _, err := r.dir.keys.decodeRecord(record)
	if err != nil {
		return err
	}
	// The other may be a predecessor on an old disk, which entering ends.
	if present, _, err := r.dir.enter(ctx, r.dir.lease); err != nil || present.Incarnation != other.Epoch.Incarnation && r.Remaining() > 0 {
		return err
	}
	guest := jury.GuestName(r.old.name, other.Epoch.Incarnation, r.key)
	if other.Epoch.Incarnation == r.old.epoch.Incarnation || guest == r.next.name {
		return directory.ErrLost
	}
	r.aimAt(guest)
	return nil
}

func (r *replacement) clearMark(ctx context.Context, record *mvccpb.KeyValue, marked string) error {
	_, stored, err := r.dir.keys.decodeRecord(record)
	if err != nil {
		return err
	}
	stored.Mark = nil
	_, err = r.dir.pool.txn(ctx, txn.If(txn.Exists(marked)).Then(
		txn.Delete(marked), txn.DeleteAll(r.dir.keys.acks(marked)), txn.Put(r.next.beat, r.value), txn.Put(string(record.Key), encode(stored))))
	return err
}

// claimAgain waits for no quiet time. A lease that runs in an era shows that no earlier one has given the name to another.
func (r *replacement) claimAgain(ctx context.Context) error {
	era, _, err := r.dir.enter(ctx, r.dir.lease)
	if err != nil {
		return err
	}
	if r.Remaining() == 0 {
		return directory.ErrLost
	}
	record, key := r.claimed, r.dir.keys.name(r.next.name)
	record.Meta = *r.nextMeta.Load()
	_, err = r.dir.writeInBatch(ctx, era, txn.If(txn.Missing(key)).Then(txn.DeleteAll(r.dir.keys.freed(record.Name, "")),
		txn.Put(key, encodeRecord(record, era.Numbering, r.token, r.dir.lease)), txn.Put(r.next.beat, r.value)))
	return err
}

// adopt takes what an earlier step, or another try of this one, has written.
func (r *replacement) adopt(ctx context.Context, record, beat *mvccpb.KeyValue) error {
	found, stored, err := r.dir.keys.decodeRecord(record)
	if err != nil {
		return err
	}
	if found.Epoch != r.old.epoch {
		era, _, err := r.dir.enter(ctx, r.dir.lease)
		if err != nil {
			return err
		}
		r.next.era, r.next.epoch = era, found.Epoch
		r.next.numbering = format.Numbering{Incarnation: stored.Incarnation, Lift: stored.Lift}
	}
	r.next.created = beat.CreateRevision
	return nil
}
