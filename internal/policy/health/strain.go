package health

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds out when signs of a fault mean little. On a machine that is short of CPU, or a
// network that loses packets, answers are late, links stall and leases run down, and the work would
// fare no better elsewhere. So all such evidence gets one grace.

const (
	// strainMemory is long enough that one hiccup counts for little.
	strainMemory = 400 * time.Millisecond
	// repairNewsLife is about as long as it takes to hear again from a busy holder.
	repairNewsLife = 200 * time.Millisecond
	// The grace is gracePerStrain times the strain beyond calmStrain.
	calmStrain     = 8 * time.Millisecond
	gracePerStrain = 100
	// maxGrace is about when TCP sends a packet for the fifth time.
	maxGrace = 3 * time.Second
	// lossMemory is how long a lost packet says something about the network.
	lossMemory, lossLookEvery = 15 * time.Second, 200 * time.Millisecond
)

// Strain is how long the processes of the holder's machine have lately waited for a core.
func (h *Holder) Strain() time.Duration { return h.domain.strain }

// Repairing reports whether streams wait for a repair on the holder's machine.
func (h *Holder) Repairing(now clock.Time) bool { return now < h.domain.repairingUntil }

// noteStrain takes a holder's report, before the domain counts as heard. Time without reports says nothing.
func (m *domain) noteStrain(h *Holder, now clock.Time) {
	weight := min(float64(now-m.heardAt)/float64(strainMemory), 0.5)
	m.strain += time.Duration(weight * float64(h.Report.CPUWait-m.strain))
	if h.Report.Repairing {
		m.repairingUntil = now + repairNewsLife
	}
}

// lookForLoss asks the links in use whether they have lost packets.
func (d *Detector) lookForLoss(now clock.Time) {
	d.lossLookedAt = now
	for _, h := range d.holders {
		if h.Link.Running() > 0 && h.Link.Session().LostPackets() {
			h.domain.lossyUntil = now + lossMemory
		}
	}
	lossyUntil, _ := d.quantile(d.holders, 0.4, func(h *Holder) (time.Duration, bool) { return h.domain.lossyUntil, h.Link.Running() > 0 })
	d.lossy = now < lossyUntil
}

// judgeStrain finds what most of the machines in use have. One that loses packets alone is better left.
func (d *Detector) judgeStrain(now clock.Time) {
	if now-d.lossLookedAt >= lossLookEvery {
		d.lookForLoss(now)
	}
	d.usualStrain, _ = d.quantile(d.holders, 0.5, func(h *Holder) (time.Duration, bool) { return h.Strain(), h.Link.Running() > 0 })
}

// grace is how much longer than usual evidence against a holder has to last. It goes by the whole
// fleet too, since the most starved machine is the last to say so.
func (d *Detector) grace(h *Holder) time.Duration {
	if d.lossy {
		return maxGrace
	}
	return min(gracePerStrain*max(max(h.Strain(), d.usualStrain)-calmStrain, 0), maxGrace)
}
