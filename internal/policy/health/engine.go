package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file tells a bad request from a bad engine. A failure is an edge between the two. It counts
// against the engine once the request has passed elsewhere, and against the request once it has
// failed alone on a second engine that otherwise works.

const (
	// An engine is broken after maxFaults calls have failed on good requests within faultMemory.
	maxFaults   = 4
	faultMemory = time.Minute
	// A bad request fails the good ones in its batch too. So a fault stands only if no request is
	// found to be bad within alibiTime of it.
	alibiTime = 2 * time.Second
	// maxFailures ends a generation that keeps failing with no proof of why.
	maxFailures = 6
	// maxCasualties is how many processes one request may end or hang.
	maxCasualties = 3
	// anySpan is the positions to try when it is not known how many the lost holder was computing.
	anySpan = 256
)

// engine is what is held against a holder's engine.
type engine struct {
	faults  []fault
	alibiAt clock.Time
}

type fault struct {
	call uint32
	at   clock.Time
}

func (e *engine) broken(now clock.Time) bool {
	e.faults = slices.DeleteFunc(e.faults, func(f fault) bool { return now-f.at > faultMemory })
	return len(e.faults) >= maxFaults && now-e.faults[maxFaults-1].at > alibiTime
}

// Stuck reports whether a holder's engine is in a call that should long have returned.
func (d *Detector) Stuck(h *Holder) bool {
	r := &h.Report
	if r.Running <= time.Second {
		return false
	}
	expected := r.Expected
	if expected == 0 {
		expected, _ = d.peersTime(h, 4)
	}
	return r.Running > wire.StuckAfter(expected)+d.grace(h)
}

// Record is what is held against one stage of a generation since its last token. The zero value is clean.
type Record struct {
	length     int // of the history
	casualties int
	failures   []failure
}

type failure struct {
	holder *Holder
	wire.Dropped
	at clock.Time
}

// Finding is what a loss says about its generation.
type Finding uint8

// The findings.
const (
	Undecided Finding = iota
	Poisonous         // the request is at fault
	Hopeless          // no engine serves it, and they may all be at fault
)

// FailedAt reports whether the generation has failed on a holder.
func (r *Record) FailedAt(h *Holder) bool {
	return slices.ContainsFunc(r.failures, func(f failure) bool { return f.holder == h })
}

// LastChance reports whether the generation may cost only one more process.
func (r *Record) LastChance() bool { return r.casualties >= maxCasualties-1 }

func (r *Record) since(length int) {
	if r.length != length {
		*r = Record{length: length}
	}
}

// Failed takes an error or a panic of a holder's engine, for a generation of some length.
func (d *Detector) Failed(r *Record, h *Holder, m *wire.Dropped, length int, now clock.Time) (wire.Trial, Finding) {
	r.since(length)
	r.failures = append(r.failures, failure{h, *m, now})
	h.penalty.impose(Broken, "its model has failed", time.Second, now)
	d.decide(h, now)

	proofs, elsewhere := 0, false
	for _, f := range r.failures {
		if f.Alone && f.Worked || f.Cause == wire.StepFailed {
			proofs++
		}
		elsewhere = elsewhere || f.holder != h && (!d.machines || !f.holder.Together(h))
	}
	// An error costs little and may pass, so it takes the most proof. A panic may leave an engine
	// damaged, so it is not risked a third time.
	needed := 3
	switch {
	case m.Cause == wire.ModelPanicked && elsewhere:
		needed = 1
	case m.Cause != wire.ModelFailed:
		needed = 2
	}
	switch {
	case proofs >= needed && m.Alone && (elsewhere || len(r.failures) > 2):
		return wire.Trial{}, Poisonous
	case len(r.failures) >= maxFailures:
		return wire.Trial{}, Hopeless
	}
	return wire.Trial{Positions: max(h.Report.Span, anySpan), Alone: len(r.failures) > 1}, Undecided
}

// Struck takes the death of a holder, or a stuck call, that a generation may have caused. fresh means
// that it has had no token, and trying that the holder had announced a call of it alone.
//
// Most deaths are no request's doing, so a generation is tried alone only when one more loss is the
// last that can be afforded.
func (d *Detector) Struck(r *Record, h *Holder, stuck, fresh, trying bool, length int) (wire.Trial, Finding) {
	r.since(length)
	if r.casualties++; trying && r.casualties > 1 {
		return wire.Trial{}, Poisonous
	}
	peers := 0
	for _, other := range d.byStage[h.Stage] {
		if other != h && other.Verdict <= Broken && !d.Stuck(other) {
			peers++
		}
	}
	if r.casualties >= maxCasualties-1 { // the lost holder may have got further than it had reported
		return wire.Trial{Positions: length, Alone: true}, Undecided
	}
	if stuck || fresh && peers < maxCasualties {
		return wire.Trial{Positions: max(h.Report.Span, firstSpan), Alone: true}, Undecided
	}
	return wire.Trial{}, Undecided
}

// firstSpan covers the first calls of a holder that had not reported their size.
const firstSpan = 64

// Cleared takes the news that a generation has passed what it failed on.
func (d *Detector) Cleared(r *Record, now clock.Time) {
	for _, f := range r.failures {
		e := &f.holder.engine
		known := slices.ContainsFunc(e.faults, func(old fault) bool { return old.call == f.Call })
		if !known && (e.alibiAt == 0 || f.at-e.alibiAt > alibiTime) && len(e.faults) < maxFaults {
			e.faults = append(e.faults, fault{f.Call, now})
		}
	}
	r.failures = nil // casualties stay until the next token, since the poison may lie beyond the trial
}

// Banned takes the news that a request has been found to be bad, which explains recent failures.
func (d *Detector) Banned(now clock.Time) {
	for _, h := range d.holders {
		h.alibiAt = now
		h.faults = slices.DeleteFunc(h.faults, func(f fault) bool { return now-f.at <= alibiTime })
		if h.penalty.verdict == Broken && len(h.faults) == 0 {
			h.penalty = penalty{}
		}
	}
}
