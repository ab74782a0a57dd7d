package health

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds holders that answer and still hold streams up. A holder measures its own shortage
// of CPU, and tells every gateway. What it cannot know is whether its neighbours had the cores, which
// would make the machine busy and not sick.

const (
	// costFactor is more than healthy engines of different makes are likely to differ by. Calls that
	// are shorter than slowCall are too noisy to compare.
	costFactor = 10
	slowCall   = 15 * time.Millisecond
	// costlyTime is how long calls must stay slow, so that one stall does not count.
	costlyTime = 200 * time.Millisecond
	// At most one in maxSlowPart of a stage's holders is left for being slow.
	maxSlowPart = 5
)

// judgeSpeed takes a holder's report.
func (d *Detector) judgeSpeed(h *Holder, now clock.Time) {
	if !d.costly(h) {
		h.costlySince = 0
	} else if h.costlySince == 0 {
		h.costlySince = now
	}
	if h.Report.CPU.Stopped || h.costlySince > 0 && now-h.costlySince >= costlyTime {
		d.markSlow(now, h)
	}
	if d.machines && d.starved(h, now) {
		d.markSlow(now, h.domain.holders...)
	}
}

// starved reports whether the holders of a machine queue for cores, and together get few. If recent
// reports suggest so, the rest are polled, and the verdict waits for them all.
func (d *Detector) starved(h *Holder, now clock.Time) bool {
	m := h.domain
	since := cmp.Or(m.queuedAt, now-d.config.Permit)
	used, queued, complete := 0.0, false, true
	for _, other := range m.holders {
		if other.HeardAt >= since {
			used += other.Report.CPU.Used
			queued = queued || other.Report.CPU.Queued
		} else if !other.down && other.HeardAt > 0 {
			complete = false
		}
	}
	short := queued && used < wire.StarvedShare*float64(h.Report.Cores)
	switch {
	case m.queuedAt > 0 && complete:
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
	if h.Link.Running() == 0 || r.RecentTime <= slowCall {
		return false
	}
	usual, known := d.peersTime(h, r.RecentPositions)
	return known && r.RecentTime > costFactor*usual
}

// peersTime is the most that a call of some positions would take on a typical peer.
func (d *Detector) peersTime(h *Holder, positions int) (time.Duration, bool) {
	return d.median(d.byStage[h.Stage], func(other *Holder) (time.Duration, bool) {
		c := &other.Report.Costs
		scaled := c.RecentTime * time.Duration(positions) / time.Duration(max(c.RecentPositions, 1))
		return max(c.RecentTime, scaled, c.Position*time.Duration(positions)), other != h && c.RecentPositions > 0
	})
}

func (d *Detector) markSlow(now clock.Time, holders ...*Holder) {
	for _, h := range holders {
		h.slowUntil = now + wire.Probation
	}
	for _, h := range holders {
		d.decide(h, now)
	}
}

// maySpare reports whether a stage can do without a slow holder: it is one of a few, or they are all on
// one machine. If most are slow, the work would fare no better elsewhere.
func (d *Detector) maySpare(h *Holder, now clock.Time) bool {
	peers := d.byStage[h.Stage]
	slow, left := 0, 1
	for _, other := range peers {
		if other != h && now < other.slowUntil {
			slow++
			if other.Verdict == Slow {
				left++
			}
		}
	}
	alone := !slices.ContainsFunc(peers, func(other *Holder) bool { return now < other.slowUntil && !other.Together(h) })
	fit := slices.ContainsFunc(peers, func(other *Holder) bool { return other.Verdict == Serving && now >= other.slowUntil })
	return fit && (alone || 2*slow < len(peers) && (h.Verdict == Slow || maxSlowPart*left <= len(peers)))
}
