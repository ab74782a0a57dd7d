package scratch

import (
	"cmp"
	"time"
)

// This file keeps the disk's queue short. Whoever else syncs a file there, such as a directory member, waits behind
// all that the stores have sent. So each sends only what the disk takes in turnTime, and less the more of them share it.
// The quickest sync so far does not count. A spinning or a network disk takes that long for any size, so sending less would help nobody.

const (
	turnTime  = 25 * time.Millisecond
	minWindow = 256 << 10
	maxWindow = 8 << 20
)

// window is how much may be written before the file waits for the disk. It belongs to the goroutine that writes.
type window struct {
	size, used int
	quickest   time.Duration // 0 before the first sync
}

func (f *File) pace(written int) {
	w := &f.window
	if w.used += written; w.used < w.size {
		return
	}
	var took time.Duration
	f.onDisk(func() {
		began := time.Now()
		_ = f.writeBack(f.file) // a chunk that did not reach the disk fails its checksum
		took = time.Since(began)
	})
	quickest := min(took, cmp.Or(w.quickest, took))
	inTurn := int(int64(w.used) * int64(turnTime) / int64(max(took-quickest, 1)))
	*w = window{size: min(max(inTurn, minWindow), w.size+minWindow, maxWindow), quickest: quickest}
}
