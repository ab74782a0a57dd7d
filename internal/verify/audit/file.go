package audit

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	format    = "baton audit 1"
	extension = ".audit"
	// windowSize is how much of a file is mapped at a time.
	windowSize = 512 << 10
)

// header is the first line of a record file.
type header struct {
	Format  string `json:"format"`
	Machine string `json:"machine"`
	PID     int    `json:"pid"`
	// Clock and Wall were read at the same moment.
	Clock clock.Time `json:"clock"`
	Wall  time.Time  `json:"wall"`
}

// File is a [Recorder] that writes one node's events to a file. It is safe for concurrent use.
//
// It writes through a shared memory mapping, so an event costs no system call, and belongs to the
// kernel as soon as Record returns. SIGKILL loses nothing. A power cut loses the unsynced tail.
type File struct {
	mu     sync.Mutex
	file   *os.File
	window []byte
	base   int64 // the window's offset in the file
	used   int   // bytes of the window
	codec  codec
	entry  []byte
	err    error // once set, events are dropped
}

// Create starts a new record file in dir, which is made if it is missing.
func Create(dir string) (*File, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("audit record: %w", err)
	}
	machine, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("audit record: %w", err)
	}
	file, err := os.CreateTemp(dir, fmt.Sprintf("%d-*%s", os.Getpid(), extension))
	if err != nil {
		return nil, fmt.Errorf("audit record: %w", err)
	}
	head := header{Format: format, Machine: machine, PID: os.Getpid(), Clock: clock.Now(), Wall: time.Now()}
	line, _ := json.Marshal(head) // plain fields cannot fail
	line = append(line, '\n')
	f := &File{file: file, used: len(line)}
	if _, err = file.Write(line); err == nil {
		err = f.slide()
	}
	if err != nil {
		return nil, fmt.Errorf("audit record: %w", errors.Join(err, file.Close()))
	}
	return f, nil
}

// Record appends an event. After a failure, such as a full disk, it does nothing, and Close reports why.
func (f *File) Record(e Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil && f.used+maxEntrySize > len(f.window) {
		f.err = f.slide()
	}
	if f.err != nil {
		return
	}
	f.entry = f.codec.appendBody(f.entry[:0], &e)
	binary.LittleEndian.PutUint16(f.window[f.used:], uint16(len(f.entry)))
	f.used += lengthBytes
	f.used += copy(f.window[f.used:], f.entry)
	f.window[f.used] = checkByte(f.entry)
	f.used++
}

// slide maps the part of the file that comes next.
func (f *File) slide() error {
	if err := f.unmap(); err != nil {
		return err
	}
	behind := f.used - f.used%os.Getpagesize()
	f.base += int64(behind)
	f.used -= behind
	// Real zeros, not a hole: a full disk then fails here, and not with SIGBUS in Record.
	if _, err := f.file.WriteAt(zeros[f.used:], f.base+int64(f.used)); err != nil {
		return err
	}
	var err error
	f.window, err = unix.Mmap(int(f.file.Fd()), f.base, windowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

var zeros [windowSize]byte

func (f *File) unmap() error {
	window := f.window
	if window == nil {
		return nil
	}
	f.window = nil
	return unix.Munmap(window)
}

// Close marks the record as whole. Later events are dropped.
func (f *File) Close() error {
	f.Record(Event{Kind: closed, At: clock.Now()})
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(f.err, os.ErrClosed) {
		return nil
	}
	err := errors.Join(f.err, f.unmap(), f.file.Truncate(f.base+int64(f.used)), f.file.Close())
	f.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("audit record %s: %w", f.file.Name(), err)
	}
	return nil
}
