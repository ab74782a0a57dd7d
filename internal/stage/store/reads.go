package store

import (
	"cmp"
	"container/list"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// SlowRead is how long reads may go unanswered before recomputing is the better bet.
	SlowRead = 250 * time.Millisecond
	// maxReading is how many reads the disk has at once. Most disks take about as long for these as for one.
	maxReading = 32
)

var errDamaged = errors.New("its checksum is wrong")

// reads is what the store has asked of its Disk, or is about to.
type reads struct {
	unread list.List // of chunks
	// reading begins with the oldest read that has no answer. So one that hangs soon stops the rest, and is noticed.
	reading    []*Transfer
	answeredAt clock.Time
	// The disk has lately been busy for readTime, to give readChunks. That counts once it has reached SlowRead.
	readTime     time.Duration
	readChunks   int
	measured     bool
	shunnedUntil clock.Time
	warnOfLossAt clock.Time
}

// Slow reports whether reads are taking too long.
func (s *Store) Slow(now clock.Time) bool { return len(s.reading) > 0 && now-s.answeredAt > SlowRead }

// Shun notes that reading has just been slower than recomputing.
func (s *Store) Shun(now clock.Time) { s.shunnedUntil = now + restAfterError }

// Shunned reports whether new work had better not wait for stored state.
func (s *Store) Shunned(now clock.Time) bool { return s.Slow(now) || now < s.shunnedUntil }

// ChunkTime is how long the disk has lately taken for each chunk that it read, or 0 if it is too early to say.
func (s *Store) ChunkTime() time.Duration {
	if !s.measured {
		return 0
	}
	return s.readTime / time.Duration(s.readChunks)
}

func (r *reads) noteStart(now clock.Time) {
	if now-r.answeredAt > SlowRead { // a lone read of long ago says nothing of what many at once will take
		r.readTime, r.readChunks, r.measured = 0, 0, false
	}
	r.answeredAt = now
}

func (r *reads) noteAnswer(t *Transfer, now clock.Time) {
	if r.readTime > SlowRead {
		r.readTime, r.readChunks = r.readTime/2, r.readChunks/2
	}
	r.readTime, r.readChunks, r.answeredAt = r.readTime+now-r.answeredAt, r.readChunks+1, now
	r.measured = r.measured || r.readTime > SlowRead
	t.chunk, t.Bytes = nil, nil
	for len(r.reading) > 0 && r.reading[0].chunk == nil {
		r.reading = r.reading[1:]
	}
}

// Fetch brings a chunk into memory, and keeps it there until the user's Release. Reading begins at
// the next StartReads.
func (s *Store) Fetch(c *Chunk) {
	c.fetchers++
	if c.Bytes == nil && c.slot != noSlot && !c.lost {
		s.Allocate(c)
		c.busy, c.full, c.unread = true, false, s.unread.PushBack(c)
	}
}

// Unfetch undoes a Fetch, for a user that keeps the chunk.
func (s *Store) Unfetch(c *Chunk, now clock.Time) {
	c.fetchers--
	s.callOff(c)
	if c.full && c.slot == noSlot && !slices.Contains(s.unwritten, c) {
		s.queueWrite(c, now)
	}
	s.settle(c)
}

// callOff ends a chunk's wait to be read, if nobody wants it any more.
func (s *Store) callOff(c *Chunk) {
	if c.unread != nil && c.fetchers == 0 {
		s.unread.Remove(c.unread)
		c.busy, c.full, c.unread = false, true, nil
	}
}

// Ready reports whether a fetched chunk's bytes can be used, as far as they are filled.
func (c *Chunk) Ready() bool {
	return !c.lost && c.Bytes != nil && c.Filler == nil && (c.full || c.slot == noSlot)
}

// StartReads hands the disk the first of what has been fetched. What it has been given cannot be called
// off, and keeps its memory.
func (s *Store) StartReads(now clock.Time) {
	for s.unread.Len() > 0 && len(s.reading) < min(s.transferLimit, maxReading) && !s.Slow(now) {
		if len(s.reading) == 0 {
			s.noteStart(now)
		}
		c, _ := s.unread.Remove(s.unread.Front()).(*Chunk)
		t := &Transfer{Offset: s.bytesOf(c.slot), Bytes: c.Bytes, chunk: c}
		c.unread, s.reading = nil, append(s.reading, t)
		s.config.Disk.Read(t, func(now clock.Time) { s.read(t, now) })
	}
}

func (s *Store) read(t *Transfer, now clock.Time) {
	c := t.chunk
	s.noteAnswer(t, now)
	c.busy, c.full = false, true
	if t.Err != nil || crc32.Checksum(c.Bytes, castagnoli) != c.sum {
		s.Lose(c)
		if now >= s.warnOfLossAt {
			s.warnOfLossAt = now + restAfterError
			s.config.Logger.Warn("stored state cannot be read, and will be computed again", "error", cmp.Or(t.Err, errDamaged))
		}
	}
	s.settle(c)
	s.StartReads(now)
	s.config.Changed(now)
}
