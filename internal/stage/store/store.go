// Package store keeps a stage's state that is not running: standby copies, finished turns, and
// generations that wait for memory. It does no I/O of its own.
//
// State is kept in chunks of opaque bytes. A full chunk goes to a [Disk] and gives its memory back.
// If there is no disk, or it is full or slow, the chunk stays in memory. A chunk that has a name
// outlives its users, until it expires or its room is needed.
package store

import (
	"container/list"
	"log/slog"

	"fernhollow.example/baton/internal/stage/trust"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Chunk is a fixed number of positions.
type Chunk struct {
	// Bytes is nil while the chunk is not in memory. See [Store.Fetch].
	Bytes []byte
	// Number is how many chunks come before it in its history.
	Number int
	// InSumBefore and InSum are the checksums of the stage's input up to the chunk's start and its end.
	InSumBefore, InSum uint32
	// Makers are the other holders whose engines the state has passed through.
	Makers wire.Makers
	Doubts trust.Doubts
	// HintedUntil is when owners will forget where the chunk is, or 0 if they are not told.
	HintedUntil clock.Time
	// Filler is whoever has promised the bytes, until the chunk is full.
	Filler any

	key     wire.Key
	expires clock.Time // 0 if it has no name
	idle    *list.Element
	idleIn  *list.List
	unread  *list.Element

	users, fetchers int
	full, lost      bool
	busy            bool // being read or written
	slot            int  // on the disk, or noSlot
	sum             uint32
}

// Key returns the chunk's name.
func (c *Chunk) Key() wire.Key { return c.key }

// Expires is when the chunk loses its name.
func (c *Chunk) Expires() clock.Time { return c.expires }

// Lost reports that the bytes can never be had.
func (c *Chunk) Lost() bool { return c.lost }

// Written reports whether the disk has the bytes, or is being given them.
func (c *Chunk) Written() bool { return c.slot != noSlot }

// Config sets a store up.
type Config struct {
	ChunkBytes int
	// Disk may be nil. DiskBytes is the most that it is given.
	Disk      Disk
	DiskBytes int64
	// Changed is called when a chunk has been read, written or lost.
	Changed func(now clock.Time)
	// Logger may be nil.
	Logger *slog.Logger
}

// Store is not safe for concurrent use.
type Store struct {
	config  Config
	buffers buffers
	memory  int64

	named map[wire.Key]*Chunk
	// Named chunks with no user, least recently used first.
	idleInMemory, idleOnDisk list.List
	expireAt                 clock.Time

	disk
}

// New returns an empty store.
func New(config Config) *Store {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{config: config, named: map[wire.Key]*Chunk{}, expireAt: clock.Never}
	s.writeAt, s.discardAt = clock.Never, clock.Never
	s.LimitTransfers(2 * maxTransfers)
	s.shared, _ = config.Disk.(SharedDisk)
	return s
}

// Memory is the bytes of all chunks that are in memory.
func (s *Store) Memory() int64 { return s.memory }

// Spare is how much of Memory Shrink could free.
func (s *Store) Spare() int64 { return s.bytesOf(s.idleInMemory.Len()) }

// Kept is the bytes of all named chunks.
func (s *Store) Kept() int64 { return s.bytesOf(len(s.named)) }

func (s *Store) bytesOf(chunks int) int64 { return int64(chunks) * int64(s.config.ChunkBytes) }

// Promise returns a chunk with one user and no bytes yet.
func (s *Store) Promise(filler any) *Chunk { return &Chunk{users: 1, slot: noSlot, Filler: filler} }

// Allocate gives a promised chunk its memory, for its user to fill.
func (s *Store) Allocate(c *Chunk) {
	if c.Bytes != nil {
		return
	}
	c.Bytes = s.buffers.take(s.config.ChunkBytes)
	s.memory += s.bytesOf(1)
}

// Filled says that a chunk will change no more, so that it may go to the disk.
func (s *Store) Filled(c *Chunk, now clock.Time) {
	c.full, c.Filler = true, nil
	s.queueWrite(c, now)
}

// Name makes a chunk findable until a time.
func (s *Store) Name(c *Chunk, key wire.Key, expires clock.Time) {
	if expired := s.named[key]; expired != nil && expired != c {
		s.unname(expired)
	}
	c.key, c.expires, s.named[key] = key, max(c.expires, expires), c
	s.expireAt = min(s.expireAt, c.expires)
}

// Find returns the chunk of a name with one more user, or nil.
func (s *Store) Find(key wire.Key, now clock.Time) *Chunk {
	c := s.named[key]
	if c == nil || now >= c.expires {
		return nil
	}
	c.users++
	s.settle(c)
	return c
}

// Named returns the chunk that Find may find, or nil. It adds no user.
func (s *Store) Named(key wire.Key) *Chunk { return s.named[key] }

// Forget takes a chunk's name away. Its users keep it.
func (s *Store) Forget(c *Chunk) { s.unname(c) }

// Monopolize makes sure that a chunk's memory is freed when its user releases it. It reports false
// if the chunk has other users, or the disk is at it.
func (s *Store) Monopolize(c *Chunk) bool {
	if c.users > 1 || c.busy {
		return false
	}
	if c.Bytes != nil && c.slot == noSlot {
		s.unname(c)
	}
	return true
}

// Each calls visit with every named chunk.
func (s *Store) Each(visit func(*Chunk)) {
	for _, c := range s.named {
		visit(c)
	}
}

// Release takes a user away. If it had fetched the chunk, that ends too.
func (s *Store) Release(c *Chunk, fetched bool) {
	c.users--
	if fetched {
		c.fetchers--
		s.callOff(c)
	}
	s.settle(c)
}

// Lose gives up a chunk's bytes, for all its users.
func (s *Store) Lose(c *Chunk) {
	c.lost = true
	s.unname(c)
}

// Shrink forgets named chunks until it has freed some bytes of memory, or none is left to free.
func (s *Store) Shrink(bytes int64) {
	for goal := s.memory - bytes; s.memory > goal; {
		if !s.forgetOldest(&s.idleInMemory) {
			break
		}
		s.shortage = errMemoryLimit
	}
}

func (s *Store) forgetOldest(idle *list.List) bool {
	if idle.Len() == 0 {
		return false
	}
	c, _ := idle.Front().Value.(*Chunk)
	s.unname(c)
	return true
}

func (s *Store) unname(c *Chunk) {
	if s.named[c.key] == c {
		delete(s.named, c.key)
	}
	c.expires = 0
	s.settle(c)
}

// settle frees what nothing needs of a chunk, and files it among the idle ones if it is one.
func (s *Store) settle(c *Chunk) {
	if c.idle != nil {
		c.idleIn.Remove(c.idle)
		c.idle = nil
	}
	if c.busy {
		return
	}
	wanted := c.users > 0 || c.expires > 0
	if c.Bytes != nil && (!wanted || c.slot != noSlot && c.fetchers == 0) {
		s.buffers.giveBack(c.Bytes)
		c.Bytes, s.memory = nil, s.memory-s.bytesOf(1)
	}
	switch {
	case !wanted:
		s.freeSlot(c)
	case c.users == 0:
		c.idleIn = &s.idleOnDisk
		if c.Bytes != nil {
			c.idleIn = &s.idleInMemory
		}
		c.idle = c.idleIn.PushBack(c)
	}
}

// Tick does what has come due. Call it at Deadline.
func (s *Store) Tick(now clock.Time) {
	if now >= s.writeAt {
		s.Flush(now)
	}
	if now >= s.expireAt {
		s.expire(now)
	}
	s.giveBackSpace(now)
	s.warnIfFull(now)
}

func (s *Store) expire(now clock.Time) {
	s.expireAt = clock.Never
	s.Each(func(c *Chunk) {
		if now >= c.expires {
			s.unname(c)
		} else {
			s.expireAt = min(s.expireAt, max(c.expires, now+tidyEvery))
		}
	})
}

// Deadline is the latest time for the next Tick.
func (s *Store) Deadline() clock.Time { return min(s.writeAt, s.expireAt, s.discardAt) }
