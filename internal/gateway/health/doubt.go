package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds out how far the gateway can trust what it hears. One silent machine has probably
// failed. But the gateway would see the same if it were itself starved or cut off, or if the network
// lost packets, and moving work would make that worse. So each suspicion has it probe other machines,
// and every timeout stretches with the share of those that are in trouble too, as in Lifeguard
// (Dadgar, Phillips and Currey, 2018).

const (
	// witnesses is how many machines a round of probes asks.
	witnesses = 16
	// maxTimeout is about when TCP sends a packet for the fifth time.
	maxTimeout = 3 * time.Second
	// A machine counts as troubled for lateMemory after a late answer, and for lossMemory after a lost
	// packet, which is seen far less often than it matters.
	lateMemory, lossMemory = time.Second, 15 * time.Second
)

// probes is the latest round of probes, and what it has shown.
type probes struct {
	sentAt clock.Time
	// asked and troubled count machines.
	// Of the troubled ones, lately have shown more than that their answer is still on its way.
	asked, troubled, lately int
	answered                bool
	unansweredAt            clock.Time // when a round was last overdue with no answer at all
}

// Trusted reports whether most machines answer in time, so that a suspect is probably at fault.
func (d *Detector) Trusted() bool { return 2*d.probes.troubled <= d.probes.asked && d.probes.answered }

// stretch returns a timeout for evidence against a holder.
func (d *Detector) stretch(h *Holder, timeout time.Duration) time.Duration {
	return stretched(timeout, d.doubt(h))
}

func stretched(timeout time.Duration, doubt float64) time.Duration {
	return timeout + time.Duration(doubt*float64(max(maxTimeout-timeout, 0)))
}

// doubt is the cube of the share of other machines that are troubled: a few that fail together cost
// little, and half of them make a timeout four times as long.
func (d *Detector) doubt(h *Holder) float64 {
	others := d.probes.troubled
	if h.domain.troubled {
		others--
	}
	return d.probes.doubt(others)
}

// lastingDoubt is doubt without the moment at which each round of probes is unanswered.
func (d *Detector) lastingDoubt() float64 { return d.probes.doubt(d.probes.lately) }

func (p *probes) doubt(troubled int) float64 {
	share := float64(troubled) / float64(max(p.asked, 1))
	return share * share * share
}

// probe polls one holder on each of some machines, unless it has just done so. Beyond its budget, it
// makes do with the news that is due anyway.
func (d *Detector) probe(now clock.Time) {
	if now-d.probes.sentAt < d.config.Permit/2 {
		return
	}
	d.probes.sentAt = now
	left := witnesses
	for _, i := range d.config.Random.Perm(len(d.domains)) {
		m := d.domains[i]
		m.asked = false
		if left == 0 {
			continue
		}
		start := d.config.Random.IntN(len(m.holders))
		for _, h := range slices.Concat(m.holders[start:], m.holders[:start]) {
			if h.down || h.HeardAt == 0 {
				continue
			}
			polled := d.links.Leased(now) && d.witnessPolls.Take(now)
			if polled {
				h.Poll, h.witness = true, h.witness || !h.Link.Awaited()
			}
			if polled || h.Link.Running() > 0 || h.Link.Awaited() {
				m.asked = true
				left--
				break
			}
		}
	}
}

// countTrouble brings the round of probes up to date.
func (d *Detector) countTrouble(now clock.Time) {
	p := &d.probes
	p.asked, p.troubled, p.lately, p.answered = 0, 0, 0, false
	for _, m := range d.domains {
		heard := m.heardAt > p.sentAt // a report that was read as the probe left is no answer to it
		p.answered = p.answered || heard
		m.troubled = false
		if !m.asked || !slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.down }) {
			continue
		}
		p.asked++
		m.troubled = !heard || now < m.troubledUntil || slices.ContainsFunc(m.holders, func(h *Holder) bool { return d.overdue(h, now) })
		if m.troubled {
			p.troubled++
		}
		if now < m.troubledUntil {
			p.lately++
		}
	}
	if !p.answered && now-p.sentAt > d.config.Permit/2 {
		d.explainSilence(now)
		p.unansweredAt = now
		d.pollWitnesses(now, d.holders...)
	}
}

// overdue reports whether a suspect has been silent for a whole permit. Less is no trouble: the work that a
// lost machine leaves makes survivors that late, and would then delay giving up the rest of it.
func (d *Detector) overdue(h *Holder, now clock.Time) bool {
	return h.suspect && !h.down && now-h.suspectedAt > d.config.Permit/4
}

// noteTrouble takes the arrival of a holder's report.
func (d *Detector) noteTrouble(h *Holder, now clock.Time) {
	m := h.domain
	if d.overdue(h, now) {
		// TCP backs off, so after an outage other links may stay silent for as long again.
		m.troubledUntil = max(m.troubledUntil, now+min(max(now-h.suspectedAt, lateMemory), maxTimeout))
	}
	if h.suspect && h.unanswered >= d.Permit(h) {
		m.backAt = now
		if m != d.byPlace["host "+d.Host] {
			d.explainSilence(now)
		}
	}
	h.noteLoss(now)
}

// noteLoss asks the kernel whether packets from the holder have been lost. Any network has a stray one,
// which makes a machine lossy only until it has been repaired.
func (h *Holder) noteLoss(now clock.Time) {
	if s := h.Link.Session(); s == nil || !s.Connected() || !s.LostPackets() {
		return
	}
	m := h.domain
	m.lossyUntil = now + lossTimeout
	if m.lossAt > 0 && now-m.lossAt < lossMemory {
		m.lossyUntil = now + lossMemory
	}
	m.lossAt = now
	m.troubledUntil = now + lossMemory
}
