package health

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has a machine that was lost show that it is well before it gets work again. Virtual machines
// have stalled every few seconds after a crash, and only streams would otherwise find that out.

// maxLostMachines bounds the memory of machines that have not returned.
const maxLostMachines = 1024

// rememberLost keeps the machines whose holders have all left the directory, and not by draining.
func (d *Detector) rememberLost(before map[string]*domain) {
	for place, m := range before {
		crashed := slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.Leaving })
		if d.byPlace[place] == nil && d.machines && (m.lost || crashed) && len(before) < len(d.domains)+maxLostMachines {
			m.lost, m.holders, d.byPlace[place] = true, nil, m
		}
	}
}

// watchReturn polls a machine that was lost, until it has answered in time for a whole probation.
func (d *Detector) watchReturn(m *domain, now clock.Time) {
	if m.lost || now < m.probationUntil && slices.ContainsFunc(m.holders, func(h *Holder) bool { return h.suspect }) {
		m.lost, m.probationUntil = false, now+wire.Probation
	}
	if now >= m.probationUntil {
		return
	}
	for _, h := range m.holders {
		if h.slowUntil < m.probationUntil {
			d.markSlow(m.probationUntil-now, now, h)
		}
	}
	if now-m.heardAt > ReportEvery(d.config.Permit) {
		d.poll(now, m.holders[0])
	}
}
