package placement

import (
	"errors"
	"math"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// Limits on one holder.
const (
	// maxWait is how long a new prompt may have to wait for others. See wire.Report.Wait.
	maxWait = 2 * time.Second
	// A round is one token of every generation. It may take as long as a token does on an idle
	// pipeline, within these bounds, and a holder runs minLive if that is within the upper one.
	minRound, maxRound = 25 * time.Millisecond, time.Second
	minLive            = 32
	// minLag is the standing queue, of tokens or for a core, that is never held against a holder.
	minLag = 25 * time.Millisecond
	// maxExposed is the rebuild time that the holder's death may put on each peer.
	maxExposed = 2500 * time.Millisecond
)

// Refusals.
var (
	ErrNoLiveStage = errors.New("no live replica")
	ErrOverloaded  = errors.New("overloaded")
	ErrTooLarge    = errors.New("the request needs more memory than any stage has")
)

// OverloadedError is an [ErrOverloaded] with its cause, and a guess at when there will be room.
type OverloadedError struct {
	Cause      string
	RetryAfter time.Duration
}

func (e *OverloadedError) Error() string { return ErrOverloaded.Error() + ": " + e.Cause }
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// limit is one that a holder has reached, and how soon it may have room again.
type limit struct {
	cause string
	lasts time.Duration
}

var (
	memoryLimit  = &limit{"lacks the memory for this request", time.Second}
	tokenLimit   = &limit{"runs all the generations that it can", time.Second}
	promptLimit  = &limit{"has too many prompts waiting", maxWait / 2}
	exposedLimit = &limit{"holds more uncopied state than its peers could rebuild in time", time.Second}
)

// idleInterval is the time between two tokens on an idle pipeline of such holders.
func (f *Fleet) idleInterval(h *Holder) time.Duration {
	return time.Duration(f.spec.Stages) * (f.spec.StepDelay + h.Report.Call)
}

// MaxLive is how many generations a holder can run at about their full speed. See Request.Leeway.
func (f *Fleet) MaxLive(h *Holder, leeway float64) int {
	step := max(h.Report.Position, 1)
	round := min(max(f.idleInterval(h), minRound), maxRound)
	stretched := func(round time.Duration) int { return int(float64(round) * leeway / float64(step)) }
	return max(stretched(round), min(fewLive(leeway), stretched(maxRound)), int(float64(f.spec.Stages)*leeway))
}

// fewLive is how many generations are not the cause of a holder's delay. So few are measured badly,
// and may have got in under a far higher limit, so a modest client gets more room above them.
func fewLive(leeway float64) int { return int(minLive * leeway * leeway) }

// waitLimit is the most reported wait at which a client's prompt is taken. A queue that stands is
// reported three times over, so a modest client needs far more room above it than above other limits.
func waitLimit(leeway float64) time.Duration {
	return time.Duration(float64(maxWait) * math.Pow(leeway, 4))
}

// unmeasuredWait guesses the wait at a holder that reports none because its engine has yet to finish
// a call. Its generations count as prompts of some length, at a peer's pace.
func (f *Fleet) unmeasuredWait(h *Holder, positions int) time.Duration {
	if h.Report.Pace > 0 || Live(h) == 0 {
		return 0
	}
	for _, peer := range f.columns[h.Stage] {
		if peer.Report.Pace > 0 {
			return timeFor(peer, Live(h)*positions)
		}
	}
	return 0
}

// admits returns the limit that keeps a holder from taking a generation with some positions to
// compute, or nil. It predicts two things: when the first token would come, and whether the
// running streams would slow down.
func (f *Fleet) admits(h *Holder, request *Request, positions int, now clock.Time) *limit {
	r := &h.Report
	stretch := func(d time.Duration) time.Duration { return time.Duration(float64(d) * request.Leeway) }
	lag := stretch(2*r.Call + max(f.idleInterval(h)/time.Duration(2*f.spec.Stages), minLag))
	own, backlog := timeFor(h, positions), drained(h, r.Backlog, now)
	switch {
	case f.bytes(h.Stage, request.Positions) > r.Memory:
		return memoryLimit
	case request.Accepted:
		return nil
	case float64(r.Reserved+f.bytes(h.Stage, request.Expected)) > float64(r.Memory)*(1+(request.Leeway-1)/10):
		return memoryLimit
	case Live(h) >= f.MaxLive(h, request.Leeway) || Live(h) > fewLive(request.Leeway) && max(r.Lag, r.Delay) > lag:
		return tokenLimit
	case max(drained(h, r.Wait, now), f.unmeasuredWait(h, positions)) > waitLimit(request.Leeway):
		return promptLimit
	case own > maxWait && backlog > stretch(maxWait)+own: // a long prompt may wait as long again as it takes
		return &limit{promptLimit.cause, backlog - own}
	case len(f.columns[h.Stage]) > 1 && r.Exposed > stretch(maxExposed)*time.Duration(min(len(f.columns[h.Stage])-1, maxPartners)):
		return exposedLimit
	}
	return nil
}

// NeedsStandbys reports whether a holder has half of the uncopied state at which it would refuse work.
func (f *Fleet) NeedsStandbys(h *Holder) bool {
	return float64(2*h.Report.Exposed) > float64(maxExposed)*f.spread(h, maxPartners)
}
