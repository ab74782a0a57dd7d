package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file weighs the work that waits, from which gateways predict a new request's first token.

const (
	// standingInertia slows wire.Report.Standing: it takes this many seconds to change by one second.
	standingInertia = 3
	// untoldBacklog is how far the backlog may grow before all owners are told. Each knows only what it
	// has added itself, so in a burst each would fill the whole queue.
	untoldBacklog = 500 * time.Millisecond
	// costMemory is how long a rise in the cost of calls takes to count in full against new requests.
	costMemory = 3 * time.Second
)

// backlog is the work that waits, and the work that a crash would lose. See wire.Report.
type backlog struct {
	rebuilds, batch            time.Duration
	total, standing, exposed   time.Duration
	waits                      [wire.PromptSizes]time.Duration
	weighedAt, overloadedUntil clock.Time
	// steadyBulk follows the cost of a position down at once, and up slowly. A few calls that wait for
	// a core raise that cost tenfold for a moment, which says nothing of the seconds to come.
	steadyBulk time.Duration

	// prompts and positions are those that waited at weighedAt, and those that have come since.
	prompts, positions int
	told               time.Duration // the least total since all owners were last told
	dues               []due
}

type due struct {
	at   clock.Time
	work time.Duration
}

// Bound counts a new binding, if it has a prompt.
func (s *scheduler) Bound(b *holder.Binding, now clock.Time) {
	if v := b.View(); isPrompt(&v) && b.Tier() > wire.Batch {
		s.backlog.prompts++
		s.backlog.positions += max(v.Target-max(v.Length, v.LoadTo), 0)
		s.tellOfBurst(now)
	}
}

func (s *scheduler) Report(fresh bool, now clock.Time) wire.Report {
	l, run := &s.backlog, &s.run
	if fresh {
		s.weigh(max(now, l.weighedAt))
	}
	return wire.Report{
		Costs: wire.Costs{
			Call: run.call(), Position: run.position(), Bulk: s.sizes.bulk, Pace: s.sizes.pace, Export: s.export.call(),
			Transfer: max(s.export.position(), s.load.position()),
			Leisure:  s.leisure.perPosition(), Use: wire.Share(s.useAt(now)),
			RecentTime: time.Duration(run.recent.time), RecentPositions: int(math.Ceil(run.recent.positions)),
			LatestTime: time.Duration(run.latest().time), LatestPositions: int(run.latest().positions),
		},
		Rebuilds: l.rebuilds, GrantWait: s.grantWait(now), Batch: wire.BatchLoad{Backlog: l.batch},
		Backlog: l.total, Waits: l.steadyWaits(s.sizes.bulk), Standing: l.standing, Exposed: l.exposed, Lag: s.lag.Delay(now),
	}
}

// steadyWaits is the waits at steadyBulk, given the cost that they were worked out with.
func (l *backlog) steadyWaits(bulk time.Duration) (waits [wire.PromptSizes]time.Duration) {
	share := min(float64(l.steadyBulk+1)/float64(bulk+1), 1)
	for size, wait := range l.waits {
		waits[size] = time.Duration(float64(wait) * share)
	}
	return waits
}

// tellOfBurst has every owner told at once if more prompts, or a slower pace, have added much to the backlog.
func (s *scheduler) tellOfBurst(now clock.Time) {
	l := &s.backlog
	// The cap keeps noise in the pace of a long backlog from looking like one burst after another.
	total := min(time.Duration(l.positions)*s.sizes.pace, wire.MaxWait+2*untoldBacklog)
	if total > l.told+untoldBacklog {
		l.told = total
		s.holder.ReportSoon(now)
	}
}

// weigh brings s.backlog up to date.
func (s *scheduler) weigh(now clock.Time) {
	l := &s.backlog
	l.dues, l.prompts, l.positions, l.rebuilds, l.batch = l.dues[:0], 0, 0, 0, 0
	var bySize [wire.PromptSizes]time.Duration
	var repairs time.Duration
	exposed := s.holder.EachBehind(func(b *holder.Binding) {
		v := b.View()
		if b.Tier() == wire.Batch {
			l.batch += time.Duration(max(v.Target-max(v.Length, v.LoadTo), 0)) * s.sizes.pace
			return
		}
		if v.Role == wire.Current && v.Resume > v.Length { // an heir that is still importing
			l.rebuilds += time.Duration(max(v.LoadTo-v.Length, 0)) * s.load.position()
		}
		waiting := v.Target - max(v.Length, v.LoadTo)
		if waiting <= 0 {
			return
		}
		work := time.Duration(waiting) * s.sizes.pace
		l.dues, l.positions = append(l.dues, due{s.dueAt(&v), work}), l.positions+waiting
		if isPrompt(&v) {
			l.prompts++
			bySize[wire.PromptSize(s.ownTime(&v))] += work
		} else if v.Cursor > v.Length { // or else it waits for an earlier stage, and holds nothing up here
			repairs += work
			l.rebuilds += time.Duration(waiting) * s.sizes.bulk
		}
	})
	rise := float64(s.sizes.bulk) * float64(now-l.weighedAt) / float64(costMemory)
	l.steadyBulk = min(s.sizes.bulk, cmp.Or(l.steadyBulk, s.sizes.bulk)+time.Duration(rise))
	l.total, l.exposed = time.Duration(l.positions)*s.sizes.pace, time.Duration(exposed)*l.steadyBulk
	l.told = min(l.told, l.total)
	l.updateWaits(bySize, repairs, now)
}

// updateWaits works out the wait for each size of prompt, as promptLine would serve it after the repairs.
func (l *backlog) updateWaits(bySize [wire.PromptSizes]time.Duration, repairs time.Duration, now clock.Time) {
	var noLonger time.Duration
	for size, work := range bySize {
		noLonger += work
		l.waits[size] = min(l.total, repairs+shortestShare*noLonger)
	}
	l.waits[0] = min(l.waits[0], l.lateness(now))
	var goal time.Duration
	if now < l.overloadedUntil {
		goal = l.waits[0]
	}
	step := (now - l.weighedAt) / standingInertia
	l.standing, l.weighedAt = min(max(goal, l.standing-step), l.standing+step), now
}

// Overloaded is a gateway's news of an overload. It tells every stage, because only the busiest could measure it.
func (s *scheduler) Overloaded(now clock.Time) { s.backlog.overloadedUntil = now + time.Second }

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
