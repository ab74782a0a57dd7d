package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/lifelock"
)

// This file writes down what a juror is about to tell the directory, so that its heir keeps its word. See [jury.Seat].

const refusedKey, onlyIncarnation = "key:%016x.", "incarnation:%016x."

var errSeatsClosed = errors.New("the node has let go of its seats")

// seats are the files of the jurors that a node answers for.
type seats struct {
	// mu is held for reading through a write, so that none comes after an heir has read the file.
	mu     sync.RWMutex
	lock   *lifelock.Lock // nil if the node has no folder, or not yet
	lease  time.Duration
	own    uint64
	files  map[uint64]*lifelock.Seat
	closed bool

	// unwritten says that a promise was made before the node had a folder. It then gets no seat.
	unwritten atomic.Bool
	claims    sync.Map // the seats that it is trying to inherit, or has
}

func (s *seats) open(lock *lifelock.Lock, id uint64, lease time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lock, s.own, s.lease, s.files = lock, id, lease, map[uint64]*lifelock.Seat{}
	if !s.unwritten.Load() {
		if file, err := lock.OpenSeat(); err == nil { // or else it has no heir, which is safe
			s.files[id] = file
		}
	}
}

// inherit returns the seat of a juror that has exited, the first time that it can be had.
func (s *seats) inherit(id uint64) (seat jury.Seat, ok bool) {
	if _, claimed := s.claims.LoadOrStore(id, true); claimed {
		return seat, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return seat, false
	}
	file, err := s.lock.Inherit(id)
	if err != nil {
		s.claims.Delete(id)
		return seat, false
	}
	s.files[id], seat.ID = file, id
	for _, promise := range file.Promises { // a torn one was never made
		var value uint64
		if _, err := fmt.Sscanf(promise, refusedKey, &value); err == nil {
			seat.Refused = append(seat.Refused, value)
		} else if _, err := fmt.Sscanf(promise, onlyIncarnation, &value); err == nil {
			seat.Incarnation = value
		}
	}
	return seat, true
}

// noteAcknowledged takes the jurors out that the node may not answer for after all.
func (s *seats) noteAcknowledged(all []directory.Acknowledgement) error {
	promises := map[uint64][]string{}
	for _, one := range all {
		for _, id := range one.Jurors {
			promises[id] = append(promises[id], fmt.Sprintf(refusedKey, one.Mark.Key))
		}
	}
	isAnothers, err := s.write(promises)
	for i := range all {
		all[i].Jurors = slices.DeleteFunc(all[i].Jurors, isAnothers)
	}
	return err
}

// noteReported does likewise.
func (s *seats) noteReported(report *directory.Report) error {
	promises := map[uint64][]string{}
	for _, id := range report.Done {
		promises[id] = []string{fmt.Sprintf(onlyIncarnation, report.Incarnation)}
	}
	isAnothers, err := s.write(promises)
	report.Done = slices.DeleteFunc(report.Done, isAnothers)
	return err
}

// write puts each juror's promises into its seat, or removes that if the node does not have it.
func (s *seats) write(promises map[uint64][]string) (isAnothers func(uint64) bool, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	others, unsynced := map[uint64]bool{}, false
	isAnothers = func(id uint64) bool { return others[id] }
	if s.closed {
		return isAnothers, errSeatsClosed
	}
	for id, words := range promises {
		switch file := s.files[id]; {
		case file != nil:
			err = errors.Join(err, file.Promise(words))
		case s.lock == nil || id == s.own:
			s.unwritten.Store(true)
		default:
			refusal := s.lock.RemoveSeat(id, s.lease)
			if others[id], unsynced = errors.Is(refusal, lifelock.ErrInherited), true; !others[id] {
				err = errors.Join(err, refusal)
			}
		}
	}
	if unsynced {
		s.lock.SyncRemovals()
	}
	return isAnothers, err
}

// close comes before the locks are let go.
func (s *seats) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, file := range s.files {
		file.Close()
	}
}
