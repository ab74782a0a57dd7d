package health

import (
	"iter"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file excuses silence that an outage of the gateway's own cable may explain. Afterwards each connection
// comes back at its own time, and on a cable that flaps one can miss every gap. So that others answer again
// does not show that a holder has got its poll. Only the time that TCP may take does.

// excusedByOutage takes a holder whose time is up, and reports whether it is too soon after an outage to blame it.
func (d *Detector) excusedByOutage(h *Holder, now clock.Time) bool {
	// While anyone answers, the others may as well be lost, so one silence shows only one outage, unless the directory is silent too.
	if d.probes.unansweredAt == now || (!h.excused || d.directoryLateAt == now) && d.othersSilent(h, now) {
		d.outageAt, h.excused = now, true
		// A machine that is silent alone may have taken the directory's leader along. An election is over sooner than this.
		if d.directoryLateAt == now && (!d.ownWitness(h) || h.Link.Silence(now) >= maxTimeout) {
			h.explained = h.Link.Silence(now)
		}
	}
	// On a lossy cable short outages never stop, so the time between them adds up.
	lately := h.excused || d.outageAt > 0 && now-d.outageAt < maxTimeout
	return lately && h.Link.Silence(now)-h.explained < d.patience(h) || d.mayBeInOutage(h, now)
}

// patience is how long an outage may excuse a holder. Where the loss of one machine looks just like an outage, the promise limits it.
func (d *Detector) patience(h *Holder) time.Duration {
	if d.ownWitness(h) {
		// A stalled link's silence counts from the first poll, which may be a permit after the loss.
		return min(d.config.Permit+maxTimeout, d.timeToSpare(h.domain)-d.Permit(h))
	}
	return d.config.Permit + maxTimeout
}

// ownWitness reports whether a holder's machine is the only one across the gateway's cable.
func (d *Detector) ownWitness(h *Holder) bool {
	for m := range d.witnessesOf(h) {
		return m == h.domain
	}
	return false
}

// explainSilence puts the time since another machine was last heard down to an outage.
func (d *Detector) explainSilence(now clock.Time) {
	own, since := d.byPlace["host "+d.Host], d.explainedAt
	for _, m := range d.domains {
		if m != own {
			since = max(since, m.heardAt)
		}
	}
	d.explainedAt = now
	for _, h := range d.holders {
		h.explained += min(now-since, h.Link.Silence(now))
	}
}

// witnessesOf returns the machines that can show whether the gateway's cable works, while a holder is silent. The gateway's own
// needs no cable. If there is no third, the holder's neighbours are all that there is to go by.
func (d *Detector) witnessesOf(h *Holder) iter.Seq[*domain] {
	return func(yield func(*domain) bool) {
		own, third := d.byPlace["host "+d.Host], false
		if h.domain == own {
			return
		}
		for _, m := range d.domains {
			if m == own || m == h.domain || !slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.down }) {
				continue
			}
			third = true
			if !yield(m) {
				return
			}
		}
		if own != nil && !third {
			yield(h.domain)
		}
	}
}

// othersSilent reports whether all witnesses are silent too, or have come back late or lost packets since a holder was last heard.
func (d *Detector) othersSilent(h *Holder, now clock.Time) (silent bool) {
	for m := range d.witnessesOf(h) {
		switch {
		case max(m.backAt, m.lossAt) > now-h.Link.Silence(now), m.asked && m.heardAt <= d.probes.sentAt && now-d.probes.sentAt > d.config.Permit/2:
			silent = true
		case m.heardAt > d.probes.sentAt:
			return false
		}
	}
	return silent
}

// mayBeInOutage reports whether only the gateway's own machine has answered the latest probes. Once the others
// have been silent for longer than TCP explains, they are taken for lost.
func (d *Detector) mayBeInOutage(h *Holder, now clock.Time) bool {
	if d.byPlace["host "+d.Host] == nil {
		return false
	}
	asked, heardAt := false, h.domain.heardAt
	for m := range d.witnessesOf(h) {
		asked, heardAt = asked || m.asked, max(heardAt, m.heardAt)
	}
	return asked && heardAt <= d.probes.sentAt && now-heardAt < d.patience(h)
}
