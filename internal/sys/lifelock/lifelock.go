// Package lifelock proves that a process has ended. Each keeps a file locked for as long as it runs,
// and the kernel lets go of the lock when it ends, or its machine does.
package lifelock

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// maxKept is how many files of processes that have ended a machine keeps. Older ones are removed.
const maxKept = 256

// fileName has the time of the start, so that files sort by it, and the id.
const fileName = "%016x-%016x.lock"

// Lock is one process's file. It is safe for concurrent use.
type Lock struct {
	file         *os.File
	folder, path string

	mu        sync.Mutex
	ended     map[uint64]sighting
	inherited map[uint64]*os.File // the locks that it holds for their seats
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
	return &Lock{file: file, folder: folder, path: path, ended: map[uint64]sighting{}, inherited: map[uint64]*os.File{}}, nil
}

// Exited returns the ids of the processes that have had a lock in this folder, and have ended. It leaves out those
// whose seats other processes have.
func (l *Lock) Exited() (ids []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	files, _ := os.ReadDir(l.folder) // what cannot be read proves nothing
	for _, file := range slices.Backward(files) {
		var began, id uint64
		path := filepath.Join(l.folder, file.Name())
		switch _, err := fmt.Sscanf(file.Name(), fileName, &began, &id); {
		case l.inherited[id] != nil && err == nil:
			ids = append(ids, id)
		case err != nil || !isUnlocked(path):
		case len(ids) < maxKept:
			ids = append(ids, id)
			l.sight(id, path)
		default:
			delete(l.ended, id)
			_ = os.Remove(seatPath(path))
			_ = os.Remove(path) // another process may have been quicker
		}
	}
	return ids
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

func tryLock(path string, how int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func isUnlocked(path string) bool {
	file, err := tryLock(path, syscall.LOCK_SH)
	return err == nil && file.Close() == nil
}

// Close counts as the process's end.
func (l *Lock) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, file := range l.inherited {
		_ = file.Close() // nothing was written
	}
	_ = l.file.Close() // a note is only a hint
}
