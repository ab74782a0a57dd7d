package holder

import (
	"errors"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file computes made-up inputs, so that an owner can compare the engine with its peers. The holder
// says when that is due and rations it, so the cost is the same with any number of owners and peers.

const (
	// probeShare is the time that must pass for each unit that probes take: they get 1%.
	probeShare = 100
	// probeBurst is how many probes may run ahead of that, as when a rebuild diverges, and how many may wait.
	probeBurst = 8
	// minCheckEvery spaces out the checks of a quick engine, for which the messages cost more than the calls.
	minCheckEvery = 2 * time.Second
)

type probes struct {
	waiting []askedCheck
	running *warmup.Probe // for the first of them
	ranLast bool          // the engine's latest job was a probe's
	// spent is the time of the running probe, and took that of the one before.
	spent, took time.Duration
	paidAt      clock.Time // when the probes so far will have had only their share
	dueAt       clock.Time
	asks        int // each goes to the next owner
}

type askedCheck struct {
	from     *link.Session
	reply    wire.Checked
	answered bool // only reply.First is left
}

// askForCheck has an owner start a check, unless the holder has lately been in one.
func (h *Holder) askForCheck(now clock.Time) {
	p := &h.probes
	if now < h.checkDueAt() {
		return
	}
	h.putOffCheck(now)
	for range h.owners {
		p.asks++
		if o := h.owners[p.asks%len(h.owners)]; !o.absent && !o.link.Stalled(now) {
			h.coder.Send(o.link, &wire.CheckDue{})
			return
		}
	}
}

func (h *Holder) checkDueAt() clock.Time {
	if h.judgement.standing != wire.Admitted || h.config.Sample.Answer == 0 || h.config.Spec.Inexact {
		return clock.Never
	}
	return h.probes.dueAt
}

// putOffCheck leaves half of the share for the checks that peers and divergences start.
func (h *Holder) putOffCheck(now clock.Time) {
	p := &h.probes
	p.dueAt = now + max(minCheckEvery, 2*(p.paidAt-now), 2*probeShare*min(p.took, h.config.Sample.Took))
}

func (h *Holder) takeCheck(s *link.Session, m *wire.Check, now clock.Time) {
	p, reply := &h.probes, wire.Checked{Check: *m}
	overspent := p.paidAt-now > probeBurst*probeShare*p.took && !m.Again // a check that has begun is seen through
	if h.config.Sample == nil || overspent || len(p.waiting) >= probeBurst {
		h.coder.Send(s, &reply)
		return
	}
	p.waiting = append(p.waiting, askedCheck{from: s, reply: reply})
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
		seed := p.waiting[0].reply.Seed
		if p.waiting[0].answered {
			seed = warmup.FirstInput
		} else if !p.waiting[0].reply.Again {
			p.waiting[0].reply.Pass = h.passIfSound()
		}
		p.running = h.config.Sample.NewProbe(h.config.Spec, h.config.Stage, seed)
	}
	p.ranLast, h.job.expected = true, max(h.config.Sample.Took, 1)
	return probeCall{p.running}
}

type probeCall struct{ probe *warmup.Probe }

func (c probeCall) run(engine model.Engine) error { return c.probe.Step(engine) }

func (c probeCall) finish(h *Holder, err error, now clock.Time) {
	p, took := &h.probes, now-h.job.startedAt
	if errors.Is(err, model.ErrEngineLost) { // any other error may be the input's fault
		h.engine.fail(err)
	}
	p.spent, h.stats.Checking = p.spent+took, h.stats.Checking+took
	digest, done := c.probe.Answer()
	if !done {
		return
	}
	// The shorter of two counts, or one pause of the process would stop checks for a hundred times as long.
	p.paidAt = max(p.paidAt, now) + probeShare*min(p.spent, p.took)
	p.running, p.spent, p.took = nil, 0, p.spent
	h.putOffCheck(now)
	asked := &p.waiting[0]
	if asked.answered {
		asked.reply.First = digest
	} else if asked.reply.Answer, asked.answered = digest, true; asked.reply.Again {
		return
	}
	h.stats.Checks++
	h.coder.Send(asked.from, &asked.reply)
	p.waiting = p.waiting[1:]
}
