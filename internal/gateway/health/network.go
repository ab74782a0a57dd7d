package health

import (
	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds machines whose network keeps holding heartbeats up, by losing packets or by queues.

// strayDelays is how many heartbeats any network may hold up, besides one in each lateMemory.
const strayDelays = 3

// judgeNetwork takes a holder's report. A link that the machine's own work fills would fill anywhere.
func (d *Detector) judgeNetwork(h *Holder, now clock.Time) {
	m := h.domain
	if !d.machines || now-m.delayedAt < d.config.Permit || !d.delayed(h) {
		return
	}
	m.delayedAt = now
	m.prolong(now)
	if m.delays.Take(now) || m.crowding() > 0 {
		return
	}
	switch clean, troubled := d.networksBeside(h, now); {
	case clean > troubled:
		d.markSlow(now, m.holders...)
	case troubled == 0:
		d.pollCandidates(now)
	}
}

func (d *Detector) delayed(h *Holder) bool {
	s := h.Link.Session()
	return h.domain.lossAt > h.domain.delayedAt || s != nil && s.HeldUp(ReportEvery(d.config.Permit))
}

// networksBeside counts the machines outside a holder's zone whose answers have lately been timed. If most have
// the same trouble, it is the gateway's or everyone's.
func (d *Detector) networksBeside(h *Holder, now clock.Time) (clean, troubled int) {
	for _, m := range d.domains {
		switch {
		case m == d.own || h.failsWith(m.holders[0]):
		case m.delayedAt > 0 && now-m.delayedAt < lossMemory:
			troubled++
		case now-m.timedAt < lateMemory:
			clean++
		}
	}
	return clean, troubled
}

func (h *Holder) failsWith(other *Holder) bool {
	return h.Together(other) || h.Zone != "" && h.Zone == other.Zone
}
