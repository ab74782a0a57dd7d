// Package pace turns delay into an amount of work that may start.
//
// Work that a stream waits for is never held back. Everything else goes through a [Budget], which
// shrinks while there is delay and grows while there is none. So copies and moves run at full speed
// on an idle cluster and crawl on a busy one, with no timer that an event has to start.
package pace

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	// Delay is averaged over an interval. If that exceeds target, the share halves.
	interval = 50 * time.Millisecond
	target   = 3 * time.Millisecond
	// maxSample keeps one freeze from counting as lasting delay.
	maxSample = 100 * time.Millisecond
	// minShare is several times what keeping standbys up to date takes, so that they never starve.
	minShare = 1.0 / 64
	maxShare = 1.0 / 2
	growth   = 1.25

	// SafeExposure is the rebuild time that may wait for a calm moment to be copied.
	SafeExposure = 500 * time.Millisecond
)

// Budget is the share of a process's time that goes to work that can wait. The zero value is ready.
type Budget struct {
	share, floor float64
	freeAt       clock.Time

	since   clock.Time
	total   time.Duration
	samples int
	delay   time.Duration
	spent   time.Duration
}

// Observe takes one sample of how long the process waited for a core.
func (b *Budget) Observe(delay time.Duration, now clock.Time) {
	b.total, b.samples = b.total+min(delay, maxSample), b.samples+1
	if now-b.since < interval {
		return
	}
	mean := b.total / time.Duration(b.samples)
	if mean > target {
		b.share = max(b.Share()/2, minShare)
	} else {
		b.share = min(b.Share()*growth, maxShare)
	}
	// Calm says nothing about a share that was not used, so a burst of work has to earn its own.
	if b.freeAt > 0 && b.freeAt < now {
		b.share = min(b.share, max(2*float64(b.spent)/float64(now-b.since), minShare))
	}
	b.delay += (mean - b.delay) / 2
	b.since, b.total, b.samples, b.spent = now, 0, 0, 0
}

// Delay is the recent average of the samples.
func (b *Budget) Delay() time.Duration { return b.delay }

// Share is the present share, from 1/64 to 1/2.
func (b *Budget) Share() float64 {
	if b.share == 0 {
		return maxShare
	}
	return max(b.share, b.floor)
}

// Expose takes the rebuild time that a crash would now cause. Beyond SafeExposure, copies are what
// keeps the five-second promise, so they get a growing share whatever the delay.
func (b *Budget) Expose(rebuild time.Duration) {
	b.floor = min(float64(rebuild-SafeExposure)/float64(4*SafeExposure), maxShare)
}

// FreeAt is when the next piece of work may start.
func (b *Budget) FreeAt() clock.Time { return b.freeAt }

// Spend accounts for a piece of work that took some time. Up to slack of earlier idle time counts
// towards the rest that follows, for a process that seldom gets to ask.
func (b *Budget) Spend(took, slack time.Duration, now clock.Time) {
	b.spent += took
	rest := min(time.Duration(float64(took)/b.Share()), took+max(took, time.Second))
	b.freeAt = max(b.freeAt, now-took-slack) + rest
}

// Standing tells a queue that stays from a burst: it is the least delay of the last one to two periods.
type Standing struct {
	Period time.Duration

	shiftAt         clock.Time
	least, previous time.Duration
}

// Observe takes one sample.
func (s *Standing) Observe(delay time.Duration, now clock.Time) {
	if now >= s.shiftAt {
		s.previous, s.least, s.shiftAt = s.Delay(now), delay, now+s.Period
	}
	s.least = min(s.least, delay)
}

// Delay is 0 once samples have stopped coming.
func (s *Standing) Delay(now clock.Time) time.Duration {
	switch {
	case now >= s.shiftAt+s.Period:
		return 0
	case now >= s.shiftAt:
		return s.least
	}
	return min(s.least, s.previous)
}
