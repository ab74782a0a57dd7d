package schedule

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps paging to half of the engine's time while other work waits. Its transfers go first, since
// streams wait for them. But they never end while memory is short, so nothing behind them would ever run.

func (s *scheduler) hasWorkBehindTransfers(now clock.Time) bool {
	return s.trials.Len()+s.rebuilds.Len()+s.prompts.Len() > 0 || s.backgroundAt() <= now
}

// sharePaging counts a job in how much more time paging has had than that work. Only the last call is held to its credit.
func (s *scheduler) sharePaging(done *job, took time.Duration, now clock.Time) {
	switch {
	case done.tokens:
	case !done.paging:
		s.pagingAhead = max(s.pagingAhead, 0) - took
	case s.hasWorkBehindTransfers(now):
		s.pagingAhead += took
	}
}
