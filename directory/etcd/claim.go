package etcd

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// Claim implements [directory.Directory]. The first claim in a new directory takes one lease.
// Claims that keep finding the same silent holder remove it after its lease, so they need no reaper.
// They only read while a name is reserved, which its jurors or a reaper end.
func (d *Directory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	if err := tenure.Check(record); err != nil {
		return nil, fmt.Errorf("claim: %w", err)
	}
	ctx, cancel := d.whileOpen(ctx)
	defer cancel()
	go (&upkeep{dir: d}).rescueIfStuck(ctx)

	record.Meta = bytes.Clone(record.Meta)
	d.speakFor(record.Juror.ID, nil)
	for {
		held, err := d.tryClaim(atPace(ctx, claimPace), record, false)
		switch {
		case err == nil:
			d.speakFor(record.Juror.ID, held)
			return held, nil
		case errors.Is(err, directory.ErrHeld):
			return nil, err
		case !errors.Is(err, errEraOver) && !errors.Is(err, errReaped):
			return nil, fmt.Errorf("claim %s: %w", record.Name, err)
		}
	}
}

func (d *Directory) tryClaim(ctx context.Context, record directory.Record, keptForUs bool) (*lease, error) {
	if err := d.lookFirst(ctx, record.Name); err != nil {
		return nil, err
	}
	era, err := d.enterOpen(ctx)
	if err != nil {
		return nil, err
	}
	token := rand.Text()[:16]
	name, beat := d.keys.name(record.Name), d.keys.beat(record.Name, token)
	var first jury.Jury
	if record.Extensible && record.Nominate != nil {
		first.Jurors = record.Nominate()
	}
	if len(first.Jurors) > 0 {
		first.Key = newJuryKey()
		beat += "." + encodeID(first.Key)
	}
	kept := d.keys.kept(record.Name)
	isForUs := txn.Missing(kept)
	if keptForUs {
		isForUs = txn.Equals(kept, d.keeper)
	}
	claim := txn.If(txn.Missing(name), isForUs).Then(txn.Delete(kept), txn.DeleteAll(d.keys.freed(record.Name, "")),
		txn.Put(name, encodeRecord(record, era.Numbering, token, d.lease)), txn.Put(beat, heartbeat{lease: d.lease, jurors: first.Jurors}.encode()))
	claim.Success = append(claim.Success, leaveLine(ctx)...)
	if record.Extensible && !jury.IsGuestIn(record.Name, era.Incarnation) {
		claim.Compare = append(claim.Compare, txn.Missing(d.keys.closed()), txn.Missing(d.keys.doubt()))
	}
	sent := clock.Now()
	reply, err := d.writeInBatch(ctx, era, txn.Else(claim, txn.GetAll(d.keys.beat(record.Name, "")), txn.Get(name), txn.Get(d.keys.doubt()), txn.Get(kept)))
	if errors.Is(err, errEraOver) {
		// A try may have got through before a restart. Its record would be in the way of the next claim.
		undo := txn.Else(txn.If(txn.Missing(beat)).Then(), txn.Delete(beat), txn.Delete(name))
		if _, err := d.pool.txn(ctx, undo); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	created := reply.Header.Revision
	if !reply.Succeeded {
		found := d.beatOf(record.Name, txn.All(reply, 0))
		if isFree, keeper := txn.One(reply, 1) == nil, txn.One(reply, 3); isFree && bytes.Equal(keeper.GetValue(), d.keeper) != keptForUs {
			return d.tryClaim(ctx, record, !keptForUs)
		} else if isFree && keeper != nil && !keptForUs {
			return nil, directory.ErrHeld
		} else if isFree { // so the directory is closed, or in doubt
			doubt, err := decodeDoubt(txn.One(reply, 2))
			if err != nil {
				return nil, err
			}
			return nil, &directory.ReservedError{Guest: jury.GuestName(record.Name, era.Incarnation, doubt.ID)}
		}
		if found == nil {
			return nil, directory.ErrHeld
		}
		if string(found.Key) != beat {
			return nil, d.outwait(ctx, era, found, sent)
		}
		created = found.CreateRevision // an earlier try of this same claim got through
	}
	record.Epoch = directory.Epoch{Incarnation: era.Incarnation, Number: uint64(created) + era.Lift}
	held := &hold{name: record.Name, era: era, beat: beat, created: created, jurors: first.Jurors, epoch: record.Epoch, numbering: era.Numbering}
	held.traded = keptForUs
	return d.startLease(ctx, held, record, token, sent), nil
}

// beatOf skips the heartbeats of longer names that happen to contain the separator.
func (d *Directory) beatOf(name string, beats []*mvccpb.KeyValue) *mvccpb.KeyValue {
	for _, beat := range beats {
		if d.keys.nameOfBeat(string(beat.Key)) == name {
			return beat
		}
	}
	return nil
}
