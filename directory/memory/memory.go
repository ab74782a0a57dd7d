// Package memory is a directory inside one process, for tests and examples.
package memory

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/internal/tenure"
)

// Directory implements [directory.Directory]. It needs no closing.
type Directory struct {
	lease time.Duration

	mu       sync.Mutex
	epoch    directory.Epoch // the last one granted
	holders  map[string]*lease
	watchers map[*watcher]struct{}
	controls []byte

	books       map[string]directory.StoredBook
	bookVersion int64             // the last one given
	deals       map[string]string // by version
}

// watcher is one call of Watch. Its queue has no limit: it grows only while apply is blocked.
type watcher struct {
	prefix string
	queue  []directory.Change
	news   chan struct{}
}

// New returns an empty directory. A lease of zero means [directory.DefaultLease].
func New(length time.Duration) *Directory {
	if length <= 0 {
		length = directory.DefaultLease
	}
	return &Directory{
		lease:    length,
		epoch:    directory.Epoch{Incarnation: rand.Uint64()},
		holders:  map[string]*lease{},
		deals:    map[string]string{},
		watchers: map[*watcher]struct{}{},
		books:    map[string]directory.StoredBook{},
	}
}

// Claim implements [directory.Directory].
func (d *Directory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	if err := tenure.Check(record); err != nil {
		return nil, fmt.Errorf("claim: %w", err)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.holders[record.Name] != nil {
		return nil, directory.ErrHeld
	}
	d.epoch.Number++
	record.Epoch, record.Meta = d.epoch, bytes.Clone(record.Meta)
	held := newLease(d, record)
	d.holders[record.Name] = held
	d.publish(directory.Change{Record: record})
	return held, nil
}

// Lookup implements [directory.Directory].
func (d *Directory) Lookup(_ context.Context, name string) (directory.Record, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.holders[name]; held != nil {
		return copyOf(held.entry.Record), nil
	}
	return directory.Record{}, directory.ErrNotFound
}

// List implements [directory.Directory].
func (d *Directory) List(_ context.Context, prefix string) ([]directory.Entry, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.list(prefix), nil
}

// Watch implements [directory.Directory].
func (d *Directory) Watch(ctx context.Context, prefix string, apply func([]directory.Change)) {
	w := &watcher{prefix: prefix, news: make(chan struct{}, 1)}
	var changes []directory.Change
	d.mu.Lock()
	for _, entry := range d.list(prefix) {
		changes = append(changes, directory.Change{Record: entry.Record})
	}
	d.watchers[w] = struct{}{}
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.watchers, w)
	}()

	apply(changes)
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.news:
		}
		d.mu.Lock()
		changes, w.queue = w.queue, nil
		d.mu.Unlock()
		if len(changes) > 0 {
			apply(changes)
		}
	}
}

func copyOf(record directory.Record) directory.Record {
	record.Meta = bytes.Clone(record.Meta)
	return record
}

// list needs d.mu.
func (d *Directory) list(prefix string) []directory.Entry {
	var entries []directory.Entry
	for name, held := range d.holders {
		if strings.HasPrefix(name, prefix) {
			entries = append(entries, directory.Entry{Record: copyOf(held.entry.Record), Load: held.entry.Load})
		}
	}
	slices.SortFunc(entries, func(a, b directory.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// publish needs d.mu.
func (d *Directory) publish(change directory.Change) {
	for w := range d.watchers {
		if strings.HasPrefix(change.Name, w.prefix) {
			change.Record = copyOf(change.Record)
			w.queue = append(w.queue, change)
			select {
			case w.news <- struct{}{}:
			default:
			}
		}
	}
}
