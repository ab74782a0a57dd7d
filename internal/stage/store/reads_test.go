package store_test

import (
	"bytes"
	"testing"

	"fernhollow.example/baton/internal/stage/store"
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

func TestOneHungReadIsNoticedWhileOthersAreAnswered(t *testing.T) {
	d := &disk{}
	s := newStore(d)
	spill(s, d, 'a', 'b')
	s.Fetch(find(s, 'a'))
	s.StartReads(now)
	at := now
	for ; at < now+100*store.SlowRead && !s.Slow(at); at += store.SlowRead / 10 {
		c := find(s, 'b')
		s.Fetch(c)
		s.StartReads(at)
		for _, done := range d.pending[1:] {
			done(at)
		}
		d.pending = d.pending[:1]
		s.Release(c, true)
	}
	if !s.Slow(at) {
		t.Errorf("a read has hung for %v, and the disk is not taken for slow", at-now)
	}
}
