package audit

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// stallLimit is the longest that a generation may go without progress.
	stallLimit = 30 * time.Second
	// batchStallLimit is that for batch work, which has no waitLimit.
	batchStallLimit = 10 * time.Minute
	// waitLimit is the longest wait for a token after a covered fault.
	waitLimit = 5 * time.Second
)

// horizon is the end of the generation or, if it has none, of what is known about its owner.
func (t *trial) horizon() clock.Time { return min(t.ended, t.owner.end, t.now) }

// checkEnding: a generation ends once, at most 30 s after its last progress.
func (t *trial) checkEnding() {
	switch {
	case t.endings > 1:
		t.fail(NothingHangs, "it ended %d times", t.endings)
	case t.endings == 0 && t.owner.whole:
		t.fail(NothingHangs, "its owner stopped in good order and never ended it")
	}
	end, limit := t.horizon(), stallLimit
	if t.batch {
		limit = batchStallLimit
	}
	if end-t.began <= limit {
		return
	}
	last := t.began
	for _, at := range append(t.progress(), end) {
		at = min(at, end)
		if at-last > limit && at-t.ownerRunsFrom(last, at)-t.options.Tolerance > limit {
			t.fail(NothingHangs, "it went %v with no progress and no ending", at-last)
		}
		last = max(last, at)
	}
}

// progress lists, in order, when a stage or the owner reached a new highest position. What a lost binding
// had only found stored is new to its heir, until the first token. So is the state that a holder has given up.
func (t *trial) progress() []clock.Time {
	var times []clock.Time
	highest, found, redone := map[int]int32{}, map[int]int32{}, map[int]int32{}
	for _, b := range t.reigns {
		high, known := highest[b.stage], b.knownReach()
		for _, e := range b.entries {
			if e.kind == record.Produced && (e.to > high || e.to <= found[b.stage] && e.to > redone[b.stage] && e.at < t.firstToken()) {
				high, times = max(high, e.to), append(times, e.at)
			}
			if e.kind == record.Produced && b.before != nil && e.to <= known {
				redone[b.stage] = max(redone[b.stage], e.to)
			}
		}
		if b.before == nil {
			found[b.stage] = b.reach(record.Reused, never)
		}
		if b.lost < t.firstToken() && high <= t.foundAfter(b.stage) { // so only its own word could show the owner how far it got
			high = max(highest[b.stage], min(high, b.told))
		}
		highest[b.stage] = high
	}
	for _, b := range t.reigns {
		times = b.appendRestored(times)
	}
	for _, e := range t.binding(t.stages, 0).entries {
		if e.kind == record.Accepted {
			times = append(times, e.at)
		}
	}
	slices.Sort(times)
	return times
}

// foundAfter is the most positions that the first binding of any later stage began with.
func (t *trial) foundAfter(stage int) (most int32) {
	for _, b := range t.reigns {
		if b.stage > stage && b.before == nil {
			most = max(most, b.reach(record.Reused, never))
		}
	}
	return most
}

// knownReach is how far a binding got. Of one that was lost in its rebuild, the owner can know only what it was told,
// and must take an heir's further positions for new ones.
func (b *binding) knownReach() int32 {
	reach := b.reach(record.Produced, never)
	if b.lost != never && int(reach) <= b.resume {
		return min(reach, b.told)
	}
	return reach
}

// appendRestored adds when a binding, or its heirs, first rebuilt each position of a state that was given up.
func (b *binding) appendRestored(times []clock.Time) []clock.Time {
	var high int32
	for heir := b; heir != nil && b.restores > 0; heir = heir.after {
		for _, e := range heir.entries {
			if e.kind == record.Produced && e.to > high && int(e.to) <= b.restores {
				times = append(times, e.at)
			}
		}
		high = max(high, heir.knownReach())
	}
	return times
}

// ownerRunsFrom is the earliest time, not before from, since which the owner ran freely until to.
func (t *trial) ownerRunsFrom(from, to clock.Time) clock.Time {
	for i := range t.options.Faults {
		if f := &t.options.Faults[i]; !f.Cut && !f.everywhere() && f.start() < to && f.end() > from && t.hits(f, t.owner) {
			from = min(f.end(), to)
		}
	}
	return from
}

// checkWaits: after a covered fault on a stage in its route, a generation goes on within 5 s.
func (t *trial) checkWaits() {
	if t.batch {
		return
	}
	for i := range t.options.Faults {
		f := &t.options.Faults[i]
		if !f.Covered || f.start() > t.horizon() || t.began > f.start()+waitLimit {
			continue
		}
		for _, b := range t.reigns {
			if b.current <= f.start()+waitLimit && b.replaced() > f.start() && f.end() > b.current && t.hits(f, b.holder) {
				t.checkWait(f, b, max(f.start(), b.current))
			}
		}
	}
}

// checkWait judges the waits that followed the loss of a binding's holder at start.
func (t *trial) checkWait(f *Fault, b *binding, start clock.Time) {
	if at := caughtUp(f, b); t.firstToken() > start && at != never {
		t.judgeWait(start, min(at, t.horizon(), t.firstToken()))
		return
	}
	t.judgeWait(t.longestGap(start))
	recovered := len(t.tokens) > 0 && t.tokens[len(t.tokens)-1].at > max(start, min(b.replaced(), start+waitLimit))
	if t.firstToken() > start && b.after != nil {
		recovered = false // its heir never caught up, so any token was already under way
	}
	if t.ending == record.Failed && !recovered && !t.excused(start, t.ended) {
		t.fail(NextToken, "it failed after the loss of %v, though a healthy peer was left", b)
	}
}

// longestGap is the longest wait for a token that began within 5 s of start.
func (t *trial) longestGap(start clock.Time) (from, to clock.Time) {
	from, to = start, start
	last := start
	reach := func(at clock.Time) {
		if last <= start+waitLimit && at-last > to-from {
			from, to = last, at
		}
		last = max(last, at)
	}
	for _, e := range t.tokens {
		reach(e.at)
	}
	reach(t.horizon())
	return from, to
}

// checkResumedWait: if a stream is cut within 5 s of a covered fault in its route, a resume within 5 s of that goes on as soon.
// The time that its client takes to resume does not count.
func (t *trial) checkResumedWait() {
	if t.batch || t.earlier == 0 || t.requeued {
		return
	}
	for _, r := range t.earlierSelves() {
		struck := func(f Fault) bool {
			inRoute := func(old relic) bool {
				return old.crowned <= f.start() && old.replaced > f.start() && t.hits(&f, old.began.process)
			}
			return f.Covered && f.start() <= t.began && f.start() > min(r.ended, t.began)-waitLimit && slices.ContainsFunc(r.bindings, inRoute)
		}
		if r.streamed && t.began-waitLimit <= r.ended && slices.ContainsFunc(t.options.Faults, struck) {
			t.judgeWait(t.longestGap(t.began))
			return
		}
	}
}

// caughtUp is when a generation that was reading its prompt had made up for the loss of a binding:
// when an heir had rebuilt as far as its resume point or, if none was needed, when the fault ended.
// That point may lie beyond all that the stage ever had, if a later stage has the prompt stored.
func caughtUp(f *Fault, b *binding) clock.Time {
	if b.after == nil && b.lost == never {
		return f.end()
	}
	var had int32
	for old := b; old != nil; old = old.before {
		had = max(had, old.reach(record.Produced, never), old.reach(record.Reused, never))
	}
	for heir := b.after; heir != nil; heir = heir.after {
		goal := min(heir.resume, int(had))
		if goal == 0 && heir.lost == never {
			return heir.current
		}
		for _, e := range heir.entries {
			if e.kind == record.Produced && int(e.to) >= goal {
				return max(e.at, heir.current)
			}
		}
	}
	return never
}

func (t *trial) firstToken() clock.Time {
	if len(t.tokens) == 0 {
		return never
	}
	return t.tokens[0].at
}

func (t *trial) judgeWait(from, to clock.Time) {
	if t.excused(from, to) {
		return
	}
	// A further covered fault on the generation has 5 s of its own.
	for i := range t.options.Faults {
		if f := &t.options.Faults[i]; f.start() > from && f.start() < min(to, from+waitLimit) && t.touches(f) {
			from = f.start()
		}
	}
	t.report.CoveredWaits++
	t.report.WorstWait = max(t.report.WorstWait, to-from)
	if to-from-t.options.Tolerance > waitLimit {
		t.fail(NextToken, "it waited %v from %s, after a fault that left a healthy peer", to-from, t.offset(from))
	}
}

// excused reports whether a fault that the promise does not cover had a part in a wait.
func (t *trial) excused(from, to clock.Time) bool {
	for i := range t.options.Faults {
		f := &t.options.Faults[i]
		if f.Covered || f.Fenced {
			continue
		}
		if f.start() < min(to, from+waitLimit) && f.end() > from-waitLimit && t.touches(f) {
			return true
		}
	}
	return false
}

func (t *trial) touches(f *Fault) bool {
	return t.hits(f, t.owner) || slices.ContainsFunc(t.bindings, func(b *binding) bool { return t.hits(f, b.holder) })
}
