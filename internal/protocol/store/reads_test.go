package store_test

import (
	"bytes"
	"testing"

	"fernhollow.example/baton/internal/protocol/store"
)

func TestReadsBehindAHungOneTakeNoMemoryOnceGivenUp(t *testing.T) {
	const later = now + 2*store.SlowRead
	d := &disk{}
	s := newStore(d)
	spill(s, d, 'a', 'b')
	s.Fetch(find(s, 'a'))
	s.StartReads(now)

	behind := find(s, 'b')
	s.Fetch(behind)
	s.StartReads(later)
	s.Release(behind, true)
	if s.StartReads(later); s.Memory() != chunkBytes || s.Spills(later) {
		t.Errorf("%d bytes are in memory, and Spills is %v", s.Memory(), s.Spills(later))
	}

	d.answer()
	again := find(s, 'b')
	s.Fetch(again)
	s.StartReads(later)
	if d.answer(); !again.Ready() || !bytes.Equal(again.Bytes, content('b')) {
		t.Errorf("once the disk answers, it reads %q", again.Bytes)
	}
}
