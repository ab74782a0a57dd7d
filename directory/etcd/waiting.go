package etcd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file is about claims of a name that was held at the last try. After a restart of everything a whole fleet makes
// those, while the reaper and the jurors need the same members to free the names. So such a claim is one read of
// single keys, and writes only where nobody else would end the holder's lease. See journal/a-restart-of-everything.md.

// maxWaiting bounds Directory.waiting. When it is full it is emptied, which only delays reaping.
const maxWaiting = 1024

const (
	// tickEvery is the least time between a waiter's ticks. It leaves Notify room to be late, within maxStep.
	tickEvery = pulseInterval
	// probeKeys is how many keys waiters write. Writes of one key cannot share a batch.
	probeKeys = 64
)

// errReaped means that the claim should be tried again at once.
var errReaped = errors.New("the name has just become free")

// sighting is a heartbeat that stood in a claim's way, and for how long it has not changed.
type sighting struct {
	key      string
	revision int64
	stood    stopwatch
	// A claim ticks from nextTick on. Notify has last asked for the tick at told.
	nextTick, told clock.Time
	marked         bool
	writes         int64 // of the store by the last tick, but for the reaper's pulses; or 0
}

// Notify implements [directory.Notifier].
func (d *Directory) Notify(ctx context.Context, name string, due func()) {
	ctx, cancel := d.whileOpen(ctx)
	defer cancel()
	go d.followRecord(ctx, name, due)
	for open := true; open; open = sleep(ctx, tickEvery/8) {
		d.mu.Lock()
		if seen := d.waiting[name]; seen != nil && !seen.marked && clock.Now() >= seen.nextTick && seen.told != seen.nextTick {
			seen.told = seen.nextTick
			due()
		}
		d.mu.Unlock()
	}
}

func (d *Directory) followRecord(ctx context.Context, name string, changed func()) {
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(d.keys.name(name))}}
	for open := true; open; open = sleep(ctx, jitter(standbyInterval)) {
		stream, err := pb.NewWatchClient(d.pool.preferred.Load().conn).Watch(ctx)
		if err == nil {
			err = stream.Send(&pb.WatchRequest{RequestUnion: create})
		}
		for err == nil {
			if _, err = stream.Recv(); err == nil { // the first says that the watch has begun, and covers the time before
				changed()
			}
		}
	}
}

// lookFirst keeps a client from sending a claim for a name that is still held. A late try of
// that claim could take the name just as it came free, for a lease that nobody would renew.
func (d *Directory) lookFirst(ctx context.Context, name string) error {
	d.mu.Lock()
	seen := d.waiting[name]
	d.mu.Unlock()
	if seen == nil {
		return nil
	}
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(d.keys.name(name)), txn.Get(d.keys.pulse()), txn.Get(d.keys.format())))
	if err != nil || txn.One(reply, 0) == nil {
		return err
	}
	era := d.era.Load()
	if !bytes.Equal(txn.One(reply, 2).GetValue(), era.format) {
		return nil // the claim enters the new era, and may end it
	}
	_, holder, err := d.keys.decodeRecord(txn.One(reply, 0))
	switch {
	case err != nil:
		return err
	case d.mustTime(seen, holder.Mark != nil, otherWrites(reply, txn.One(reply, 1))):
		return d.timeHolder(ctx, era, name)
	case holder.Mark != nil:
		return d.heldBy(holder.Mark.ID)
	}
	return directory.ErrHeld
}

// mustTime reports whether a tick of the holder's time is due from this client. The members' reaper keeps that time for
// all, but only while it sees some node write. So a waiter that sees others write leaves it to them, and for longer
// the more they write.
func (d *Directory) mustTime(seen *sighting, marked bool, writes int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock.Now()
	if seen.marked, seen.writes = marked, cmp.Or(seen.writes, writes); marked || now < seen.nextTick {
		return false
	}
	if others := writes - seen.writes; others > 0 && d.membersReap() {
		seen.writes, seen.nextTick = writes, now+tickEvery/2+rand.N(min(time.Duration(others)*tickEvery/2, d.lease))
		return false
	}
	seen.writes = writes + 1 // with its own
	return true
}

// timeHolder ticks for the holder of a name, and returns nil if there is none.
func (d *Directory) timeHolder(ctx context.Context, era *era, name string) error {
	sent, probe := clock.Now(), fmt.Sprintf("%s/%d", d.keys.probe(), rand.N(probeKeys))
	// Only a put shows that a holder could have renewed. A full store still takes everything else.
	reply, err := d.writeInBatch(ctx, era, txn.If().Then(txn.GetAll(d.keys.beat(name, "")), txn.Put(probe, nil)))
	if err != nil {
		return err
	}
	if found := d.beatOf(name, txn.All(reply, 0)); found != nil {
		return d.outwait(ctx, era, found, sent)
	}
	return nil
}

// heldBy returns the error of a claim that has run into a heartbeat.
func (d *Directory) heldBy(beat string) error {
	if strings.HasSuffix(beat, markedSuffix) {
		return &directory.ReservedError{Guest: jury.GuestName(d.keys.nameOfBeat(beat), d.era.Load().Incarnation, juryKey(beat))}
	}
	return directory.ErrHeld
}

// outwait notes the heartbeat that a claim ran into, and reaps it if it has stood for its lease.
func (d *Directory) outwait(ctx context.Context, era *era, beat *mvccpb.KeyValue, asked clock.Time) error {
	key := string(beat.Key)
	name := d.keys.nameOfBeat(key)
	lease := decodeBeat(beat.Value).lease

	d.mu.Lock()
	seen := d.waiting[name]
	if seen == nil {
		if len(d.waiting) >= maxWaiting {
			clear(d.waiting)
		}
		seen = &sighting{}
		d.waiting[name] = seen
	}
	if seen.key != key || seen.revision != beat.ModRevision || wasOutage(asked) {
		seen.key, seen.revision, seen.stood = key, beat.ModRevision, stopwatch{}
	}
	now := clock.Now()
	left := lease - seen.stood.tick(asked, now)
	seen.nextTick, seen.marked = now+min(left, tickEvery), strings.HasSuffix(key, markedSuffix)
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
