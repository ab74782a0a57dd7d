package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file judges dead links between holders that both still answer the gateway. Whatever is an end
// of the most dead links is blamed, its links are set aside, and the rest are judged again.

const (
	// A link is dead for certain after certainAfter. Before then it may only have lost packets.
	certainAfter = 700 * time.Millisecond
	// Links between starved processes stall without being dead, and moving work would starve them
	// further. Such a link gets a grace, in proportion to their wait for a core.
	gracePerDelay = 200
	maxGrace      = 3 * time.Second
	// For overloadTime after the loss of several machines, every link gets overloadGrace. The
	// survivors are then short of CPU, and one that is busy with rebuilds cannot measure its wait.
	overloadTime  = 20 * time.Second
	overloadGrace = 5 * time.Second
	// edgeMemory is how long a link that works again still counts, so that lasting loss adds up.
	edgeMemory = time.Second
	// A machine is blamed early if it is an end of manyEdges, and of far more than its share of all.
	manyEdges       = 8
	isolatedPenalty = 2 * time.Second
	isolatedReason  = "its peers cannot reach it"
)

type edge struct {
	from, to      *Holder
	since, seenAt clock.Time
	grace         time.Duration
	open          bool // from still reports it
	counts        bool // both ends answer
	explained     bool
}

// isolation is the blame on a machine.
type isolation struct {
	edges, dead int
	others      []*domain
	cutAt       clock.Time // when nothing last got through to it
}

func (e *edge) certain(now clock.Time) bool {
	return e.counts && e.open && now-e.since >= e.grace+certainAfter
}

// delay is how long a holder waits for a core, by its own account or by the gateway's round trips.
func (h *Holder) delay() time.Duration {
	if h.Link.Running() == 0 {
		return h.Report.Delay
	}
	return max(h.Report.Delay, h.Link.Session().Queueing()/4)
}

func (d *Detector) noteEdges(h *Holder, now clock.Time) {
	for _, e := range h.edges {
		e.open = e.open && slices.Contains(h.Report.Unheard, e.to.Instance)
	}
	for _, instance := range h.Report.Unheard {
		to := d.byInstance[instance]
		if to != nil && to != h && !slices.ContainsFunc(h.edges, func(e *edge) bool { return e.open && e.to == to }) {
			e := &edge{from: h, to: to, since: now, seenAt: now, open: true}
			d.edges, h.edges = append(d.edges, e), append(h.edges, e)
			d.DeadLinks++
			d.pollAll([]*Holder{to}, now) // it is more likely dead than cut off
		}
	}
}

// noteLosses sees whether several machines, with an eighth of all holders, are out of reach.
func (d *Detector) noteLosses(now clock.Time) {
	machines, holders := 0, 0
	for _, m := range d.domains {
		if !slices.ContainsFunc(m.holders, func(h *Holder) bool { return !h.suspect && !h.down || h.Leaving || h.HeardAt == 0 }) {
			machines, holders = machines+1, holders+len(m.holders)
		}
	}
	if d.machines && machines > 1 && 8*holders >= len(d.holders) {
		d.overloadedUntil = now + overloadTime
	}
}

func (d *Detector) judgeEdges(now clock.Time) {
	d.noteLosses(now)
	if len(d.edges) == 0 {
		return
	}
	usualDelay, _ := d.quantile(d.holders, 0.5, func(h *Holder) (time.Duration, bool) { return h.Report.Delay, h.Link.Running() > 0 })
	d.edges = slices.DeleteFunc(d.edges, func(e *edge) bool {
		delay := max(e.from.delay(), e.to.delay(), 2*usualDelay)
		e.grace = max(e.grace, min(gracePerDelay*(delay-slowMargin), maxGrace))
		if now < d.overloadedUntil {
			e.grace = overloadGrace
		}
		// An end that has been silent explains the link, also for a moment after it is back.
		if e.explained = false; e.from.suspect || e.to.suspect || e.from.down || e.to.down {
			e.since, e.seenAt = now+certainAfter, 0
		} else if e.open && now >= e.since+e.grace {
			e.seenAt = now
		}
		if e.counts = now >= e.since && e.to.HeardAt >= e.since && e.seenAt > 0; !e.counts && e.open && now >= e.since {
			d.pollAll([]*Holder{e.to, e.from}, now)
		}
		over := !e.open && now-e.seenAt > edgeMemory || e.from.Delisted || e.to.Delisted
		if over {
			e.from.edges = slices.DeleteFunc(e.from.edges, func(other *edge) bool { return other == e })
		}
		return over
	})
	for blamed := true; blamed; {
		blamed = d.machines && d.blameMachine(now) || d.blameHolder(now)
	}
}

func (d *Detector) blameMachine(now clock.Time) bool {
	for _, m := range d.domains {
		m.isolation = isolation{cutAt: m.isolation.cutAt, others: m.isolation.others[:0]}
	}
	total, certain := 0, map[*domain]int{}
	for _, e := range d.edges {
		if !e.counts || e.explained || e.from.Together(e.to) {
			continue
		}
		total++
		for _, ends := range [][2]*domain{{e.from.domain, e.to.domain}, {e.to.domain, e.from.domain}} {
			blame := &ends[0].isolation
			if blame.edges++; e.open {
				blame.dead++
			}
			if e.certain(now) {
				certain[ends[0]]++
			}
			if !slices.Contains(blame.others, ends[1]) {
				blame.others = append(blame.others, ends[1])
			}
		}
	}
	worst := slices.MaxFunc(d.domains, func(a, b *domain) int { return a.isolation.edges - b.isolation.edges })
	blame := &worst.isolation
	fairShare := 2 / float64(len(d.domains))
	early := blame.edges >= manyEdges && float64(blame.edges) >= min(3*fairShare, 0.8)*float64(total)
	if len(blame.others) < 2 || !early && certain[worst] < 2 {
		return false
	}
	if blame.dead >= manyEdges || certain[worst] >= 2 {
		blame.cutAt = now
	}
	for _, h := range worst.holders {
		d.blame(h, now)
	}
	return true
}

func (d *Detector) blameHolder(now clock.Time) bool {
	var worst *Holder
	others := map[*Holder][]*Holder{}
	for _, e := range d.edges {
		for _, ends := range [][2]*Holder{{e.from, e.to}, {e.to, e.from}} {
			if h := ends[0]; e.certain(now) && !e.explained && !slices.Contains(others[h], ends[1]) {
				if others[h] = append(others[h], ends[1]); len(others[h]) > len(others[worst]) {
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
	for _, e := range d.edges {
		e.explained = e.explained || e.from == h || e.to == h
	}
}

// Dead reports whether nothing can be expected to get through between two holders.
func (d *Detector) Dead(a, b *Holder, now clock.Time) bool {
	if len(d.edges) == 0 {
		return false
	}
	cut := func(h *Holder) bool { return h.Verdict == Isolated && now-h.domain.isolation.cutAt < certainAfter }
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
