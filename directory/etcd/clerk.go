package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/jury"
)

// This file keeps names for holders that may live on their juries: rules 3 and 8 of package jury.

// mark ends a heartbeat's renewals, and tells the watchers, unless it or its record has changed.
func (d *Directory) mark(beat, record *mvccpb.KeyValue) (*pb.TxnRequest, error) {
	_, stored, err := d.keys.decodeRecord(record)
	if err != nil {
		return nil, err
	}
	key, name, last := string(beat.Key), string(record.Key), decodeBeat(beat.Value)
	stored.Mark = &directory.Mark{ID: key + markedSuffix, Key: juryKey(key), Jurors: last.jurors, Lease: last.lease, Load: last.load}
	return txn.If(txn.WrittenAt(key, beat.ModRevision), txn.WrittenAt(name, record.ModRevision)).
		Then(txn.Delete(key), txn.Put(stored.Mark.ID, heartbeat{lease: jury.RideOut}.encode()), txn.Put(name, encode(stored))), nil
}

// LeaseLength implements [directory.Clerk].
func (d *Directory) LeaseLength() time.Duration { return d.lease }

// acknowledgements are sent by one call at a time, which takes along those that have come meanwhile. The reaper marks a
// lost fleet by the hundred, and every juror would make a call for each hundred.
type acknowledgements struct {
	sending chan struct{}
	unsent  map[string]directory.Acknowledgement // by mark; guarded by Directory.mu
}

// Acknowledge implements [directory.Clerk].
func (d *Directory) Acknowledge(ctx context.Context, all []directory.Acknowledgement) error {
	ctx, cancel := d.whileOpen(ctx)
	defer cancel()
	d.addUnsent(all)
	select {
	case d.acks.sending <- struct{}{}:
		defer func() { <-d.acks.sending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	d.mu.Lock()
	all = slices.Collect(maps.Values(d.acks.unsent))
	clear(d.acks.unsent)
	d.mu.Unlock()
	err := d.acknowledge(ctx, all)
	if err != nil { // the callers that wait must not take theirs for stored
		d.addUnsent(all)
	}
	return err
}

// addUnsent joins those of one mark, since a transaction may write a key only once.
func (d *Directory) addUnsent(all []directory.Acknowledgement) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, one := range all {
		one.Jurors = slices.Compact(slices.Sorted(slices.Values(slices.Concat(one.Jurors, d.acks.unsent[one.Mark.ID].Jurors))))
		d.acks.unsent[one.Mark.ID] = one
	}
}

func (d *Directory) acknowledge(ctx context.Context, all []directory.Acknowledgement) error {
	ctx = relay.AsCheck(ctx) // it must not wait behind the claims that wait for it
	for batch := range slices.Chunk(all, maxReaped) {
		var stores []txn.Op
		for _, one := range batch {
			var ops []txn.Op
			for _, id := range one.Jurors {
				ops = append(ops, txn.Put(d.keys.acks(one.Mark.ID)+"/"+encodeID(id), nil))
			}
			stores = append(stores, txn.Nest(txn.If(txn.Exists(one.Mark.ID)).Then(append(ops, txn.GetAll(d.keys.acks(one.Mark.ID)))...)))
		}
		reply, err := d.pool.txn(ctx, txn.If().Then(stores...))
		if err != nil {
			return err
		}
		var settled []string
		for i, one := range batch {
			if stored := reply.Responses[i].GetResponseTxn(); stored.Succeeded && jury.Frees(one.Mark, len(txn.All(stored, len(one.Jurors)))) {
				settled = append(settled, one.Mark.ID)
			}
		}
		if err := d.freeMarked(ctx, settled); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) freeMarked(ctx context.Context, beats []string) error {
	for batch := range slices.Chunk(beats, maxReaped) {
		var frees []txn.Op
		for _, beat := range batch {
			frees = append(frees, txn.Nest(txn.If(txn.Exists(beat)).Then(d.expire(beat)...)))
		}
		if _, err := d.pool.txn(ctx, txn.If().Then(frees...)); err != nil {
			return err
		}
	}
	return nil
}

// Report implements [directory.Clerk].
func (d *Directory) Report(ctx context.Context, report directory.Report) error {
	ctx = relay.AsCheck(ctx)
	for {
		era, _, err := d.enter(ctx, d.lease)
		if err != nil || era.Incarnation != report.Incarnation {
			return err
		}
		if stored, err := d.tryReport(ctx, era, report); stored || err != nil && !errors.Is(err, errEraOver) {
			return err
		}
		sleep(ctx, jitter(patience/4))
	}
}

func (d *Directory) tryReport(ctx context.Context, era *era, report directory.Report) (done bool, err error) {
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(d.keys.roll()), txn.Get(d.keys.closed())))
	if err != nil {
		return false, err
	}
	stored, closed := txn.One(reply, 0), txn.One(reply, 1) != nil
	roll, err := decodeRoll(stored)
	if err != nil {
		return false, err
	}
	if !closed && len(report.Known) == 0 { // or the roll would grow with each restart of a gateway
		return true, nil
	}
	roll.Add(report)
	update := txn.If(txn.WrittenAt(d.keys.roll(), stored.GetModRevision())).Then(txn.Put(d.keys.roll(), encode(roll)))
	if roll.Complete() {
		update.Success = append(update.Success, txn.Delete(d.keys.closed()))
	} else if !closed {
		update.Success = append(update.Success, quiet.Close(string(d.keys)))
	}
	reply, err = d.write(ctx, era, update)
	return reply.GetSucceeded(), err
}

// Reserved returns the names that are marked, and whether the directory is closed, which reserves every free name too.
func (d *Directory) Reserved(ctx context.Context) (names []string, closed bool, err error) {
	beats, closed, err := d.readMarked(ctx)
	return d.keys.namesOfBeats(beats), closed, err
}

// FreeReserved frees those names, and returns as Reserved would have. It is an operator's word that every
// stage and gateway that does not reach the directory has stopped.
func (d *Directory) FreeReserved(ctx context.Context) (names []string, closed bool, err error) {
	beats, closed, err := d.readMarked(ctx)
	if err == nil {
		err = d.freeMarked(ctx, beats)
	}
	if err == nil && closed {
		err = d.open(ctx, txn.If(), txn.Delete(d.keys.doubt()), txn.Put(d.keys.roll(), encode(jury.Roll{Waived: true})))
	}
	return d.keys.namesOfBeats(beats), closed, err
}

// ConfirmFirstStart is an operator's word that no cluster came before this one, so its names are free.
// It frees no name that has had a holder, and fails if a gateway has told of an earlier cluster.
func (d *Directory) ConfirmFirstStart(ctx context.Context) error {
	reply, err := d.read(ctx, readTimeout, txn.Get(d.keys.roll()))
	if err != nil {
		return err
	}
	stored := txn.One(reply, 0)
	roll, err := decodeRoll(stored)
	if err != nil {
		return err
	}
	if len(roll.Awaited) > 0 { // or else it only tells of gateways that have restarted
		return d.open(ctx, txn.If(txn.Missing(d.keys.roll())))
	}
	return d.open(ctx, txn.If(txn.WrittenAt(d.keys.roll(), stored.GetModRevision())))
}

func decodeRoll(stored *mvccpb.KeyValue) (roll jury.Roll, err error) {
	if stored != nil && json.Unmarshal(stored.Value, &roll) != nil {
		return roll, fmt.Errorf("%w: the key %q holds no roll", ErrFormat, stored.Key)
	}
	return roll, nil
}

func (d *Directory) open(ctx context.Context, guard txn.Builder, more ...txn.Op) error {
	if _, _, err := d.enter(ctx, 0); err != nil { // or the first claim would close it
		return err
	}
	reply, err := d.pool.txn(ctx, txn.Else(guard.Then(append(more, txn.Delete(d.keys.closed()))...), txn.Get(d.keys.closed())))
	if err == nil && !reply.Succeeded && txn.One(reply, 0) != nil {
		return errors.New("this is no first start: a gateway knows of an earlier directory, whose nodes may still hold names")
	}
	return err
}

func (d *Directory) readMarked(ctx context.Context) (beats []string, closed bool, err error) {
	reply, err := d.read(ctx, readTimeout, txn.GetAll(d.keys.beats("")), txn.Get(d.keys.closed()), txn.Get(d.keys.doubt()),
		txn.Get(quiet.AllClosedKey(DefaultPrefix)))
	if err != nil {
		return nil, false, err
	}
	for _, beat := range txn.All(reply, 0) {
		if key := string(beat.Key); strings.HasSuffix(key, markedSuffix) {
			beats = append(beats, key)
		}
	}
	startsClosed := txn.One(reply, 3) != nil && txn.One(reply, 4) == nil
	return beats, txn.One(reply, 1) != nil || txn.One(reply, 2) != nil || startsClosed, nil
}

func (k keys) namesOfBeats(beats []string) (names []string) {
	for _, beat := range beats {
		names = append(names, k.nameOfBeat(beat))
	}
	return names
}
