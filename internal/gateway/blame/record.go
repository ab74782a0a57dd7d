// Package blame judges a request under which engines fail.
//
// Only a failure that a holder lived to report is evidence, and can convict. A process that just
// vanishes may have been killed. That isolates a request and counts towards its flat limits, but bars nothing.
//
// After each failure a request runs in a smaller batch, and at last alone. Two new tokens clear its record. Copies of a
// request share one count, but each can end one more process before it is recognised. A request whose state fails four
// exports or imports goes on with no standby.
//
// An earlier stage that computes wrongly can make good requests fail too. So those stages are checked before a prompt
// is barred, and the bar is lifted if one of them is shut out later. docs/guarantees.md has the counts that clients
// see.
package blame

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// Each stage counts by itself, since a machine's loss hits several at once.
const (
	// After vetAfter reported failures, the next can convict a request. An ordinary double fault looks like those.
	vetAfter = 2
	// An error costs no process, and an engine may give some by itself. So it takes vettedErrors in place of one crash.
	vettedErrors = 3
	// maxRepeats processes that end in its calls end a generation, or the copying of its state.
	maxRepeats = 4
	// onePlace is the positions by which tries of one bad prompt may differ, since it is cut into calls anew.
	onePlace = 32
	// MaxLosses failures end a generation, unless they were in other requests' calls.
	MaxLosses = 8
	// pause is as in [Record.Pause].
	pause = time.Minute
)

// Record is the failures under a subject that it has yet to get past. A nil record is clean.
type Record struct {
	Subject wire.Subject
	// Shared means that other gateways know of it.
	Shared bool
	// TriedAt is the holder that last got one of the subject's rebuilds.
	TriedAt *health.Holder

	failures []failure
}

type failure struct {
	wire.Failure
	holder  *health.Holder   // nil if it is no longer listed
	machine []*health.Holder // the holder and its neighbours, as they were
	at      clock.Time
}

// stands is false for a holder that seemed lost or hung, and whose engine has been free since.
func (f failure) stands() bool { return f.seen() || f.holder == nil || f.holder.FreeAt() <= f.at }

func (f failure) inCall() bool { return f.Suspects > 0 }

func (f failure) seen() bool { return f.Seen || f.inCall() && f.holder != nil && f.holder.Crashed }

func (f failure) pending() bool {
	return !f.seen() && f.holder != nil && f.holder.Verdict != health.Gone
}

func (f failure) hangs() bool { return f.Hung && f.pending() }

// fatal reports whether the request may have ended the process. That is false for an error that it
// outlived, and if it ended between the request's calls or with its whole machine.
func (f failure) fatal() bool {
	if f.Call != 0 {
		return f.holder == nil || f.holder.Verdict == health.Gone
	}
	return f.seen() || !f.Between && !f.machineLost()
}

// bystander reports whether the process is known to have ended in another request's call.
func (f failure) bystander() bool { return f.Between && f.holder != nil && f.holder.EndedInCall }

func (f failure) under(tag uint64) bool { return f.Tag == tag || f.Tag == 0 }

func (f failure) machineLost() bool {
	answers := func(h *health.Holder) bool { return h != f.holder && h.Verdict < health.Unreachable }
	return len(f.machine) > 1 && !slices.ContainsFunc(f.machine, answers)
}

func (f failure) fellWith(other failure) bool {
	if f.holder == nil || other.holder == nil || f.seen() {
		return false
	}
	return other.Stage != f.Stage && other.holder.Replica == f.holder.Replica
}

// Add notes a failure, or more about one that it has. h may be nil.
func (r *Record) Add(news wire.Failure, h *health.Holder, now clock.Time) {
	r.failures = r.where(func(f failure) bool {
		same := f.Instance == news.Instance && (f.Call == news.Call || f.Hung)
		if !same {
			return true
		}
		if h = cmp.Or(h, f.holder); f.Suspects > news.Suspects && !f.Hung { // a copy of the prompt was in the call
			news = f.Failure
		}
		return false
	})
	f := failure{Failure: news, holder: h, at: now}
	if h != nil {
		f.machine = h.Neighbours()
		h.EndedInCall = h.EndedInCall || f.inCall() && f.Call == 0
	}
	r.failures = append(r.failures[max(len(r.failures)+1-maxFailures, 0):], f)
}

// Pass forgets the failures that a history of some length has got past. The first token after one
// may have been on its way already, so only the second shows that the stage computes again.
func (r *Record) Pass(length int) {
	r.failures = r.where(func(f failure) bool { return length <= f.Length+1 })
}

// PassOthers forgets the failures under all completions but one, which has computed the whole answer.
func (r *Record) PassOthers(tag uint64) {
	r.failures = r.where(func(f failure) bool { return f.Tag == tag && tag != 0 })
}

// Leave hands the failures of a completion that has ended to whichever request takes its subject up.
func (r *Record) Leave(tag uint64) {
	for i := range r.failures {
		if r.failures[i].Tag == tag {
			r.failures[i].Tag = 0
		}
	}
}

// Warning returns the record as other gateways are told it.
func (r *Record) Warning() *wire.Warning {
	m := &wire.Warning{Subject: r.Subject}
	for _, f := range r.where(failure.stands) {
		f.Seen = f.seen()
		m.Failures = append(m.Failures, f.Failure)
	}
	return m
}

// where returns the failures that stand, and fit a condition.
func (r *Record) where(fits func(failure) bool) (kept []failure) {
	if r == nil {
		return nil
	}
	for _, f := range r.failures {
		if f.stands() && fits(f) {
			kept = append(kept, f)
		}
	}
	return kept
}

func (r *Record) at(stage int, fits func(failure) bool) []failure {
	return r.where(func(f failure) bool { return f.Stage == stage && fits(f) })
}

// ended returns the processes of a stage that the request may have ended, which leaves out those lost with their replica.
// Each counts once, though it gave errors before it ended.
func (r *Record) ended(stage int, fits func(failure) bool) (ended []failure) {
	for _, f := range r.at(stage, fits) {
		counted := slices.ContainsFunc(ended, func(other failure) bool { return other.Instance == f.Instance })
		if !counted && f.fatal() && !slices.ContainsFunc(r.failures, f.fellWith) {
			ended = append(ended, f)
		}
	}
	return ended
}

// Clean reports whether no failure stands.
func (r *Record) Clean() bool { return r == nil || !slices.ContainsFunc(r.failures, failure.stands) }

// Length is that of the longest history that met a failure.
func (r *Record) Length() (length int) {
	for _, f := range r.where(failure.stands) {
		length = max(length, f.Length)
	}
	return length
}

// Makers returns those of all its failures.
func (r *Record) Makers() (makers wire.Makers) {
	for _, f := range r.where(failure.stands) {
		makers = makers.With(wire.MaxConvictions, f.Makers...)
	}
	return makers
}

// Count is the number of failures at a stage, under all requests with the subject.
func (r *Record) Count(stage int) int { return len(r.at(stage, failure.stands)) }

// Tries counts those under one completion, and under the ones that it may be a retry of.
func (r *Record) Tries(stage int, tag uint64) int {
	return len(r.at(stage, func(f failure) bool { return f.under(tag) }))
}

// Losses is the tries that count towards MaxLosses. Two bad requests can end that many processes beside a good one.
func (r *Record) Losses(stage int, tag uint64) int {
	return len(r.at(stage, func(f failure) bool { return f.under(tag) && !f.bystander() }))
}

// FailedAt reports whether a holder has failed under the request.
func (r *Record) FailedAt(h *health.Holder) bool {
	return len(r.where(func(f failure) bool { return f.holder == h })) > 0
}

// LostAt reports whether it seems to have ended or hung, whatever its verdict says so far.
func (r *Record) LostAt(h *health.Holder) bool {
	return len(r.where(func(f failure) bool { return f.holder == h && f.Call == 0 })) > 0
}

// Hangs reports whether an engine of a stage still hangs in a call with the request.
func (r *Record) Hangs(stage int) bool { return len(r.at(stage, failure.hangs)) > 0 }

// Level says how strictly a completion is isolated at a stage. Most failures are no request's doing,
// and isolation slows a failover, so it tightens step by step.
func (r *Record) Level(stage int, tag uint64) wire.Level {
	tries := r.Tries(stage, tag)
	if len(r.ended(stage, failure.inCall)) > 0 && r.Subject.Sampled { // what one copy of a stream has shown holds for all
		tries = r.Count(stage)
	}
	switch reported := len(r.at(stage, func(f failure) bool { return f.seen() || f.Hung })); {
	case reported >= vetAfter:
		return wire.Vetted
	case tries >= maxRepeats-1:
		return wire.Alone
	case tries > 1 || reported > 0:
		return wire.Apart
	}
	return wire.Trusted
}

// Convicts reports whether the request is at fault: engines on two machines were seen to fail under it, and
// one crashed though it had just passed a canary and ran nothing else.
func (r *Record) Convicts(machines bool) bool {
	proves := func(f failure) bool { return f.Vetted && f.seen() }
	return slices.ContainsFunc(r.where(proves), func(last failure) bool {
		elsewhere := func(f failure) bool { return f.Host != last.Host || !machines && f.Instance != last.Instance }
		enough := last.Call == 0 || len(r.at(last.Stage, proves)) >= vettedErrors
		return enough && slices.ContainsFunc(r.at(last.Stage, failure.seen), elsewhere)
	})
}

// Repeats counts the processes of a stage that a prompt may have ended since any copy of it last got further.
func (r *Record) Repeats(stage int) int { return len(r.repeats(stage, failure.stands)) }

func (r *Record) repeats(stage int, fits func(failure) bool) []failure {
	reached := r.reached(stage)
	return r.ended(stage, func(f failure) bool { return f.Reached+onePlace > reached && fits(f) })
}

// hitPrefillOrCall is false for a loss that a prompt has met after a token, and so as any stream does, outside its own calls.
func (r *Record) hitPrefillOrCall(f failure) bool {
	return f.inCall() || !slices.ContainsFunc(r.failures, func(other failure) bool { return other.Length < f.Length })
}

func (r *Record) reached(stage int) (reached int) {
	for _, f := range r.at(stage, failure.stands) {
		reached = max(reached, f.Reached)
	}
	return reached
}

// PassedBy reports whether a generation that has delivered some positions is clearly beyond a stage's failures.
func (r *Record) PassedBy(stage, delivered int) bool {
	return delivered >= min(r.reached(stage)+onePlace, r.Length()+1)
}

// Spent reports whether a completion has had all its tries at a stage.
func (r *Record) Spent(stage int, tag uint64) bool {
	repeats := len(r.ended(stage, failure.inCall))
	if repeats > 0 && !r.Subject.Sampled { // copies of a prompt end processes side by side, before any call is announced
		repeats = len(r.repeats(stage, r.hitPrefillOrCall))
	}
	return repeats >= maxRepeats || r.Losses(stage, tag) >= MaxLosses
}

// Certain reports whether no holder of a stage that seems lost or hung can still come back.
func (r *Record) Certain(stage int) bool { return len(r.at(stage, failure.pending)) == 0 }

// Pause is how long a request that is spent, or whose deciding call still hangs, must wait for one more try.
// Without it, a client that retries in a loop would end a process each time.
func (r *Record) Pause(tag uint64, now clock.Time) (left time.Duration) {
	for _, f := range r.where(failure.stands) {
		switch spent := r.Spent(f.Stage, tag); {
		case spent && r.Certain(f.Stage):
			left = max(left, f.at+pause-now)
		case spent || f.Vetted && f.hangs():
			left = max(left, time.Second)
		}
	}
	return left
}

// Deadly reports whether the request may well end the next process of a stage too: two have ended
// under it, one of them in its call. It takes three if that call only repeated what had worked before.
// proven means that no other suspect was in the call, and that its holder reported the failure, so it was no kill.
func (r *Record) Deadly(stage int) (deadly, proven bool) {
	ended := r.ended(stage, failure.stands)
	for _, f := range ended {
		enough := len(ended) > 2 || len(ended) == 2 && !f.Rebuilt
		if enough && f.inCall() {
			deadly, proven = true, proven || f.Suspects == 1 && f.seen()
		}
	}
	return deadly, proven
}

// Pins reports, of a record of transfers, whether the state may no longer leave an engine.
func (r *Record) Pins() bool {
	return slices.ContainsFunc(r.where(failure.inCall), func(f failure) bool { return f.hangs() || len(r.at(f.Stage, failure.inCall)) >= maxRepeats })
}

// Excuse ends the probation of the holders on which the request failed, since it fails everywhere.
func (r *Record) Excuse() {
	for _, f := range r.failures {
		if f.holder != nil {
			f.holder.Excuse()
		}
	}
}
