package audit

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file says whether a binding really failed. An owner's word is not enough, since it may be a false alarm.

// liveSilence is how long a gateway must wait for a holder that others reach.
const liveSilence = 3 * time.Second

// failed reports whether a binding was lost in a way that lets its steps start again, from some position on.
// A loss that came after its replacement is not why it was replaced.
func (c *Checker) failed(g *generation, b *binding, position int32) bool {
	switch {
	case b.lost == never, b.after != nil && b.after.wasCrowned.precedes(b.wasLost):
		return false
	case b.cause == record.GivenUp, b.cause == record.LogGone, b.cause == record.CutOff, b.cause == record.CallFailed && c.forkedInVain(g, b):
		return false
	}
	return b.cause == record.CallFailed || c.wasOutOfReach(g, b, position)
}

// forkedInVain reports whether a resume gave a token of its own, where a sound holder had followed the only earlier history.
// An owner records such a fork as a failed call.
func (c *Checker) forkedInVain(g *generation, b *binding) bool {
	if !g.inexact || b.before != nil || !b.wasFreed.came() || b.spoiled || b.fruitless > 0 || len(g.tokens) == 0 || g.tokens[0].at > b.lost {
		return false
	}
	histories := 0
	for _, id := range c.completions[g.completion] {
		if other := c.generations[id]; other != nil && other.began < g.began {
			histories += other.histories()
		} else if r := c.remains[id]; r != nil && r.began < g.began {
			histories += r.histories
		}
	}
	return histories == 1
}

// histories is how many an inexact model's generation can have left: one for each time that a last stage's binding stepped.
func (g *generation) histories() (count int) {
	for _, b := range g.reigns {
		if b.stage == g.stages-1 && b.reach(record.Stepped, never) > 0 {
			count++
		}
	}
	return count
}

// lostForNothing reports whether an owner gave up the results of a holder that it could reach.
func (c *Checker) lostForNothing(g *generation, b *binding, position int32) bool {
	return b.cause == record.CutOff || b.cause == record.Gone && !c.wasOutOfReach(g, b, position)
}

// wasOutOfReach is outOfReach for a binding that its owner gave up.
func (c *Checker) wasOutOfReach(g *generation, b *binding, position int32) bool {
	holder, begun := b.holder, b.steppedAt(position)
	hasAccount := b.wasBound.precedes(b.wasLost) && holder.Accounts // one that the order never reached has noticed nothing
	if c.options.AllFaults || !c.options.Accounts || !hasAccount {
		return c.outOfReach(holder, g.owner, begun, b.lost)
	}
	faults := append(c.ownFaults(holder, g.owner, b.lost), c.options.Faults...)
	return c.exited(holder, g.owner, b.lost) || c.explains(faults, holder, begun, b.lost)
}

// steppedAt is when the binding began a position's step, or 0.
func (b *binding) steppedAt(position int32) clock.Time {
	for _, e := range b.entries {
		if e.kind == record.Stepped && e.from <= position && position < e.to {
			return e.at
		}
	}
	return 0
}

// exited reports whether a holder had been made to stop serving by some time on another process's clock.
func (c *Checker) exited(holder, other *Process, at clock.Time) bool {
	return !holder.Drained && holder.stopped()-c.slack(holder, other) <= at
}

func (p *Process) stopped() clock.Time { return min(p.left, p.end) }

// outOfReach reports whether an owner had a true cause, at some time, to do without a step that a holder had begun.
// Only a fault of that very holder is one, and not if it was over before the step.
func (c *Checker) outOfReach(holder, owner *Process, begun, at clock.Time) bool {
	return !c.options.AllFaults || holder == nil || c.exited(holder, owner, at) || c.explains(c.options.Faults, holder, begun, at)
}

func (c *Checker) explains(faults []Fault, holder *Process, begun, at clock.Time) bool {
	return slices.ContainsFunc(faults, func(f Fault) bool {
		switch lasted := f.end() - f.start(); {
		case f.start() > at+c.options.Tolerance || f.end() <= at-waitLimit, f.Beside, f.everywhere(), !c.hits(&f, holder):
			return false
		case f.end() < begun-c.options.Tolerance:
			return false
		case f.Cut && !f.NoCarrier && lasted < liveSilence && holder.workedThrough(f.start(), max(f.end(), at)):
			return false
		default:
			return f.Lingers || lasted >= c.options.Permit
		}
	})
}

// noteStep keeps the times in which a process began a step in every permit's length.
func (p *Process) noteStep(at clock.Time) {
	if last := len(p.working) - 1; last >= 0 && at-p.working[last].until < p.checker.options.Permit {
		p.working[last].until = at
		return
	}
	for len(p.working) > 0 && at-p.working[0].until > 2*longLinger {
		p.working = p.working[1:]
	}
	p.working = append(p.working, span{at, at})
}

// workedThrough reports whether a process had permits and inputs all through some time, so that somebody reached it.
func (p *Process) workedThrough(from, until clock.Time) bool {
	return slices.ContainsFunc(p.working, func(s span) bool { return s.from <= from && s.until > until })
}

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
		return t.missed(holder, from, until)
	}
	overlaps := func(s span) bool { return s.from <= until && s.until >= from-waitLimit }
	return holder.served[old.instance] <= until+t.options.Tolerance || slices.ContainsFunc(t.owner.givenUp[old.instance], overlaps)
}

func (t *trial) missed(holder *Process, from, until clock.Time) bool {
	return t.outOfReach(holder, t.owner, 0, from) || t.outOfReach(holder, t.owner, 0, until)
}

// mayLackKeeper is mayPassOver for results whose holder has drained. The record does not say which peer took them.
func (t *trial) mayLackKeeper(old *relic, from, until clock.Time) bool {
	return slices.ContainsFunc(t.processes, func(p *Process) bool {
		isPeer := p != old.began.process && !p.owns && (p.stage < 0 || p.stage == old.stage)
		return isPeer && p.stopped() >= old.ended && (t.missed(p, old.ended, from) || t.missed(p, old.began.process.stopped(), until))
	})
}
