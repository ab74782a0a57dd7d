package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// minProbeTimeout is how long a member that has been quick has to show that it is in touch with a quorum.
	minProbeTimeout = 400 * time.Millisecond
	// maxLag is how long a stream may stay behind a revision that its member is known to have.
	maxLag = 2 * time.Second
)

// watch is one call of Watch.
type watch struct {
	dir     *Directory
	prefix  string
	apply   func([]directory.Change)
	latency time.Duration               // of the last listing
	view    map[string]directory.Change // the last of each name that has a record; nil until the first listing

	format    []byte                   // as of the last listing
	revision  int64                    // the last that the view is known to have reached
	leases    map[string]time.Duration // of the names in the view
	owedUntil clock.Time               // when the leases of the names that have left it are over
}

// Watch implements [directory.Directory]. It follows one member at a time, and lists again
// whenever it has reason to doubt that member.
//
// A view is right only if somebody removes dead holders, so a watch also runs the reaper, unless
// embedded members do that for its prefix.
func (d *Directory) Watch(ctx context.Context, prefix string, apply func([]directory.Change)) {
	ctx, cancel := d.whileOpen(ctx)
	defer cancel()
	w := &watch{dir: d, prefix: prefix, apply: apply}
	startReaper := sync.OnceFunc(func() { go d.RunReaper(ctx) })
	untilListed, listed := context.WithCancel(ctx)
	defer listed()
	go (&upkeep{dir: d}).rescueIfStuck(untilListed)
	complained, timeout := false, readTimeout
	for ctx.Err() == nil {
		began := time.Now()
		readCtx := ctx
		if w.view != nil { // work rests on it, so it must not wait behind a crowd of newcomers
			readCtx = relay.AsCheck(ctx)
		}
		listing, err := d.read(readCtx, timeout, txn.GetAll(d.keys.name(prefix)))
		w.latency = time.Since(began)
		if err == nil {
			err = w.enter(ctx, txn.One(listing, 1).GetValue())
		}
		if errors.Is(err, errEraOver) {
			continue
		}
		if err == nil {
			err = w.replaceView(listing)
		}
		if err != nil {
			if !complained && ctx.Err() == nil {
				d.log.Warn("cannot watch the directory; still trying", "error", err)
			}
			complained, timeout = true, min(2*timeout, dial.Patience) // a listing is too costly to throw away often
			sleep(ctx, jitter(patience))
			continue
		}
		listed()
		complained, timeout = false, readTimeout
		if !d.membersReap() {
			startReaper()
		}
		err = w.follow(ctx, d.pool.preferred.Load(), listing)
		d.log.Debug("listing the directory again", "cause", err)
		sleep(ctx, jitter(patience/4))
	}
}

// enter tells an era that is new to the watch what it has seen, and returns errEraOver if that has ended the era.
// It keeps a wiped directory quiet until every holder that the watch knew has run out of lease. Holders ask for
// that themselves, but one that is cut off cannot.
func (w *watch) enter(ctx context.Context, format []byte) error {
	if bytes.Equal(format, w.format) {
		return nil
	}
	longest := w.owedUntil - clock.Now()
	for _, lease := range w.leases {
		longest = max(longest, lease)
	}
	present, _, err := w.dir.enter(ctx, longest)
	if err == nil && !bytes.Equal(present.format, format) {
		return errEraOver
	}
	return err
}

// replaceView applies the difference between the view and a full listing.
func (w *watch) replaceView(listing *pb.TxnResponse) error {
	records, format := txn.All(listing, 0), txn.One(listing, 1).GetValue()
	view := make(map[string]directory.Change, len(records))
	leases := make(map[string]time.Duration, len(records))
	var changes []directory.Change
	for _, found := range records {
		change, lease, err := w.dir.keys.changeOf(found)
		if err != nil {
			return err
		}
		view[change.Name], leases[change.Name] = change, lease
		if !reflect.DeepEqual(w.view[change.Name], change) {
			changes = append(changes, change)
		}
	}
	present, _ := w.dir.keys.decodeFormat(format) // an empty directory has none
	for _, name := range slices.Sorted(maps.Keys(w.view)) {
		if _, stays := view[name]; !stays {
			old := w.view[name].Record
			forgotten := old.Epoch.Incarnation != present.Numbering().Incarnation || listing.Header.Revision < w.revision
			changes = append(changes, directory.Change{Record: old, Gone: true, Forgotten: forgotten})
		}
	}
	if w.view == nil || len(changes) > 0 {
		w.apply(changes)
	}
	w.view, w.leases, w.format, w.revision = view, leases, format, listing.Header.Revision
	return nil
}

// follow applies the changes after a listing, and returns why it stopped.
func (w *watch) follow(ctx context.Context, member *endpoint, listing *pb.TxnResponse) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	opening := time.AfterFunc(probeTimeout(w.latency), func() { cancel(errors.New("the member does not answer")) })
	stream, err := pb.NewWatchClient(member.conn).Watch(ctx)
	opening.Stop()
	if err != nil {
		return err
	}
	key := w.dir.keys.name(w.prefix)
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: txn.End(key), StartRevision: listing.Header.Revision + 1},
	}}); err != nil {
		return err
	}
	latency := w.latency
	var reached atomic.Int64
	reached.Store(listing.Header.Revision)
	go func() { cancel(w.probe(ctx, member, stream, listing, &reached, latency)) }()

	for arrived := readAhead(ctx, stream.Recv); ; {
		news, err := arrived.next(ctx)
		switch {
		case err != nil:
			return errors.Join(err, context.Cause(ctx))
		case news.Canceled:
			return fmt.Errorf("the member ended the watch: %q, compacted to %d", news.CancelReason, news.CompactRevision)
		case w.mayBeWipe(news.Events):
			return errEraOver // a listing tells
		case len(news.Events) > 0:
			if err := w.applyEvents(news.Events); err != nil {
				return err
			}
		}
		if !news.Created {
			reached.Store(news.Header.Revision)
			w.revision = news.Header.Revision
		}
	}
}

// mayBeWipe reports whether some events empty a view that has a juror in it, who must know if that is a wipe.
func (w *watch) mayBeWipe(events []*mvccpb.Event) bool {
	left, hadJuror := len(w.view), false
	for _, event := range events {
		if event.Type == mvccpb.Event_DELETE {
			left--
			hadJuror = hadJuror || w.view[w.dir.keys.nameOfRecord(event.Kv.Key)].Juror.ID != 0
		} else if event.Kv.Version == 1 {
			left++
		}
		if left == 0 {
			return hadJuror
		}
	}
	return false
}

// changeOf returns the change that a stored record stands for, and its lease.
func (k keys) changeOf(kv *mvccpb.KeyValue) (directory.Change, time.Duration, error) {
	record, stored, err := k.decodeRecord(kv)
	return directory.Change{Record: record, Gone: stored.Mark != nil, Mark: stored.Mark}, stored.Lease, err
}

func (w *watch) applyEvents(events []*mvccpb.Event) error {
	changes := make([]directory.Change, 0, len(events))
	defer func() { w.apply(changes) }() // whatever went into the view
	for _, event := range events {
		name := w.dir.keys.nameOfRecord(event.Kv.Key)
		if event.Type == mvccpb.Event_DELETE {
			changes = append(changes, directory.Change{Record: w.view[name].Record, Gone: true})
			w.owedUntil = max(w.owedUntil, clock.Now()+w.leases[name]) // in case this is a wipe
			delete(w.view, name)
			delete(w.leases, name)
			continue
		}
		change, lease, err := w.dir.keys.changeOf(event.Kv)
		if err != nil {
			return err
		}
		w.view[name], w.leases[name] = change, lease
		changes = append(changes, change)
	}
	return nil
}

// probeTimeout grows with the last answer's latency, since watchers that all listed again whenever
// the directory was slow would keep it slow.
func probeTimeout(latency time.Duration) time.Duration {
	return min(max(3*latency, minProbeTimeout), tryTimeout)
}

// probe returns once a stream may be stale. etcd says nothing when a member is frozen or cut off,
// so this reads through the same member, which needs a quorum, and has the stream show its progress.
// It keeps the reaper's time, when the members are awake anyway.
func (w *watch) probe(ctx context.Context, member *endpoint, stream pb.Watch_WatchClient, listing *pb.TxnResponse, reached *atomic.Int64, latency time.Duration) error {
	keys, format := w.dir.keys, txn.One(listing, 1).GetValue()
	target, since := listing.Header.Revision, time.Now()
	reads, membersReap, mayDoubt := []txn.Op{txn.Get(keys.format())}, w.dir.membersReap(), w.dir.pool.embedded.Load()
	if membersReap {
		reads = append(reads, txn.Get(keys.pulse()), txn.Get(keys.probe()))
	}
	if mayDoubt {
		reads = append(reads, txn.Get(keys.doubt()))
	}
	var written int64
	for sleep(ctx, relay.UntilNext(pulseInterval, pulseOffset)) {
		began := time.Now()
		readCtx, cancel := context.WithTimeout(relay.AsCheck(ctx), probeTimeout(latency))
		reply, err := w.dir.pool.txnAt(readCtx, member, txn.If().Then(reads...))
		if err == nil && membersReap {
			before := written
			if written = otherWrites(reply, txn.One(reply, 1), txn.One(reply, 2)); written == before {
				w.dir.breakSilence(readCtx, member)
			}
		}
		cancel()
		latency = time.Since(began)
		switch {
		case err != nil:
			return err
		case !bytes.Equal(txn.One(reply, 0).GetValue(), format) || reply.Header.Revision < target:
			return errEraOver
		case reached.Load() >= target:
			target, since = reply.Header.Revision, time.Now()
		case time.Since(since) > maxLag+2*latency:
			return errors.New("the stream has stopped")
		}
		var doubt *mvccpb.KeyValue
		if mayDoubt {
			doubt = txn.One(reply, len(reads)-1)
		}
		if known := w.dir.era.Load(); known != nil && bytes.Equal(known.format, format) {
			w.dir.noteReached(known, reply.Header.Revision, doubt != nil)
		}
		if doubt != nil { // the last answer may be of a juror that could not end it
			entering, cancel := context.WithTimeout(relay.AsCheck(ctx), probeTimeout(latency))
			_, _, _ = w.dir.enter(entering, 0) // the next probe tries again
			cancel()
		}
		progress := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		if err := stream.Send(&pb.WatchRequest{RequestUnion: progress}); err != nil {
			return err
		}
	}
	return ctx.Err()
}
