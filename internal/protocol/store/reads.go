package store

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// SlowRead is how long reads may go unanswered before recomputing is the better bet.
const SlowRead = 250 * time.Millisecond

var errDamaged = errors.New("its checksum is wrong")

// reads is what the store has asked of its Disk, or is about to.
type reads struct {
	unread     []Transfer
	reading    int // batches
	answeredAt clock.Time
	// The disk has lately been busy for readTime, to give readChunks.
	readTime     time.Duration
	readChunks   int
	shunnedUntil clock.Time
}

// Slow reports whether reads are taking too long.
func (s *Store) Slow(now clock.Time) bool { return s.reading > 0 && now-s.answeredAt > SlowRead }

// Shun notes that reading has just been slower than recomputing.
func (s *Store) Shun(now clock.Time) { s.shunnedUntil = now + restAfterError }

// Shunned reports whether new work had better not wait for stored state.
func (s *Store) Shunned(now clock.Time) bool { return s.Slow(now) || now < s.shunnedUntil }

// ChunkTime is how long the disk has lately taken for each chunk that it read.
func (s *Store) ChunkTime() time.Duration { return s.readTime / time.Duration(max(s.readChunks, 1)) }

func (r *reads) noteAnswer(chunks int, now clock.Time) {
	if r.readTime > SlowRead {
		r.readTime, r.readChunks = r.readTime/2, r.readChunks/2
	}
	r.readTime, r.readChunks = r.readTime+now-r.answeredAt, r.readChunks+chunks
	r.reading, r.answeredAt = r.reading-1, now
}

// callOff frees a chunk that waits to be read, if nobody wants it any more.
func (s *Store) callOff(t Transfer) bool {
	c := t.chunk
	if c.fetchers > 0 {
		return false
	}
	c.busy, c.full = false, true
	s.settle(c)
	return true
}

// Fetch brings a chunk into memory, and keeps it there until the user's Release. Reading begins at
// the next StartReads.
func (s *Store) Fetch(c *Chunk) {
	c.fetchers++
	if c.Bytes == nil && c.slot != noSlot && !c.lost {
		s.Allocate(c)
		c.busy, c.full = true, false
		s.unread = append(s.unread, Transfer{Offset: s.bytesOf(c.slot), Bytes: c.Bytes, chunk: c})
	}
}

// Ready reports whether a fetched chunk's bytes can be used, as far as they are filled.
func (c *Chunk) Ready() bool {
	return !c.lost && c.Bytes != nil && c.Filler == nil && (c.full || c.slot == noSlot)
}

// StartReads hands the disk what has been fetched. A slow disk gets no more, since what it has been
// given cannot be called off, and keeps its memory.
func (s *Store) StartReads(now clock.Time) {
	s.unread = slices.DeleteFunc(s.unread, s.callOff)
	batch := s.unread
	if len(batch) == 0 || s.Slow(now) {
		return
	}
	if s.reading == 0 {
		s.answeredAt = now
	}
	s.unread, s.reading = nil, s.reading+1
	s.config.Disk.Read(batch, func(now clock.Time) {
		s.noteAnswer(len(batch), now)
		s.StartReads(now)
		var failure error
		for _, t := range batch {
			c := t.chunk
			c.busy, c.full = false, true
			if t.Err != nil || crc32.Checksum(c.Bytes, castagnoli) != c.sum {
				failure = cmp.Or(t.Err, errDamaged)
				s.Lose(c)
			}
			s.settle(c)
		}
		if failure != nil {
			s.config.Logger.Warn("stored state cannot be read, and will be computed again", "error", failure)
		}
		s.config.Changed(now)
	})
}
