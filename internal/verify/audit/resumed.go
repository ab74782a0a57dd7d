package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file finds the steps that started twice across a resume, and asks why.

// ownerAbsence is the least time for which a holder waits for a silent owner before it frees anything.
const ownerAbsence = 5 * time.Second

// resultsTime is how long a holder must keep results for a resume. The checker has its own copy of
// the promised figure, so that it would notice a change of the product's.
const resultsTime = 37 * time.Second

// remains is what the trial of a resume needs of an earlier generation.
type remains struct {
	id          uint64
	began, last clock.Time
	ended       clock.Time // or else its owner's record did
	streamed    bool       // its client had a token of it
	brought     int
	accepted    int32 // by the owner
	known       int32 // the history that it began with
	// hungUp means that its client left it, though perhaps only as it completed.
	hungUp bool
	// leftResults means that its holders had to keep them: it could be resumed, or its owner never said.
	leftResults bool
	// settled means that it completed, and was its completion's only generation.
	settled bool
	// requeuedFrom is the generation whose preemption it follows, or 0.
	requeuedFrom uint64
	// discarded means that its owner dropped all its state, as one stage had differed from what another had kept.
	discarded bool
	histories int // see [generation.histories]
	batch     bool
	bindings  []relic
}

// linger is how long the remains are kept.
func (r *remains) linger() time.Duration {
	if r.settled {
		return resultsTime
	}
	return longLinger
}

// relic is what remains of a binding.
type relic struct {
	stage    int
	number   uint64
	instance uint64
	// A resume had to take it over from began until freed. One that came as a spare begins only with its first step.
	began, freed moment
	dropped      clock.Time
	// ended is the earliest time from which its holder may have counted resultsTime.
	ended    clock.Time
	workedAt clock.Time // see lastWork
	// It was its stage's current binding from crowned until replaced.
	crowned, replaced clock.Time
	stepped, received int32
	failed            bool
	heir              uint64
	// spoiled is its holder's word for a failure, which an owner that has gone or ended the generation cannot record.
	spoiled bool
	// forsaken is the end of its results, if its holder ended it only for want of news from its owner.
	forsaken int32
	// lostForNothing means that its owner took it for lost, with no fault to explain that. No heir had to rebuild its results from unread on.
	lostForNothing bool
	unread         int32
	// An heir's rebuild is over once what it has produced reaches its resume point.
	resume, produced int32
	// handedOver means that its reader has had all its results.
	handedOver bool
	// reigned means that it was its stage's current binding at the end.
	reigned bool
	// had is how many positions it had computed or been given.
	had int32
	// evicted means that it was the last current binding of batch work, and its holder gave it up though nothing had failed.
	evicted bool
}

// forsaken is as in relic. A holder that has a reason of its own gives a binding up at once, and a call that fails produces nothing.
func (g *generation) forsaken(b *binding) int32 {
	if b.current == never || b.after != nil || b.lost != never || b.heir != 0 || len(b.entries) == 0 ||
		b.dropped >= g.ended || b.dropped-b.entries[len(b.entries)-1].at < ownerAbsence {
		return 0
	}
	return min(b.stepped(), b.reach(record.Produced, never))
}

func (c *Checker) remainsOf(g *generation) *remains {
	r := &remains{id: g.id, began: g.began, last: g.last, brought: g.brought, hungUp: g.ended != never && (g.ending == record.Cancelled || g.ending == record.Completed)}
	r.batch, r.leftResults = g.batch, g.leftResults || g.ended == never
	r.settled = g.ended != never && g.ending == record.Completed && len(c.completions[g.completion]) < 2
	r.histories, r.known = g.histories(), int32(g.prompt)
	r.ended, r.streamed = g.ended, len(g.tokens) > 0
	if g.owner != nil {
		r.ended = min(r.ended, g.owner.end)
	}
	r.discarded = r.hungUp && !g.leftResults && slices.ContainsFunc(g.bindings, func(b *binding) bool { return b.cause == record.CallFailed && b.lost == g.ended })
	if g.requeued {
		r.requeuedFrom = g.earlier
	}
	if i := slices.IndexFunc(g.bindings, (*binding).isOwner); i >= 0 {
		r.accepted = g.bindings[i].delivered()
	}
	for _, b := range g.bindings {
		if b.isOwner() {
			continue
		}
		began := b.hadSteps
		if b.current != never && b.before == nil {
			began = b.wasBound
		}
		var unread int32
		if b.after != nil {
			unread = int32(b.after.resume)
		}
		undelivered := max(unread, r.accepted)
		r.bindings = append(r.bindings, relic{
			lostForNothing: c.lostForNothing(g, b, undelivered), unread: unread,
			ended: min(r.ended, b.dropped, b.replaced(), b.lastWork()), workedAt: b.lastWork(), crowned: b.current, replaced: b.replaced(),
			stage: b.stage, number: b.number, instance: b.instance, reigned: b.current != never && b.after == nil && b.lost == never,
			began: began, freed: b.wasFreed, stepped: b.stepped(), failed: c.failed(g, b, undelivered), heir: b.heir, spoiled: b.spoiled,
			dropped: b.dropped, forsaken: g.forsaken(b), resume: int32(b.resume), produced: b.reach(record.Produced, never), handedOver: b.after != nil && b.lost == never,
			received: b.reach(record.Accepted, never), evicted: g.batch && b.cause == record.GivenUp && b.reignsLast(),
			had: max(b.reach(record.Produced, never), b.reach(record.Copied, never), b.reach(record.Reused, never)),
		})
	}
	return r
}

// lastWork is the time of the binding's last event. An owner that fell silent did so no earlier, but for a permit.
func (b *binding) lastWork() clock.Time {
	if len(b.entries) == 0 {
		return never
	}
	return b.entries[len(b.entries)-1].at
}

func (b *binding) reignsLast() bool { return b.current != never && b.after == nil }

// free takes a Freed that comes after its generation was judged, and reports whether it knows the binding.
func (r *remains) free(e *record.Event, now moment) bool {
	i := slices.IndexFunc(r.bindings, func(old relic) bool { return old.stage == e.Stage && old.number == e.Binding })
	if i >= 0 {
		old := &r.bindings[i]
		old.freed, old.heir, old.spoiled = now, e.Source, e.Count == 1
	}
	return i >= 0
}

// earlierSelves returns the generations of the same completion that began before this one, for a client that had no more tokens.
func (t *trial) earlierSelves() (selves []*remains) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(append([]uint64{t.earlier}, t.completions[t.completion]...)))) {
		r := t.remains[id]
		if g := t.generations[id]; g != nil && r == nil { // or else it has only stragglers
			r = t.remainsOf(g)
		}
		if r != nil && r.brought <= t.brought && (id == t.earlier || r.began < t.began) {
			selves = append(selves, r)
		}
	}
	return selves
}

// madeBefore is the last place in the history for which another generation of the completion had a token. If the record
// may lack one of those, it is the most that there can be.
func (t *trial) madeBefore() (place int32) {
	for _, id := range append([]uint64{t.earlier}, t.completions[t.completion]...) {
		r := t.remains[id]
		if g := t.generations[id]; g != nil && g.owner != nil && r == nil {
			r = t.remainsOf(g)
		}
		switch {
		case id == t.id || id == 0:
		case r != nil:
			place = max(place, r.accepted, r.known-1)
		case !t.options.AllFaults:
			return math.MaxInt32
		}
	}
	return place
}

// relaunched reports whether the generation goes on with a stream that its own owner had been giving tokens to.
func (g *generation) relaunched() bool { return g.brought < g.prompt && !g.transcribed }

// legacy is what an earlier generation had done at one stage, when a binding of its resume came there.
type legacy struct {
	// The ends of all its steps, and of those on bindings that did not fail. Of those, the same holder
	// still had the ones below kept, and some holder that could be reached the ones below keptElsewhere.
	stepped, sound, kept, keptElsewhere int32
	// forsaken is as in relic, of the holders that could be reached.
	forsaken int32
	// letGo is the end of those that a sound holder had freed, and given to no other resume. It had
	// to keep the ones below owed.
	letGo, owed int32
}

// searched is when the search for a binding's stage was over. That goes on after the Bind, until the first stage gets
// its first input. A later stage's own may come long after.
func (t *trial) searched(b *binding) clock.Time {
	end := b.fed()
	for _, other := range t.reigns {
		if other.stage == 0 && other.before == nil { // an heir may be fed meanwhile, for its rebuild
			end = min(end, other.fed())
		}
	}
	if end == never {
		return b.wasBound.at
	}
	return max(end, b.wasBound.at)
}

// fed is when a binding had its first input, or never.
func (b *binding) fed() clock.Time {
	if first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == record.Accepted }); first >= 0 {
		return b.entries[first].at
	}
	return never
}

func (t *trial) legacyOf(r *remains, b *binding) (l legacy) {
	for _, old := range r.bindings {
		if old.stage != b.stage {
			continue
		}
		l.stepped = max(l.stepped, old.stepped)
		old.failed = old.failed || old.spoiled && old.freed.at <= t.searched(b)+t.slack(old.freed.process, b.holder)
		if !old.failed {
			l.sound = max(l.sound, old.stepped)
		}
		if !old.failed && old.heir == 0 && old.freed.came() {
			l.letGo = max(l.letGo, old.stepped)
		}
		if !old.failed && old.heir == 0 && t.freedEarly(r, &old, b) {
			l.owed = max(l.owed, min(old.stepped, old.produced))
		}
		if old.forsaken > 0 && !t.missed(old.began.process, old.freed.at, b.wasBound.at) {
			l.forsaken = max(l.forsaken, old.forsaken)
		}
		switch gone := old.freed.precedes(b.wasBound) && old.heir != b.number; {
		case gone || !old.began.precedes(b.wasBound):
		case t.requeued && old.failed && old.dropped > b.wasBound.at: // its holder never heard that it was lost, and no heir could have had it
		case old.began.process == b.holder && r.id == t.earlier:
			l.kept = max(l.kept, old.stepped)
		case old.handedOver && t.relaunched(): // its owner goes to the heir, whose work is a rebuild
		case !old.failed && !t.mayPassOver(&old, b.wasBound.at, t.searched(b)):
			l.keptElsewhere = max(l.keptElsewhere, old.stepped)
		}
	}
	return l
}

// freedEarly reports whether a resume's binding came in time for an earlier one that had been freed.
func (t *trial) freedEarly(r *remains, old *relic, b *binding) bool {
	if !r.leftResults || !old.began.came() {
		return false
	}
	searched, holder := t.searched(b), old.began.process
	inTime := searched+t.options.Tolerance-clock.Shorten(resultsTime) < old.ended
	if holder.Drained && holder.stopped() <= searched {
		return inTime && !t.missed(holder, old.ended, holder.stopped()) && !t.mayLackKeeper(old, b.wasBound.at, searched)
	}
	return inTime && old.freed.precedes(b.wasBound) && !t.mayPassOver(old, old.freed.at, searched)
}

// checkRest: a stream that is cut or preempted leaves only a transcript if every step that it began has passed all stages.
// Otherwise a result is thrown away, whether or not a resume comes for it.
func (t *trial) checkRest() {
	if !t.atRest || t.ending != record.Cancelled {
		return
	}
	passed := max(t.binding(t.stages, 0).delivered(), t.restedAt-1)
	if t.earlier != 0 {
		passed = max(passed, t.madeBefore())
	}
	for _, b := range t.reigns {
		if stepped := b.logged(); b.reignsLast() && b.lost == never && stepped > passed {
			t.fail(StepOnce, "%v had stepped up to position %d when its results were dropped, and only %d had passed every stage", b, stepped, passed)
		}
	}
}

// checkResume: a generation that follows another, with a cursor or without, repeats no step of its completion that its client has
// had no token of, if the result was still there to take over, or if the owner itself had dropped it.
func (t *trial) checkResume() {
	if t.earlier == 0 && (len(t.completions[t.completion]) < 2 || !t.applies(FreshStarts)) {
		return
	}
	selves := t.earlierSelves()
	for _, b := range t.reigns {
		t.checkResumed(b, selves)
	}
}

// pastRebuild moves a position on to the resume point of the heir that a binding has taken over, perhaps by way
// of other resumes, if that heir still lacked it. The rest of its rebuild had to be computed again anyway.
func pastRebuild(from int32, b *binding, selves []*remains) int32 {
	number, end := b.number, from
	for _, earlier := range slices.Backward(slices.SortedFunc(slices.Values(selves), func(x, y *remains) int { return cmp.Compare(x.began, y.began) })) {
		if i := slices.IndexFunc(earlier.bindings, func(old relic) bool { return old.heir == number && old.stage == b.stage }); i >= 0 {
			old := earlier.bindings[i]
			if old.produced > from {
				return from
			}
			number, end = old.number, max(end, old.resume)
		}
	}
	return end
}

// dueRebuild is the resume point of an heir that had yet to rebuild some position when its generation ended, in an earlier
// generation or since, or 0. The positions from that one up to there had to be computed again anyway.
// So had those that batch work had delivered before its state was taken.
func dueRebuild(stage int, from int32, earlier *remains, selves []*remains) (end int32) {
	for _, r := range selves {
		if r.batch && r.requeuedFrom == earlier.id {
			end = max(end, earlier.accepted)
		}
		for _, old := range r.bindings {
			stateless := old.reigned && old.had <= from || old.evicted
			if r.began >= earlier.began && old.stage == stage && stateless {
				end = max(end, old.resume)
			}
		}
	}
	return end
}

// checkLosses asks for the cause of each loss whose results a resume's binding has computed again, as checkRedone does for an heir.
func (t *trial) checkLosses(b *binding, earlier *remains, from, end int32) {
	for _, old := range earlier.bindings {
		if old.stage != b.stage || !old.lostForNothing {
			continue
		}
		if again := max(from, old.unread); again < min(old.stepped, end) {
			t.fail(StepOnce, "%v stepped position %d again, whose result generation %x had lost with no fault", b, again, earlier.id)
		}
	}
}

func (t *trial) checkResumed(b *binding, selves []*remains) {
	first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == record.Stepped })
	if first < 0 {
		return
	}
	var accepted, redone, abandoned int32
	for _, earlier := range selves {
		accepted = max(accepted, earlier.accepted)
	}
	// The positions before a known token are rebuilds, if an earlier owner has indeed had their results.
	from := max(b.entries[first].from, min(max(int32(t.prompt), t.followed)-1, accepted))
	// An heir answers for the results on its own holder, and for those that the stage's first binding passed over.
	seeker, afterLoss := b, false
	for old := b.before; old != nil; old = old.before {
		if old.wasBound.came() { // a holder that declines the resume excuses nothing
			seeker = old
		}
		afterLoss = afterLoss || t.failed(t.generation, old, int32(old.after.resume))
		from = pastRebuild(max(from, old.stepped()), old, selves) // checkRedone has the steps below
	}
	from, end := pastRebuild(from, b, selves), b.reach(record.Stepped, never)
	for _, earlier := range selves {
		left := t.legacyOf(earlier, seeker)
		if min(left.stepped, end) <= from {
			continue
		}
		counted := max(from, dueRebuild(b.stage, from, earlier, selves))
		redone = max(redone, min(left.stepped, end)-counted)
		if earlier.hungUp && !t.endedByOwner(earlier, selves) {
			abandoned = max(abandoned, min(left.letGo, end)-counted)
		}
		t.checkLosses(b, earlier, counted, end)
		switch {
		case slices.ContainsFunc(selves, func(r *remains) bool { return r.discarded && r.began >= earlier.began }): // any of it may be wrong
		case t.legacyOf(earlier, b).kept > from:
			t.fail(StepOnce, "%v stepped position %d again, though its holder had the result from before the resume", b, from)
		case afterLoss: // it may have had nowhere else to go
		case left.kept > from:
			t.fail(StepOnce, "%v stepped position %d again, though its holder had the result from before the resume", b, from)
		case t.requeued && earlier.id == t.earlier && left.sound > from:
			t.fail(StepOnce, "%v stepped position %d again, which was under way when it was preempted", b, from)
		case t.relaunched() && earlier.id == t.earlier && left.forsaken > from:
			t.fail(StepOnce, "%v stepped position %d again, whose result a healthy holder had freed while the owner was away", b, from)
		case left.owed > from:
			t.fail(StepOnce, "%v stepped position %d again, whose result a healthy holder had freed within %v of its stream's end", b, from, resultsTime)
		case left.keptElsewhere > from:
			t.fail(StepOnce, "%v stepped position %d again, though a healthy holder had the result from generation %x", b, from, earlier.id)
		}
	}
	t.report.RedoneSteps += int(redone)
	t.report.AbandonedSteps += int(abandoned)
}

// endedByOwner reports whether an earlier generation was preempted, or ended to be launched again.
// The record also calls those cancelled.
func (t *trial) endedByOwner(earlier *remains, selves []*remains) bool {
	return (t.requeued || t.relaunched()) && t.earlier == earlier.id || slices.ContainsFunc(selves, func(r *remains) bool { return r.requeuedFrom == earlier.id })
}
