// Package scratch is the store's disk: one file with no name, so nothing outlives the process.
// The kernel keeps it in its page cache while there is memory to spare.
package scratch

import (
	"context"
	"errors"
	"os"
	"sync"

	"fernhollow.example/baton/internal/protocol/store"
	"fernhollow.example/baton/internal/runtime/clock"
)

// turnBytes is how much is moved before the process's one thread is offered to its sockets.
const turnBytes = 256 << 10

// File implements store.Disk.
type File struct {
	file          *os.File
	reads, writes lane
}

// lane is batches that one goroutine does in order. The store bounds how many there are.
type lane struct {
	mu      sync.Mutex
	waiting []batch
	wake    chan struct{}
}

type batch struct {
	transfers []store.Transfer
	done      func(now clock.Time)
}

// Create makes the file in a folder. Nothing is read or written until Run.
func Create(dir string) (*File, error) {
	file, err := os.CreateTemp(dir, "baton-store-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file, reads: lane{wake: make(chan struct{}, 1)}, writes: lane{wake: make(chan struct{}, 1)}}, nil
}

// Run does the transfers until ctx ends, and reports each batch through do. It returns at once.
func (f *File) Run(ctx context.Context, do func(event func(now clock.Time)) bool) {
	go f.reads.run(ctx, f.file.ReadAt, do)
	go f.writes.run(ctx, f.file.WriteAt, do)
}

// Close frees the file.
func (f *File) Close() { _ = f.file.Close() } // nothing in it is wanted

func (f *File) Read(transfers []store.Transfer, done func(now clock.Time)) {
	f.reads.add(batch{transfers, done})
}

func (f *File) Write(transfers []store.Transfer, done func(now clock.Time)) {
	f.writes.add(batch{transfers, done})
}

func (l *lane) add(b batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, b)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *lane) run(ctx context.Context, transfer func([]byte, int64) (int, error), do func(func(clock.Time)) bool) {
	turns, _ := clock.NewAlarm() // without one, the runtime interrupts a long batch, only later
	if turns != nil {
		defer turns.Close()
	}
	for moved := 0; ; {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		batches := l.waiting
		l.waiting = nil
		l.mu.Unlock()
		for _, b := range batches {
			for i := range b.transfers {
				t := &b.transfers[i]
				_, t.Err = transfer(t.Bytes, t.Offset)
				if moved += len(t.Bytes); moved >= turnBytes && turns != nil {
					moved = 0
					turns.Yield()
				}
			}
			do(b.done)
		}
	}
}
