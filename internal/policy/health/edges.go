package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file judges dead links between holders that both still answer the gateway. A dead link moves
// only the generations that use it. A machine or a holder is blamed, and loses all its work, only by
// the share of links that are dead: links stall here and there all over a fleet that is short of
// CPU, and blame by their number would take one machine after another out of it.

const (
	// A link is dead for certain after certainAfter. Before then it may only have lost packets.
	certainAfter = 700 * time.Millisecond
	// edgeMemory is how long a link that works again still counts, so that lasting loss adds up.
	edgeMemory = time.Second
	// manyEdges are enough to blame a machine before any of them is certain.
	manyEdges = 8
	// A machine loses packets if it is an end of lossyShare of all the links that have lately stalled.
	lossyShare      = 0.8
	isolatedPenalty = 2 * time.Second
	isolatedReason  = "its peers cannot reach it"
)

type edge struct {
	from, to *Holder
	since    clock.Time
	grace    time.Duration
	// seenAt is when it was last open beyond its grace, or 0.
	seenAt    clock.Time
	open      bool // from still reports it
	counts    bool // both ends answer, and it has outlasted its grace
	explained bool
}

func (e *edge) certain(now clock.Time) bool {
	return e.counts && e.open && now-e.since >= e.grace+certainAfter
}

func (d *Detector) noteEdges(h *Holder, now clock.Time) {
	for _, e := range h.edges {
		e.open = e.open && slices.Contains(h.Report.Unheard, e.to.Instance)
	}
	for _, instance := range h.Report.Unheard {
		to := d.byInstance[instance]
		if to != nil && to != h && !slices.ContainsFunc(h.edges, func(e *edge) bool { return e.open && e.to == to }) {
			h.edges = append(h.edges, &edge{from: h, to: to, since: now, open: true})
			d.DeadLinks++
			d.pollAll([]*Holder{to}, now) // it is more likely dead than cut off
		}
	}
}

// edges yields every holder's dead links.
func (d *Detector) edges(yield func(*edge) bool) {
	for _, h := range d.holders {
		for _, e := range h.edges {
			if !yield(e) {
				return
			}
		}
	}
}

func (d *Detector) judgeEdges(now clock.Time) {
	left := 0
	for _, h := range d.holders {
		d.ageEdges(h, now)
		left += len(h.edges)
	}
	for blamed := left > 0; blamed; {
		blamed = d.machines && d.blameMachine(now) || d.blameHolder(now)
	}
}

func (d *Detector) ageEdges(h *Holder, now clock.Time) {
	h.edges = slices.DeleteFunc(h.edges, func(e *edge) bool {
		e.grace = max(e.grace, d.grace(e.from), d.grace(e.to))
		// An end that has been silent explains the link, also for a moment after it is back.
		if e.explained = false; e.from.suspect || e.to.suspect || e.from.down || e.to.down {
			e.since, e.seenAt = now+certainAfter, 0
		} else if e.open && now >= e.since+e.grace {
			e.seenAt = now
		}
		if e.counts = now >= e.since && e.to.HeardAt >= e.since && e.seenAt > 0; e.to.HeardAt < e.since && e.open && now >= e.since {
			d.pollAll([]*Holder{e.to, e.from}, now)
		}
		return !e.open && now-e.seenAt > edgeMemory || e.from.Delisted || e.to.Delisted
	})
}

// evidence is the unexplained links that have one end at a machine.
type evidence struct {
	stalled, dead, certain int
	others                 []*domain
}

func (v *evidence) add(e *edge, other *domain, now clock.Time) {
	v.stalled++
	if e.open {
		v.dead++
	}
	if e.certain(now) {
		v.certain++
	}
	if !slices.Contains(v.others, other) {
		v.others = append(v.others, other)
	}
}

// cut reports whether most of the machine's links are dead.
func (m *domain) cut() bool {
	working := 0
	for _, h := range m.holders {
		working += h.Report.Working
	}
	return m.evidence.dead > working && (m.evidence.dead >= manyEdges || m.evidence.certain >= 2)
}

func (d *Detector) blameMachine(now clock.Time) bool {
	for _, m := range d.domains {
		m.evidence = evidence{others: m.evidence.others[:0]}
	}
	stalled := 0
	for e := range d.edges {
		if !e.counts || e.from.Together(e.to) {
			continue
		}
		stalled++
		if !e.explained {
			e.from.domain.evidence.add(e, e.to.domain, now)
			e.to.domain.evidence.add(e, e.from.domain, now)
		}
	}
	var worst *domain
	for _, m := range d.domains {
		v := &m.evidence
		lossy := v.stalled >= manyEdges && float64(v.stalled) >= lossyShare*float64(stalled)
		if len(v.others) >= 2 && (lossy || m.cut()) && (worst == nil || v.dead > worst.evidence.dead) {
			worst = m
		}
	}
	if worst == nil {
		return false
	}
	if worst.cut() {
		worst.cutAt = now
	}
	for _, h := range worst.holders {
		d.blame(h, now)
	}
	return true
}

func (d *Detector) blameHolder(now clock.Time) bool {
	var worst *Holder
	others := map[*Holder][]*Holder{}
	for e := range d.edges {
		for _, ends := range [][2]*Holder{{e.from, e.to}, {e.to, e.from}} {
			if h := ends[0]; e.certain(now) && !e.explained && !slices.Contains(others[h], ends[1]) {
				if others[h] = append(others[h], ends[1]); len(others[h]) > max(len(others[worst]), h.Report.Working) {
					worst = h
				}
			}
		}
	}
	if len(others[worst]) < 2 {
		return false
	}
	d.blame(worst, now)
	return true
}

func (d *Detector) blame(h *Holder, now clock.Time) {
	h.penalty.impose(Isolated, isolatedReason, isolatedPenalty, now)
	for e := range d.edges {
		e.explained = e.explained || e.from == h || e.to == h
	}
}

// Dead reports whether nothing can be expected to get through between two holders.
func (d *Detector) Dead(a, b *Holder, now clock.Time) bool {
	cut := func(h *Holder) bool { return h.Verdict == Isolated && now-h.domain.cutAt < certainAfter }
	if !a.Together(b) && (cut(a) || cut(b)) {
		return true
	}
	return a.cannotHear(b, now) || b.cannotHear(a, now)
}

func (h *Holder) cannotHear(other *Holder, now clock.Time) bool {
	return slices.ContainsFunc(h.edges, func(e *edge) bool {
		return e.to == other && (e.certain(now) || e.open && e.counts && e.explained)
	})
}
