package health

import (
	"slices"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file excuses silence that an outage of the gateway's own cable may explain. Afterwards each connection
// comes back at its own time, and on a cable that flaps one can miss every gap. So that others answer again
// does not show that a holder has got its poll. Only the time that TCP may take does.

// excusedByOutage takes a holder whose time is up, and reports whether it is too soon after an outage to blame it.
func (d *Detector) excusedByOutage(h *Holder, now clock.Time) bool {
	// While anyone answers, the others may as well be lost, so one silence shows only one outage, unless the directory is silent too.
	if d.probes.unansweredAt == now || (!h.excused || d.directoryLateAt == now) && d.othersSilent(h, now) {
		d.outageAt, h.excused = now, true
	}
	return d.outageAt > 0 && now-d.outageAt < maxTimeout
}

// othersSilent reports whether all other machines are silent too, or have come back late or lost packets since a holder was last heard.
// The gateway's own needs no cable, and shows nothing.
func (d *Detector) othersSilent(h *Holder, now clock.Time) bool {
	own, silent := d.byPlace["host "+d.Host], false
	for _, m := range d.domains {
		switch {
		case m == own || m == h.domain || !slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.down }):
		case max(m.backAt, m.lossAt) > now-h.Link.Silence(now), m.asked && m.heardAt <= d.probes.sentAt && now-d.probes.sentAt > d.config.Permit/2:
			silent = true
		case m.heardAt > d.probes.sentAt:
			return false
		}
	}
	return silent && h.domain != own
}
