package health

import (
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file finds a machine whose host withholds much of its CPU, in stops that come and go. A stage calls itself
// stopped only if it is so throughout a tenth of a second, and a busy one cannot tell how much of a late timer was its
// own doing. With 60% withheld, one report in a hundred says so. But most say that it has stalled, and waited.

const (
	// withheldMemory is about how long the mean goes back.
	withheldMemory = 500 * time.Millisecond
	// A machine is slow if that mean is over mostWithheld, and withheldFactor times that of most others. Machines that are throttled
	// alike can differ threefold, by where their timers fall.
	mostWithheld, withheldFactor = 0.25, 10
)

// withheld is the mean share of the time that a machine's working holders have waited while they had stalls.
type withheld struct {
	share float64
	at    clock.Time
}

func (w *withheld) add(cpu wire.CPU, now clock.Time) {
	share := 0.0
	if cpu.Stalled {
		share = cpu.Waited
	}
	// After a gap, one report must not stand for all of it.
	weight := float64(min(now-w.at, withheldMemory/4)) / float64(withheldMemory)
	w.share, w.at = w.lately(now)+(1-math.Exp(-weight))*share, now
}

func (w *withheld) lately(now clock.Time) float64 {
	return w.share * math.Exp(-float64(now-w.at)/float64(withheldMemory))
}

// judgeWithheld takes a holder's report.
func (d *Detector) judgeWithheld(h *Holder, now clock.Time) {
	m := h.domain
	if !d.machines || h.Link.Running() == 0 {
		return
	}
	m.withheld.add(h.Report.CPU, now)
	freer := func(other *Holder) bool {
		if other.Link.Running() == 0 { // it is heard too seldom for a mean
			return other.Report.Others > 0 && now >= other.domain.stalledUntil
		}
		return withheldFactor*other.domain.withheld.lately(now) < m.withheld.share
	}
	if m.withheld.share > mostWithheld && d.standsOut(h, freer, now) {
		d.markSlow(wire.Probation, now, m.holders...)
	}
}
