package memory_test

import (
	"context"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/directory/memory"
)

func TestConformance(t *testing.T) {
	const lease = 300 * time.Millisecond
	conformance.Run(t, memory.New(lease), lease)
}

func TestRecordsAreCopies(t *testing.T) {
	dir := memory.New(0)
	lease := conformance.Claim(t, dir, directory.Record{Name: "a", Meta: []byte("meta")})
	found, _ := dir.Lookup(t.Context(), "a")
	listed, _ := dir.List(t.Context(), "")
	clear(found.Meta)
	clear(listed[0].Meta)
	clear(lease.Record().Meta)
	ctx, cancel := context.WithCancel(t.Context())
	dir.Watch(ctx, "", func(changes []directory.Change) { clear(changes[0].Meta); cancel() })
	if meta := lease.Record().Meta; string(meta) != "meta" {
		t.Errorf("a reader changed the record to %q", meta)
	}
}
