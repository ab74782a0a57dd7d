package store_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
)

// sharedDisk has zeros where it takes no space.
type sharedDisk struct {
	disk
	limit int64
}

func (d *sharedDisk) Limit() int64                { return d.limit }
func (d *sharedDisk) Discard(offset, bytes int64) { clear(d.bytes[offset : offset+bytes]) }
func (d *sharedDisk) chunks() int                 { return diskChunks - bytes.Count(d.bytes[:], []byte{0})/chunkBytes }

func newSharingStore(chunks int64) (*store.Store, *sharedDisk, *strings.Builder) {
	d, log := &sharedDisk{limit: chunks * chunkBytes}, &strings.Builder{}
	return store.New(store.Config{
		ChunkBytes: chunkBytes, Disk: d, DiskBytes: diskChunks * chunkBytes,
		Changed: func(clock.Time) {}, Logger: slog.New(slog.NewTextHandler(log, nil)),
	}), d, log
}

func TestAShortDiskIsNotFilledAndIsReportedOnce(t *testing.T) {
	s, d, log := newSharingStore(1)
	for _, name := range []byte("abc") {
		spill(s, &d.disk, name)
		s.Tick(now)
	}
	expectNames(t, s, "c")
	if d.chunks() != 1 || strings.Count(log.String(), "the store is full") != 1 {
		t.Errorf("the disk has %d chunks, and the log says %q", d.chunks(), log)
	}
}

func TestSpaceGoesBackAtOnceWhenOthersNeedIt(t *testing.T) {
	s, d, _ := newSharingStore(2)
	spill(s, &d.disk, 'a', 'b')
	used := find(s, 'a')
	d.limit = 0
	s.Tick(now)
	expectNames(t, s, "a")
	if d.chunks() != 1 || s.Spills(now) {
		t.Errorf("the disk has %d chunks, and Spills is %v", d.chunks(), s.Spills(now))
	}
	d.limit = 2 * chunkBytes
	spill(s, &d.disk, 'c')
	s.Fetch(used)
	s.StartReads(now)
	d.answer()
	if !used.Ready() || d.chunks() != 2 {
		t.Errorf("the chunk in use was lost, or the disk has %d chunks", d.chunks())
	}
}

func TestExpiredChunksGiveTheirSpaceBack(t *testing.T) {
	s, d, log := newSharingStore(2)
	spill(s, &d.disk, 'a', 'b')
	for s.Deadline() < expiry+time.Minute {
		s.Tick(s.Deadline())
	}
	if d.chunks() != 0 || log.Len() > 0 {
		t.Errorf("the disk has %d chunks, and the log says %q", d.chunks(), log)
	}
}

func TestOnlyAFailedReadIsReportedAsOne(t *testing.T) {
	s, d, log := newSharingStore(2)
	s.Lose(s.Promise(nil))
	spill(s, &d.disk, 'a')
	if log.Len() > 0 {
		t.Errorf("an abandoned save logs %q", log)
	}
	d.bytes[3]++
	s.Fetch(find(s, 'a'))
	s.StartReads(now)
	d.answer()
	if !strings.Contains(log.String(), "cannot be read") {
		t.Errorf("a damaged chunk logs %q", log)
	}
}
