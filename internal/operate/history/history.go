// Package history keeps, on disk, where each request ran and why it moved. It holds no text and no
// tokens.
//
// A gateway's hooks only add to a bounded queue. One goroutine appends the queue to files a few
// times a second, with no fsync: killing a gateway loses at most the last interval, and cutting its
// power what the kernel had not written. Starts and moves are kept as well as ends, so the requests
// that a gateway died under can be found too. format.go describes the files.
package history

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"fernhollow.example/baton"
)

const (
	// Retention is how long a request is kept after it ended.
	Retention = 24 * time.Hour

	flushInterval = 200 * time.Millisecond
	pruneInterval = time.Minute
	// maxQueued is about 30 MB. Past it, as when the disk hangs, new records are dropped and counted.
	maxQueued = 1 << 16
	// diskPatience is how long a lookup, or the gateway's exit, waits for a disk that may have hung.
	diskPatience = 3 * time.Second
	maxLookups   = 4
	// batchSize is how many records are packed at once, and so how much work each try at a full disk wastes.
	batchSize = 1 << 10
	// maxClockLead is how far ahead of this gateway's clock another's is expected to be.
	maxClockLead = time.Hour
	// blockBytes is the least that a file takes on a disk.
	blockBytes = 4 << 10
)

// Store writes one gateway's records. It is safe for concurrent use.
type Store struct {
	dir      string
	maxBytes int64
	logger   *slog.Logger
	warning  rate.Sometimes
	stop     context.CancelFunc
	stopped  chan struct{}
	lookups  chan struct{} // those under way

	dropped, evicted atomic.Uint64
	diskBytes        atomic.Int64

	queueMu sync.Mutex // never held across I/O
	queue   []record   // each stays until it is in a file
	// droppedAt is when a record last found the queue full.
	droppedAt time.Time

	diskMu     sync.Mutex
	writer     string
	compressor *gzip.Writer
	prunedAt   time.Time
	written    int64 // since prunedAt
}

// Open starts a store in a folder, which other gateways may share. Once the folder's files pass
// maxBytes, the oldest go early.
func Open(dir string, maxBytes int64, logger *slog.Logger) (*Store, error) {
	if err := makeFolder(dir); err != nil {
		return nil, fmt.Errorf("request history: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Store{
		dir: dir, maxBytes: maxBytes, logger: logger, warning: rate.Sometimes{Interval: time.Minute},
		stop: stop, stopped: make(chan struct{}), writer: newWriterName(), lookups: make(chan struct{}, maxLookups),
	}
	s.compressor, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	go s.run(ctx)
	return s, nil
}

// makeFolder reports only what the operator must correct. A gateway serves with its disk full or hung.
func makeFolder(dir string) error {
	made := make(chan error, 1)
	go func() { made <- os.MkdirAll(dir, 0o700) }()
	select {
	case err := <-made:
		if !isFull(err) {
			return err
		}
	case <-time.After(diskPatience):
	}
	return nil
}

func newWriterName() string { return rand.Text()[:8] }

// AddTrace is a gateway's OnStart and OnEnd hook. It never waits for the disk.
func (s *Store) AddTrace(trace baton.Trace) { s.add(record{Trace: &trace}) }

// AddMove is a gateway's OnMove hook. It never waits for the disk.
func (s *Store) AddMove(move baton.Move) { s.add(record{Move: &move}) }

func (s *Store) add(r record) {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	if len(s.queue) < maxQueued {
		s.queue = append(s.queue, r)
	} else {
		s.dropped.Add(1)
		s.droppedAt = time.Now()
	}
}

// Search is a gateway's OnSearch hook. It also finds what others wrote to the folder. Its error says
// that some of that could not be read, or that the disk did not answer in time.
func (s *Store) Search(id string) ([]baton.Trace, error) {
	type result struct {
		traces []baton.Trace
		err    error
	}
	found, late := make(chan result, 1), time.After(diskPatience)
	// Each lookup on a hung disk keeps a thread, so only a few may start.
	for turn := s.lookups; ; turn = nil {
		select {
		case turn <- struct{}{}:
			go func() {
				defer func() { <-s.lookups }()
				traces, err := s.search(id)
				found <- result{traces, err}
			}()
		case r := <-found:
			s.warn("cannot read all of the request history", r.err)
			return r.traces, r.err
		case <-late:
			s.warn("cannot read the request history", errSlowDisk)
			waiting, gap := s.searchQueue(id)
			explainMissingEnds(waiting, gap)
			return waiting, errors.Join(errSlowDisk, gap)
		}
	}
}

func (s *Store) search(id string) ([]baton.Trace, error) {
	s.flush(time.Now())
	waiting, gap := s.searchQueue(id) // first, since records go from there to the files
	traces, err := Read(s.dir, id)
	traces = Merge(traces, waiting)
	explainMissingEnds(traces, gap)
	return traces, errors.Join(err, gap)
}

// searchQueue returns the traces that wait for the disk, and an error if some that should still be kept were dropped.
func (s *Store) searchQueue(id string) (traces []baton.Trace, gap error) {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	for _, r := range s.queue {
		if r.Trace != nil && (r.Trace.ID == id || strings.EqualFold(r.Trace.RequestID, id)) {
			trace := *r.Trace
			traces = record{Trace: &trace}.applyTo(traces)
		}
	}
	if time.Since(s.droppedAt) < Retention {
		gap = fmt.Errorf("%d records were dropped while the disk failed, the last at %s", s.dropped.Load(), s.droppedAt.UTC().Format(time.RFC3339))
	}
	return traces, gap
}

// Lookup is Search for a caller that already knows its answer to be partial.
func (s *Store) Lookup(id string) []baton.Trace {
	traces, _ := s.Search(id) // it has logged the error
	return traces
}

var errSlowDisk = errors.New("the disk did not answer in time")

// Close writes what is queued, if the disk takes it in time, and stops.
func (s *Store) Close() {
	s.stop()
	select {
	case <-s.stopped:
	case <-time.After(diskPatience):
		s.warn("cannot write the last of the request history", errSlowDisk)
	}
}

// Stats are a store's figures.
type Stats struct {
	Queued int
	// Dropped counts records that never reached the disk, and Evicted files removed before their time.
	Dropped, Evicted uint64
	// DiskBytes is the size of the folder, when it was last measured.
	DiskBytes int64
}

// Stats returns the present figures.
func (s *Store) Stats() Stats {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	return Stats{Queued: len(s.queue), Dropped: s.dropped.Load(), Evicted: s.evicted.Load(), DiskBytes: s.diskBytes.Load()}
}

func (s *Store) run(ctx context.Context) {
	defer close(s.stopped)
	ticks := time.Tick(flushInterval)
	for last := false; !last; {
		select {
		case <-ticks:
		case <-ctx.Done():
			last = true
		}
		s.flush(time.Now())
	}
	for closed := time.Now(); s.Stats().Queued > 0 && time.Since(closed) < diskPatience; {
		s.flush(<-ticks)
	}
}

func (s *Store) warn(message string, err error) {
	if err != nil {
		s.warning.Do(func() { s.logger.Warn(message, "dir", s.dir, "error", err) })
	}
}

func (s *Store) flush(now time.Time) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.queueMu.Lock()
	queue := s.queue
	s.queueMu.Unlock()
	var tried int
	var failed []record
	for batch := range slices.Chunk(queue, batchSize) {
		tried += len(batch)
		if failed = s.writeBatch(batch, now); len(failed) > 0 {
			break
		}
	}
	s.queueMu.Lock()
	s.queue = slices.Concat(failed, s.queue[tried:])
	s.queueMu.Unlock()

	if now.Sub(s.prunedAt) >= pruneInterval || s.written > s.maxBytes/16 {
		s.prunedAt, s.written = now, 0
		s.warn("cannot remove old request history", s.prune(now))
	}
}

func (s *Store) writeBatch(batch []record, now time.Time) (failed []record) {
	byMinute := map[time.Time][]record{} // strays go under the zero time
	for _, r := range batch {
		minute := acceptedAt(r.id()).Truncate(time.Minute)
		if age := now.Sub(minute); age > Retention || age < -maxClockLead {
			minute = time.Time{}
		}
		byMinute[minute] = append(byMinute[minute], r)
	}
	for minute, records := range byMinute {
		if err := s.write(s.path(minute, now), records); err != nil {
			failed = append(failed, records...)
			s.warn("cannot write the request history; it waits in memory", err)
		}
	}
	return failed
}

func (s *Store) path(minute, now time.Time) string {
	bucket, writer := bucketAt(minute), s.writer
	if minute.IsZero() { // a new file each hour, so that strays expire too
		bucket, writer = strayBucket, writer+"_"+bucketAt(now.Truncate(time.Hour))
	}
	return filepath.Join(s.dir, version+"-"+bucket+"-"+writer+suffix)
}

func (s *Store) write(path string, records []record) error {
	var member bytes.Buffer
	s.compressor.Reset(&member)
	lines := json.NewEncoder(s.compressor)
	for _, r := range records {
		_ = lines.Encode(r) // plain fields, into memory
	}
	_ = s.compressor.Close()

	if err := os.MkdirAll(s.dir, 0o700); err != nil { // an operator may have cleared it away
		return err
	}
	index, indexPath := indexOf(records), strings.TrimSuffix(path, suffix)+indexSuffix
	indexSize, size := sizeOf(indexPath), sizeOf(path)
	err := appendTo(indexPath, index)
	if err == nil {
		err = appendTo(path, member.Bytes())
	}
	if err == nil {
		s.written += int64(len(index) + member.Len())
	} else if errors.Join(cutBack(indexPath, indexSize), cutBack(path, size)) != nil || !isFull(err) {
		s.writer = newWriterName() // the files may end in a torn write, or be at fault themselves
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	switch {
	case err == nil:
		return info.Size()
	case errors.Is(err, fs.ErrNotExist):
		return 0
	}
	return -1 // no file can be cut back to that
}

// cutBack undoes a write that failed, so that trying again leaves neither torn ends nor empty files.
func cutBack(path string, size int64) error {
	if size != 0 {
		return os.Truncate(path, size)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func appendTo(path string, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// prune keeps the newest files that fit, of those written to within Retention.
func (s *Store) prune(now time.Time) error {
	entries, err := os.ReadDir(s.dir)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && ownFile.MatchString(entry.Name()) {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var total, kept int64
	for _, file := range files {
		total += max(file.Size(), blockBytes)
		expired := now.Sub(file.ModTime()) > Retention
		if !expired && total <= s.maxBytes {
			kept = total
			continue
		}
		switch failure := os.Remove(filepath.Join(s.dir, file.Name())); {
		case failure == nil && !expired:
			s.evicted.Add(1)
		case failure != nil && !errors.Is(failure, fs.ErrNotExist): // another gateway may be pruning too
			err = failure
		}
	}
	s.diskBytes.Store(kept)
	return err
}
