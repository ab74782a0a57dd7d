package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file judges dead links between holders that both still answer the gateway. A dead link moves
// only the generations that use it. A machine is blamed, and loses all its work, only by the share of
// links that are dead: links stall here and there all over a fleet that is short of CPU, and blame
// by their number would take one machine after another out of it.

const (
	// A link is dead for certain after certainAfter. Before then it may only have lost packets.
	certainAfter = 700 * time.Millisecond
	// manyLinks are enough to blame a machine before any of them is certain.
	manyLinks = 8
)

// deadLink is a holder's report that nothing gets through to another.
type deadLink struct {
	to      *Holder
	since   clock.Time // when it starts to count
	seenAt  clock.Time // when it last counted, or 0
	certain bool
}

func (d *Detector) noteLinks(h *Holder, now clock.Time) {
	h.deadLinks = slices.DeleteFunc(h.deadLinks, func(l *deadLink) bool { return !slices.Contains(h.Report.Unheard, l.to.Instance) })
	since := now
	if h.down || h.unanswered >= d.Permit(h) { // it is just back, and its links will be too
		since += certainAfter
	}
	for _, instance := range h.Report.Unheard {
		to := d.byInstance[instance]
		if to != nil && to != h && !slices.ContainsFunc(h.deadLinks, func(l *deadLink) bool { return l.to == to }) {
			h.deadLinks = append(h.deadLinks, &deadLink{to: to, since: since})
			d.DeadLinks++
		}
	}
}

// age brings a link up to date, and reports whether it can be forgotten.
func (d *Detector) age(from *Holder, l *deadLink, now clock.Time) (over bool) {
	doubt := max(d.stretch(from, 0), d.stretch(l.to, 0))
	switch {
	case from.suspect || l.to.suspect || from.down || l.to.down:
		l.since, l.seenAt = now+certainAfter, 0 // a silent end explains it, also for a moment after it is back
	case now < l.since:
	case l.to.HeardAt < l.since:
		d.poll(now, l.to, from) // an end is more likely dead than cut off
	case now >= l.since+doubt:
		l.seenAt = now
	}
	// It takes a report from after that time, since one that says that the link works may be yet to come.
	due := l.seenAt > 0 && now >= l.since+doubt+certainAfter
	l.certain = due && from.HeardAt >= l.since+doubt+certainAfter
	if due && !l.certain {
		d.poll(now, from)
	}
	return l.to.Delisted
}

// evidence is the links that have one end at a machine, and the other at machines that are not blamed.
type evidence struct {
	dead, certain int
	others        []*domain
}

func (v *evidence) add(l *deadLink, other *domain) {
	v.dead++
	if l.certain {
		v.certain++
	}
	if !slices.Contains(v.others, other) {
		v.others = append(v.others, other)
	}
}

func (d *Detector) judgeLinks(now clock.Time) {
	left := 0
	for _, h := range d.holders {
		h.deadLinks = slices.DeleteFunc(h.deadLinks, func(l *deadLink) bool { return d.age(h, l, now) })
		left += len(h.deadLinks)
	}
	for blamed := d.machines && left > 0; blamed; {
		blamed = d.blameMachine(now)
	}
	if left > 0 {
		d.blameHolders(now)
	}
}

// blameHolders blames each holder that has no working link, and dead ones to working holders of several
// domains. It would soon have the most room, and so draw work that it cannot pass on.
func (d *Detector) blameHolders(now clock.Time) {
	firstCut := map[*Holder]*domain{}
	note := func(h, other *Holder) {
		switch {
		case h.Report.Working > 0 || other.Report.Working == 0:
		case firstCut[h] == nil:
			firstCut[h] = other.domain
		case firstCut[h] != other.domain:
			h.isolatedUntil = now + wire.Probation
		}
	}
	for _, h := range d.holders {
		for _, l := range h.deadLinks {
			if l.certain {
				note(h, l.to)
				note(l.to, h)
			}
		}
	}
}

// blameMachine blames the machine that best explains the links which those already blamed do not.
func (d *Detector) blameMachine(now clock.Time) bool {
	for _, m := range d.domains {
		m.evidence = evidence{others: m.evidence.others[:0]}
	}
	for _, h := range d.holders {
		for _, l := range h.deadLinks {
			from, to := h.domain, l.to.domain
			if l.seenAt == 0 || from == to {
				continue
			}
			if from.blamedAt != now && to.blamedAt != now {
				from.evidence.add(l, to)
				to.evidence.add(l, from)
			}
		}
	}
	var worst *domain
	for _, m := range d.domains {
		v := &m.evidence
		if len(v.others) >= 2 && m.mostlyDead() && (worst == nil || v.dead > worst.evidence.dead) {
			worst = m
		}
	}
	if worst == nil {
		return false
	}
	worst.blamedAt = now
	return true
}

func (m *domain) mostlyDead() bool {
	working := 0
	for _, h := range m.holders {
		working += h.Report.Working
	}
	return m.evidence.dead > working && (m.evidence.dead >= manyLinks || m.evidence.certain >= 2)
}

func (m *domain) isolated(now clock.Time) bool {
	return m.blamedAt > 0 && now-m.blamedAt < wire.Probation
}

// Dead reports whether nothing can be expected to get through between two holders.
func (d *Detector) Dead(a, b *Holder, now clock.Time) bool {
	cut := func(h *Holder) bool { return h.Verdict == Isolated && now-h.domain.blamedAt < certainAfter }
	return !a.Together(b) && (cut(a) || cut(b)) || a.cannotReach(b, now) || b.cannotReach(a, now)
}

// Stalls reports whether either of two holders says that nothing gets through to the other. Dead may only infer that.
func (h *Holder) Stalls(other *Holder) bool {
	says := func(from, to *Holder) bool { return slices.Contains(from.Report.Unheard, to.Instance) }
	return other != nil && (says(h, other) || says(other, h))
}

func (h *Holder) cannotReach(other *Holder, now clock.Time) bool {
	return slices.ContainsFunc(h.deadLinks, func(l *deadLink) bool {
		return l.to == other && (l.certain || l.seenAt > 0 && (h.domain.isolated(now) || other.domain.isolated(now)))
	})
}
