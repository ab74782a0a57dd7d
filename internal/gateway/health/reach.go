package health

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds out that the gateway itself is cut off, while its clients still reach it.

const (
	// CutOffTime is how long a gateway must hear nothing at all. For the last consultTime of that, it asks other gateways.
	CutOffTime  = 500 * time.Millisecond
	consultTime = CutOffTime / 2
	// usualLease is how long the directory needs to tell whose fault a smaller cut is.
	usualLease = 2 * time.Second
	// renewalGap is the longest that a directory and a jury which are only slow leave between renewals. It covers an election at etcd's defaults.
	renewalGap = 2750 * time.Millisecond
)

// CutOff reports whether the gateway cannot serve while others probably can.
func (d *Detector) CutOff() bool { return d.cutOff }

// ExpectsLease reports whether the gateway has a lease, or has lacked one so briefly that a new request had better wait for it.
func (d *Detector) ExpectsLease(now clock.Time) bool {
	return d.links.Leased(now) || d.links.Identity().Name != "" && d.links.SinceRenewal(now) < renewalGap
}

// LacksStage reports whether some stage has no holder that answers, whoever is at fault.
func (d *Detector) LacksStage() bool {
	return slices.ContainsFunc(d.byStage, func(stage []*Holder) bool {
		return !slices.ContainsFunc(stage, func(h *Holder) bool { return h.Verdict < Suspect })
	})
}

func (d *Detector) judgeReach(now clock.Time) {
	unleased, unheard := d.aloneWithoutLease(now), d.unheardHolder(now)
	missed := unheard
	for _, stage := range d.byStage {
		missed = cmp.Or(missed, missedOfStage(stage, now))
	}
	d.consult(missed, now)
	if d.cutOff && d.stillUnanswered() && !d.consultation.confirmed(now) {
		return
	}
	// Other gateways that do not answer may have failed too, unless nothing else answers either.
	// In a small fleet all of that may be one lost machine, whose stages first get some time to be replaced.
	alone := unheard != nil || !d.links.Leased(now) || now-d.elsewhere.last > 2*usualLease
	d.cutOff, d.reachJudgedAt = unleased || d.consultation.blamesGateway(alone, now), now
}

// stillUnanswered reports whether some holder owes an answer, and none has sent a byte since the last judgement.
// Sending thousands of streams away ends the evidence of a cut, and stalls the gateway, which starts each silence anew.
func (d *Detector) stillUnanswered() (owed bool) {
	for _, h := range d.holders {
		s := h.Link.Session()
		if s == nil || !s.Greeted() || h.exited {
			continue
		}
		if s.HeardSince(d.reachJudgedAt) {
			return false
		}
		owed = owed || h.Link.Awaited() || !s.Settled()
	}
	return owed
}

// unheardHolder returns a suspect if holders have been asked as far as the budget goes, and none has sent a byte.
// With all of them in one domain, they may as well have failed.
func (d *Detector) unheardHolder(now clock.Time) (unheard *Holder) {
	const quiet = CutOffTime - consultTime
	if len(d.domains) < 2 {
		return nil
	}
	for _, h := range d.holders {
		s := h.Link.Session()
		if s != nil && s.Greeted() && !h.exited && (s.Silence(now) < quiet || h.Verdict < Suspect && !h.wanted && !h.Link.Awaited()) {
			return nil
		}
		// A connection that breaks this soon was closed by the other side.
		if h.suspect && h.Link.Silence(now) >= quiet && (d.cutOff || s.Connected()) {
			unheard = h
		}
	}
	return unheard
}

// missedOfStage returns one of a stage's holders if all have long been silent.
func missedOfStage(holders []*Holder, now clock.Time) (missed *Holder) {
	for _, h := range holders {
		if h.Verdict < Unreachable {
			return nil
		}
		if h.Verdict == Unreachable && h.Link.Silence(now) > unreachableAfter {
			missed = h
		}
	}
	return missed
}

// aloneWithoutLease tells a cut from the loss of the directory's quorum. In that, holders go on
// answering, and their leases lapse and return with the gateway's.
func (d *Detector) aloneWithoutLease(now clock.Time) bool {
	if d.links.Leased(now) {
		d.inStepAt = now
		return false
	}
	watched, silent, proven := 0, 0, 0
	for _, h := range d.holders {
		if h.Link.Running() == 0 && !h.Link.Awaited() {
			continue
		}
		watched++
		// An idle holder owes no more than an acknowledgement, since it cannot take a poll that has no proof.
		if s := h.Link.Session(); s.Silence(now) > usualLease && (h.Link.Running() > 0 || !s.Settled()) {
			silent++
		} else if s.Proven(now) {
			proven++
		}
	}
	if 2*proven <= watched {
		d.inStepAt = now
	}
	outnumbered := d.machines && 2*d.touch.silent >= d.touch.machines && !d.ExpectsLease(now)
	return 2*silent > watched || outnumbered || now-d.inStepAt > usualLease
}
