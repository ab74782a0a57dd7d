package health

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file measures how short of CPU each machine is. A starved machine answers late, its links
// stall and its leases run down, all without a fault, and moving its work would starve the next one.
// So all such evidence against it gets one grace.

const (
	// strainMemory is long enough that one hiccup counts for little.
	strainMemory = 400 * time.Millisecond
	// repairNewsLife is about as long as it takes to hear again from a busy holder.
	repairNewsLife = 200 * time.Millisecond
	// The grace is gracePerStrain times the strain beyond calmStrain.
	calmStrain     = 8 * time.Millisecond
	gracePerStrain = 100
	maxGrace       = 2500 * time.Millisecond
)

// Strain is how long the processes of the holder's machine have lately waited for a core.
func (h *Holder) Strain() time.Duration { return h.domain.strain }

// Repairing reports whether streams wait for a repair on the holder's machine.
func (h *Holder) Repairing(now clock.Time) bool { return now < h.domain.repairingUntil }

// noteStrain takes a holder's report, before the domain counts as heard. Time without reports says nothing.
func (m *domain) noteStrain(h *Holder, now clock.Time) {
	weight := min(float64(now-m.heardAt)/float64(strainMemory), 0.5)
	m.strain += time.Duration(weight * float64(h.Report.Delay-m.strain))
	if h.Report.Repairing {
		m.repairingUntil = now + repairNewsLife
	}
}

// judgeStrain finds what half of the machines in use have.
func (d *Detector) judgeStrain() {
	d.usualStrain, _ = d.quantile(d.holders, 0.5, func(h *Holder) (time.Duration, bool) { return h.Strain(), h.Link.Running() > 0 })
}

// grace is how much longer than usual evidence against a holder has to last. It goes by the whole
// fleet too, since the most starved machine is the last to say so.
func (d *Detector) grace(h *Holder) time.Duration {
	return min(gracePerStrain*max(max(h.Strain(), d.usualStrain)-calmStrain, 0), maxGrace)
}
