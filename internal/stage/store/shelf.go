package store

import "fernhollow.example/baton/internal/sys/clock"

// Shelf keeps parcels of any size in a store, back to back, so that small ones share a chunk.
type Shelf struct {
	store *Store
	// last is the chunk that is being filled. It takes only the memory that it uses, and gets a buffer once it is full.
	last *Chunk
}

// Parcel is some bytes on a shelf. It is a user of each chunk that it lies in.
type Parcel struct {
	chunks       []*Chunk
	offset, size int
	fetched      bool
}

// NewShelf returns an empty shelf.
func (s *Store) NewShelf() Shelf { return Shelf{store: s} }

// Put copies bytes to the shelf.
func (s *Shelf) Put(bytes []byte, now clock.Time) *Parcel {
	p := &Parcel{size: len(bytes)}
	for len(bytes) > 0 {
		if s.last == nil {
			s.last = s.store.Promise(nil)
		} else {
			s.last.users++
		}
		c := s.last
		if p.chunks = append(p.chunks, c); len(p.chunks) == 1 {
			p.offset = len(c.Bytes)
		}
		n := min(len(bytes), s.store.config.ChunkBytes-len(c.Bytes))
		c.Bytes, bytes = append(c.Bytes, bytes[:n]...), bytes[n:]
		if s.store.memory += int64(n); len(c.Bytes) == s.store.config.ChunkBytes {
			s.Seal(now)
		}
	}
	return p
}

// Seal lets the chunk that is being filled go to the disk as it is.
func (s *Shelf) Seal(now clock.Time) {
	if c := s.last; c != nil {
		filling := s.takeLast()
		s.store.Allocate(c)
		copy(c.Bytes, filling)
		s.store.Filled(c, now)
	}
}

func (s *Shelf) takeLast() []byte {
	bytes := s.last.Bytes
	s.store.memory -= int64(len(bytes))
	s.last.Bytes, s.last = nil, nil
	return bytes
}

// Size is the number of its bytes.
func (p *Parcel) Size() int { return p.size }

// Fetched reports whether it has been asked for.
func (p *Parcel) Fetched() bool { return p.fetched }

// Get asks for a parcel's bytes, and returns them once they are all in memory.
func (s *Shelf) Get(p *Parcel, now clock.Time) (bytes []byte, lost bool) {
	ready := true
	for _, c := range p.chunks {
		if !p.fetched {
			s.store.Fetch(c)
		}
		ready, lost = ready && c.Ready(), lost || c.lost
	}
	p.fetched = true
	if !ready {
		s.store.StartReads(now)
		return nil, lost
	}
	bytes = make([]byte, p.size)
	for i, at, from := 0, 0, p.offset; i < len(p.chunks); i, from = i+1, 0 {
		at += copy(bytes[at:], p.chunks[i].Bytes[from:])
	}
	return bytes, false
}

// Remove ends a parcel.
func (s *Shelf) Remove(p *Parcel, now clock.Time) {
	for _, c := range p.chunks {
		if p.fetched {
			s.store.Unfetch(c, now)
		}
		if c == s.last && c.users == 1 {
			s.takeLast()
		}
		s.store.Release(c, false)
	}
}

// InMemory is how much of a parcel the disk has not taken.
func (s *Shelf) InMemory(p *Parcel) (bytes int) {
	for i, at, from := 0, 0, p.offset; i < len(p.chunks); i, from = i+1, 0 {
		n := min(s.store.config.ChunkBytes-from, p.size-at)
		if at += n; p.chunks[i].Bytes != nil {
			bytes += n
		}
	}
	return bytes
}
