package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps work off holders that are slow or have lately failed, for as long as there is a better place with
// room for it. They must look well for a whole probation, which doubles each time that their machine fails again.

const (
	// maxProbation is also how long a machine must serve well for its failures to be forgotten.
	maxProbation = 16 * wire.Probation
	// A holder that waits maxFitWait for a core has none to spare.
	maxFitWait = 3 * time.Millisecond
	// maxLostMachines bounds the memory of machines that have not returned.
	maxLostMachines = 1024
)

// probation is a machine's latest.
type probation struct {
	length time.Duration
	until  clock.Time
}

func (p *probation) forgotten(now clock.Time) bool {
	return p.length == 0 || now-p.until > maxProbation
}

// restart takes the length for a first failure.
func (p *probation) restart(first time.Duration, now clock.Time) (until clock.Time) {
	switch {
	case p.forgotten(now):
		p.length = first
	case now >= p.until:
		p.length = min(max(2*p.length, wire.Probation), maxProbation)
	default:
		p.length = max(p.length, first)
	}
	p.until = now + p.length
	return p.until
}

// markSlow notes a finding against some holders of one machine, and leaves those that can be spared now.
func (d *Detector) markSlow(lasts time.Duration, now clock.Time, holders ...*Holder) {
	for _, h := range holders {
		h.slowUntil = max(h.slowUntil, now+lasts)
	}
	for _, h := range holders {
		if d.maySpare(h, now) {
			h.leftUntil = h.domain.probation.restart(lasts, now)
		}
		d.decide(h, now)
	}
}

// IsSlow is the reason of the verdict [Slow].
const IsSlow = "it is slow"

// IsLeftForSlowness reports whether a holder's verdict would be [Slow], if nothing worse were known of it.
func (h *Holder) IsLeftForSlowness(now clock.Time) bool { return now < h.leftUntil }

// prolong takes a sign of trouble that is too slight to leave a holder for.
func (m *domain) prolong(now clock.Time) {
	for _, h := range m.holders {
		if now < h.leftUntil {
			h.leftUntil = m.probation.restart(lateMemory, now)
		}
	}
}

// maySpare reports whether a slow holder's work would fare better on its peers. Costly calls show that by themselves.
func (d *Detector) maySpare(h *Holder, now clock.Time) bool {
	if h.staysCostly(now) {
		return slices.ContainsFunc(d.byStage[h.Stage], func(other *Holder) bool { return other != h && other.Verdict <= Slow })
	}
	return d.betterElsewhere(h, now) && d.roomElsewhere(h, now)
}

// betterThan reports whether a holder is well and has a core when it wants one. Against one that looks well too, it takes a clean record.
func (h *Holder) betterThan(other *Holder, now clock.Time) bool {
	if now >= other.slowUntil && !h.domain.probation.forgotten(now) {
		return false
	}
	return h.Verdict == Serving && now >= h.slowUntil && h.Report.CPUWait < maxFitWait
}

// betterElsewhere reports whether enough of a holder's peers are better, apart from those that share its trouble and its zone.
// In a shortage of the whole fleet a few always seem so, and all work would be herded from one to the next.
func (d *Detector) betterElsewhere(h *Holder, now clock.Time) bool {
	lead := 0
	for _, other := range d.byStage[h.Stage] {
		switch {
		case other == h || other.Verdict > Slow && other.Verdict != Suspect:
		case other.betterThan(h, now):
			lead += h.wellWeight(now)
		case !h.failsWith(other) || now >= max(other.slowUntil, other.leftUntil):
			lead--
		}
	}
	return lead > 0
}

// roomElsewhere reports whether the peers that stay have the cores and memory that a holder and others in trouble use.
func (d *Detector) roomElsewhere(h *Holder, now clock.Time) bool {
	cores, bytes := 0.0, int64(0)
	for _, other := range d.byStage[h.Stage] {
		switch r := &other.Report; {
		case other.Verdict >= Unreachable:
		case other == h || other.Verdict > Serving:
			cores, bytes = cores-r.CPU.Used, bytes-r.Reserved
		case now < other.slowUntil:
		case d.perCore(other) <= 1: // it has a core to itself, and tokens go before the prompts that may fill that
			cores, bytes = cores+1, bytes+r.Memory-r.Committed()
		default:
			cores, bytes = cores+max(1/d.perCore(other)-r.CPU.Used, 0), bytes+r.Memory-r.Committed()
		}
	}
	// The move itself uses cores for a while, so afterwards only waits for them count.
	return bytes >= 0 && (cores >= 0 || now < h.leftUntil)
}

// Overloaded takes the news that the gateway refuses requests. Holders that look well then serve no more probation.
func (d *Detector) Overloaded() {
	for _, h := range d.holders {
		h.leftUntil = min(h.leftUntil, h.slowUntil)
	}
}

// watchProbations polls the idle holders of machines that have lately failed, one at a time.
// Only streams would otherwise find one that still stalls.
func (d *Detector) watchProbations(now clock.Time) {
	var next *Holder
	for _, h := range d.holders {
		switch {
		case h.domain.probation.forgotten(now) || h.Link.Running() > 0:
		case h.late() && h.unanswered >= d.config.Permit+h.Link.Session().Quickest(): // each stall lengthens its own permit
			d.markSlow(lateMemory, now, h)
		case h.Verdict > Slow || h.Link.Awaited():
		case next == nil || h.domain.heardAt < next.domain.heardAt:
			next = h
		}
	}
	if next != nil && now-max(d.probedAt, next.domain.heardAt) >= slowestBeat(d.config.Permit) && d.links.Leased(now) {
		next.Poll, d.probedAt = true, now
	}
}

// judgeReturn takes a report that may be a holder's first on a machine that was lost, or end a silence that cost it its work.
func (d *Detector) judgeReturn(h *Holder, now clock.Time) {
	m := h.domain
	m.returningUntil = min(m.returningUntil, now+wire.Probation)
	switch {
	case h.HeardAt == 0 && now < m.returningUntil:
		d.markSlow(wire.Probation, now, h)
	case h.down && h.suspect:
		d.markSlow(lateMemory, now, h)
	}
}

// rememberLost keeps the machines whose holders have all left the directory, and not by draining.
func (d *Detector) rememberLost(before map[string]*domain) {
	for place, m := range before {
		crashed := m.holders == nil || slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.Leaving })
		if d.byPlace[place] == nil && crashed && len(before) < len(d.domains)+maxLostMachines {
			m.returningUntil, m.holders, d.byPlace[place] = clock.Never, nil, m
		}
	}
}
