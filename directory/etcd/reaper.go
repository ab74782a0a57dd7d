package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// pulseInterval is the time between the writes by which the reaper on duty sees the directory
	// working, and pulseOffset puts each just after the batch that has most renewals.
	pulseInterval = tenure.MaxInterval
	pulseOffset   = relay.BatchInterval * 3 / 2
	// standbyInterval is how long the pulse must stand still for another reaper to take over.
	standbyInterval = 2 * pulseInterval
	// suspectAfter is the number of pulses that a holder must have missed for a search to return it.
	suspectAfter = 2
	// maxReaped is the most names that one transaction removes. etcd allows 128 operations.
	maxReaped = 100
	// maxReaping of those are under way at once. Each takes two rounds of Raft, which are slow just when a whole fleet has ended.
	maxReaping = 8
)

var errRelieved = errors.New("another reaper has taken over")

// RunReaper frees the names of holders that have stopped renewing, and keeps the store from filling
// up, until ctx ends. Embedded members and [Directory.Watch] run it, so only a program that has
// neither needs to call it.
//
// Any number may run. One is on duty, and each of the others reads one key every 800 ms.
// Two on duty at once are safe, since each counts on its own clock and guards its deletes.
func (d *Directory) RunReaper(ctx context.Context) {
	ctx, cancel := d.whileOpen(relay.AsCheck(ctx))
	defer cancel()
	select {
	case d.reaping <- struct{}{}: // one at a time is enough for a client
		defer func() { <-d.reaping }()
	case <-ctx.Done():
		return
	}
	go (&upkeep{dir: d}).run(ctx)

	complained := false
	for ctx.Err() == nil {
		era, err := d.awaitDuty(ctx)
		if err == nil {
			err = (&reaper{dir: d, era: era}).run(ctx)
		}
		expected := errors.Is(err, errRelieved) || errors.Is(err, errEraOver) || ctx.Err() != nil
		if !expected && !complained {
			d.log.Error("cannot reap the directory; still trying", "error", err)
		}
		complained = !expected
		if !expected {
			sleep(ctx, jitter(standbyInterval))
		}
	}
}

// awaitDuty returns once the pulse has stood still, or after ending a quiet time.
func (d *Directory) awaitDuty(ctx context.Context) (*era, error) {
	for last := int64(0); ; {
		reply, err := d.pool.txn(ctx, txn.If().Then(txn.Get(d.keys.pulse()), txn.Get(d.keys.quiet())))
		if err != nil {
			return nil, err
		}
		pulse := txn.One(reply, 0).GetModRevision()
		if pulse == last || txn.One(reply, 1) != nil {
			return d.enterOpen(ctx)
		}
		last = pulse
		if !sleep(ctx, jitter(standbyInterval)) {
			return nil, ctx.Err()
		}
	}
}

// reaper is one turn of duty. It does not watch heartbeats, which would cost a message for each
// renewal: it remembers when the store passed which revision, and asks for those that are older.
type reaper struct {
	dir      *Directory
	era      *era
	working  stopwatch
	fleet    hearing
	pulses   []moment           // the latest, oldest first
	suspects map[string]suspect // by heartbeat key
}

// moment says that the store had reached a revision by some time on the stopwatch.
type moment struct {
	revision int64
	at       time.Duration
}

// suspect is a heartbeat that may be removed if it still has its revision when it is due.
type suspect struct {
	beat       *mvccpb.KeyValue
	lease, due time.Duration
}

func (r *reaper) run(ctx context.Context) error {
	r.dir.onDuty.Store(true)
	defer r.dir.onDuty.Store(false)

	key, id := r.dir.keys.pulse(), []byte(rand.Text())
	var guards []*pb.Compare // none for the first pulse, which takes the duty
	for {
		now, err := r.pulse(ctx, txn.If(guards...).Then(txn.Put(key, id), txn.Get(key), r.noteSilence()))
		if err == nil {
			err = r.reapDue(ctx, now)
		}
		if err != nil {
			return err
		}
		guards = []*pb.Compare{txn.Equals(key, id)}
		if !sleep(ctx, r.untilNextPulse(now)) {
			return ctx.Err()
		}
	}
}

// untilNextPulse adds a pulse for a suspect that comes due between two regular ones.
func (r *reaper) untilNextPulse(now time.Duration) time.Duration {
	wait := relay.UntilNext(pulseInterval, pulseOffset)
	for _, found := range r.suspects {
		wait = min(wait, max(found.due-now, relay.BatchInterval/2))
	}
	return wait
}

// forget drops what the reaper has counted, after a write has run into an outage.
func (r *reaper) forget() { r.pulses, r.suspects = nil, nil }

// pulse writes to the store, finds the heartbeats that have not been written lately, and returns
// the time on the stopwatch.
func (r *reaper) pulse(ctx context.Context, request *pb.TxnRequest) (time.Duration, error) {
	searching := len(r.pulses) >= suspectAfter
	if searching {
		before := r.pulses[len(r.pulses)-suspectAfter].revision
		request.Success = append(request.Success, txn.GetOlder(r.dir.keys.closed(), before), txn.GetOlder(r.dir.keys.beats(""), before))
	}
	sent := clock.Now()
	reply, err := r.dir.write(ctx, r.era, request)
	if wasOutage(sent) {
		r.forget()
	}
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, errRelieved
	}
	now := r.working.tick(sent, clock.Now())
	r.pulses = append(r.pulses, moment{reply.Header.Revision, now})
	if searching {
		r.suspect(append(txn.All(reply, len(request.Success)-2), txn.All(reply, len(request.Success)-1)...))
	}
	if r.dir.membersReap() { // any other reaper is on the fleet's side of the network
		r.fleet.note(otherWrites(reply, txn.One(reply, 1)), now)
		r.spareTheUnheard(now)
	}
	r.pulses = r.pulses[max(0, len(r.pulses)-suspectAfter):]
	return now, nil
}

// suspect replaces the suspects. A heartbeat's lease counts from the first pulse that came after it.
func (r *reaper) suspect(beats []*mvccpb.KeyValue) {
	suspects := map[string]suspect{}
	for _, beat := range beats {
		found := r.suspects[string(beat.Key)]
		if found.beat.GetModRevision() != beat.ModRevision {
			first := slices.IndexFunc(r.pulses, func(m moment) bool { return m.revision >= beat.ModRevision })
			lease := decodeBeat(beat.Value).lease
			found = suspect{beat, lease, r.pulses[first].at + lease}
		}
		suspects[string(beat.Key)] = found
	}
	r.suspects = suspects
}

func (r *reaper) reapDue(ctx context.Context, now time.Duration) error {
	var due []*mvccpb.KeyValue
	for key, found := range r.suspects {
		if found.due <= now {
			due = append(due, found.beat)
			delete(r.suspects, key)
		}
	}
	var batches errgroup.Group
	var outage atomic.Bool
	batches.SetLimit(maxReaping)
	for batch := range slices.Chunk(due, maxReaped) {
		batches.Go(func() error { return r.reap(ctx, batch, &outage) })
	}
	err := batches.Wait()
	if outage.Load() {
		r.forget()
	}
	return err
}

// reap may run beside other calls of itself, so it only reports an outage.
func (r *reaper) reap(ctx context.Context, beats []*mvccpb.KeyValue, outage *atomic.Bool) error {
	ends, err := r.dir.endsOf(ctx, beats)
	if err != nil {
		return err
	}
	sent := clock.Now()
	reply, err := r.dir.write(ctx, r.era, ends)
	if wasOutage(sent) {
		outage.Store(true)
	}
	for i, end := range reply.GetResponses() {
		if end.GetResponseTxn().GetSucceeded() {
			r.dir.log.Info("a lease ran out", "name", r.dir.keys.nameOfBeat(string(beats[i].Key)))
		}
	}
	return err
}

// endsOf returns a transaction that frees the name of each heartbeat that is still unchanged, or marks it if it has a jury.
func (d *Directory) endsOf(ctx context.Context, beats []*mvccpb.KeyValue) (*pb.TxnRequest, error) {
	var reads, ends []txn.Op
	for _, beat := range beats {
		reads = append(reads, txn.Get(d.keys.name(d.keys.nameOfBeat(string(beat.Key)))))
	}
	records, err := d.pool.txn(ctx, txn.If().Then(reads...))
	if err != nil {
		return nil, err
	}
	for i, beat := range beats {
		key, record := string(beat.Key), txn.One(records, i)
		end := txn.If(txn.WrittenAt(key, beat.ModRevision)).Then(txn.Delete(key))
		switch {
		case record == nil: // as for the key that closes the directory
		case len(decodeBeat(beat.Value).jurors) == 0:
			end.Success = d.expire(key)
		default:
			if end, err = d.mark(beat, record); err != nil {
				return nil, err
			}
		}
		ends = append(ends, txn.Nest(end))
	}
	return txn.If().Then(ends...), nil
}

// expire is free for a holder that has fallen silent. It may come back, and ask whether the name has had another since.
func (d *Directory) expire(beat string) []txn.Op {
	token, _, _ := strings.Cut(tokenOf(beat), ".")
	return append(d.free(beat), txn.Put(d.keys.freed(d.keys.nameOfBeat(beat), token), heartbeat{lease: jury.RegainTime}.encode()))
}

// free deletes a name and its note, with the heartbeats that start with a key.
func (d *Directory) free(beat string) []txn.Op {
	name := d.keys.nameOfBeat(beat)
	return []txn.Op{txn.DeleteAll(beat), txn.DeleteAll(d.keys.acks(beat)), txn.Delete(d.keys.name(name)), txn.Delete(d.keys.note(name))}
}
