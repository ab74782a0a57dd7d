package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds out that the gateway itself is cut off, while its clients still reach it.

const (
	// CutOffTime is how long a gateway with no lease waits to be sure that the fault is its own.
	CutOffTime  = 2 * time.Second
	minDarkTime = 4 * time.Second
	// NoStage is the DarkStage of a gateway that reaches them all.
	NoStage = -1
)

type reach struct {
	alone     bool
	darkStage int
	inStepAt  clock.Time // when the gateway last had a lease, or its holders had none either
}

// CutOff reports whether the gateway cannot serve while others probably can.
func (d *Detector) CutOff() bool { return d.reach.alone || d.reach.darkStage != NoStage }

func (d *Detector) judgeReach(now clock.Time) {
	d.reach.darkStage, d.reach.alone = d.findDarkStage(now), d.aloneWithoutLease(now)
}

// findDarkStage returns a stage whose holders have their leases, and of which none answers.
func (d *Detector) findDarkStage(now clock.Time) int {
	// The directory drops dead holders within two leases, of which the gateway's own is a sample.
	darkTime := max(2*d.links.LeaseLeft(now), minDarkTime)
	if d.reach.darkStage != NoStage {
		darkTime = minDarkTime // or each renewal would undo the finding
	}
	for stage, holders := range d.byStage {
		answers := slices.ContainsFunc(holders, func(h *Holder) bool { return h.Verdict < Unreachable })
		if !answers && slices.ContainsFunc(holders, func(h *Holder) bool { return h.Verdict == Unreachable && h.Link.Silence(now) > darkTime }) {
			return stage
		}
	}
	return NoStage
}

// aloneWithoutLease tells a cut from the loss of the directory's quorum. In that, holders go on
// answering, and their leases lapse and return with the gateway's.
func (d *Detector) aloneWithoutLease(now clock.Time) bool {
	if d.links.Leased(now) {
		d.reach.inStepAt = now
		return false
	}
	watched, silent, proven := 0, 0, 0
	for _, h := range d.holders {
		if h.Link.Running() == 0 && !h.Link.Awaited() {
			continue
		}
		if watched++; h.Link.Session().Silence(now) > CutOffTime {
			silent++
		} else if h.Link.Session().Proven(now) {
			proven++
		}
	}
	if 2*proven <= watched {
		d.reach.inStepAt = now
	}
	return 2*silent > watched || now-d.reach.inStepAt > CutOffTime
}
