package schedule

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file fills the side job, for an engine that moves state beside its calls. That job gets all the
// transfers that no stream waits for, a piece at a time.

// sideAt is when the side job may next start. Repairs go first, since they need the same core and the same cable.
func (s *scheduler) sideAt() clock.Time {
	if !s.overlaps || s.isRepairing() {
		return clock.Never
	}
	return s.pacedAt()
}

func (s *scheduler) HasSideWork(now clock.Time) bool { return s.sideAt() <= now }

func (s *scheduler) FillSide(clock.Time) (expected time.Duration) {
	if s.sizes.batch == 0 {
		s.resize()
	}
	s.fillBackground(&s.side)
	return s.expectedOfTransfers(&s.side)
}

func (s *scheduler) FinishedSide(took time.Duration, failed bool, now clock.Time) {
	if s.side.transfers > 0 {
		s.finishTransfers(&s.side, took, failed, now)
	}
	s.side = job{}
}
