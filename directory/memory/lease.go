package memory

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/internal/tenure"
	"fernhollow.example/baton/internal/sys/clock"
)

// lease implements [directory.Lease].
type lease struct {
	*tenure.Tenure
	dir *Directory

	// Guarded by dir.mu.
	entry     directory.Entry
	abandoned bool
}

func newLease(d *Directory, record directory.Record) *lease {
	l := &lease{Tenure: tenure.New(d.lease, clock.Now()), dir: d, entry: directory.Entry{Record: record}}
	time.AfterFunc(tenure.Interval(d.lease), l.renew)
	return l
}

func (l *lease) renew() {
	load := l.Load() // outside the lock, since the holder's function may take its own
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	if l.held() && !l.abandoned {
		l.entry.Load = load
		l.Extend(clock.Now())
		time.AfterFunc(tenure.Interval(l.dir.lease), l.renew)
	}
}

// held needs dir.mu.
func (l *lease) held() bool { return l.dir.holders[l.entry.Name] == l }

func (l *lease) Record() directory.Record {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	return copyOf(l.entry.Record)
}

func (l *lease) SetMeta(_ context.Context, meta []byte) error {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	record := l.entry.Record
	record.Meta = bytes.Clone(meta)
	if err := tenure.Check(record); err != nil {
		return fmt.Errorf("set meta: %w", err)
	}
	if !l.held() {
		return directory.ErrLost
	}
	l.entry.Record = record
	l.dir.publish(directory.Change{Record: record})
	return nil
}

func (l *lease) Release(context.Context) error {
	l.free()
	return nil
}

func (l *lease) Abandon() {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	l.abandoned = true
	time.AfterFunc(l.Remaining(), l.free)
}

func (l *lease) free() {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	if l.held() {
		l.End()
		delete(l.dir.holders, l.entry.Name)
		l.dir.publish(directory.Change{Record: l.entry.Record, Gone: true})
	}
}
