package schedule

import (
	"time"

	"fernhollow.example/baton/internal/base/agenda"
	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// shortestShare is the least of the prompts' time that the shortest size gets, as one part in this many.
const shortestShare = 4

// promptLine is the prompts that wait. The earliest due goes first, so long prompts keep their share
// under overload. But an overdue one would then hold up all others for as long as it takes, so the
// shortest size that waits always has a part of the time.
type promptLine struct {
	bySize [wire.PromptSizes]agenda.Queue[*holder.Binding]
	// owed is the positions that longer prompts have had beyond their part, while shorter ones waited.
	owed int
	// poppedShortest says whether the prompt that was popped last is of the shortest size that waits.
	poppedShortest bool
}

func (l *promptLine) Len() (count int) {
	for size := range l.bySize {
		count += l.bySize[size].Len()
	}
	return count
}

// next returns the size that goes next, and the shortest that waits.
func (l *promptLine) next() (chosen, shortest int) {
	for l.bySize[shortest].Len() == 0 {
		shortest++
	}
	chosen = shortest
	for size := shortest + 1; size < len(l.bySize) && l.owed <= 0; size++ {
		if l.bySize[size].Len() > 0 && l.bySize[size].FirstAt() < l.bySize[chosen].FirstAt() {
			chosen = size
		}
	}
	return chosen, shortest
}

func (l *promptLine) First() *holder.Binding {
	chosen, _ := l.next()
	return l.bySize[chosen].First()
}

func (l *promptLine) Pop() *holder.Binding {
	chosen, shortest := l.next()
	l.poppedShortest = chosen == shortest
	return l.bySize[chosen].Pop()
}

// served counts the positions that the prompt popped last has got.
func (l *promptLine) served(positions int) {
	if l.poppedShortest {
		l.owed = max(l.owed, 0) - (shortestShare-1)*positions
	} else {
		l.owed += positions
	}
}

// queuePrompt puts a prompt in line for its next slice.
func (s *scheduler) queuePrompt(b *holder.Binding, now clock.Time) {
	if s.prompts.Len() == 0 && s.job.promptPositions == 0 {
		s.promptsSince = now
	}
	v := b.View()
	// Time for which an earlier stage has passed it over counts here too, or such waits would add up.
	due := max(min(s.dueAt(&v), max(v.SteppedAt, v.WorkSince)+maxPassedOver), now-maxOverdue)
	if b.Tier() == wire.Priority {
		due = max(due-priorityLead, now-maxOverdue)
	}
	if v.Length < v.Resume { // it makes no progress until it is back where it was
		due = now - maxOverdue
	}
	s.prompts.bySize[wire.PromptSize(s.ownTime(&v))].Push(b, due)
}

// promptsAt is when prompts may have a call to themselves. The stage before makes a whole call's inputs at once, and
// they take a while to arrive. A call for the first few would keep the rest waiting for all of its fixed cost.
func (s *scheduler) promptsAt() clock.Time {
	switch waiting := s.prompts.Len(); {
	case waiting == 0:
		return clock.Never
	case waiting > 1 || !s.sizes.mixed || !s.run.knowsSlope(): // until then the fixed cost is a guess
		return 0
	}
	b := s.prompts.First()
	if ready, more := b.Inputs(); more && ready < s.sizes.slice {
		return b.View().QueuedAt + min(s.run.call()/2, maxSliceTime)
	}
	return 0
}

// isPrompt tells a prompt from a rebuild, for a binding that is short of its target.
func isPrompt(v *holder.View) bool { return v.Role == wire.Current && v.Resume < v.Known && !v.Urgent }

// ownTime is how long the whole of a binding's prompt or rebuild takes, at the present pace.
func (s *scheduler) ownTime(v *holder.View) time.Duration {
	return time.Duration(max(v.Target-max(v.WorkFrom, v.LoadTo), 0)) * s.sizes.pace
}

// dueAt gives work twice its own time, so that shorter work can pass. Under overload there is always
// shorter work, so prompts then go in the order in which they came.
func (s *scheduler) dueAt(v *holder.View) clock.Time {
	allowed := 2 * s.ownTime(v)
	if isPrompt(v) {
		allowed -= time.Duration(float64(allowed) * s.backlog.pressure())
	}
	return v.WorkSince + allowed
}

// promptPace predicts the time for a position of a prompt. The measured pace alone is too hopeful in a
// burst, because each prompt that ends becomes a stream, whose tokens slow the prompts behind it.
func (s *scheduler) promptPace() time.Duration {
	run, z, spec := &s.run, &s.sizes, &s.spec
	if run.calls < 2 { // one small call cannot tell its fixed cost from that of its positions
		return 0
	}
	// On average, half of the prompts that wait will have become streams.
	streams := max(s.holder.LiveAboveBatch()-s.backlog.prompts/2, 0)
	slice := run.Of(z.slice)
	// A round is a slice and the tokens that have come since the last. A stream's tokens come once in
	// a round and a step delay at each stage. A few rounds of substitution solve that well enough.
	round := slice
	for range 4 {
		tokens := float64(streams) * float64(round) / float64(time.Duration(spec.Stages)*(spec.StepDelay+round))
		round = slice + time.Duration(tokens*float64(run.position()))
	}
	if !z.mixed {
		round = min(round, promptShare*slice)
	}
	return max(round, time.Duration(float64(slice)*s.stretch.factor())) / time.Duration(z.slice)
}
