package lifelock

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// maxSeatBytes bounds a seat's file. One that is full is given up.
const maxSeatBytes = 1 << 20

// Seat is a record of what has been promised under one id. It passes to whoever takes that id's lock, so each
// holder knows all that the earlier ones have promised. It is safe for concurrent use.
type Seat struct {
	ID uint64
	// Promises are those from before this process had it.
	Promises []string

	mu   sync.Mutex
	file *os.File // nil once it has been given up
	size int
}

func seatPath(lock string) string { return strings.TrimSuffix(lock, ".lock") + ".seat" }

func openSeat(lock string, id uint64, flags int) (*Seat, error) {
	file, err := os.OpenFile(seatPath(lock), os.O_WRONLY|os.O_APPEND|flags, 0o600)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(file.Name())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Seat{ID: id, Promises: strings.Fields(string(text)), file: file, size: len(text)}, nil
}

// Promise returns once some words are durable, or else the seat has been given up, so that nobody inherits it.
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
	return s.giveUp()
}

func (s *Seat) giveUp() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return nil
	}
	if err := os.Remove(s.file.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if folder, err := os.Open(filepath.Dir(s.file.Name())); err == nil {
		_ = folder.Sync() // not every file system can
		folder.Close()
	}
	_ = s.file.Close() // it is gone
	s.file = nil
	return nil
}

// Close leaves the seat to an heir. No promise may follow.
func (s *Seat) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		_ = s.file.Close() // every write has been synced
	}
}
