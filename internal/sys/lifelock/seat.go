package lifelock

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// This file keeps a seat beside each lock: all that has been promised under that id. Once the process has ended,
// another may do one of two things. It may inherit the seat, and then holds the lock and alone speaks for that id.
// Or it may remove the seat, after which anybody can speak for the id, and nobody can inherit it.

// maxSeatBytes bounds a seat's file. One that is full is removed.
const maxSeatBytes = 1 << 20

// Errors of [Lock.RemoveSeat].
var (
	ErrInherited = errors.New("another process has inherited the seat")
	ErrTooSoon   = errors.New("the seat's last heir has only just ended")
)

// Seat is one that this process has. It is safe for concurrent use.
type Seat struct {
	// Promises are those from before this process had it.
	Promises []string

	mu   sync.Mutex
	file *os.File // nil once it has been removed
	size int
}

// sighting is the size of an ended process's seat, which every heir adds to, and when it was seen to have changed.
type sighting struct {
	lock      string
	size      int64
	changedAt time.Time
}

func seatPath(lock string) string { return strings.TrimSuffix(lock, ".lock") + ".seat" }

// OpenSeat gives the process a seat of its own. From then on, it must put every promise there before it makes it.
func (l *Lock) OpenSeat() (*Seat, error) { return openSeat(l.path, os.O_CREATE) }

func openSeat(lock string, flags int) (*Seat, error) {
	file, err := os.OpenFile(seatPath(lock), os.O_WRONLY|os.O_APPEND|flags, 0o600)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(file.Name())
	if err == nil {
		_, err = file.WriteString("\n")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Seat{Promises: strings.Fields(string(text)), file: file, size: len(text)}, nil
}

// Inherit takes the seat of a process that [Lock.Exited] has listed.
func (l *Lock) Inherit(id uint64) (*Seat, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lock, err := tryLock(l.ended[id].lock, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	seat, err := openSeat(lock.Name(), 0)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	l.inherited[id] = lock
	return seat, nil
}

// RemoveSeat sees to it that a process which [Lock.Exited] has listed has no heir, and has had none since then or
// for some time. Call [Lock.SyncRemovals] before relying on that.
func (l *Lock) RemoveSeat(id uint64, quiet time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	lock, err := tryLock(l.ended[id].lock, syscall.LOCK_SH)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, syscall.EWOULDBLOCK):
		return ErrInherited
	case err != nil:
		return err
	}
	defer lock.Close()
	if time.Since(l.sight(id, lock.Name()).changedAt) < quiet {
		return ErrTooSoon
	}
	if err = os.Remove(seatPath(lock.Name())); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// SyncRemovals makes those durable.
func (l *Lock) SyncRemovals() { syncFolder(l.folder) }

func syncFolder(path string) {
	if folder, err := os.Open(path); err == nil {
		_ = folder.Sync() // not every file system can
		folder.Close()
	}
}

func (l *Lock) sight(id uint64, lock string) sighting {
	seen, known := l.ended[id]
	if info, err := os.Stat(seatPath(lock)); err == nil && info.Size() != seen.size {
		if seen.size = info.Size(); known {
			seen.changedAt = time.Now()
		}
	}
	seen.lock = lock
	l.ended[id] = seen
	return seen
}

// Promise returns once some words are durable, or else the seat has been removed.
func (s *Seat) Promise(words []string) error {
	text := "\n" + strings.Join(words, "\n") + "\n" // the last write may be torn
	s.mu.Lock()
	file := s.file
	s.size += len(text)
	fits := s.size <= maxSeatBytes
	s.mu.Unlock()
	if file == nil {
		return nil
	}
	if fits { // with no lock, so that many writes can share a sync
		if _, err := file.WriteString(text); err == nil && file.Sync() == nil {
			return nil
		}
	}
	return s.remove()
}

func (s *Seat) remove() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return nil
	}
	if err := os.Remove(s.file.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	syncFolder(filepath.Dir(s.file.Name()))
	_ = s.file.Close() // it is gone
	s.file = nil
	return nil
}

// Close leaves the seat to an heir. No promise may follow.
func (s *Seat) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		_ = s.file.Close() // every promise has been synced
	}
}
