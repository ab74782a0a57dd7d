package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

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

// ownJurors returns those, and whether the lease of any runs.
func (d *Directory) ownJurors() (ids []uint64, leased bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, held := range d.jurors {
		ids, leased = append(ids, id), leased || held != nil && held.Remaining() > 0
	}
	return ids, leased
}

// answerDoubt tries to store that some jurors are done, if a doubt awaits any. The caller must then read it again.
func (d *Directory) answerDoubt(ctx context.Context, stored *mvccpb.KeyValue, jurors []uint64, leased bool) (tried bool, err error) {
	doubt, err := decodeDoubt(stored)
	if err != nil || !doubt.Hear(jurors) {
		return false, err
	}
	change := txn.Put(d.keys.doubt(), encode(doubt))
	if doubt.Settled(leased) {
		change = txn.Delete(d.keys.doubt())
	}
	_, err = d.pool.txn(ctx, txn.If(txn.WrittenAt(d.keys.doubt(), stored.ModRevision), txn.Equals(d.keys.doubt(), stored.Value)).Then(change))
	return true, err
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
	case waited:
		l.OfferStandIn(jury.GuestName(h.name, present.Incarnation, newJuryKey()))
	}
	return false
}
