package pace

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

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
