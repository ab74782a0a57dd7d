package health

import (
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds holders that answer and still hold streams up, or soon will. Busy is not slow, so
// no queue is ever compared: only the wait for a core, and what the same call would cost elsewhere.

const (
	// A holder is starved if it waits for a core delayFactor times as long as others do, plus slowMargin.
	delayFactor = 3
	slowMargin  = 15 * time.Millisecond
	// costFactor is more than healthy machines of different makes are likely to differ by.
	costFactor  = 10
	slowTime    = 200 * time.Millisecond
	slowPenalty = 8 * time.Second
	slowReason  = "it is slow"
	// leaseNewsLife is how long a holder's failure to renew counts against its neighbours.
	leaseNewsLife = 3 * time.Second
)

func (d *Detector) judgeSpeed(h *Holder, now clock.Time) {
	switch {
	case h.Link.Running() == 0 || !d.starved(h) && !d.costly(h):
		h.slowSince = 0
	case h.slowSince == 0:
		h.slowSince = now
	case now-h.slowSince >= slowTime && (h.Verdict == Slow || d.canSpare(h)):
		if h.Verdict == Serving {
			d.config.Logger.Warn("moving work off a slow stage", "stage", h.Name, "wait_for_core", h.Report.CPUWait, "call", h.Report.RecentTime)
		}
		h.penalty.impose(Slow, slowReason, slowPenalty, now)
		d.judgeMachineSpeed(h.domain, now)
	}
}

// judgeMachineSpeed calls a whole machine slow if half of its holders are. The rest may be too
// starved to measure themselves, or idle, and would get the work that the others shed.
func (d *Detector) judgeMachineSpeed(m *domain, now clock.Time) {
	slow := 0
	for _, h := range m.holders {
		if h.slowSince > 0 || h.penalty.reason == slowReason && now < h.penalty.until {
			slow++
		}
	}
	if !d.machines || slow < 2 || 2*slow < len(m.holders) {
		return
	}
	for _, h := range m.holders {
		if h.Verdict == Serving && d.canSpare(h) {
			h.penalty.impose(Slow, slowReason, slowPenalty, now)
			d.decide(h, now)
		}
	}
}

func (d *Detector) starved(h *Holder) bool {
	if h.Report.CPUWait <= slowMargin {
		return false
	}
	usual, known := d.quantile(d.byStage[h.Stage], 0.8, func(other *Holder) (time.Duration, bool) {
		return other.Report.CPUWait, !other.Together(h) && other.Verdict == Serving
	})
	return known && h.Report.CPUWait > slowMargin+delayFactor*usual
}

func (d *Detector) costly(h *Holder) bool {
	r := &h.Report
	if r.RecentPositions > 0 && (h.quickest.RecentPositions == 0 || r.RecentTime < mostFor(&h.quickest, r.RecentPositions)/2) {
		h.quickest = r.Costs
	}
	if r.RecentTime <= slowMargin {
		return false
	}
	usual, known := d.peersTime(h, r.RecentPositions)
	if !known { // no peer has run anything, so there is only its own past
		usual = mostFor(&h.quickest, r.RecentPositions)
	}
	return r.RecentTime > costFactor*usual
}

// mostFor is the most that a call of some positions would take, going by an engine's recent ones.
func mostFor(c *wire.Costs, positions int) time.Duration {
	scaled := c.RecentTime * time.Duration(positions) / time.Duration(max(c.RecentPositions, 1))
	return max(c.RecentTime, scaled, c.Position*time.Duration(positions))
}

// peersTime is the most that a call of some positions would take on a typical peer.
func (d *Detector) peersTime(h *Holder, positions int) (time.Duration, bool) {
	return d.quantile(d.byStage[h.Stage], 0.5, func(other *Holder) (time.Duration, bool) {
		return mostFor(&other.Report.Costs, positions), other != h && other.Report.RecentPositions > 0
	})
}

// canSpare keeps a chain of verdicts from emptying a stage, and work from moving round a starved fleet.
func (d *Detector) canSpare(h *Holder) bool {
	serving, slow := 0, 0
	for _, other := range d.byStage[h.Stage] {
		switch {
		case other == h:
		case other.Verdict == Serving:
			serving++
		case other.Verdict == Slow:
			slow++
		}
	}
	return serving > 3*slow && d.usualStrain <= calmStrain
}

// losingLease reports whether a holder cannot renew its lease while the directory works. It then
// has about a second left in which to hand its work over.
func (d *Detector) losingLease(h *Holder, now clock.Time) bool {
	r := &h.Report
	// A working directory never lets a lease run down by nearly half. That it works shows in its having
	// renewed the gateway's own, after the holder's was overdue.
	lease, unrenewed := r.Unrenewed+r.LeaseLeft, r.Unrenewed+now-h.HeardAt
	if 9*(r.Unrenewed-d.grace(h)) > 4*lease && d.links.SinceRenewal(now) < unrenewed-lease/4 && d.links.LeaseLeft(now) > r.LeaseLeft {
		h.domain.unrenewedAt = max(h.domain.unrenewedAt, h.HeardAt)
		return true
	}
	return d.machines && h.HeardAt < h.domain.unrenewedAt && now-h.domain.unrenewedAt < leaseNewsLife && h.Link.Running() == 0
}
