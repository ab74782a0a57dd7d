package node

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/lifelock"
)

// seated is the part of a juror that its folder knows of.
type seated struct {
	seats
	lock *lifelock.Lock
}

func sit(t *testing.T, folder string, id uint64, before func(*seated)) *seated {
	t.Helper()
	lock, err := lifelock.Take(folder, "h", id)
	if err != nil {
		t.Fatal(err)
	}
	s := &seated{lock: lock}
	if before != nil {
		before(s)
	}
	s.openOwn(lock, id)
	return s
}

func (s *seated) exit() { s.close(); s.lock.Close() }

func (s *seated) acknowledge(t *testing.T, key uint64, jurors ...uint64) {
	t.Helper()
	if err := s.noteAcknowledged([]directory.Acknowledgement{{Mark: directory.Mark{Key: key}, Jurors: jurors}}); err != nil {
		t.Fatal(err)
	}
}

func (s *seated) expect(t *testing.T, exited []uint64, want ...jury.Seat) {
	t.Helper()
	ids, files := s.lock.Exited()
	if got := s.inherit(files); !slices.Equal(ids, exited) || !reflect.DeepEqual(got, want) {
		t.Errorf("it answers for %v and inherits %+v, want %v and %+v", ids, got, exited, want)
	}
}

func TestASeatPassesToOneHeirWithAllItsPromises(t *testing.T) {
	folder := t.TempDir()
	first, heir, neighbour := sit(t, folder, 1, nil), sit(t, folder, 2, nil), sit(t, folder, 3, nil)
	first.acknowledge(t, 10, 1)
	heir.expect(t, nil)
	first.exit()
	if first.noteAcknowledged([]directory.Acknowledgement{{Jurors: []uint64{1}}}) == nil {
		t.Error("it made a promise after it had let go of its seat")
	}
	heir.expect(t, []uint64{1}, jury.Seat{ID: 1, Refused: []uint64{10}})
	neighbour.expect(t, nil)
	heir.acknowledge(t, 11, 1)
	if err := heir.noteReported(directory.Report{Incarnation: 7, Done: []uint64{1, 2}}); err != nil {
		t.Fatal(err)
	}
	heir.exit()
	neighbour.expect(t, []uint64{2, 1}, jury.Seat{ID: 2, Incarnation: 7}, jury.Seat{ID: 1, Refused: []uint64{10, 11}, Incarnation: 7})
	neighbour.exit()
}

func TestASeatThatMayLackAPromiseHasNoHeir(t *testing.T) {
	folder := t.TempDir()
	sit(t, folder, 1, func(s *seated) { s.acknowledge(t, 10, 1) }).exit()
	full := sit(t, folder, 2, nil)
	if err := full.noteAcknowledged(slices.Repeat([]directory.Acknowledgement{{Jurors: []uint64{2}}}, 100_000)); err != nil {
		t.Fatal(err)
	}
	full.exit()
	heir := sit(t, folder, 3, nil)
	defer heir.exit()
	heir.expect(t, []uint64{2, 1})
}

func TestATornPromiseSpoilsNoOther(t *testing.T) {
	folder := t.TempDir()
	sit(t, folder, 1, nil).exit()
	paths, _ := filepath.Glob(folder + "/*/*.seat")
	if err := os.WriteFile(paths[0], []byte("\nincarnation:00000"), 0o600); err != nil {
		t.Fatal(err)
	}
	heir := sit(t, folder, 2, nil)
	heir.expect(t, []uint64{1}, jury.Seat{ID: 1})
	heir.acknowledge(t, 10, 1)
	heir.exit()
	last := sit(t, folder, 3, nil)
	defer last.exit()
	last.expect(t, []uint64{2, 1}, jury.Seat{ID: 2}, jury.Seat{ID: 1, Refused: []uint64{10}})
}
