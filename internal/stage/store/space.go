package store

import (
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file divides the disk into slots of one chunk each, and takes no more of it than is in use.

const (
	// tidyEvery spaces out the passes that drop expired names and give free slots back to the disk.
	// Most slots are used again sooner, which is cheaper than having the disk find new space.
	tidyEvery = 5 * time.Second
	// warnEvery spaces out the warnings of a store that stays full.
	warnEvery = time.Minute
)

// Reasons for the store to be full.
var (
	errMemoryLimit = errors.New("it has reached the stage's limit on memory")
	errDiskLimit   = errors.New("it has reached its limit on the disk")
	errDiskShort   = errors.New("the disk is short of free space")
)

// SharedDisk is a [Disk] whose space others need too. Its methods return at once.
type SharedDisk interface {
	Disk
	// Limit is the most bytes that the store may have there now. The store looks at each Tick.
	Limit() int64
	// Discard gives space back, before any later Write.
	Discard(offset, bytes int64)
}

type space struct {
	shared SharedDisk // may be nil

	slots int
	// Free slots still take space, and holes have given it back.
	freeSlots, holes []int
	discardAt        clock.Time

	shortage error // why the store has been full since the last Tick
	warnAt   clock.Time
}

// OnDisk is the bytes that the disk holds.
func (s *Store) OnDisk() int64 { return s.bytesOf(s.slots - len(s.freeSlots) - len(s.holes)) }

// limit returns the most bytes that the disk may hold, and what to say on reaching them.
func (s *Store) limit() (bytes int64, reason error) {
	if s.shared != nil {
		if bytes := s.shared.Limit(); bytes < s.config.DiskBytes {
			return bytes, errDiskShort
		}
	}
	return s.config.DiskBytes, errDiskLimit
}

// Holds reports whether there is a disk that could hold some bytes, if it had nothing else.
func (s *Store) Holds(bytes int64) bool {
	limit, _ := s.limit()
	return s.config.Disk != nil && bytes <= limit
}

// Takes reports whether the disk has room for so many more chunks, after those that wait for it.
func (s *Store) Takes(chunks int) bool { return s.hasRoom(chunks + len(s.unwritten)) }

// hasRoom reports whether some more chunks fit on the disk, if need be in place of idle ones.
func (s *Store) hasRoom(chunks int) bool {
	limit, reason := s.limit()
	fits := s.OnDisk()+s.bytesOf(chunks-s.idleOnDisk.Len()) <= limit
	if !fits {
		s.shortage = reason
	}
	return fits
}

// makeRoom forgets idle chunks until the disk is under its limit by some bytes, or has none left.
func (s *Store) makeRoom(bytes int64) {
	limit, reason := s.limit()
	for s.OnDisk()+bytes > limit && s.forgetOldest(&s.idleOnDisk) {
		s.shortage = reason
	}
}

func (s *Store) takeSlot() int {
	s.makeRoom(s.bytesOf(1))
	for _, unused := range []*[]int{&s.freeSlots, &s.holes} {
		if last := len(*unused) - 1; last >= 0 {
			slot := (*unused)[last]
			*unused = (*unused)[:last]
			return slot
		}
	}
	s.slots++
	return s.slots - 1
}

func (s *Store) freeSlot(c *Chunk) {
	if c.slot != noSlot {
		s.freeSlots, c.slot = append(s.freeSlots, c.slot), noSlot
	}
}

// giveBackSpace discards free slots after a delay, or at once if the disk's other users need them.
func (s *Store) giveBackSpace(now clock.Time) {
	if s.shared == nil {
		return
	}
	s.makeRoom(0)
	if len(s.freeSlots) == 0 {
		s.discardAt = clock.Never
		return
	}
	s.discardAt = min(s.discardAt, now+tidyEvery)
	if now >= s.discardAt || s.bytesOf(s.slots-len(s.holes)) > s.shared.Limit() {
		s.discardFreeSlots()
	}
}

func (s *Store) discardFreeSlots() {
	free := s.freeSlots
	s.freeSlots, s.holes, s.discardAt = nil, append(s.holes, free...), clock.Never
	if len(s.holes) == s.slots { // this also frees the blocks that two slots have shared
		s.shared.Discard(0, s.bytesOf(s.slots))
		s.slots, s.holes = 0, nil
		return
	}
	slices.Sort(free)
	for len(free) > 0 {
		run := 1
		for run < len(free) && free[run] == free[0]+run {
			run++
		}
		s.shared.Discard(s.bytesOf(free[0]), s.bytesOf(run))
		free = free[run:]
	}
}

// Refuse notes that something was not stored for lack of memory.
func (s *Store) Refuse() { s.shortage = errMemoryLimit }

func (s *Store) warnIfFull(now clock.Time) {
	if s.shortage != nil && now >= s.warnAt {
		s.warnAt = now + warnEvery
		s.config.Logger.Warn("the store is full, so more state will be computed again",
			"reason", s.shortage, "disk_bytes", s.OnDisk(), "memory_bytes", s.memory)
	}
	s.shortage = nil
}
