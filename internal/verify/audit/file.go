package audit

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/spool"
)

const (
	format    = "baton audit 1"
	extension = ".audit"
)

// header is the first line of a record file.
type header struct {
	Format  string `json:"format"`
	Machine string `json:"machine"`
	PID     int    `json:"pid"`
	// Clock and Wall were read at the same moment.
	Clock clock.Time `json:"clock"`
	Wall  time.Time  `json:"wall"`
	// RawClock means the clock that no time daemon slews. A record without it has the slewed one,
	// which reads differently on the same machine.
	RawClock bool `json:"raw_clock,omitempty"`
	// Verdicts means that the node writes [record.GaveUp].
	Verdicts bool `json:"verdicts,omitempty"`
	// Accounts means that it writes [record.Account].
	Accounts bool `json:"accounts,omitempty"`
}

// File is a [Recorder] that writes one node's events to a file. It is safe for concurrent use.
//
// Events belong to the kernel once Commit has returned, so SIGKILL loses none whose effects have left
// the process. A power cut loses the unsynced tail, and a full or hung disk ends the record early.
type File struct {
	name string
	out  *spool.File

	mu    sync.Mutex
	codec codec
	entry []byte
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
	head := header{Format: format, Machine: machine, PID: os.Getpid(), RawClock: true, Verdicts: true, Accounts: true}
	head.Clock, head.Wall = readTogether(clock.Now, time.Now)
	line, _ := json.Marshal(head) // plain fields cannot fail
	line = append(line, '\n')
	if _, err := file.Write(line); err != nil {
		return nil, fmt.Errorf("audit record: %w", errors.Join(err, file.Close()))
	}
	return &File{name: file.Name(), out: spool.NewFile(file), entry: make([]byte, lengthBytes)}, nil
}

// Record appends an event. After a failure, such as a full disk, it does nothing, and Close reports why.
func (f *File) Record(e record.Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entry = f.codec.appendBody(f.entry[:lengthBytes], &e)
	body := f.entry[lengthBytes:]
	binary.LittleEndian.PutUint16(f.entry, uint16(len(body)))
	f.entry = append(f.entry, checkByte(body))
	f.out.Append(f.entry)
}

// Commit writes the events so far. It does not wait for a disk that has fallen behind.
func (f *File) Commit() { f.out.Commit() }

// Close marks the record as whole. Later events are dropped.
func (f *File) Close() error { return f.close(0) }

// CloseDrained is Close for a process that left because nothing needed it any more.
func (f *File) CloseDrained() error { return f.close(1) }

func (f *File) close(drained uint64) error {
	f.Record(record.Event{Kind: closed, At: clock.Now(), Value: drained})
	if err := f.out.Close(); err != nil {
		return fmt.Errorf("audit record %s: %w", f.name, err)
	}
	return nil
}
