package health

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds holders that answer and still hold streams up. A holder measures its own shortage
// of CPU, and tells every gateway. What it cannot know is whether its neighbours had the cores, which
// would make the machine busy and not sick.

const (
	// costFactor is more than healthy engines of different makes are likely to differ by. Calls that
	// are shorter than slowCall are too noisy to compare.
	costFactor = 10
	slowCall   = 15 * time.Millisecond
	// shortageShows is how long a shortage of the whole fleet takes to show on nearly every machine.
	shortageShows = 300 * time.Millisecond
	// costlyTime is how long calls must stay slow, so that one stall does not count.
	costlyTime = 200 * time.Millisecond
)

// judgeSpeed takes a holder's report.
func (d *Detector) judgeSpeed(h *Holder, now clock.Time) {
	if now >= max(h.slowUntil, h.leftUntil) {
		h.shortSince = 0
	}
	if h.Report.CPU.Stalled {
		h.domain.stalledUntil = now + wire.Probation
	}
	if !d.costly(h) {
		h.costlySince = 0
	} else if h.costlySince == 0 {
		h.costlySince = now
	}
	switch {
	case d.machines && d.starved(h, now):
		d.noteShortage(h, now, h.domain.holders...)
	case h.Report.CPU.Stopped:
		d.noteShortage(h, now, h)
	}
	if h.staysCostly(now) {
		d.markSlow(wire.Probation, now, h)
	}
}

// noteShortage takes a holder's report that some are short of CPU. They are no place for others' work, even if they keep their own.
func (d *Detector) noteShortage(h *Holder, now clock.Time, short ...*Holder) {
	for _, other := range short {
		other.shortSince, other.slowUntil = cmp.Or(other.shortSince, now), now+wire.Probation
	}
	if !d.mayBeFirstOfAll(h, now) && d.standsOut(h, func(other *Holder) bool { return other.getsMoreCPU(h, now) }, now) {
		d.markSlow(wire.Probation, now, short...)
	}
}

// mayBeFirstOfAll reports whether a working holder has only just been stopped, and another machine has stalled too.
// A stop shows only if a timer falls into it, so when all machines are throttled, some take longer to notice.
func (d *Detector) mayBeFirstOfAll(h *Holder, now clock.Time) bool {
	stalled := func(m *domain) bool { return m != h.domain && now < m.stalledUntil }
	return h.Report.CPU.Stopped && h.Link.Running() > 0 && now-h.shortSince < d.config.Permit && slices.ContainsFunc(d.domains, stalled)
}

// wellWeight is how many machines in trouble count as one that is well. Once a shortage has lasted, those that have
// not shown it are no longer well by chance, and a quarter of the fleet is enough. Fewer could not carry its work.
func (h *Holder) wellWeight(now clock.Time) int {
	if h.shortSince > 0 && now-h.shortSince >= shortageShows {
		return 3
	}
	return 1
}

// getsMoreCPU counts any recent stall against a machine. A holder sees those only if a timer is due, so equal machines report unequal waits.
func (h *Holder) getsMoreCPU(short *Holder, now clock.Time) bool {
	return now >= max(h.slowUntil, h.domain.stalledUntil) && 2*h.Report.CPU.Waited <= short.Report.CPU.Waited
}

// standsOut reports whether enough machines are free of a holder's trouble, apart from those in its zone.
// It goes only by those that have just been heard, since an older report may be from before a trouble of all.
func (d *Detector) standsOut(h *Holder, well func(*Holder) bool, now clock.Time) bool {
	if now < h.leftUntil { // with no work, it cannot be compared
		return true
	}
	better, alike := 0, 0
	for _, m := range d.domains {
		switch other := m.lastHeard; {
		case m == h.domain || other == nil || now-m.timedAt > d.Permit(other):
		case well(other):
			better++
		case !h.failsWith(other):
			alike++
		}
	}
	if better+alike == 0 {
		d.wantsCandidates = true
	}
	return h.wellWeight(now)*better > alike
}

func (h *Holder) failsWith(other *Holder) bool {
	return h.Together(other) || h.Zone != "" && h.Zone == other.Zone
}

func (h *Holder) staysCostly(now clock.Time) bool {
	return h.costlySince > 0 && now-h.costlySince >= costlyTime
}

// starved reports whether most working holders of a machine queue for cores, and together get few. If recent reports
// suggest so, the rest are polled, since one of them may have the cores. That one would answer soon, so no other is waited for.
func (d *Detector) starved(h *Holder, now clock.Time) bool {
	m := h.domain
	used, queued, served, complete := 0.0, 0, 0, true
	for _, other := range m.holders {
		complete = complete && (other.HeardAt >= m.queuedAt || other.down || other.HeardAt == 0)
		if other.HeardAt < cmp.Or(m.queuedAt, now)-d.config.Permit {
			continue
		}
		used += other.Report.CPU.Used
		if cpu := other.Report.CPU; cpu.Queued {
			queued++
		} else if other.Link.Running()+other.Report.Others > 0 && cpu.Waited < wire.StarvedShare {
			served++
		}
	}
	short := queued > served && used < wire.StarvedShare*float64(h.Report.Cores)
	switch {
	case m.queuedAt > 0 && (complete || now-m.queuedAt >= slowestBeat(d.config.Permit)):
		m.queuedAt = 0
		return short
	case m.queuedAt == 0 && short && h.Report.CPU.Queued:
		m.queuedAt = now
		d.poll(now, m.holders...)
	}
	return false
}

// costly reports whether the engine's latest calls took far longer than they would elsewhere.
func (d *Detector) costly(h *Holder) bool {
	r := &h.Report
	excessive := func(took time.Duration, positions int) bool {
		if took <= slowCall {
			return false
		}
		usual, known := d.peersTime(h, positions)
		if !known {
			usual, known = d.warmUpTime(h, positions)
		}
		return known && took > costFactor*usual
	}
	return h.Link.Running() > 0 && (excessive(r.RecentTime, r.RecentPositions) || excessive(r.LatestTime, r.LatestPositions) || d.crawls(h))
}

// crawls is costly for prompts. A slow engine gets fewer positions to a call, so its calls may take no longer than its peers'.
func (d *Detector) crawls(h *Holder) bool {
	if h.Report.Backlog <= costlyTime {
		return false
	}
	usual, known := d.median(d.byStage[h.Stage], func(other *Holder) (time.Duration, bool) {
		return other.Report.Bulk, other != h && other.Report.Bulk > 0
	})
	return known && h.Report.Position > costFactor*usual
}

// peersTime is the most that a call of some positions would take on a typical peer.
func (d *Detector) peersTime(h *Holder, positions int) (time.Duration, bool) {
	return d.median(d.byStage[h.Stage], func(other *Holder) (time.Duration, bool) {
		c := &other.Report.Costs
		scaled := c.RecentTime * time.Duration(positions) / time.Duration(max(c.RecentPositions, 1))
		scaled = min(scaled, c.Call+wire.PositionDoubt*c.Position*time.Duration(positions)) // a fixed cost does not grow
		return max(c.RecentTime, scaled, c.Position*time.Duration(positions)), other != h && c.RecentPositions > 0
	})
}

// warmUpTime is peersTime for when no peer has run anything yet.
func (d *Detector) warmUpTime(h *Holder, positions int) (time.Duration, bool) {
	return d.median(d.byStage[h.Stage], func(other *Holder) (time.Duration, bool) {
		r := &other.Report
		return r.WarmUpCall + wire.PositionDoubt*r.WarmUpPace*time.Duration(positions), other != h && r.WarmUpCall > 0
	})
}
