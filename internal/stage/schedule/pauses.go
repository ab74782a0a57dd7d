package schedule

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps a prompt from outrunning its standby. Its first token would wait for the copy
// anyway, and meanwhile a loss would cost all that the standby lacks. An heir does not wait for its
// new standby to catch up. It goes on for as long as that gains on it.

// maxPause is how long a prompt waits for its copy before it gets a slice all the same, so that it never stalls.
const maxPause = time.Second

type pausedPrompt struct {
	binding *holder.Binding
	work    holder.Work
	until   clock.Time
}

// outruns reports whether a prompt is too far ahead of a copy that is under way. Waiting would not help one that is not.
func (s *scheduler) outruns(b *holder.Binding, now clock.Time) bool {
	limit := pace.MuchExposed
	if !wire.CopiesLog(s.spec, s.stage) { // its standby follows those of all later stages
		limit *= 2
	}
	if s.backlog.exposed > 2*pace.MuchExposed { // the sum counts too
		limit /= 4
	}
	ahead, sentAt := b.AheadOfStandby()
	return time.Duration(ahead)*s.sizes.bulk > limit && now-sentAt < 2*maxPause
}

// pause sets a prompt aside if it is too far ahead, and reports whether it has. A resume's prompt counts as a rebuild.
func (s *scheduler) pause(b *holder.Binding, work holder.Work, now clock.Time) bool {
	if work != holder.Prompt && work != holder.Rebuild || !s.outruns(b, now) {
		return false
	}
	if v := b.View(); v.Length < v.Resume { // a repair comes first
		return false
	}
	s.paused = append(s.paused, pausedPrompt{b, work, now + maxPause})
	return true
}

func (s *scheduler) unpause(now clock.Time) {
	s.paused = slices.DeleteFunc(s.paused, func(p pausedPrompt) bool {
		due := now >= p.until || !s.outruns(p.binding, now)
		if due {
			s.enqueue(p.binding, p.work, now)
		}
		return due
	})
}

func (s *scheduler) unpauseAt() clock.Time {
	if len(s.paused) == 0 {
		return clock.Never
	}
	return s.paused[0].until
}
