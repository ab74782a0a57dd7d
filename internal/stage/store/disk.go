package store

import (
	"hash/crc32"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	noSlot = -1
	// Full chunks are written together, once they add up to writeBytes or the first is writeDelay old.
	writeBytes = 512 << 10
	writeDelay = 500 * time.Millisecond
	// maxTransfers is the most bytes that the disk has to write, and the most to read.
	maxTransfers = 8 << 20
	// restAfterError is how long the disk is left alone after a write has failed, as when it is full.
	restAfterError = 5 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Transfer is one read or write of a whole chunk.
type Transfer struct {
	Offset int64
	Bytes  []byte
	// Err is for the disk to set.
	Err   error
	chunk *Chunk
}

// Disk is a scratch file. Its methods return at once, and later call done as an event of the store's
// process. Reads must not wait behind writes, and may be answered in any order.
type Disk interface {
	Write(batch []Transfer, done func(now clock.Time))
	Read(t *Transfer, done func(now clock.Time))
}

// disk is what the store knows of its Disk.
type disk struct {
	space
	reads

	unwritten []*Chunk
	writeAt   clock.Time
	writing   int        // chunks
	wroteAt   clock.Time // when the disk was last given a batch
	restUntil clock.Time
	// transferLimit is how many chunks the disk may have to write, and how many to read.
	transferLimit int
}

// LimitTransfers bounds the bytes that a disk which hangs can keep. Reads and writes get half each, and at least a chunk.
func (s *Store) LimitTransfers(bytes int64) {
	s.transferLimit = max(int(min(bytes/2, maxTransfers)/s.bytesOf(1)), 1)
}

// Spills reports whether a full chunk can be expected to give its memory back.
func (s *Store) Spills(now clock.Time) bool {
	return s.config.Disk != nil && now >= s.restUntil && !s.Slow(now) && s.hasRoom(1)
}

// Unwritten is the bytes of the full chunks that the disk has yet to take.
func (s *Store) Unwritten() int64 { return s.bytesOf(s.writing + len(s.unwritten)) }

// RestDisk leaves the disk alone for a while, because it has failed or is too slow.
func (s *Store) RestDisk(now clock.Time) { s.restUntil = now + restAfterError }

// Writing reports whether memory is about to come free.
func (s *Store) Writing(now clock.Time) bool { return s.writing > 0 && now-s.wroteAt < SlowRead }

// Behind reports whether the disk is late with what it has been given to write.
func (s *Store) Behind(now clock.Time) bool { return s.writing > 0 && !s.Writing(now) }

func (s *Store) queueWrite(c *Chunk, now clock.Time) {
	if s.config.Disk == nil || c.fetchers > 0 && c.expires == 0 { // a fetched chunk with no name is about to be freed
		return
	}
	s.unwritten = append(s.unwritten, c)
	s.writeAt = min(s.writeAt, now+writeDelay)
	if s.bytesOf(len(s.unwritten)) >= writeBytes {
		s.writeAt = now
	}
}

// Flush starts writing the full chunks now.
func (s *Store) Flush(now clock.Time) {
	var batch []Transfer
	waiting := s.unwritten[:0]
	for _, c := range s.unwritten {
		switch {
		case c.Bytes == nil || c.lost:
		case s.writing+len(batch) >= s.transferLimit || !s.Spills(now):
			waiting = append(waiting, c)
		default:
			c.slot, c.sum, c.busy = s.takeSlot(), crc32.Checksum(c.Bytes, castagnoli), true
			s.settle(c)
			batch = append(batch, Transfer{Offset: s.bytesOf(c.slot), Bytes: c.Bytes, chunk: c})
		}
	}
	clear(s.unwritten[len(waiting):])
	s.unwritten, s.writeAt = waiting, clock.Never
	if len(waiting) > 0 {
		s.writeAt = now + writeDelay
	}
	if len(batch) > 0 {
		s.writing, s.wroteAt = s.writing+len(batch), now
		s.config.Disk.Write(batch, func(now clock.Time) { s.written(batch, now) })
	}
}

func (s *Store) written(batch []Transfer, now clock.Time) {
	s.writing -= len(batch)
	for _, t := range batch {
		c := t.chunk
		c.busy = false
		if t.Err != nil {
			s.shortage = t.Err
			s.freeSlot(c)
			s.RestDisk(now)
			s.unwritten = append(s.unwritten, c)
		}
		s.settle(c)
	}
	if len(s.unwritten) > 0 && s.writing == 0 {
		s.writeAt = now
	}
	s.config.Changed(now)
}
