package holder

import (
	"cmp"
	"errors"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file computes made-up inputs or specimens, so that an owner can compare the engine with its peers. The holder
// says when that is due and rations it, so the cost is the same with any number of owners and peers.

const (
	// probeShare is the time that must pass for each unit that probes take: they get 1%.
	probeShare = 100
	// probeBurst is how many probes may run ahead of that, as when a rebuild diverges, and how many may wait.
	probeBurst = 8
	// minCheckEvery spaces out the checks of a quick engine, for which the messages cost more than the calls.
	minCheckEvery = 2 * time.Second
	// maxIdle is the longest that an engine goes with no call. Only a call shows that it is no longer slow.
	maxIdle = 20 * time.Second
)

type probes struct {
	waiting []askedCheck
	running *warmup.Probe // for the first of them
	ranLast bool          // the engine's latest job was a probe's
	// spent is the time of the running probe, and took what the one before was charged.
	spent, took time.Duration
	quickest    time.Duration // the least time that the engine has shown a whole probe to need, or 0
	paidAt      clock.Time    // when the probes so far will have had only their share
	dueAt       clock.Time
	calledAt    clock.Time // when a call of a request or a probe last ended
	asks        int        // each goes to the next owner
	specimens
}

type askedCheck struct {
	from     *link.Session
	reply    wire.Checked
	specimen wire.Specimen
	disputed bool
	next     checkPart
}

// checkPart is one of the inputs of a check, which mostly has only its own.
type checkPart int

const (
	ownInput checkPart = iota
	firstInput
	referenceInput
)

// askForCheck has an owner start a check, unless the holder has lately been in one.
func (h *Holder) askForCheck(now clock.Time) {
	p := &h.probes
	h.forgiveIfIdle(now)
	if now < h.checkDueAt() {
		return
	}
	h.putOffCheck(now)
	for range h.owners {
		p.asks++
		if o := h.owners[p.asks%len(h.owners)]; !o.absent && !o.link.Stalled(now) {
			h.coder.Send(o.link, &wire.CheckDue{Specimen: p.latest})
			p.fresh = false
			return
		}
	}
}

// forgiveIfIdle gives an idle engine one check whatever it owes. Its price may be from a slow time, and no request wants it.
func (h *Holder) forgiveIfIdle(now clock.Time) {
	p := &h.probes
	if now < p.calledAt+maxIdle {
		return
	}
	if p.calledAt = now; len(h.job.bindings)+len(p.waiting) == 0 { // or else it is in a long call
		p.paidAt, p.dueAt = min(p.paidAt, now+p.mostDebt()), now
	}
}

func (h *Holder) checkDueAt() clock.Time {
	if !h.wantsChecks() {
		return clock.Never
	}
	return min(h.probes.dueAt, h.probes.calledAt+maxIdle)
}

// wantsChecks reports whether the holder asks for checks: to be admitted, or to stay so.
func (h *Holder) wantsChecks() bool {
	switch j := &h.judgement; {
	case h.config.Sample == nil || h.config.Spec.Inexact || j.standing == wire.Convicted:
		return false
	case j.standing == wire.Admitted:
		return h.config.Sample.Answer != 0 || h.probes.latest.Exists()
	default:
		return len(h.owners) > 0 && (h.replays() || len(j.findings.Disputes) > 0)
	}
}

// putOffCheck leaves half of the share for the checks that peers and divergences start.
func (h *Holder) putOffCheck(now clock.Time) {
	p := &h.probes
	p.dueAt = now + max(minCheckEvery, 2*(p.paidAt-now), 2*probeShare*min(p.took, h.config.Sample.Took))
}

// mostCharge keeps a slow spell or a pause from stopping checks for a hundred times as long.
func (p *probes) mostCharge() time.Duration { return 2 * p.quickest }

// mostDebt is how far paidAt may lie ahead when a check is taken on.
func (p *probes) mostDebt() time.Duration { return probeBurst * probeShare * p.took }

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
		p.dueAt = min(p.dueAt, now+max(minCheckEvery, probeShare*p.took))
	}
}

func (h *Holder) takeCheck(s *link.Session, m *wire.Check, now clock.Time) {
	p, reply := &h.probes, wire.Checked{Check: wire.Check{Seed: m.Seed, Again: m.Again}}
	overspent := p.paidAt-now > p.mostDebt() && !m.Again           // a check that has begun is seen through
	overspent = overspent && h.judgement.standing == wire.Admitted // any other has no requests, and may have to break a tie
	suits := h.config.Sample != nil && h.replays() == m.Specimen.Exists()
	if !suits || overspent || len(p.waiting) >= probeBurst {
		h.coder.Send(s, &reply)
		return
	}
	p.waiting = append(p.waiting, askedCheck{from: s, reply: reply, specimen: m.Specimen, disputed: m.Disputed})
	h.putOffCheck(now)
}

// nextProbeCall returns nil if none waits, or it is the turn of requests.
func (h *Holder) nextProbeCall(now clock.Time) ownCall {
	p := &h.probes
	if len(p.waiting) == 0 {
		return nil
	}
	if p.ranLast && h.mayFill(now) {
		p.ranLast, h.unflushed = false, true // the driver must ask again even if the job stays empty
		return nil
	}
	if p.running == nil {
		p.running = h.newProbe(&p.waiting[0])
	}
	p.ranLast, h.job.expected = true, cmp.Or(h.config.Sample.Took, p.took)
	return probeCall{p.running}
}

func (h *Holder) newProbe(asked *askedCheck) *warmup.Probe {
	seed, specimen := asked.reply.Seed, asked.specimen
	switch reference := h.judgement.findings.Reference; {
	case asked.next == firstInput:
		seed, specimen = warmup.FirstInput, h.probes.first
	case asked.next == referenceInput:
		seed, specimen, asked.reply.ReferenceSeed = reference.Seed, reference.Specimen, reference.Seed
	case !asked.reply.Again:
		asked.reply.Pass = h.passIfSound()
	}
	if h.replays() {
		return warmup.NewReplay(h.config.Spec, h.config.Stage, specimen)
	}
	return h.config.Sample.NewProbe(h.config.Spec, h.config.Stage, seed)
}

// takeDigest adds a probe's result to the reply, and reports whether that is whole.
func (h *Holder) takeDigest(asked *askedCheck, digest uint64) bool {
	first := cmp.Or(h.config.Sample.Answer, h.probes.firstAnswer)
	switch {
	case h.replays() && first == 0:
		return h.takeFirstDigest(asked, digest)
	case asked.next == firstInput:
		asked.reply.Changed, asked.next = digest != 0 && first != 0 && digest != first, referenceInput
		reference := h.judgement.findings.Reference
		return asked.reply.Changed || reference.Open() || reference.Specimen.Exists() != h.replays()
	case asked.next == referenceInput:
		asked.reply.Reference = digest
		return true
	}
	asked.reply.Answer, asked.next = digest, firstInput
	return !asked.reply.Again
}

type probeCall struct{ probe *warmup.Probe }

func (c probeCall) run(engine model.Engine) error { return c.probe.Step(engine) }

func (c probeCall) finish(h *Holder, err error, now clock.Time) {
	p, took := &h.probes, now-h.job.startedAt
	if errors.Is(err, model.ErrEngineLost) { // any other error may be the input's fault
		h.engine.fail(err)
		return // a reply would have the input given to its peers
	}
	p.spent, p.calledAt, h.stats.Checking = p.spent+took, now, h.stats.Checking+took
	digest, done := c.probe.Answer()
	if !done {
		return
	}
	if digest != 0 {
		p.notePace(p.spent*warmup.MaxPositions/time.Duration(c.probe.Positions()), now)
	}
	asked := &p.waiting[0]
	free := asked.disputed && asked.next == referenceInput // or a few disputes would leave no ration for the next
	if h.judgement.standing >= wire.Admitted && !free {    // until then, a probe takes no time from requests
		p.paidAt = max(p.paidAt, now) + probeShare*min(p.spent, p.took)
	}
	p.running, p.spent, p.took = nil, 0, min(p.spent, p.mostCharge())
	h.putOffCheck(now)
	if !h.takeDigest(asked, digest) {
		return
	}
	h.stats.Checks++
	h.coder.Send(asked.from, &asked.reply)
	p.waiting = p.waiting[1:]
}
