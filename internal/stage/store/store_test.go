package store_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const (
	now        = time.Hour
	expiry     = now + time.Minute
	chunkBytes = 16
	diskChunks = 2
)

// disk answers when the test lets it.
type disk struct {
	bytes   [diskChunks * chunkBytes]byte
	full    bool
	pending []func(clock.Time)
}

func (d *disk) Write(batch []store.Transfer, done func(clock.Time)) {
	for i, t := range batch {
		if d.full {
			batch[i].Err = errors.New("no space")
		} else {
			copy(d.bytes[t.Offset:], t.Bytes)
		}
	}
	d.pending = append(d.pending, done)
}

func (d *disk) Read(t *store.Transfer, done func(clock.Time)) {
	copy(t.Bytes, d.bytes[t.Offset:])
	d.pending = append(d.pending, done)
}

func (d *disk) answer() {
	for _, done := range d.pending {
		done(now)
	}
	d.pending = nil
}

func newStore(d store.Disk) *store.Store {
	return store.New(store.Config{ChunkBytes: chunkBytes, Disk: d, DiskBytes: diskChunks * chunkBytes, Changed: func(clock.Time) {}})
}

func content(name byte) []byte { return bytes.Repeat([]byte{name}, chunkBytes) }

func find(s *store.Store, name byte) *store.Chunk { return s.Find(wire.Key{uint64(name)}, now) }

// keep stores a chunk for each name, and leaves it with no user.
func keep(s *store.Store, names ...byte) {
	for _, name := range names {
		c := s.Promise(nil)
		s.Allocate(c)
		copy(c.Bytes, content(name))
		s.Name(c, wire.Key{uint64(name)}, expiry)
		s.Filled(c, now)
		s.Release(c, false)
	}
}

func spill(s *store.Store, d *disk, names ...byte) {
	keep(s, names...)
	s.Flush(now)
	d.answer()
}

func expectNames(t *testing.T, s *store.Store, want string) {
	t.Helper()
	var got []byte
	s.Each(func(c *store.Chunk) { got = append(got, byte(c.Key()[0])) })
	if slices.Sort(got); string(got) != want {
		t.Errorf("the store has %q, want %q", got, want)
	}
}

func TestChunkGoesToTheDiskAndBack(t *testing.T) {
	d := &disk{}
	s := newStore(d)
	if spill(s, d, 'a', 'b'); s.Memory() != 0 || s.OnDisk() != 2*chunkBytes {
		t.Errorf("%d bytes are in memory and %d on the disk", s.Memory(), s.OnDisk())
	}
	c := find(s, 'b')
	s.Fetch(c)
	if s.StartReads(now); c.Ready() || s.Slow(now) || !s.Slow(now+2*store.SlowRead) {
		t.Error("an unanswered read must not be ready, and must count as slow only after a while")
	}
	if d.answer(); !c.Ready() || !bytes.Equal(c.Bytes, content('b')) {
		t.Errorf("it read %q", c.Bytes)
	}
	if s.Release(c, true); s.Memory() != 0 {
		t.Errorf("%d bytes stay in memory", s.Memory())
	}
}

func TestDamagedChunkIsLost(t *testing.T) {
	d := &disk{}
	s := newStore(d)
	spill(s, d, 'a')
	d.bytes[3]++
	c := find(s, 'a')
	s.Fetch(c)
	s.StartReads(now)
	if d.answer(); c.Ready() || !c.Lost() {
		t.Error("damaged bytes can be used")
	}
	if s.Release(c, true); s.Memory()+s.OnDisk() != 0 {
		t.Error("it still takes room")
	}
	expectNames(t, s, "")
}

func TestChunkStaysInMemoryWhileTheDiskIsFull(t *testing.T) {
	d := &disk{full: true}
	s := newStore(d)
	if spill(s, d, 'a'); s.Memory() != chunkBytes || s.OnDisk() != 0 || s.Spills(now) {
		t.Errorf("%d bytes are in memory and %d on the disk", s.Memory(), s.OnDisk())
	}
	d.full = false
	s.Tick(now + 10*time.Second)
	if d.answer(); s.Memory() != 0 || !bytes.HasPrefix(d.bytes[:], content('a')) {
		t.Error("it was not written once there was room")
	}
}

func TestLeastRecentlyUsedGoesFirst(t *testing.T) {
	d := &disk{}
	s := newStore(d)
	spill(s, d, 'a', 'b')
	s.Release(find(s, 'a'), false)
	spill(s, d, 'c')
	expectNames(t, s, "ac")

	s = newStore(nil)
	keep(s, 'a', 'b', 'c')
	s.Release(find(s, 'a'), false)
	s.Shrink(1)
	expectNames(t, s, "ac")
	find(s, 'c')
	s.Shrink(10 * chunkBytes)
	expectNames(t, s, "c") // it has a user
}

func TestNameExpiresAndItsUserKeepsTheBytes(t *testing.T) {
	s := newStore(nil)
	keep(s, 'a', 'b')
	c := find(s, 'a')
	if s.Find(wire.Key{'b'}, expiry) != nil || s.Deadline() != expiry {
		t.Errorf("a name outlives its time, or the deadline is %v", s.Deadline())
	}
	s.Tick(expiry)
	expectNames(t, s, "")
	if s.Memory() != chunkBytes || !bytes.Equal(c.Bytes, content('a')) {
		t.Errorf("%d bytes are in memory, and the user has %q", s.Memory(), c.Bytes)
	}
}
