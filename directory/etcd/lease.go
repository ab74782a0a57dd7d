package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/sys/clock"
)

// lease implements [directory.Lease].
type lease struct {
	*tenure.Tenure
	dir     *Directory
	era     *era
	name    string
	token   string
	beat    string
	created int64
	relays  []*relay.Client // by endpoint
	record  atomic.Pointer[directory.Record]
	wiped   atomic.Pointer[exemption] // what Release earns, if a wipe ended the lease while it was still sure
	stop    context.CancelFunc
	latency time.Duration // of the last renewal

	metaMu  sync.Mutex
	written int64 // the record's last revision
}

func (d *Directory) startLease(ctx context.Context, era *era, record directory.Record, token string, sent clock.Time) *lease {
	created := int64(record.Epoch.Number - era.Lift)
	l := &lease{
		Tenure: tenure.New(d.lease, sent), dir: d, era: era,
		name: record.Name, token: token, beat: d.keys.beat(record.Name, token),
		created: created, written: created,
	}
	l.record.Store(&record)
	for _, member := range d.pool.members {
		l.relays = append(l.relays, relay.NewClient(member.address, member.tls()))
	}
	if l.Remaining() < d.lease/2 {
		// The claim was slow. If this fails too, the loop finds out and deals with it.
		sent, _ = l.renew(ctx, 0)
	}
	running, stop := context.WithCancel(d.closed)
	l.stop = stop
	go l.keepRenewing(running, sent)
	return l
}

func (l *lease) keepRenewing(ctx context.Context, sent clock.Time) {
	defer func() {
		for _, client := range l.relays {
			client.Close()
		}
		time.AfterFunc(l.Remaining(), l.End)
	}()
	interval := tenure.Interval(l.dir.lease)
	rhythm := newRhythm(interval)
	defer rhythm.close()
	next, reported := min(sent+interval, rhythm.next(l.dir.pool.embedded.Load(), l.latency)), 0
	for rhythm.wait(ctx, next) {
		next = rhythm.next(l.dir.pool.embedded.Load(), l.latency)
		load := l.Load()
		if load == reported && l.Remaining() > l.dir.lease*9/10 && l.dir.lease/10 > interval {
			continue // a long lease with nothing to report
		}
		switch tried, err := l.renew(ctx, load); {
		case err == nil:
			reported, sent = load, tried
		case errors.Is(err, directory.ErrLost):
			l.End()
			l.announceLease(sent)
			return
		case ctx.Err() == nil:
			l.dir.log.Warn("cannot renew a lease", "name", l.name, "error", err)
		}
	}
}

// renew retries until the directory answers, and returns when the try that it answered was sent.
func (l *lease) renew(ctx context.Context, load int) (clock.Time, error) {
	type answer struct {
		relay.Reply
		sent clock.Time
	}
	pool, floor := l.dir.pool, l.era.revision.Load()
	renewal := relay.Renewal{Key: l.beat, Created: l.created, Value: encodeBeat(l.dir.lease, load)}
	got, err := ask(ctx, pool, l.pace(), func(ctx context.Context, member *endpoint) (answer, error) {
		sent := clock.Now()
		if pool.embedded.Load() {
			reply, err := l.relays[member.index].Renew(renewal)
			return answer{reply, sent}, err
		}
		reply, err := pool.txnAt(ctx, member, renewal.Txn())
		return answer{relay.Reply{Held: reply.GetSucceeded(), Revision: reply.GetHeader().GetRevision()}, sent}, err
	})
	if err == nil {
		err = l.dir.checkRevision(ctx, l.era, floor, got.Revision)
	}
	if errors.Is(err, errEraOver) || err == nil && !got.Held {
		return 0, directory.ErrLost
	}
	if err != nil {
		return 0, err
	}
	l.latency = clock.Now() - got.sent
	l.Extend(got.sent)
	return got.sent, nil
}

// pace is slower through relays. They see a renewal through an election by themselves, and if all
// holders asked all members whenever the directory was slow, that alone would keep it slow.
func (l *lease) pace() pace {
	if !l.dir.pool.embedded.Load() {
		return pace{first: patience, later: patience, urgent: true}
	}
	return pace{first: min(max(2*l.latency, patience), 3*patience), later: 3 * patience, urgent: true}
}

// announceLease makes a wiped directory stay quiet for this lease's length, since others may still
// rely on what this holder told them.
func (l *lease) announceLease(renewed clock.Time) {
	ctx, cancel := context.WithTimeout(l.dir.closed, l.dir.lease)
	defer cancel()
	era, _, err := l.dir.enter(ctx, l.dir.lease) // if it fails for one lease, there is nothing left to protect
	if sure := renewed + clock.Shorten(l.dir.lease); err == nil && era.Incarnation != l.era.Incarnation && clock.Now() < sure {
		l.wiped.Store(&exemption{era.Incarnation, clock.Now() + l.dir.lease, sure})
	}
}

func (l *lease) Record() directory.Record { return *l.record.Load() }

func (l *lease) SetMeta(ctx context.Context, meta []byte) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	record := l.Record()
	record.Meta = bytes.Clone(meta)
	if err := tenure.Check(record); err != nil {
		return fmt.Errorf("set meta: %w", err)
	}
	key := l.dir.keys.name(l.name)
	for {
		// The second guard keeps a delayed try from undoing a later call.
		update := txn.If(txn.CreatedAt(l.beat, l.created), txn.WrittenAt(key, l.written)).
			Then(txn.Put(key, l.era.encodeRecord(record, l.token, l.dir.lease)))
		reply, err := l.dir.pool.txn(ctx, txn.Else(update, txn.Get(l.beat), txn.Get(key)))
		if err != nil {
			return fmt.Errorf("set meta of %s: %w", l.name, err)
		}
		if reply.Succeeded {
			l.written = reply.Header.Revision
			l.record.Store(&record)
			return nil
		}
		if txn.One(reply, 0).GetCreateRevision() != l.created {
			l.End()
			return directory.ErrLost
		}
		stored := txn.One(reply, 1)
		l.written = stored.GetModRevision()
		if bytes.Equal(stored.GetValue(), l.era.encodeRecord(record, l.token, l.dir.lease)) {
			l.record.Store(&record) // another try of this call got through
			return nil
		}
	}
}

func (l *lease) Release(ctx context.Context) error {
	l.End()
	l.stop()
	if free := l.wiped.Load(); free != nil {
		l.dir.noteFreed(l.name, *free)
	}
	release := txn.If(txn.CreatedAt(l.beat, l.created)).Then(txn.Delete(l.beat), txn.Delete(l.dir.keys.name(l.name)))
	if _, err := l.dir.pool.txn(ctx, release); err != nil {
		return fmt.Errorf("release %s: %w", l.name, err)
	}
	return nil
}

func (l *lease) Abandon() { l.stop() }
