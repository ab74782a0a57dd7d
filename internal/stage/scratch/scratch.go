// Package scratch is the store's disk: one encrypted file with no name, so nothing readable outlives the process.
// The kernel keeps it in its page cache while there is memory to spare.
package scratch

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/quickexit"
)

// turnBytes is how much is moved before the process's one thread is offered to its sockets.
const turnBytes = 256 << 10

// File implements store.SharedDisk.
type File struct {
	file          *os.File
	secrecy       *secrecy
	measure       func(*os.File) (usage, error)
	do            func(event func(now clock.Time)) bool
	limit         atomic.Int64
	reads, writes lane
	calls         chan func()   // see onDisk
	written       chan struct{} // gets a value after a write
	window        window
	writeBack     func(*os.File) error

	mu       sync.Mutex
	answers  []func(now clock.Time) // of reads that have ended
	answered int                    // bytes
	reading  reading
}

// lane is jobs that one goroutine does in order. The store bounds how many there are.
type lane struct {
	mu      sync.Mutex
	waiting []func()
	wake    chan struct{}

	// These belong to that goroutine.
	turns *clock.Alarm
	moved int // bytes in this turn
}

// ErrInMemory is the error for a folder whose files take memory that the kernel cannot reclaim.
var ErrInMemory = errors.New("the folder is on a tmpfs, where files take memory")

// Create makes the file in a folder. Nothing is read or written until Run.
func Create(dir string) (*File, error) {
	if inMemory(dir) {
		return nil, ErrInMemory
	}
	file, err := os.CreateTemp(dir, "baton-store-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newFile(file, measureDisk), nil
}

func newFile(file *os.File, measure func(*os.File) (usage, error)) *File {
	f := &File{file: file, measure: measure, reads: lane{wake: make(chan struct{}, 1)}, writes: lane{wake: make(chan struct{}, 1)}}
	f.calls, f.written = make(chan func()), make(chan struct{}, 1)
	f.secrecy, f.window.size, f.writeBack = newSecrecy(), minWindow, writeBack
	f.limit.Store(math.MaxInt64)
	f.lookAtDisk()
	return f
}

// Run does the transfers until ctx ends, and reports them through do. It returns at once.
func (f *File) Run(ctx context.Context, do func(event func(now clock.Time)) bool) {
	f.do = do
	go f.reads.run(ctx)
	go f.watchDisk(ctx)
	go func() {
		defer close(f.calls)
		f.writes.run(ctx)
	}()
	quickexit.Go(f.file, func() {
		for call := range f.calls {
			call()
		}
	})
}

// onDisk is for the goroutine that writes. It makes a call that waits for the disk, on a thread that has no connections.
// That costs several switches of thread, in which the stage does nothing, so a write to the page cache does without it.
func (f *File) onDisk(call func()) {
	done := make(chan struct{})
	f.calls <- func() {
		call()
		close(done)
	}
	<-done
}

// Close frees the file.
func (f *File) Close() { _ = f.file.Close() } // nothing in it is wanted

// Read overlaps with other reads, since a disk on a network takes far longer to answer than to send.
func (f *File) Read(t *store.Transfer, done func(now clock.Time)) {
	go func() {
		f.countReads(1)
		_, t.Err = f.file.ReadAt(t.Bytes, t.Offset)
		f.countReads(-1)
		f.secrecy.open(t.Offset, t.Bytes)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.answers, f.answered = append(f.answers, done), f.answered+len(t.Bytes)
		if len(f.answers) == 1 {
			f.reads.add(f.answer)
		}
	}()
}

// answer reports all the reads that have ended, in one event.
func (f *File) answer() {
	f.mu.Lock()
	answers, bytes := f.answers, f.answered
	f.answers, f.answered = nil, 0
	f.mu.Unlock()
	f.do(func(now clock.Time) {
		for _, done := range answers {
			done(now)
		}
	})
	f.reads.count(bytes)
}

func (f *File) Write(transfers []store.Transfer, done func(now clock.Time)) {
	f.writes.add(func() {
		var refusal error
		for i := range transfers {
			if i == 0 || f.writes.moved == 0 { // other stages may be filling the disk too
				refusal = f.checkRoom()
			}
			t := &transfers[i]
			t.Err = refusal
			if refusal == nil {
				_, t.Err = f.file.WriteAt(f.secrecy.seal(t.Offset, t.Bytes), t.Offset)
			}
			f.pace(len(t.Bytes))
			f.writes.count(len(t.Bytes))
		}
		select {
		case f.written <- struct{}{}:
		default:
		}
		f.do(done)
	})
}

// Discard implements store.SharedDisk.
func (f *File) Discard(offset, bytes int64) {
	f.writes.add(func() {
		f.onDisk(func() { f.discard(offset, bytes) })
		f.writes.count(int(bytes))
	})
}

func (f *File) discard(offset, bytes int64) {
	// If either fails, the space stays the file's and is used again.
	info, err := f.file.Stat()
	if err == nil && offset+bytes >= info.Size() {
		_ = f.file.Truncate(min(offset, info.Size()))
	} else {
		_ = punchHole(f.file, offset, bytes)
	}
}

func (l *lane) add(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, job)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *lane) run(ctx context.Context) {
	l.turns, _ = clock.NewAlarm() // without one, the runtime interrupts a long batch, only later
	if l.turns != nil {
		defer l.turns.Close()
	}
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		jobs := l.waiting
		l.waiting = nil
		l.mu.Unlock()
		for _, job := range jobs {
			job()
		}
	}
}

// count ends the lane's turn once it has moved enough bytes.
func (l *lane) count(bytes int) {
	l.moved += bytes
	if l.moved < turnBytes {
		return
	}
	l.moved = 0
	if l.turns != nil {
		l.turns.Yield()
	}
}
