package scratch

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// reading measures for how long the disk has had some read to answer.
type reading struct {
	pending int
	total   time.Duration // until countAt
	countAt clock.Time
}

func (r *reading) until(now clock.Time) time.Duration {
	if r.pending == 0 {
		return r.total
	}
	return r.total + now - r.countAt
}

// countReads takes 1 as a read begins, and -1 as it ends.
func (f *File) countReads(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := clock.Now()
	f.reading = reading{f.reading.pending + change, f.reading.until(now), now}
}

// Reading is for how long in all the disk has had some read to answer.
func (f *File) Reading() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.reading.until(clock.Now())
}
