// Package lifelock proves that a process has ended. Each keeps a file locked for as long as it runs,
// and the kernel lets go of the lock when it ends, or its machine does. Whoever locks it next inherits its [Seat].
package lifelock

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// maxKept is how many files of processes that have ended a machine keeps. Older ones are removed.
const maxKept = 256

// maxInherited is how many seats a process takes over, the newest first. It gives the others up.
const maxInherited = 16

// fileName has the time of the start, so that files sort by it, and the id.
const fileName = "%016x-%016x.lock"

// Lock is one process's file. It is not safe for concurrent use.
type Lock struct {
	file         *os.File
	folder, path string
	id           uint64
	inherited    map[uint64]*os.File
}

// Take locks a new file. Each host has a folder of its own, since a lock on another machine's file, or on a copy, proves nothing.
func Take(folder, host string, id uint64) (*Lock, error) {
	folder = filepath.Join(folder, "host-"+url.PathEscape(host))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(folder, "new-") // under its real name it must never be unlocked
	if err != nil {
		return nil, err
	}
	path := filepath.Join(folder, fmt.Sprintf(fileName, time.Now().UnixNano(), id))
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err = cmp.Or(err, file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Lock{file, folder, path, id, map[uint64]*os.File{}}, nil
}

// OpenSeat gives the process a seat. From then on, it must put every promise there before it makes it.
func (l *Lock) OpenSeat() (*Seat, error) { return openSeat(l.path, l.id, os.O_CREATE) }

// Exited returns the ids of the processes that have had a lock in this folder, and have ended. It inherits the seats
// that they have left, and returns the new ones. An id whose seat another process has is left to that one.
func (l *Lock) Exited() (ids []uint64, seats []*Seat) {
	files, _ := os.ReadDir(l.folder) // what cannot be read proves nothing
	for _, file := range slices.Backward(files) {
		var began, id uint64
		path := filepath.Join(l.folder, file.Name())
		if _, err := fmt.Sscanf(file.Name(), fileName, &began, &id); err != nil {
			continue
		}
		if seat := l.inherit(path, id); seat != nil {
			seats = append(seats, seat)
		}
		switch {
		case l.inherited[id] == nil && (hasSeat(path) || !isUnlocked(path)):
		case len(ids) < maxKept || l.inherited[id] != nil:
			ids = append(ids, id)
		default:
			_ = os.Remove(path) // another process may have been quicker
		}
	}
	return ids, seats
}

// inherit takes the seat of a process that has ended, if it has left one, and keeps its file locked.
func (l *Lock) inherit(path string, id uint64) *Seat {
	if id == l.id || l.inherited[id] != nil || !hasSeat(path) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		seat, err := openSeat(path, id, 0)
		if err == nil && len(l.inherited) < maxInherited {
			l.inherited[id] = file
			return seat
		}
		if err == nil {
			_ = seat.giveUp() // or else the next look tries again
		}
	}
	_ = file.Close() // nothing was written
	return nil
}

func hasSeat(lock string) bool {
	_, err := os.Stat(seatPath(lock))
	return !errors.Is(err, fs.ErrNotExist)
}

// Note puts a text into the file, over the last one, which must be no longer. A loss of power may leave an earlier one.
func (l *Lock) Note(text string) error {
	_, err := l.file.WriteAt([]byte(text), 0)
	return err
}

// Notes returns those of all processes that have had a lock in this folder, whether or not they have ended.
func (l *Lock) Notes() (notes []string) {
	files, _ := os.ReadDir(l.folder) // what cannot be read tells nothing
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".lock" {
			continue
		}
		if text, _ := os.ReadFile(filepath.Join(l.folder, file.Name())); len(text) > 0 {
			notes = append(notes, string(text))
		}
	}
	return notes
}

func isUnlocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil
}

// Close counts as the process's end.
func (l *Lock) Close() {
	for _, file := range l.inherited {
		_ = file.Close() // nothing was written
	}
	_ = l.file.Close() // a note is only a hint
}
