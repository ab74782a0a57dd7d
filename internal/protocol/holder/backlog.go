package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file weighs the work that waits, from which gateways predict a new request's first token.

const (
	// The standing wait changes by at most one part in standingInertia of the time that passes.
	standingInertia = 3
	// untoldBacklog is how far the backlog may grow before all owners are told. Each knows only what it
	// has added itself, so in a burst each would fill the whole queue.
	untoldBacklog = 500 * time.Millisecond
)

// backlog is the work that waits, and the work that a crash would lose. See wire.Report.
type backlog struct {
	total, standing, exposed   time.Duration
	waits                      [wire.PromptSizes]time.Duration
	weighedAt, overloadedUntil clock.Time

	// prompts and positions are those that waited at weighedAt, and those that have come since.
	prompts, positions int
	told               time.Duration // the least total since all owners were last told
	dues               []due
}

type due struct {
	at   clock.Time
	work time.Duration
}

// notePrompt counts a new binding, if it has a prompt.
func (h *Holder) notePrompt(b *binding, now clock.Time) {
	if !b.isPrompt() {
		return
	}
	h.backlog.prompts++
	h.backlog.positions += max(b.target-max(b.log.Len(), b.loadTo), 0)
	h.tellOfBurst(now)
}

// tellOfBurst has every owner told at once if more prompts, or a slower pace, have added much to the backlog.
func (h *Holder) tellOfBurst(now clock.Time) {
	l := &h.backlog
	// In a longer backlog, mere noise in the pace would look like one burst after another.
	total := min(time.Duration(l.positions)*h.sizes.pace, wire.MaxWait+2*untoldBacklog)
	if total <= l.told+untoldBacklog {
		return
	}
	l.told, h.reports.weighedAt = total, 0
	for _, o := range h.owners {
		h.reportBy(o, now)
	}
}

// weigh brings h.backlog up to date.
func (h *Holder) weigh(now clock.Time) {
	l := &h.backlog
	l.dues, l.prompts, l.positions = l.dues[:0], 0, 0
	var bySize [wire.PromptSizes]time.Duration
	exposed := 0
	for _, b := range h.bindings {
		if b.owner == nil {
			continue
		}
		if waiting := b.target - max(b.log.Len(), b.loadTo); waiting > 0 {
			work := time.Duration(waiting) * h.sizes.pace
			l.dues, l.positions = append(l.dues, due{h.dueAt(b), work}), l.positions+waiting
			if b.isPrompt() {
				l.prompts++
				bySize[wire.PromptSize(h.ownTime(b))] += work
			} else {
				bySize[0] += work // every prompt waits for a rebuild
			}
		}
		if b.role == wire.Current {
			exposed += max(b.log.Len()-b.copied, 0)
		}
	}
	l.total, l.exposed = time.Duration(l.positions)*h.sizes.pace, time.Duration(exposed)*h.sizes.bulk
	l.told = min(l.told, l.total)
	l.updateWaits(bySize, now)
}

// updateWaits works out the wait for each size of prompt, as promptLine would serve it.
func (l *backlog) updateWaits(bySize [wire.PromptSizes]time.Duration, now clock.Time) {
	var noLonger time.Duration
	for size, work := range bySize {
		noLonger += work
		l.waits[size] = min(l.total, shortestShare*noLonger)
	}
	l.waits[0] = min(l.waits[0], l.lateness(now))
	var goal time.Duration
	if now < l.overloadedUntil {
		goal = l.waits[0]
	}
	step := (now - l.weighedAt) / standingInertia
	l.standing, l.weighedAt = min(max(goal, l.standing-step), l.standing+step), now
}

// noteRefusals takes an owner's word that there is an overload. Only the fullest stage of a route would see it.
func (l *backlog) noteRefusals(refusing bool, now clock.Time) {
	if refusing {
		l.overloadedUntil = now + time.Second
	}
}

// pressure is 0 while short prompts need not wait, and 1 in an overload.
func (l *backlog) pressure() float64 {
	if l.weighedAt < l.overloadedUntil {
		return 1
	}
	return min(float64(l.waits[0])/float64(wire.MaxWait), 1)
}

// lateness is the work that a short prompt cannot pass without making another late.
func (l *backlog) lateness(now clock.Time) (late time.Duration) {
	slices.SortFunc(l.dues, func(a, b due) int { return cmp.Compare(a.at, b.at) })
	var work time.Duration
	for _, d := range l.dues {
		work += d.work
		late = max(late, work-max(d.at-now, 0))
	}
	return late
}
