package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/format"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// lease implements [directory.Lease].
type lease struct {
	*tenure.Tenure
	dir     *Directory
	claimed directory.Record
	token   string
	hold    atomic.Pointer[hold]
	relays  []*relay.Client // by endpoint
	trusted []int           // by endpoint: the last connection whose answer has extended the lease
	stop    context.CancelFunc
	latency time.Duration // of the last renewal
	// doubted is the format of the last era in which the lease was renewed after a lapse, first at doubtedAt.
	doubted   []byte
	doubtedAt clock.Time

	metaMu  sync.Mutex
	written int64 // the record's last revision
	// meta is what the directory has confirmed, and nextMeta what it was last sent.
	meta, nextMeta atomic.Pointer[[]byte]

	noteMu sync.Mutex
	noted  int64 // the note's last revision
}

// hold is a lease's last heartbeat that is known to have been written, with its record's name and epoch.
type hold struct {
	name      string
	era       *era
	beat      string
	created   int64
	jurors    []uint64
	epoch     directory.Epoch
	numbering format.Numbering
	traded    bool
}

func (d *Directory) startLease(ctx context.Context, h *hold, record directory.Record, token string, sent clock.Time) *lease {
	l := &lease{Tenure: tenure.New(d.lease, sent), dir: d, claimed: record, token: token, written: h.created}
	l.hold.Store(h)
	if len(h.jurors) > 0 {
		l.Account().Seat(jury.Jury{Key: juryKey(h.beat), Jurors: h.jurors})
	}
	l.meta.Store(&record.Meta)
	l.nextMeta.Store(&record.Meta)
	for _, member := range d.pool.members {
		l.relays = append(l.relays, relay.NewClient(member.dialed, member.tls()))
	}
	l.trusted = make([]int, len(l.relays))
	if l.Remaining() < d.lease/2 {
		// The claim was slow. If this fails too, the loop finds out and deals with it.
		sent, _ = l.renew(ctx, 0)
	}
	running, stop := context.WithCancel(d.closed)
	l.stop = stop
	go l.keepRenewing(running, sent)
	return l
}

func newJuryKey() uint64 { return rand.Uint64() | 1 }

// firstBeat is also the start of the keys of all later ones.
func (l *lease) firstBeat(name string) string { return l.dir.keys.beat(name, l.token) }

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
	l.Account().OnWant(rhythm.hurry)
	defer l.Account().OnWant(nil)
	next, reported := min(sent+interval, rhythm.next(l.dir.pool.embedded.Load(), l.latency)), 0
	for rhythm.wait(ctx, next) {
		next = rhythm.next(l.dir.pool.embedded.Load(), l.latency)
		load := l.Load()
		longLease := l.Remaining() > l.dir.lease*9/10 && l.dir.lease/10 > interval
		if longLease && load == reported && !l.Account().WantsChange() {
			continue
		}
		switch err := l.renewOrReplace(ctx, load); {
		case err == nil:
			reported = load
		case errors.Is(err, directory.ErrLost):
			l.End()
			l.announceLease()
			return
		case ctx.Err() == nil:
			l.dir.log.Warn("cannot renew a lease", "name", l.claimed.Name, "error", err)
		}
	}
}

// renewOrReplace renews the heartbeat. It replaces one that is gone, or that names another jury than the holder wants.
func (l *lease) renewOrReplace(ctx context.Context, load int) error {
	for {
		_, err := l.renew(ctx, load)
		gone := errors.Is(err, directory.ErrLost) && l.claimed.Extensible
		if !gone && (err != nil || !l.readyToChangeJury(ctx)) {
			return err
		}
		next, running := l.Account().BeginChange(newJuryKey(), clock.Now())
		if !running {
			return err
		}
		if err := l.replace(ctx, next, load); err != nil {
			return err
		}
	}
}

// readyToChangeJury connects first if the holder wants another jury. No renewal may be sent during
// the change, and a busy member leaves that handshake waiting for longer than a lease.
func (l *lease) readyToChangeJury(ctx context.Context) bool {
	return l.Account().WantsChange() && l.dir.pool.connect(ctx, tenure.Interval(l.dir.lease)/2)
}

// answer is a member's, to a renewal that was sent at some time.
type answer struct {
	relay.Reply
	member *endpoint
	sent   clock.Time
}

// renew retries until the directory answers, and returns when the try that it answered was sent.
func (l *lease) renew(ctx context.Context, load int) (clock.Time, error) {
	h := l.hold.Load()
	pool, floor := l.dir.pool, h.era.revision.Load()
	renewal := relay.Renewal{Key: h.beat, Created: h.created, Value: heartbeat{l.dir.lease, load, h.jurors}.encode()}
	got, err := ask(ctx, pool, l.pace(), func(ctx context.Context, member *endpoint) (answer, error) {
		sent := clock.Now()
		if pool.embedded.Load() {
			runs := sent < l.Account().Until()
			reply, err := l.relays[member.index].Renew(renewal)
			// This counts even if another member has answered an earlier try. Or else a lease would have to outlast two slow answers.
			if err == nil && reply.Held && reply.Revision >= floor && runs {
				l.Extend(sent)
			}
			return answer{reply, member, sent}, err
		}
		reply, err := pool.txnAt(ctx, member, renewal.Txn())
		return answer{relay.Reply{Held: reply.GetSucceeded(), Revision: reply.GetHeader().GetRevision()}, member, sent}, err
	})
	if err == nil {
		err = l.dir.checkRevision(ctx, h.era, floor, got.Revision)
	}
	if errors.Is(err, errEraOver) || err == nil && !got.Held {
		return 0, directory.ErrLost
	}
	if err != nil {
		return 0, err
	}
	l.latency = clock.Now() - got.sent
	if l.trustsRenewal(ctx, h, got) {
		l.trusted[got.member.index] = got.Connection
		l.Extend(got.sent)
	}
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
func (l *lease) announceLease() {
	ctx, cancel := context.WithTimeout(l.dir.closed, l.dir.lease)
	defer cancel()
	_, _, _ = l.dir.enter(ctx, l.dir.lease) // if it fails for one lease, there is nothing left to protect
}

func (l *lease) Record() directory.Record {
	record, h := l.claimed, l.hold.Load()
	record.Name, record.Epoch, record.Meta = h.name, h.epoch, bytes.Clone(*l.meta.Load())
	return record
}

func (l *lease) SetMeta(ctx context.Context, meta []byte) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	record := l.Record()
	record.Meta = bytes.Clone(meta)
	if err := tenure.Check(record); err != nil {
		return fmt.Errorf("set meta: %w", err)
	}
	l.nextMeta.Store(&record.Meta)
	for {
		h := l.hold.Load()
		key, value := l.dir.keys.name(h.name), encodeRecord(record, h.numbering, l.token, l.dir.lease)
		// The second guard keeps a delayed try from undoing a later call.
		update := txn.If(txn.CreatedAt(h.beat, h.created), txn.WrittenAt(key, l.written)).Then(txn.Put(key, value))
		reply, err := l.dir.pool.txn(ctx, txn.Else(update, txn.Get(h.beat), txn.Get(key)))
		if err != nil {
			return fmt.Errorf("set meta of %s: %w", record.Name, err)
		}
		if reply.Succeeded {
			l.written = reply.Header.Revision
			l.meta.Store(&record.Meta)
			return nil
		}
		if txn.One(reply, 0).GetCreateRevision() != h.created {
			if err := l.awaitReplacement(ctx, h); err != nil {
				return err
			}
			continue
		}
		stored := txn.One(reply, 1)
		l.written = stored.GetModRevision()
		if bytes.Equal(stored.GetValue(), value) {
			l.meta.Store(&record.Meta) // another try of this call got through
			return nil
		}
	}
}

// awaitReplacement waits until the renewals have dealt with a heartbeat that is gone.
func (l *lease) awaitReplacement(ctx context.Context, gone *hold) error {
	if !l.claimed.Extensible {
		l.End()
	}
	for l.hold.Load() == gone {
		select {
		case <-l.Lost():
			return directory.ErrLost
		case <-ctx.Done():
			return fmt.Errorf("set meta of %s: %w", l.claimed.Name, ctx.Err())
		case <-time.After(patience / 4):
		}
	}
	return nil
}

func (l *lease) Release(ctx context.Context) error { return l.release(ctx) }

// Trade is Release for a holder that is about to claim the name again. For one lease, only its client can.
// So it is too if its jury has freed the name, and nobody has had that since.
func (l *lease) Trade(ctx context.Context) error {
	keys, name := l.dir.keys, l.hold.Load().name
	keep, freed := txn.Put(keys.kept(name), l.dir.keeper), keys.freed(name, l.token)
	if err := l.release(ctx, keep); err != nil {
		return err
	}
	if _, err := l.dir.pool.txn(ctx, txn.If(txn.Exists(freed), txn.Missing(keys.name(name))).Then(txn.Delete(freed), keep)); err != nil {
		return fmt.Errorf("keep %s: %w", name, err)
	}
	return nil
}

// Traded reports whether the claim followed a Trade, so that the name has had no other holder in between.
func (l *lease) Traded() bool { return l.hold.Load().traded }

func (l *lease) release(ctx context.Context, also ...txn.Op) error {
	l.End()
	l.stop()
	h := l.hold.Load()
	key := l.dir.keys.name(h.name)
	// If the heartbeat has been marked, or was just being replaced, the record says whose the name is.
	for guard := txn.CreatedAt(h.beat, h.created); ; {
		reply, err := l.dir.pool.txn(ctx, txn.Else(txn.If(guard).Then(append(l.dir.free(l.firstBeat(h.name)), also...)...), txn.Get(key)))
		if err != nil {
			return fmt.Errorf("release %s: %w", l.claimed.Name, err)
		}
		if reply.Succeeded || !l.owns(txn.One(reply, 0)) {
			return nil
		}
		guard = txn.Equals(key, txn.One(reply, 0).Value)
	}
}

// owns reports whether a record, which may be nil, is this lease's.
func (l *lease) owns(record *mvccpb.KeyValue) bool {
	var stored storedRecord
	return json.Unmarshal(record.GetValue(), &stored) == nil && stored.Token == l.token
}

func (l *lease) Abandon() { l.stop() }
