package node

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/lifelock"
)

// seated is the part of a juror that its folder knows of.
type seated struct {
	seats
	locked *lifelock.Lock
}

func sit(t *testing.T, folder string, id uint64, before func(*seated)) *seated {
	t.Helper()
	lock, err := lifelock.Take(folder, "h", id)
	if err != nil {
		t.Fatal(err)
	}
	s := &seated{locked: lock}
	if before != nil {
		before(s)
	}
	s.open(lock, id, time.Hour)
	return s
}

func (s *seated) exit() { s.close(); s.locked.Close() }

// acknowledge returns the jurors for which the directory would be told.
func (s *seated) acknowledge(key uint64, jurors ...uint64) ([]uint64, error) {
	all := []directory.Acknowledgement{{Mark: directory.Mark{Key: key}, Jurors: jurors}}
	err := s.noteAcknowledged(all)
	return all[0].Jurors, err
}

func (s *seated) wantAnswers(t *testing.T, key, juror uint64, want bool) {
	t.Helper()
	if told, err := s.acknowledge(key, juror); err != nil || slices.Contains(told, juror) != want {
		t.Errorf("for juror %d it tells %v, with %v", juror, told, err)
	}
}

// wantSeat takes the zero seat for none.
func (s *seated) wantSeat(t *testing.T, id uint64, want jury.Seat) {
	t.Helper()
	s.locked.Exited()
	if got, _ := s.inherit(id); !reflect.DeepEqual(got, want) {
		t.Errorf("of juror %d it inherits %+v, want %+v", id, got, want)
	}
}

func TestASeatPassesToOneHeirWithAllItsPromises(t *testing.T) {
	folder := t.TempDir()
	first, heir, neighbour := sit(t, folder, 1, nil), sit(t, folder, 2, nil), sit(t, folder, 3, nil)
	defer neighbour.exit()
	first.wantAnswers(t, 10, 1, true)
	heir.wantSeat(t, 1, jury.Seat{})
	first.exit()
	if _, err := first.acknowledge(11, 1); err == nil {
		t.Error("it made a promise after it had let go of its seat")
	}
	neighbour.locked.Exited()
	heir.wantSeat(t, 1, jury.Seat{ID: 1, Refused: []uint64{10}})
	neighbour.wantAnswers(t, 12, 1, false)
	heir.wantAnswers(t, 13, 1, true)
	if err := heir.noteReported(&directory.Report{Incarnation: 7, Done: []uint64{1, 2}}); err != nil {
		t.Fatal(err)
	}
	heir.exit()
	if _, err := neighbour.acknowledge(14, 1); !errors.Is(err, lifelock.ErrTooSoon) {
		t.Errorf("while the heir's vouchers may run, it gets %v", err)
	}
	neighbour.wantSeat(t, 1, jury.Seat{ID: 1, Refused: []uint64{10, 13}, Incarnation: 7})
	neighbour.wantSeat(t, 2, jury.Seat{ID: 2, Incarnation: 7})
}

func TestASeatThatMayLackAPromiseHasNoHeir(t *testing.T) {
	folder := t.TempDir()
	sit(t, folder, 1, func(s *seated) { s.wantAnswers(t, 10, 1, true) }).exit()
	full := sit(t, folder, 2, nil)
	if _, err := full.acknowledge(10, slices.Repeat([]uint64{2}, 100_000)...); err != nil {
		t.Fatal(err)
	}
	full.exit()
	sit(t, folder, 3, nil).exit()
	neighbour, heir := sit(t, folder, 4, nil), sit(t, folder, 5, nil)
	defer neighbour.exit()
	defer heir.exit()
	neighbour.locked.Exited()
	neighbour.wantAnswers(t, 10, 3, true)
	for id := uint64(1); id <= 3; id++ {
		heir.wantSeat(t, id, jury.Seat{})
		heir.wantAnswers(t, 11, id, true)
	}
}

func TestATornPromiseSpoilsNoOther(t *testing.T) {
	folder := t.TempDir()
	sit(t, folder, 1, nil).exit()
	paths, _ := filepath.Glob(folder + "/*/*.seat")
	if err := os.WriteFile(paths[0], []byte("\nincarnation:00000"), 0o600); err != nil {
		t.Fatal(err)
	}
	heir := sit(t, folder, 2, nil)
	heir.wantSeat(t, 1, jury.Seat{ID: 1})
	heir.wantAnswers(t, 10, 1, true)
	heir.exit()
	last := sit(t, folder, 3, nil)
	defer last.exit()
	last.wantSeat(t, 1, jury.Seat{ID: 1, Refused: []uint64{10}})
}
