package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// note is the key of "INSTANCE NOTE". An older reaper frees a name and leaves its note, so that says whose it is.
func (k keys) note(name string) string { return string(k) + "notes/" + name }

// SetNote implements [directory.Noter].
func (l *lease) SetNote(ctx context.Context, note []byte) error {
	if len(note) > directory.MaxNoteBytes {
		return fmt.Errorf("set note: it has %d bytes, and the limit is %d", len(note), directory.MaxNoteBytes)
	}
	l.noteMu.Lock()
	defer l.noteMu.Unlock()
	h := l.hold.Load()
	key, value := l.dir.keys.note(h.name), fmt.Appendf(nil, "%s %s", encodeID(l.claimed.Instance), note)
	for {
		// The second guard keeps a delayed try from undoing a later call.
		update := txn.If(txn.CreatedAt(h.beat, h.created), txn.WrittenAt(key, l.noted)).Then(txn.Put(key, value))
		reply, err := l.dir.pool.txn(ctx, txn.Else(update, txn.Get(h.beat), txn.Get(key)))
		switch {
		case err != nil:
			return fmt.Errorf("set note of %s: %w", h.name, err)
		case reply.Succeeded:
			l.noted = reply.Header.Revision
			return nil
		case txn.One(reply, 0).GetCreateRevision() != h.created:
			return errors.New("set note: the lease has ended, or is changing its jury")
		}
		l.noted = txn.One(reply, 1).GetModRevision()
	}
}

// Notes implements [directory.NoteStore].
func (d *Directory) Notes(ctx context.Context) (map[uint64][]byte, error) {
	reply, err := d.read(ctx, readTimeout, txn.GetAll(d.keys.note("")))
	if err != nil {
		return nil, err
	}
	notes, latest := map[uint64][]byte{}, map[uint64]int64{}
	for _, found := range txn.All(reply, 0) {
		holder, note, _ := bytes.Cut(found.Value, []byte(" "))
		if instance := decodeID(string(holder)); found.ModRevision > latest[instance] { // it may have two names
			notes[instance], latest[instance] = note, found.ModRevision
		}
	}
	return notes, nil
}
