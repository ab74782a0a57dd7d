package etcd

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory/etcd/internal/txn"
	"fernhollow.example/baton/directory/internal/tenure"
)

// Unreaped returns the names whose holders have stopped renewing, if no reaper is about to free them.
// Embedded members free none while they hear from no node. An etcd of your own has no reaper without a
// gateway, and there this waits up to 700 ms for a reaper's pulse. The doubtful have not renewed in that
// time either, but their leases are too long for that to tell.
func (d *Directory) Unreaped(ctx context.Context) (dead, doubtful []string, err error) {
	reply, err := d.read(ctx, readTimeout, txn.Get(d.keys.silence()))
	if err != nil {
		return nil, nil, err
	}
	if d.membersReap() {
		dead, err = d.lapsedIn(ctx, txn.One(reply, 0))
		return dead, nil, err
	}
	since := reply.Header.Revision
	if onDuty, err := d.awaitPulse(ctx, since); onDuty || err != nil {
		return nil, nil, err
	}
	if reply, err = d.read(ctx, readTimeout, txn.GetOlder(d.keys.beats(""), since)); err != nil {
		return nil, nil, err
	}
	for _, beat := range txn.All(reply, 0) {
		name := d.keys.nameOfBeat(string(beat.Key))
		if lease := decodeBeat(beat.Value).lease; lease/10 > tenure.Interval(lease) { // see keepRenewing
			doubtful = append(doubtful, name)
		} else {
			dead = append(dead, name)
		}
	}
	return dead, doubtful, nil
}

// lapsedIn returns the names whose leases are shorter than the fleet's silence, if there is one.
func (d *Directory) lapsedIn(ctx context.Context, silence *mvccpb.KeyValue) (names []string, err error) {
	if silence == nil {
		return nil, nil
	}
	reply, err := d.read(ctx, readTimeout, txn.GetOlder(d.keys.beats(""), silence.ModRevision))
	if err != nil {
		return nil, err
	}
	length, _ := time.ParseDuration(string(silence.Value)) // if unreadable, no lease has lapsed
	for _, beat := range txn.All(reply, 0) {
		if lease := decodeBeat(beat.Value).lease; lease <= length+pulseInterval { // it was measured a pulse ago
			names = append(names, d.keys.nameOfBeat(string(beat.Key)))
		}
	}
	return names, nil
}

// awaitPulse reports whether a reaper writes its pulse soon after a revision.
func (d *Directory) awaitPulse(ctx context.Context, since int64) (bool, error) {
	const wait, poll = 700 * time.Millisecond, 50 * time.Millisecond
	for end := time.Now().Add(wait); ; {
		reply, err := d.read(ctx, readTimeout, txn.Get(d.keys.pulse()))
		if err != nil {
			return false, err
		}
		if txn.One(reply, 0).GetModRevision() > since {
			return true, nil
		}
		if time.Now().After(end) || !sleep(ctx, min(poll, time.Until(end))) {
			return false, nil
		}
	}
}
