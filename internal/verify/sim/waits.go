package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
)

// waits is what a workload's callers have seen. Times count from the start of traffic.
type waits struct {
	bySecond []period
	answers  []answer
	// causes and moves count why requests were refused or failed, and why stages moved. verdicts
	// counts the moves off silent stages, by what the verdict waited for last.
	causes, moves, verdicts map[string]int
}

// period is what callers saw between two times. A wait belongs to the period in which it ended.
type period struct {
	tokens  int
	endings [outcomes]int
	extras  histogram
	firsts  []time.Duration
}

// answer is the first that a request got: a refusal, a token or a failure.
type answer struct {
	sentAt, wait time.Duration
	key          string
	prompt       int
	refused      bool
}

func (w *waits) noteAnswer(c *caller, at time.Duration) {
	w.answers = append(w.answers, answer{c.sentAt, at - c.sentAt, c.request.Client, len(c.request.Prompt), c.outcome == refused})
}

// answersTo returns those of the requests sent between two times.
func (w *waits) answersTo(from, to time.Duration) []answer {
	return slices.DeleteFunc(slices.Clone(w.answers), func(a answer) bool { return a.sentAt < from || a.sentAt >= to })
}

func (w *waits) during(at time.Duration) *period {
	second := int(at / time.Second)
	for len(w.bySecond) <= second {
		w.bySecond = append(w.bySecond, period{})
	}
	return &w.bySecond[second]
}

// between sums up whole seconds.
func (w *waits) between(from, to seconds) (sum period) {
	for second := int(from); second < min(int(to), len(w.bySecond)); second++ {
		s := &w.bySecond[second]
		sum.tokens += s.tokens
		sum.extras.merge(&s.extras)
		sum.firsts = append(sum.firsts, s.firsts...)
		for o, n := range s.endings {
			sum.endings[o] += n
		}
	}
	return sum
}

// ofRequestsSent returns the waits for a first token, and the refusals, of the requests sent between two times.
func (w *waits) ofRequestsSent(from, to time.Duration) (firsts []time.Duration, refusals int) {
	for _, a := range w.answersTo(from, to) {
		if a.refused {
			refusals++
		} else {
			firsts = append(firsts, a.wait)
		}
	}
	return firsts, refusals
}

func (r *replay) waitsOf(c *caller) *waits {
	if c.request.Tier == wire.Batch {
		return &r.batch
	}
	return &r.waits
}

func (r *replay) noteToken(c *caller, at time.Duration) {
	s := r.waitsOf(c).during(at)
	s.tokens++
	if len(c.request.Seen) > 0 {
		r.noteWait(c, at)
		return
	}
	s.firsts = append(s.firsts, at-c.sentAt)
	r.waitsOf(c).noteAnswer(c, at)
}

func (r *replay) noteWait(c *caller, to time.Duration) {
	from := c.tokenAt
	extra := max(to-from-r.file.Cluster.tokenTime(), 0)
	r.waitsOf(c).during(to).extras.add(extra)
	if c.request.Tier == wire.Batch {
		return
	}
	for _, f := range r.fired {
		if extra > f.worstExtra && to > f.at && from < f.until {
			f.worstExtra = extra
			f.worstStory = append(slices.Clone(c.story), fmt.Sprintf("%.3fs its next token, at position %d", to.Seconds(), len(c.request.Prompt)+len(c.request.Seen)))
		}
	}
}

func (r *replay) noteEnding(c *caller, at time.Duration, cause error) {
	w := r.waitsOf(c)
	w.during(at).endings[c.outcome]++
	if cause != nil {
		countUp(&w.causes, cause.Error())
	}
	switch {
	case c.outcome == refused:
		w.noteAnswer(c, at)
	case c.outcome != failed:
	case len(c.request.Seen) > 0:
		r.noteWait(c, at)
	default:
		w.noteAnswer(c, at)
	}
}

func (r *replay) noteMove(reason string) { countUp(&r.waits.moves, reason) }

func (c *caller) noteMove(move owner.Move) {
	c.replay.noteMove(move.Reason)
	why := move.Reason
	if move.Silence.Lasted > 0 {
		countUp(&c.replay.waits.verdicts, move.Silence.WaitedFor)
		why += fmt.Sprintf(" for %.0f ms, and the verdict waited last for %s", ms(move.Silence.Lasted), move.Silence.WaitedFor)
	}
	c.tell("it left %s for %s: %s", move.From.Name, move.To.Name, why)
}

func (c *caller) tell(format string, args ...any) {
	c.story = append(c.story, fmt.Sprintf("%.3fs ", c.replay.elapsed().Seconds())+fmt.Sprintf(format, args...))
}

func countUp(counts *map[string]int, key string) {
	if *counts == nil {
		*counts = map[string]int{}
	}
	(*counts)[key]++
}

// histogram counts microseconds, to within one part in 1<<precisionBits.
type histogram struct {
	bins  [32 << precisionBits]int
	count int
	worst time.Duration
}

const precisionBits = 5

func (h *histogram) add(d time.Duration) {
	micros := uint32(d / time.Microsecond)
	shift := max(bits.Len32(micros)-precisionBits-1, 0)
	h.bins[shift<<precisionBits+int(micros>>shift)]++
	h.count++
	h.worst = max(h.worst, d)
}

func (h *histogram) merge(other *histogram) {
	for i, n := range other.bins {
		h.bins[i] += n
	}
	h.count += other.count
	h.worst = max(h.worst, other.worst)
}

func (h *histogram) quantile(q float64) time.Duration {
	rank := int(q * float64(h.count-1))
	for i, n := range h.bins {
		if rank -= n; rank < 0 {
			shift := max(i>>precisionBits-1, 0)
			return time.Duration(i-shift<<precisionBits) << shift * time.Microsecond
		}
	}
	return 0
}

// quantile sorts durations, and returns one.
func quantile(durations []time.Duration, q float64) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[int(q*float64(len(durations)-1))]
}
