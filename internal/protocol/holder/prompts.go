package holder

import (
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// shortestShare is the least of the prompts' time that the shortest size gets, as one part in this many.
const shortestShare = 4

// promptLine is the prompts that wait. The earliest due goes first, so long prompts keep their share
// under overload. But an overdue one would then hold up all others for as long as it takes, so the
// shortest size that waits always has a part of the time.
type promptLine struct {
	bySize [wire.PromptSizes]dueHeap
	// owed is the positions that longer prompts have had beyond their part, while shorter ones waited.
	owed int
	// poppedShortest says whether the prompt that was popped last is of the shortest size that waits.
	poppedShortest bool
}

func (l *promptLine) len() (count int) {
	for size := range l.bySize {
		count += len(l.bySize[size])
	}
	return count
}

// next returns the size whose turn it is, and the shortest that waits.
func (l *promptLine) next() (turn, shortest int) {
	for len(l.bySize[shortest]) == 0 {
		shortest++
	}
	turn = shortest
	for size := shortest + 1; size < len(l.bySize) && l.owed <= 0; size++ {
		if len(l.bySize[size]) > 0 && l.bySize[size][0].at < l.bySize[turn][0].at {
			turn = size
		}
	}
	return turn, shortest
}

func (l *promptLine) peek() *binding {
	turn, _ := l.next()
	return l.bySize[turn].peek()
}

func (l *promptLine) pop() *binding {
	turn, shortest := l.next()
	l.poppedShortest = turn == shortest
	return l.bySize[turn].pop()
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
func (h *Holder) queuePrompt(b *binding, now clock.Time) {
	h.prompts.bySize[wire.PromptSize(h.ownTime(b))].push(b, min(h.dueAt(b), now+maxPassedOver))
}

// isPrompt tells a prompt from a rebuild, for a binding that is short of its target.
func (b *binding) isPrompt() bool { return b.role == wire.Current && b.resume < b.known && !b.urgent }

// ownTime is how long the whole of a binding's prompt or rebuild takes, at the present pace.
func (h *Holder) ownTime(b *binding) time.Duration {
	return time.Duration(max(b.target-max(b.workFrom, b.loadTo), 0)) * h.sizes.pace
}

// dueAt gives work twice its own time, so that shorter work can pass. Under overload there is always
// shorter work, so prompts then go in the order in which they came.
func (h *Holder) dueAt(b *binding) clock.Time {
	allowed := 2 * h.ownTime(b)
	if b.isPrompt() {
		allowed -= time.Duration(float64(allowed) * h.backlog.pressure())
	}
	return b.workSince + allowed
}

// promptPace predicts the time for a position of a prompt. What recent prompts have met says too
// little after a burst, because each prompt that ends becomes a stream, and slows those behind it.
func (h *Holder) promptPace() time.Duration {
	run, s, spec := &h.engine.run, &h.sizes, &h.config.Spec
	if run.calls < 2 { // one small call cannot tell its fixed cost from that of its positions
		return 0
	}
	// On average, half of the prompts that wait will have become streams.
	streams := max(h.stats.Live-h.backlog.prompts/2, 0)
	slice := run.of(s.slice)
	// A turn is a slice and the tokens that have come since the last. A stream's tokens come once in
	// a turn and a step delay at each stage. A few rounds of substitution solve that well enough.
	turn := slice
	for range 4 {
		tokens := float64(streams) * float64(turn) / float64(time.Duration(spec.Stages)*(spec.StepDelay+turn))
		turn = slice + time.Duration(tokens*float64(run.position()))
	}
	if s.rider == 0 {
		turn = min(turn, promptShare*slice)
	}
	return max(turn, time.Duration(float64(slice)*h.stretch.factor())) / time.Duration(s.slice)
}
