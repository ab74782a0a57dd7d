package holder

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/stage/selfcheck"
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file gives the engine's checks their time. A probe computes one page of the book, and package selfcheck says which.

const (
	// probeShare is the time that must pass for each unit that probes take. That leaves them 1%, with their head start.
	probeShare = 103
	// probeBurst is how many probes may run ahead of that, as when a rebuild diverges.
	probeBurst = 8
	// headStart is the engine's time for checks before its first request. Later ones may run as far ahead of their share.
	headStart = 50 * time.Millisecond
	// A quick engine is checked at most every minCheckEvery, or every minWriteEvery while it writes the book.
	// Each check also wakes the process, which counts where many stages share their cores.
	minCheckEvery, minWriteEvery = 1500 * time.Millisecond, 100 * time.Millisecond
	// maxIdle is the longest that an engine goes with no call. Only a call shows that it is no longer slow.
	maxIdle = 20 * time.Second
)

type probes struct {
	need    selfcheck.Need
	wanted  int             // how many probes are yet to begin out of turn, for askers or for a drain
	free    int             // and how many of those settle a dispute
	askers  []*link.Session // wait for the last of those
	due     bool            // a probe has begun, or waits for the engine
	running *runningProbe
	ranLast bool // the engine's latest job was a probe's

	took     time.Duration // what the latest probe was charged
	quickest time.Duration // the least time that the engine has shown a whole probe to need, or 0
	paidAt   clock.Time    // when the probes so far will have had only their share
	endedAt  clock.Time    // of the latest probe
	passedAt clock.Time    // when a probe last lifted the doubts about a round
	calledAt clock.Time    // when a call of a request or a probe last ended
}

type runningProbe struct {
	*warmup.Probe
	seed   uint64
	free   bool // of charge, or a dispute would put the next checks off
	spent  time.Duration
	pass   wire.Passed // what a right answer would show
	askers []*link.Session
}

// isChecked reports whether the engine is compared with more than the book's first page.
func (h *Holder) isChecked() bool { return h.config.Sample != nil && !h.config.Spec.Inexact }

// planProbe is for when the book, the engine's answers or its standing have changed.
func (h *Holder) planProbe() {
	p, j := &h.probes, &h.judgement
	_, p.need = j.sheet.Next()
	// An engine with no first answer gets in only while the book is empty, whatever else it computes.
	unfit := j.standing == wire.Convicted || j.standing < wire.Admitted && h.config.Sample.Answer == 0
	if unfit || !h.isChecked() {
		p.need = selfcheck.None
	}
}

func (h *Holder) checkDueAt() clock.Time {
	p, at := &h.probes, clock.Time(0)
	switch admitted := h.judgement.standing == wire.Admitted; {
	case p.due || p.need == selfcheck.None && p.wanted == 0:
		return clock.Never
	case p.wanted > 0 || p.need == selfcheck.Dissent || p.need == selfcheck.Urgent && !admitted: // a newcomer has no requests to delay
	case p.need == selfcheck.Urgent:
		at = p.paidAt - p.mostDebt()
	case p.need == selfcheck.Writing:
		at = max(p.endedAt+minWriteEvery, p.paidAt-probeShare*headStart)
	default:
		at = max(p.endedAt+minCheckEvery, p.paidAt-probeShare*headStart)
	}
	return min(at, p.calledAt+maxIdle)
}

func (h *Holder) beginDueCheck(now clock.Time) {
	p := &h.probes
	if now < h.checkDueAt() {
		return
	}
	// An idle engine gets a check even if checks have had their share. They may have been timed in a slow spell, and no request waits.
	if now >= p.calledAt+maxIdle {
		if p.calledAt = now; len(h.job.bindings) > 0 && now < h.checkDueAt() { // it is in a long call
			return
		}
		p.paidAt = min(p.paidAt, now+p.mostDebt())
	}
	p.due = true
}

// mostCharge keeps a slow spell or a pause from stopping checks for a hundred times as long.
func (p *probes) mostCharge() time.Duration { return 2 * p.quickest }

// mostDebt is how far paidAt may lie ahead when a check is taken on.
func (p *probes) mostDebt() time.Duration {
	return probeShare * (max(headStart, probeBurst/2*p.took) + probeBurst/2*p.took)
}

// noteCall takes the time of a request's call. No probe needs more than one such call for each position.
func (p *probes) noteCall(took time.Duration, now clock.Time) {
	p.calledAt = now
	p.notePace(warmup.MaxPositions*took, now)
}

// notePace takes a time in which the engine can compute a probe, and drops what it was charged for being slower.
func (p *probes) notePace(took time.Duration, now clock.Time) {
	if took <= 0 || p.quickest != 0 && took >= p.quickest {
		return
	}
	if p.quickest = took; p.took > p.mostCharge() {
		p.took = p.mostCharge()
		p.paidAt = min(p.paidAt, now+probeShare*p.took)
	}
}

func (h *Holder) takeCheck(s *link.Session, m *wire.Check, now clock.Time) {
	p := &h.probes
	if !h.isChecked() || p.paidAt-now > p.mostDebt() && !m.Thorough {
		h.coder.Send(s, &wire.Checked{})
		return
	}
	if p.wanted = max(p.wanted, 1); m.Thorough {
		p.wanted, p.free = selfcheck.Thorough, selfcheck.Thorough
	}
	if !slices.Contains(p.askers, s) {
		p.askers = append(p.askers, s)
	}
}

// nextProbeCall returns nil if none is due, or it is the turn of requests.
func (h *Holder) nextProbeCall(now clock.Time) ownCall {
	p := &h.probes
	if !p.due {
		return nil
	}
	if p.ranLast && h.mayFill(now) {
		p.ranLast, h.unflushed = false, true // the driver must ask again even if the job stays empty
		return nil
	}
	if p.running == nil {
		p.running = h.newProbe(now)
	}
	if p.due = p.running != nil; !p.due {
		h.unflushed = true
		return nil
	}
	p.ranLast, h.job.expected = true, cmp.Or(h.config.Sample.Took, p.took)
	return p.running
}

// newProbe returns nil if there is no longer anything to compute.
func (h *Holder) newProbe(now clock.Time) *runningProbe {
	p, sheet := &h.probes, h.judgement.sheet
	r, wanted := &runningProbe{free: p.free > 0 || p.need == selfcheck.Dissent}, p.wanted > 0
	p.free = max(p.free-1, 0)
	if r.seed, _ = sheet.Next(); wanted {
		r.seed = sheet.Known()
	}
	idle := r.seed == 0 || h.judgement.standing == wire.Convicted
	if p.wanted--; p.wanted <= 0 || idle {
		r.askers, p.askers, p.wanted = p.askers, nil, 0
	}
	if idle {
		h.answerAskers(r, false)
		return nil
	}
	if wanted || now >= p.passedAt+minCheckEvery { // each round that passes costs messages to peers
		r.pass = h.passIfSound()
	}
	r.Probe = h.config.Sample.NewProbe(h.config.Spec, h.config.Stage, r.seed)
	return r
}

func (h *Holder) answerAskers(r *runningProbe, passed bool) {
	for _, asker := range r.askers {
		if !asker.Ended() {
			h.coder.Send(asker, &wire.Checked{Passed: passed})
		}
	}
}

func (r *runningProbe) run(engine model.Engine) error { return r.Step(engine) }

func (r *runningProbe) finish(h *Holder, err error, now clock.Time) {
	p, took := &h.probes, now-h.job.startedAt
	if errors.Is(err, model.ErrEngineLost) { // any other error may be the input's fault
		h.engine.fail(err)
		return
	}
	r.spent, p.calledAt, h.stats.Checking = r.spent+took, now, h.stats.Checking+took
	digest, done := r.Answer()
	if !done {
		return
	}
	if digest != 0 {
		p.notePace(r.spent*warmup.MaxPositions/time.Duration(r.Positions()), now)
	}
	if !r.free {
		p.paidAt = max(p.paidAt, now) + probeShare*min(r.spent, p.took)
	}
	p.running, p.due, p.took, p.endedAt = nil, false, min(r.spent, p.mostCharge()), now
	h.stats.Checks++
	passed := h.judgement.sheet.Take(r.seed, digest) && h.judgement.standing == wire.Admitted
	h.actOnSheet(now)
	if passed && r.pass != (wire.Passed{}) {
		p.passedAt = now
		h.pass(r.pass, now)
	}
	h.answerAskers(r, passed)
}
