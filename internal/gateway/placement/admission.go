package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Limits on one holder.
const (
	// A queue that persists in an overload counts standingWeight more times against wire.MaxWait. So a burst may
	// use the whole limit, while an overload settles at a third of it, which is enough to keep the engine busy.
	standingWeight = 2
	// A long prompt may also wait longPatience times its own time, since two or three of them are no overload.
	// It loses that in an overload, where a longer queue would only add delay.
	longPatience = 2
	// On a small or slow fleet, wire.MaxWait is only a few prompts, and so few are no overload either. One that has
	// been queued may wait for burstPrompts like itself, up to a third of the time after which a generation fails.
	burstPrompts, maxBurstWait = 32, 10 * time.Second
	// spareMemory is the share of memory that an overload may not fill. It is for modest clients,
	// and so that a long prompt fits as often as a short one.
	spareMemory = 0.1
	// A round is one token of every generation. It may take as long as a token does on an idle
	// pipeline, within these bounds, and a holder runs minLive if that is within the upper one.
	// A standing queue, of tokens or for a core, is never held against a holder below minRound.
	minRound, maxRound = 25 * time.Millisecond, time.Second
	minLive            = 32
	// untriedPace is taken for a position's time at an engine of which nothing at all is known.
	untriedPace = time.Millisecond
)

// Refusals.
var (
	ErrNoLiveStage = errors.New("no live replica")
	ErrOverloaded  = errors.New("overloaded")
	ErrTooLarge    = errors.New("the request needs more memory than any stage has")
)

// ErrMeasuring is not a refusal. A patient request gets it in place of one that would rest on a guess,
// and while its claims are unanswered.
var ErrMeasuring = errors.New("it is not known yet whether there is room")

// OverloadedError is an [ErrOverloaded] with its cause, and a guess at when there will be room.
type OverloadedError struct {
	Cause      string
	RetryAfter time.Duration
	// Spacing is how often there will then be room for another such request, or 0 if that is unknown.
	Spacing time.Duration
	// Guessed means that it rests on a guess, such as at a new engine's speed, which a measurement will soon replace.
	Guessed bool
}

func (e *OverloadedError) Error() string { return ErrOverloaded.Error() + ": " + e.Cause }
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// limit is one that a holder has reached, how soon it may have room again, and how long the request would take that room, if known.
type limit struct {
	cause        string
	lasts, takes time.Duration
	guessed      bool
}

var (
	memoryLimit  = &limit{cause: "lacks the memory for this request", lasts: time.Second}
	tokenLimit   = &limit{cause: "runs all the generations that it can", lasts: time.Second}
	exposedLimit = &limit{cause: "holds more uncopied state than its peers could rebuild in time", lasts: time.Second}
)

func (f *Fleet) refusal(stage int, full *limit) *OverloadedError {
	return &OverloadedError{
		Cause:      fmt.Sprintf("every replica of stage %d %s", stage, full.cause),
		RetryAfter: full.lasts, Spacing: full.takes / time.Duration(max(len(f.columns[stage]), 1)), Guessed: full.guessed,
	}
}

// idleInterval is the time between two tokens on an idle pipeline of such holders.
func (f *Fleet) idleInterval(h *Holder) time.Duration {
	return time.Duration(f.spec.Stages) * (f.spec.StepDelay + h.Report.Call)
}

// MaxLive is how many generations a holder can run at about their full speed.
func (f *Fleet) MaxLive(h *Holder) int { return f.liveLimit(h, 0) }

func (f *Fleet) liveLimit(h *Holder, leeway float64) int {
	step := max(h.Report.Position, 1)
	round := min(max(f.idleInterval(h), minRound), maxRound)
	within := func(round time.Duration) int { return int(stretched(round, leeway) / step) }
	return max(within(round), min(fewLive(leeway), within(maxRound)), stretched(f.spec.Stages, leeway))
}

func times[T ~int | ~int64](amount T, factor float64) T { return T(float64(amount) * factor) }

// stretched is a soft limit for a request with some leeway.
func stretched[T ~int | ~int64](limit T, leeway float64) T { return times(limit, 1+leeway/2) }

// blame is how far a request's client is held responsible for an overload: 1 for the client that has
// used most, and 0 for one that has used nothing or when there is no overload.
func (r *Request) blame() float64 { return r.Overload * (1 - r.Leeway) }

// patience is how much longer a prompt that takes some time may wait than a short one.
func (r *Request) patience(own time.Duration) time.Duration {
	if wire.PromptSize(own) == 0 {
		return 0
	}
	return times(longPatience*own, 1-r.blame())
}

// burstWait is how long a queued prompt may wait for all the others at a holder. It loses that in an overload,
// also in another gateway's, or the gateway that refuses least would take all the room.
func (r *Request) burstWait(h *Holder, positions int) time.Duration {
	blame := r.blame()
	switch {
	case !r.Queued:
		return 0
	case h.Report.Standing > 0:
		blame = 1 - r.Leeway
	}
	return times(min(burstPrompts*timeFor(h, positions), maxBurstWait), 1-blame)
}

// spare is the share of memory that a request must leave to other clients.
func (r *Request) spare() float64 {
	if r.Contested {
		return spareMemory * (1 - r.Leeway)
	}
	return spareMemory * r.blame()
}

// fewLive is the number of generations below which a holder's delay does not refuse a request. Costs are
// measured badly with so few, so a client with leeway gets it twice here.
func fewLive(leeway float64) int { return stretched(stretched(minLive, leeway), leeway) }

// Charge adds work that a holder's last report could not know of.
func Charge(h *Holder, bytes int64, positions int) {
	own := timeFor(h, positions)
	h.Report.Reserved += bytes
	chargePrompts(h, wire.PromptSize(own), own)
}

func chargePrompts(h *Holder, size int, work time.Duration) {
	h.Report.Backlog += work
	for ; size < wire.PromptSizes; size++ {
		h.Report.Waits[size] += work
	}
}

// excessWait is how far a prompt's wait would be over its limit, or 0. A long prompt has to pass the
// limits of shorter ones too, so that an overload refuses all lengths alike.
func (f *Fleet) excessWait(h *Holder, request *Request, positions int, now clock.Time) time.Duration {
	r, own := &h.Report, timeFor(h, positions)
	standing := times(drained(h, r.Standing, now), 1-request.Leeway)
	guess := f.unmeasuredWait(h, Live(h), positions)
	if max(drained(h, r.Backlog, now), guess) < request.burstWait(h, positions) {
		return 0
	}
	wait := max(drained(h, r.Waits[0], now)+standingWeight*standing, guess)
	if size := wire.PromptSize(own); size > 0 {
		// In an overload short prompts use all the spare time, so this one waits for the whole backlog.
		ahead := max(r.Waits[size], times(r.Backlog, request.blame()))
		wait = max(wait, drained(h, ahead, now)+standing-request.patience(own))
	}
	// A stage counts a prompt from its acceptance, though it gets there a call later for each stage before.
	transit := time.Duration(h.Stage) * r.Call
	return max(wait-transit-stretched(wire.MaxWait, request.Leeway), 0)
}

// unmeasuredWait guesses the wait at a holder that reports none because its engine has yet to finish
// a call. Its generations count as prompts of some length, at a peer's pace or else that of its warm-up.
func (f *Fleet) unmeasuredWait(h *Holder, live, positions int) time.Duration {
	if h.Report.Pace > 0 || live == 0 {
		return 0
	}
	for _, peer := range f.columns[h.Stage] {
		if peer.Report.Pace > 0 {
			return timeFor(peer, live*positions)
		}
	}
	return time.Duration(live*positions) * cmp.Or(h.Report.WarmUpPace, untriedPace)
}

// likelyTime is timeFor, or a guess at it.
func (f *Fleet) likelyTime(h *Holder, positions int) time.Duration {
	return max(timeFor(h, positions), f.unmeasuredWait(h, 1, positions))
}

// Measuring reports whether a holder has work, and does not know yet what that costs.
func Measuring(h *Holder) bool { return h.Report.Pace == 0 && Live(h) > 0 }

// hasSurvivor reports whether a peer would be there to rebuild a holder's work. If none is, refusals protect nobody.
func (f *Fleet) hasSurvivor(h *Holder) bool {
	return slices.ContainsFunc(f.columns[h.Stage], func(peer *Holder) bool {
		return peer != h && peer.Verdict <= health.Suspect && !peer.Leaving
	})
}

// admits returns the limit that keeps a holder from taking a generation with some positions to
// compute, or nil. It predicts two things: when the first token would come, and whether the
// running streams would slow down.
func (f *Fleet) admits(h *Holder, request *Request, positions int, now clock.Time) *limit {
	r, leeway := &h.Report, request.Leeway
	lag := stretched(2*r.Call+max(f.idleInterval(h)/time.Duration(2*f.spec.Stages), minRound), leeway)
	spare := times(r.Memory, request.spare())
	switch {
	case f.outgrows(h, request):
		return memoryLimit
	case request.Accepted:
		return nil
	case request.Batch:
		return f.admitsBatch(h, request, positions, now)
	case !HasRoom(h, max(f.Bytes(h, request), spare)):
		return memoryLimit
	case !HasRoom(h, f.Bytes(h, request)+r.Loaded) && !f.standbysGiveWay(h):
		return memoryLimit
	case !f.extrasFit(h, request):
		return extrasLimit(request)
	case Live(h) >= f.liveLimit(h, leeway) || Live(h) > fewLive(leeway) && max(r.Lag, r.CPUWait) > lag:
		return tokenLimit
	case r.Exposed > stretched(f.exposedLimit(h), leeway) && f.hasSurvivor(h):
		return exposedLimit
	case !f.resendsInTime(h, request):
		return fieldsLimit
	}
	if limit := f.keepsHeadroom(h, request); limit != nil {
		return limit
	}
	if excess := f.excessWait(h, request, positions, now); excess > 0 {
		return &limit{cause: "has too many prompts waiting", lasts: excess, takes: timeFor(h, positions), guessed: Measuring(h)}
	}
	return f.coresAdmit(h, request, positions, now)
}
