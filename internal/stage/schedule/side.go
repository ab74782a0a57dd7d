package schedule

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file fills the side job, for an engine that moves state beside its calls. That job gets the imports that
// streams wait for, and then the transfers that are paced, a piece at a time.
//
// A watched call has the engine alone, as does every call of a prompt whose holder has died. Those follow each other
// at once, and would leave the side job no time. So after one, transfers take turns with calls, as with any engine.

// importsTakeTurns reports whether the main job has imports to make.
func (s *scheduler) importsTakeTurns() bool { return !s.overlaps && s.imports.Len() > 0 }

// sideAt is when the side job may next start. Copies wait for repairs, which need the same core and the same cable.
func (s *scheduler) sideAt() clock.Time {
	switch {
	case s.overlaps && s.imports.Len() > 0:
		return 0
	case !s.overlaps || s.isRepairing():
		return clock.Never
	}
	return s.pacedAt()
}

func (s *scheduler) HasSideWork(now clock.Time) bool { return s.sideAt() <= now }

func (s *scheduler) FillSide(clock.Time) (expected time.Duration) {
	if s.imports.Len() > 0 {
		s.addImport(&s.side, s.imports.Pop(), false)
	} else {
		s.fillBackground(&s.side)
	}
	return s.expectedOfTransfers(&s.side)
}

func (s *scheduler) FinishedSide(took time.Duration, failed bool, now clock.Time) {
	if s.side.transfers > 0 {
		s.finishTransfers(&s.side, took, failed, now)
	}
	s.side = job{}
}
