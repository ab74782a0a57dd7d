package spool

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// commitTimeout is the longest that Commit waits. It is well under a permit.
	commitTimeout = 50 * time.Millisecond
	// maxUnwritten is how many bytes may wait for a disk.
	maxUnwritten = 8 << 20
)

var errBehind = fmt.Errorf("the disk fell %d MiB behind", maxUnwritten>>20)

// File appends entries to a file whose disk may fill up or hang. While the disk keeps up, what was
// committed survives the death of the process. What is written is always a prefix of the entries:
// after one is dropped, all later ones are. It is safe for concurrent use.
type File struct {
	to   io.WriteCloser
	work chan struct{} // closed by Close
	done chan struct{} // closed once the file is

	mu        sync.Mutex
	unwritten []byte
	written   chan struct{} // nil unless the writer is busy, and closed when it no longer is
	late      bool          // a Commit has given up on the present write
	dropped   int
	err       error
	closed    bool
}

// NewFile takes a file over.
func NewFile(to io.WriteCloser) *File {
	f := &File{to: to, work: make(chan struct{}, 1), done: make(chan struct{})}
	go f.run()
	return f
}

// Append queues an entry, and keeps no reference to it.
func (f *File) Append(entry []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil && len(f.unwritten)+len(entry) > maxUnwritten {
		f.err = errBehind
	}
	if f.err != nil || f.closed {
		f.dropped++
		return
	}
	f.unwritten = append(f.unwritten, entry...)
}

// Commit hands the entries so far to the kernel. If that takes too long it returns, and later calls
// do not wait until the disk has caught up.
func (f *File) Commit() {
	written := f.startWriting()
	if written == nil {
		return
	}
	timeout := time.NewTimer(commitTimeout)
	defer timeout.Stop()
	select {
	case <-written:
	case <-timeout.C:
		f.mu.Lock()
		defer f.mu.Unlock()
		f.late = f.written == written
	}
}

// startWriting returns what to wait for, or nil.
func (f *File) startWriting() chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.late || f.closed {
		return nil
	}
	if f.written == nil && len(f.unwritten) > 0 {
		f.written = make(chan struct{})
		f.work <- struct{}{}
	}
	return f.written
}

func (f *File) run() {
	defer close(f.done)
	var batch []byte
	for open := true; open; {
		_, open = <-f.work
		for batch = f.take(batch); len(batch) > 0; batch = f.take(batch) {
			_, err := f.to.Write(batch)
			f.note(err)
		}
	}
	f.note(f.to.Close())
}

// take returns the unwritten bytes in exchange for a spare buffer. With none, the writer is idle.
func (f *File) take(spare []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	batch := f.unwritten
	f.unwritten = spare[:0]
	if len(batch) == 0 && f.written != nil {
		close(f.written)
		f.written, f.late = nil, false
	}
	return batch
}

// note ends the writing if a write has failed.
func (f *File) note(err error) {
	if err == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err, f.unwritten = errors.Join(f.err, err), nil
}

// Close writes what is left, or gives up after a second. Its error says why the file is incomplete.
func (f *File) Close() error {
	f.mu.Lock()
	if !f.closed {
		f.closed = true
		close(f.work)
	}
	f.mu.Unlock()
	select {
	case <-f.done:
	case <-time.After(flushTimeout):
		return errors.New("the disk did not take the last entries in time")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err != nil {
		return fmt.Errorf("%w, and %d later entries were dropped", f.err, f.dropped)
	}
	return nil
}
