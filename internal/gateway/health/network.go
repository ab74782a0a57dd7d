package health

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds machines whose network keeps holding heartbeats up, by losing packets or by queues.

const (
	// strayDelays is how many heartbeats any network may hold up, besides one in each lateMemory.
	strayDelays = 3
	// A network is clean if it has held none up for lossMemory.
	lossMemory = 15 * time.Second
)

// judgeNetwork takes a holder's report.
func (d *Detector) judgeNetwork(h *Holder, now clock.Time) {
	m := h.domain
	if !d.machines || now-m.delayedAt < d.config.Permit || !d.delayed(h, now) {
		return
	}
	m.delayedAt = now
	m.prolong(now)
	if m.delays.Take(now) {
		return
	}
	clean := func(other *Holder) bool {
		at := other.domain.delayedAt
		return other.domain != d.own && (at == 0 || now-at > lossMemory)
	}
	if len(d.domains) > witnessCount && d.standsOut(h, clean, now) { // one other machine may only have been lucky
		d.markSlow(wire.Probation, now, m.holders...)
	}
}

func (d *Detector) delayed(h *Holder, now clock.Time) bool {
	m := h.domain
	return m.loss.lastAt > m.delayedAt && m.loss.heavy(now) || d.heldUp(h)
}

func (d *Detector) heldUp(h *Holder) bool {
	s := h.Link.Session()
	return s != nil && s.HeldUp(slowestBeat(d.config.Permit))
}
