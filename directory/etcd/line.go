package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// This file has processes stand in line for the lowest free name. The first in line is due the first free name, the
// second the next, and so on. A claim takes its name and leaves the line in one step, so that changes nobody else's due.
// The line only spares claims: each still has its own guards. See journal/standing-in-line.md.

// placeKey is the context's key for the directory's key of a place in line.
type placeKey struct{}

// InLine implements [directory.Usher]. The reaper ends a place after one lease, as when its process has died.
func (d *Directory) InLine(ctx context.Context, line, prefix string, claim func(context.Context, []string, int) error) error {
	ctx, cancel := d.whileOpen(ctx)
	defer cancel()
	go (&upkeep{dir: d}).rescueIfStuck(ctx)

	place := d.keys.line(line) + rand.Text()[:16]
	for {
		held, ahead, err := d.lookAhead(atPace(ctx, claimPace), place, line, prefix)
		if errors.Is(err, errEraOver) {
			continue
		} else if err != nil {
			return fmt.Errorf("wait for a free name: %w", err)
		}
		if err := claim(context.WithValue(ctx, placeKey{}, place), held, ahead); !errors.Is(err, directory.ErrHeld) {
			return err
		}
	}
}

// lookAhead takes a place unless it has it. The read is apart from the write, since writes wait for each other.
func (d *Directory) lookAhead(ctx context.Context, place, line, prefix string) (held []string, ahead int, err error) {
	era, err := d.enterOpen(ctx)
	if err != nil {
		return nil, 0, err
	}
	joined, err := d.writeInBatch(ctx, era, txn.Else(txn.If(txn.Missing(place)).Then(txn.Put(place, heartbeat{lease: d.lease}.encode())), txn.Get(place)))
	if err != nil {
		return nil, 0, err
	}
	since := joined.Header.Revision
	if !joined.Succeeded {
		since = txn.One(joined, 0).CreateRevision
	}
	reply, err := d.pool.txn(ctx, txn.If().Then(txn.GetKeys(d.keys.line(line)), txn.GetKeys(d.keys.beats(prefix))))
	if err != nil {
		return nil, 0, err
	}
	for _, other := range txn.All(reply, 0) {
		if standsBefore(other, place, since) {
			ahead++
		}
	}
	for _, beat := range txn.All(reply, 1) {
		if key := string(beat.Key); !strings.HasSuffix(key, markedSuffix) { // a reserved name wants a successor
			held = append(held, d.keys.nameOfBeat(key))
		}
	}
	return held, ahead, nil
}

// standsBefore orders places that one revision has created by their keys.
func standsBefore(other *mvccpb.KeyValue, place string, since int64) bool {
	return other.CreateRevision < since || other.CreateRevision == since && string(other.Key) < place
}

// leaveLine returns what a claim must add to leave the line that its context stands in, if any.
func leaveLine(ctx context.Context) []txn.Op {
	if place, inLine := ctx.Value(placeKey{}).(string); inLine {
		return []txn.Op{txn.Delete(place)}
	}
	return nil
}
