package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/quiet"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file distrusts members that have resumed from their disks: rule 9 of package jury.

func decodeDoubt(stored *mvccpb.KeyValue) (doubt quiet.Doubt, err error) {
	if stored != nil && json.Unmarshal(stored.Value, &doubt) != nil {
		err = fmt.Errorf("%w: the key %q lists no jurors", ErrFormat, stored.Key)
	}
	return doubt, err
}

func awaitsJurors(stored *mvccpb.KeyValue) bool {
	doubt, err := decodeDoubt(stored)
	return err != nil || len(doubt.Listed) > 0
}

// jurorLeases has the jurors that have claimed through a client, by id, with their last leases.
type jurorLeases map[uint64]*lease

// speakFor has this client answer doubts for a juror, who knows only what the client has seen. held may be nil.
func (d *Directory) speakFor(juror uint64, held *lease) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if juror != 0 && (held != nil || d.jurors[juror] == nil) {
		d.jurors[juror] = held
	}
}

// progress is a revision that an incarnation has reached while it was not in doubt. So on sound disks, every later doubt has a higher one.
type progress struct {
	incarnation uint64
	revision    int64
}

const (
	progressFormat = "%016x %016x\n"
	// maxIncarnations is how many a client remembers.
	maxIncarnations = 64
)

// noteProgress puts an incarnation last in the client's past.
func (d *Directory) noteProgress(reached progress) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.past = append(slices.DeleteFunc(d.past, func(p progress) bool { return p.incarnation == reached.incarnation }), reached)
	d.past = d.past[max(len(d.past)-maxIncarnations, 0):]
}

// Note says how far this client has seen the directory get, for a juror to keep on its disk. It never gets shorter.
func (d *Directory) Note() (note string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, p := range d.past {
		if i < len(d.past)-1 { // It has ended, so every copy of it is old.
			p.revision = math.MaxInt64
		}
		note += fmt.Sprintf(progressFormat, p.incarnation, p.revision)
	}
	return note
}

// folder is what a juror's disk tells of other jurors.
type folder struct {
	exited []uint64
	seen   map[uint64]int64 // the highest revision, by incarnation
}

// Recall has this client answer doubts for the jurors that have exited too, and go by their notes. A juror calls it even if it has none.
func (d *Directory) Recall(exited []uint64, notes []string) {
	f := &folder{exited: slices.Clone(exited), seen: map[uint64]int64{}}
	for line := range strings.Lines(strings.Join(notes, "\n")) {
		var p progress
		if _, err := fmt.Sscanf(line, progressFormat, &p.incarnation, &p.revision); err == nil {
			f.seen[p.incarnation] = max(f.seen[p.incarnation], p.revision)
		}
	}
	d.folder.Store(f)
}

// ownJurors returns those that the client speaks for, and whether the lease of any runs.
func (d *Directory) ownJurors() (ids []uint64, leased bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, held := range d.jurors {
		ids, leased = append(ids, id), leased || held != nil && held.Remaining() > 0
	}
	return ids, leased
}

// answerDoubt stores the word of this client's jurors, and ends the doubt if that settles it. If it has tried to end the
// doubt or the era, the caller must read them again.
func (d *Directory) answerDoubt(ctx context.Context, present *era, raisedAt int64, stored *mvccpb.KeyValue) (tried bool, err error) {
	doubt, err := decodeDoubt(stored)
	if stored == nil || err != nil {
		return false, err
	}
	jurors, leased := d.ownJurors()
	var exited []uint64
	f := d.folder.Load()
	if f != nil {
		if seen := f.seen[present.Incarnation]; stored.CreateRevision <= seen {
			return true, d.endOldCopy(ctx, present, stored.CreateRevision, seen)
		}
		exited = f.exited
	}
	ctx = relay.AsCheck(ctx) // it must not wait behind the claims that wait for it
	stands := txn.If(d.during(present), txn.CreatedAt(d.keys.doubt(), stored.CreateRevision))
	awaited := doubt.Awaited(slices.Concat(jurors, exited))
	if len(awaited) > 0 {
		if doubt, err = d.storeAnswers(ctx, stands, d.keys.answers(raisedAt), doubt, awaited); err != nil {
			return false, err
		}
	} else if f == nil || len(doubt.Listed) > 0 {
		return false, nil
	}
	knowsOfExit := slices.ContainsFunc(awaited, func(id uint64) bool { return slices.Contains(exited, id) })
	if !doubt.Settled(!leased && !knowsOfExit) {
		return false, nil
	}
	_, err = d.pool.txn(ctx, stands.Then(txn.Delete(d.keys.doubt()), txn.DeleteAll(d.keys.allAnswers())))
	return true, err
}

// storeAnswers returns a doubt with all answers so far. Each has a key of its own: a whole fleet's gateways answer at
// once, and on one key all but one would have to try again.
func (d *Directory) storeAnswers(ctx context.Context, stands txn.Builder, prefix string, doubt quiet.Doubt, jurors []uint64) (quiet.Doubt, error) {
	for puts := []txn.Op(nil); ; {
		reply, err := d.pool.txn(ctx, stands.Then(append(puts, txn.GetKeys(prefix))...))
		if err != nil || !reply.Succeeded {
			return doubt, err
		}
		for _, answer := range txn.All(reply, len(puts)) {
			doubt.Hear(decodeID(strings.TrimPrefix(string(answer.Key), prefix)))
		}
		puts = nil
		for _, id := range doubt.Awaited(jurors) {
			puts = append(puts, txn.Put(prefix+encodeID(id), nil))
		}
		if puts = puts[:min(len(puts), maxReaped)]; len(puts) == 0 {
			return doubt, nil
		}
	}
}

// trustsRenewal reports whether a renewal shows that the name has had no other holder.
// A lease that ran until then shows that by itself. After a lapse, the members may have forgotten a successor.
func (l *lease) trustsRenewal(ctx context.Context, h *hold, got answer) bool {
	ownEtcd := got.Connection == 0 // which does not say when it has resumed
	if ownEtcd || got.sent < l.Account().Until() || got.Connection == l.trusted[got.member.index] {
		return true
	}
	if !l.dir.pool.connect(ctx, tenure.Interval(l.dir.lease)/2) { // renewals must not wait for a handshake
		return false
	}
	ctx, cancel := context.WithTimeout(atPace(relay.AsCheck(ctx), l.pace()), l.dir.lease/2)
	defer cancel()
	present, bars, err := l.dir.enter(ctx, l.dir.lease)
	if err != nil || present.Incarnation != h.era.Incarnation {
		return false
	}
	if !bytes.Equal(present.format, l.doubted) {
		l.doubted, l.doubtedAt = present.format, clock.Now()
	}
	// That is the time that a successor has to say what it has seen.
	waited := clock.Now()-l.doubtedAt > max(l.dir.lease, quietTime(bars.quiet))
	switch {
	case bytes.Equal(present.format, h.era.format):
		return true
	case bars.doubt == nil || !l.claimed.Extensible:
		return len(h.jurors) > 0 || bars.quiet == nil || waited
	case waited && awaitsJurors(bars.doubt): // any other ends with the first gateway, and nobody needs a guest before that
		l.OfferStandIn(jury.GuestName(h.name, present.Incarnation, newJuryKey()))
	}
	return false
}
