package etcd

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// maxWaiting bounds Directory.waiting. When it is full it is emptied, which only delays reaping.
const maxWaiting = 1024

// errReaped means that the claim should be tried again at once.
var errReaped = errors.New("the name has just become free")

// sighting is a heartbeat that stood in a claim's way, and for how long it has not changed.
type sighting struct {
	key      string
	revision int64
	stood    stopwatch
	nextTick clock.Time
}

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
	if err := d.glance(ctx, record.Name); err != nil {
		return nil, err
	}
	era, err := d.enterOpen(ctx)
	if err != nil {
		return nil, err
	}
	if err := d.lookFirst(ctx, era, record.Name); err != nil {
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
	claim := txn.If(txn.Missing(name), isForUs).Then(txn.Delete(kept),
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
	return d.startLease(ctx, held, record, token, sent), nil
}

// glance answers with one read if a name that was held a moment ago still is. Whoever waits for a name
// asks often, and a write each time would cost every member a flush.
func (d *Directory) glance(ctx context.Context, name string) error {
	d.mu.Lock()
	seen := d.waiting[name]
	recent := seen != nil && clock.Now() < seen.nextTick
	d.mu.Unlock()
	if !recent {
		return nil
	}
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(seen.key)))
	if err == nil && txn.One(reply, 0) != nil {
		return d.heldBy(seen.key)
	}
	return err
}

// heldBy returns the error of a claim that has run into a heartbeat.
func (d *Directory) heldBy(beat string) error {
	if strings.HasSuffix(beat, markedSuffix) {
		return &directory.ReservedError{Guest: jury.GuestName(d.keys.nameOfBeat(beat), d.era.Load().Incarnation, juryKey(beat))}
	}
	return directory.ErrHeld
}

// lookFirst keeps a client from sending a claim for a name that it knows to be held. A late try of
// that claim could take the name just as it came free, for a lease that nobody would renew.
func (d *Directory) lookFirst(ctx context.Context, era *era, name string) error {
	d.mu.Lock()
	wasHeld := d.waiting[name] != nil
	d.mu.Unlock()
	if !wasHeld {
		return nil
	}
	sent := clock.Now()
	// Only a put shows that a holder could have renewed. A full store still takes everything else.
	reply, err := d.write(ctx, era, txn.If().Then(txn.GetAll(d.keys.beat(name, "")), txn.Put(d.keys.probe(), nil)))
	if err != nil {
		return err
	}
	if found := d.beatOf(name, txn.All(reply, 0)); found != nil {
		return d.outwait(ctx, era, found, sent)
	}
	return nil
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

// outwait notes the heartbeat that a claim ran into, and reaps it if it has stood for its lease.
func (d *Directory) outwait(ctx context.Context, era *era, beat *mvccpb.KeyValue, asked clock.Time) error {
	key := string(beat.Key)
	name := d.keys.nameOfBeat(key)
	lease := decodeBeat(beat.Value).lease

	d.mu.Lock()
	seen := d.waiting[name]
	if seen == nil || seen.key != key || seen.revision != beat.ModRevision || wasOutage(asked) {
		if len(d.waiting) >= maxWaiting {
			clear(d.waiting)
		}
		seen = &sighting{key: key, revision: beat.ModRevision}
		d.waiting[name] = seen
	}
	now := clock.Now()
	left := lease - seen.stood.tick(asked, now)
	seen.nextTick = now + min(left, pulseInterval)
	if strings.HasSuffix(key, markedSuffix) { // after a restart of everything, a whole fleet waits for such names
		seen.nextTick = now + left
	}
	d.mu.Unlock()

	if left > 0 {
		return d.heldBy(key)
	}
	ends, err := d.endsOf(ctx, []*mvccpb.KeyValue{beat})
	if err != nil {
		return err
	}
	if _, err := d.write(ctx, era, ends); err != nil {
		return err
	}
	return errReaped
}
