package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds out that the gateway itself is cut off, while its clients still reach it.

const (
	// cutOffTime is how long an owner with no lease waits to be sure that the fault is its own.
	cutOffTime  = 2 * time.Second
	minDarkTime = 4 * time.Second
	noStage     = -1
)

// isolation is what the owner knows of its own reach.
type isolation struct {
	cutOff    bool
	darkStage int        // see findDarkStage
	inStepAt  clock.Time // when it last had a lease, or its holders had none either
	// When the last cut ended, and the count of tokens then.
	healedAt     clock.Time
	healedTokens uint64
}

// sendAway ends the stuck generations that can be resumed, if this gateway is cut off and there is
// another. Their clients could not tell that from a slow model.
func (o *Owner) sendAway(now clock.Time) {
	o.darkStage = o.findDarkStage(now)
	wasCutOff := o.cutOff
	if o.cutOff = o.aloneWithoutLease(now) || o.darkStage != noStage; wasCutOff && !o.cutOff {
		o.healedAt, o.healedTokens = now, o.stats.Tokens
	}
	if !o.cutOff || !slices.ContainsFunc(o.view.gateways, func(name string) bool { return name != o.Name() }) {
		return
	}
	// If cuts come and go with no token between, gateways would pass a client round for ever.
	flapping := o.healedAt > 0 && now-o.healedAt < 2*progressLimit && o.stats.Tokens == o.healedTokens
	for _, g := range o.Generations() {
		mayBounce := flapping && g.history.Len() == g.known
		if g.resumable && !mayBounce && now-g.progressAt > cutOffTime {
			o.end(g, ErrCutOff, false, now)
		}
	}
}

// findDarkStage returns a stage whose holders have their leases, and of which none answers.
// The owner refuses new work meanwhile.
func (o *Owner) findDarkStage(now clock.Time) int {
	// The directory drops dead holders within two leases, of which the owner's own is a sample.
	darkTime := max(2*o.links.LeaseLeft(now), minDarkTime)
	if o.darkStage != noStage {
		darkTime = minDarkTime // or each renewal would undo the finding
	}
	for _, p := range o.linked {
		if p.Fitness == placement.Suspect && p.link.Silence(now) > darkTime && !o.hasAlternative(p) {
			return p.Stage
		}
	}
	return noStage
}

// aloneWithoutLease tells a cut from the loss of the directory's quorum. In that, holders go on
// answering, and their leases lapse and return with the owner's.
func (o *Owner) aloneWithoutLease(now clock.Time) bool {
	if o.links.Leased(now) {
		o.inStepAt = now
		return false
	}
	watched, silent, proven := 0, 0, 0
	for _, p := range o.linked {
		if len(p.bindings) == 0 && !p.suspect {
			continue
		}
		if watched++; p.link.Silence(now) > cutOffTime {
			silent++
		} else if p.link.Proven(now) {
			proven++
		}
	}
	if 2*proven <= watched {
		o.inStepAt = now
	}
	return 2*silent > watched || now-o.inStepAt > cutOffTime
}
