package etcd_test

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
)

// watchCalls returns the calls of a watch, after its first. Each lasts until it has been received.
func (b bed) watchCalls() (next func() []directory.Change) {
	calls := make(chan []directory.Change)
	ctx, cancel := context.WithTimeout(b.Context(), conformance.Patience)
	b.Cleanup(cancel)
	go b.open(etcd.Config{}).Watch(ctx, "", func(changes []directory.Change) {
		select {
		case calls <- changes:
		case <-ctx.Done():
		}
	})
	next = func() (changes []directory.Change) {
		select {
		case changes = <-calls:
		case <-ctx.Done():
			b.Fatal("the watch has told nothing")
		}
		return changes
	}
	next()
	return next
}

func TestABusyWatcherGetsItsBacklogTogether(t *testing.T) {
	t.Parallel()
	const names = 40
	b := newBed(t, 1)
	dir := b.open(etcd.Config{Lease: time.Minute})
	b.must(b.claim(b.open(etcd.Config{}), "ends the quiet time").Release(t.Context()))
	next := b.watchCalls()
	for i := range names {
		b.claim(dir, fmt.Sprint(i))
	}
	calls := 0
	for seen := 0; seen < names; calls++ {
		seen += len(next())
	}
	if calls > names/4 {
		t.Errorf("%d claims took %d calls", names, calls)
	}
}

func TestNoWatchHearsOfANoteAndItGoesWithItsName(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	dir := b.open(etcd.Config{})
	held := conformance.Claim(t, dir, directory.Record{Name: "noter", Instance: 7})
	next := b.watchCalls()
	wantNotes := func(want map[uint64]string) {
		t.Helper()
		notes, err := dir.Notes(t.Context())
		b.must(err)
		if !maps.EqualFunc(notes, want, func(got []byte, want string) bool { return string(got) == want }) {
			t.Errorf("the notes are %v, want %v", notes, want)
		}
	}
	noter, _ := held.(directory.Noter)
	for _, note := range []string{"the first", "the second"} {
		b.must(noter.SetNote(t.Context(), []byte(note)))
		wantNotes(map[uint64]string{7: note})
	}
	if noter.SetNote(t.Context(), make([]byte, directory.MaxNoteBytes+1)) == nil {
		t.Error("it took too long a note")
	}
	b.must(held.Release(t.Context()))
	if noter.SetNote(t.Context(), []byte("too late")) == nil {
		t.Error("a lease that has ended took a note")
	}
	wantNotes(nil)
	if changes := next(); len(changes) != 1 || !changes[0].Gone {
		t.Errorf("the watch heard %+v, want only the release", changes)
	}
}
