package audit

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file says whether a binding really failed. An owner's word is not enough, since it may be a false alarm.

// failed reports whether a binding was lost in a way that lets its steps start again.
// A loss that came after its replacement is not why it was replaced.
func (c *Checker) failed(g *generation, b *binding) bool {
	switch {
	case b.lost == never, b.after != nil && b.after.wasCrowned.precedes(b.wasLost):
		return false
	case b.cause == record.GivenUp, b.cause == record.LogGone:
		return false
	}
	return b.cause == record.CallFailed || c.outOfReach(b.holder, g.owner, b.lost, b.cause == record.CutOff)
}

// lostForNothing reports whether an owner took a binding's holder for gone or cut off, though it was neither.
func (c *Checker) lostForNothing(g *generation, b *binding) bool {
	return (b.cause == record.Gone || b.cause == record.CutOff) && !c.outOfReach(b.holder, g.owner, b.lost, b.cause == record.CutOff)
}

// exited reports whether a holder had been made to stop serving by some time on another process's clock.
func (c *Checker) exited(holder, other *Process, at clock.Time) bool {
	return !holder.Drained && min(holder.left, holder.end)-c.slack(holder, other) <= at
}

// outOfReach reports whether an owner had a true cause to do without a holder at some time.
// A dead link to another stage is one only if the holder was given up for that.
func (c *Checker) outOfReach(holder, owner *Process, at clock.Time, deadLink bool) bool {
	if !c.options.AllFaults || holder == nil || c.exited(holder, owner, at) {
		return true
	}
	return slices.ContainsFunc(c.options.Faults, func(f Fault) bool {
		switch lasted := f.end() - f.start(); {
		case f.start() > at+c.options.Tolerance || f.end() <= at-waitLimit, f.Beside && !deadLink:
			return false
		case c.hits(&f, holder):
			return f.Cut || lasted >= c.options.Permit
		case c.hits(&f, owner): // whose links then come back one by one, which is no cause
			return f.Cut && at-c.options.Tolerance-c.options.Permit < f.end()
		}
		return false
	})
}

// span is a time in which a gateway had given a holder up.
type span struct{ from, until clock.Time }

func (p *Process) noteVerdict(e *record.Event) {
	if spans := p.givenUp[e.Value]; e.Kind == record.GaveUp {
		p.givenUp[e.Value] = append(spans, span{e.At, never})
	} else if len(spans) > 0 {
		spans[len(spans)-1].until = e.At
	}
}

// mayPassOver reports whether a resume had cause to do without an earlier binding's holder, in a search from one time to another.
// With no list of faults the gateway's word is believed, but it must have given that word of a holder that went on working.
func (t *trial) mayPassOver(old *relic, from, until clock.Time) bool {
	holder := old.began.process
	if t.options.AllFaults || !t.owner.Verdicts {
		return t.outOfReach(holder, t.owner, from, false) || t.outOfReach(holder, t.owner, until, false)
	}
	overlaps := func(s span) bool { return s.from <= until && s.until >= from-waitLimit }
	return holder.served[old.instance] <= until+t.options.Tolerance || slices.ContainsFunc(t.owner.givenUp[old.instance], overlaps)
}
