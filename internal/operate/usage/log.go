package usage

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"fernhollow.example/baton/openai"
)

const (
	// checkpointInterval is how much of its running requests a gateway's crash loses, and how much of everything a power cut does.
	checkpointInterval = time.Second
	// maxQueuedBytes is about 300,000 lines. Past it, new ones are dropped and counted.
	maxQueuedBytes = 64 << 20
	// diskPatience is how long a gateway's start and end wait for the disk, and how far that may fall behind before it is logged.
	diskPatience = 5 * time.Second
	// retryInterval is how often an exit tries a disk that fails.
	retryInterval = 100 * time.Millisecond
)

var errSlowDisk = errors.New("the disk does not answer")

// Log writes one gateway's lines. Requests never wait for its disk. It is safe for concurrent use.
type Log struct {
	disk    disk
	logger  *slog.Logger
	wake    chan struct{}
	closing chan struct{}
	closed  chan struct{}
	// appended is how much of the queue is in a file, but not yet durable. It is the writer's.
	appended int

	mu      sync.Mutex // never held across I/O
	running map[*func() openai.Usage]struct{}
	queue   []byte
	dropped uint64
	unnoted uint32 // dropped lines that no line counts yet
	savedAt time.Time
	fault   error // since then
}

// Open starts a log in a folder. It fails only for what the operator must correct: a gateway serves with its disk full or hung.
func Open(dir string, logger *slog.Logger) (*Log, error) {
	tried := make(chan error, 1)
	go func() { tried <- newFolder(dir).try() }()
	select {
	case err := <-tried:
		if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return nil, fmt.Errorf("usage records: %w", err)
		}
	case <-time.After(diskPatience):
	}
	return start(newFolder(dir), logger.With("dir", dir)), nil
}

func start(to disk, logger *slog.Logger) *Log {
	l := &Log{
		disk: to, logger: logger, wake: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{}),
		running: map[*func() openai.Usage]struct{}{}, savedAt: time.Now(),
	}
	go l.write()
	go l.watch()
	return l
}

// Meter is an [openai.Meter].
func (l *Log) Meter(read func() openai.Usage) (end func(openai.Outcome)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running[&read] = struct{}{}
	return func(outcome openai.Outcome) { l.end(&read, lineOf(read(), outcome)) }
}

func (l *Log) end(request *func() openai.Usage, last line) {
	encoded := last.appendTo(nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.running, request)
	if len(l.queue)+len(encoded) > maxQueuedBytes {
		l.dropped, l.unnoted = l.dropped+1, l.unnoted+1
		return
	}
	l.queue = append(l.queue, encoded...)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// write is the only goroutine that touches the disk.
func (l *Log) write() {
	defer close(l.closed)
	for ticks, wake := time.Tick(checkpointInterval), l.wake; ; {
		select {
		case <-wake:
			if l.flush() != nil {
				wake = nil // the next checkpoint tries again, and reports
			}
		case <-ticks:
			l.checkpoint()
			wake = l.wake
		case <-l.closing:
			l.finish()
			return
		}
	}
}

// finish tries until all is saved, or until the exit can wait no longer. It then leaves word of what is lost.
func (l *Log) finish() {
	lastTry := time.Now().Add(diskPatience - retryInterval)
	for l.lastCheckpoint(); l.fault != nil && time.Now().Before(lastTry); l.lastCheckpoint() {
		time.Sleep(min(retryInterval, time.Until(lastTry)))
	}
	l.mu.Lock()
	lost := uint32(bytes.Count(l.queue, []byte("\n"))) + l.unnoted
	l.mu.Unlock()
	if l.fault != nil && lost > 0 {
		_ = l.disk.noteDropped(noteOfDropped(lost)) // Close logs the loss too
	}
}

func (l *Log) lastCheckpoint() {
	if l.checkpoint(); l.fault != nil {
		return
	}
	err := errors.Join(l.disk.endFile(), l.disk.saveRescued())
	l.appended = 0
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fault = err
}

// flush appends the queue to a file.
func (l *Log) flush() error {
	l.mu.Lock()
	lines := l.queue[l.appended:]
	l.mu.Unlock()
	if len(lines) == 0 {
		return nil
	}
	err := l.disk.append(lines)
	if l.appended += len(lines); err != nil {
		l.appended = 0
	}
	return err
}

// save makes the queue durable, and only then lets go of it and replaces the snapshot.
func (l *Log) save(snapshot []byte) error {
	if err := l.flush(); err != nil {
		return err
	}
	saved := l.appended
	l.appended = 0
	if err := l.disk.sync(); err != nil {
		return err
	}
	l.mu.Lock()
	l.queue = append([]byte(nil), l.queue[saved:]...)
	if l.unnoted > 0 {
		l.queue, l.unnoted = noteOfDropped(l.unnoted).appendTo(l.queue), 0
	}
	l.mu.Unlock()
	return errors.Join(l.flush(), l.disk.replaceSnapshot(snapshot), l.disk.saveRescued())
}

// noteOfDropped has an id like a request's, so that it too counts once however often it is read.
func noteOfDropped(lines uint32) *line {
	var id requestID
	_, _ = rand.Read(id[:]) // it cannot fail
	return &line{V: version, ID: hex.EncodeToString(id[:]), Accepted: time.Now().UTC().Truncate(time.Second), Outcome: dropped, Lines: lines}
}

// checkpoint lists the running requests before it flushes, so one that leaves the snapshot is in a file by then.
func (l *Log) checkpoint() {
	l.mu.Lock()
	began, requests := time.Now(), slices.Collect(maps.Keys(l.running))
	l.mu.Unlock()
	var snapshot []byte
	for _, read := range requests {
		progress := lineOf((*read)(), running)
		snapshot = progress.appendTo(snapshot)
	}
	err := l.save(snapshot)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fault = err; err == nil {
		l.savedAt = began
	}
}

// watch complains of the disk, which the writer cannot do while that hangs.
func (l *Log) watch() {
	const patientLooks = int(diskPatience / checkpointInterval)
	var saved time.Time
	looks := 0 // that have found no new save; a pause of the gateway itself adds only one
	for ticks := time.Tick(checkpointInterval); ; {
		select {
		case <-l.closing:
			return
		case <-ticks:
		}
		if latest := l.lastSave(); latest.After(saved) {
			if looks >= patientLooks {
				l.logger.Info("usage records are written again", "dropped_lines", l.Stats().Dropped)
			}
			saved, looks = latest, 0
		} else if looks++; looks%patientLooks == 0 {
			l.complain("cannot write usage records; they wait in memory")
		}
	}
}

func (l *Log) lastSave() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.savedAt
}

func (l *Log) complain(message string) {
	l.mu.Lock()
	queue, dropped, fault := l.queue, l.dropped, cmp.Or(l.fault, errSlowDisk)
	l.mu.Unlock()
	l.logger.Error(message, "unwritten_lines", bytes.Count(queue, []byte("\n")), "dropped_lines", dropped, "error", fault)
}

// Close writes what is left, if the disk takes it in time.
func (l *Log) Close() {
	close(l.closing)
	select {
	case <-l.closed:
		if l.fault == nil {
			return
		}
	case <-time.After(diskPatience):
	}
	l.complain("the last usage records are lost")
}

// Stats are a log's figures.
type Stats struct {
	QueuedBytes int
	// Dropped counts the lines that found the queue full.
	Dropped uint64
	// Unsaved is the time since the last checkpoint, which is what a crash would lose now.
	Unsaved time.Duration
}

// Stats returns the present figures. A nil log has zeroes.
func (l *Log) Stats() Stats {
	if l == nil {
		return Stats{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return Stats{QueuedBytes: len(l.queue), Dropped: l.dropped, Unsaved: time.Since(l.savedAt)}
}
