package node

import (
	"errors"
	"fmt"
	"sync"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/lifelock"
)

// This file writes down what a juror is about to tell the directory, so that its heir keeps its word. See [jury.Seat].

const refusedKey, onlyIncarnation = "key:%016x.", "incarnation:%016x."

var errSeatsClosed = errors.New("the node has let go of its seats")

// seats are the files of the jurors that a node answers for.
type seats struct {
	mu    sync.RWMutex // held for reading through a write, so that none comes after an heir has read the file
	files map[uint64]*lifelock.Seat
	// unwritten has the jurors for which a promise was made with no file. The node's own must then get none.
	unwritten sync.Map
	reported  sync.Map // the incarnation that each file has, since reports repeat
	closed    bool
}

func (s *seats) openOwn(lock *lifelock.Lock, id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = map[uint64]*lifelock.Seat{}
	if _, tooLate := s.unwritten.Load(id); !tooLate {
		if file, err := lock.OpenSeat(); err == nil { // or else it has no heir, which is safe
			s.files[id] = file
		}
	}
}

func (s *seats) inherit(files []*lifelock.Seat) (inherited []jury.Seat) {
	for _, file := range files {
		seat := jury.Seat{ID: file.ID}
		for _, promise := range file.Promises { // a torn one was never made
			var value uint64
			if _, err := fmt.Sscanf(promise, refusedKey, &value); err == nil {
				seat.Refused = append(seat.Refused, value)
			} else if _, err := fmt.Sscanf(promise, onlyIncarnation, &value); err == nil {
				seat.Incarnation = value
			}
		}
		s.mu.Lock()
		s.files[file.ID] = file
		s.mu.Unlock()
		s.reported.Store(seat.ID, seat.Incarnation)
		inherited = append(inherited, seat)
	}
	return inherited
}

func (s *seats) noteAcknowledged(all []directory.Acknowledgement) error {
	promises := map[uint64][]string{}
	for _, one := range all {
		for _, id := range one.Jurors {
			promises[id] = append(promises[id], fmt.Sprintf(refusedKey, one.Mark.Key))
		}
	}
	return s.write(promises)
}

func (s *seats) noteReported(report directory.Report) error {
	promises := map[uint64][]string{}
	for _, id := range report.Done {
		if known, _ := s.reported.Load(id); known != report.Incarnation {
			promises[id] = []string{fmt.Sprintf(onlyIncarnation, report.Incarnation)}
		}
	}
	err := s.write(promises)
	for id := range promises {
		if err == nil {
			s.reported.Store(id, report.Incarnation)
		}
	}
	return err
}

// write takes the promises for each juror.
func (s *seats) write(promises map[uint64][]string) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return errSeatsClosed
	}
	for id, words := range promises {
		if file := s.files[id]; file == nil {
			s.unwritten.Store(id, true)
		} else if err := file.Promise(words); err != nil {
			return err
		}
	}
	return nil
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
