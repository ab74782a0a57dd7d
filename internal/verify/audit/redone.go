package audit

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds the steps that started twice, within a generation and across a resume, and asks why.

// failed reports whether a binding was lost in a way that lets its steps start again.
func (g *generation) failed(b *binding) bool {
	if b.lost == never || b.cause == GivenUp {
		return false
	}
	// A resume may have to start a later stage afresh, and so may the heir of one.
	isLaterHeir := func(other *binding) bool {
		return other.stage > b.stage && other.placed < b.lost && (other.before != nil || other.current == never)
	}
	return b.cause != LogGone || g.earlier != 0 || slices.ContainsFunc(g.bindings, isLaterHeir)
}

// stepped is the end of the steps whose results the binding has, or is computing. It may have inherited some.
func (b *binding) stepped() int32 {
	end := b.reach(Stepped, never)
	for _, e := range b.entries {
		if e.kind != Reused {
			continue
		}
		if inherited := min(int32(e.value), b.reach(Produced, never)); inherited > e.to {
			end = max(end, inherited)
		}
	}
	return end
}

// checkRedone: a step starts again only after a failure, and only if no surviving consumer has its
// result. Any later stage counts as a consumer, since it could not have the position otherwise.
func (t *trial) checkRedone(b *binding) {
	first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == Stepped })
	if first < 0 || b.before == nil {
		return
	}
	e, last := b.entries[first], b.reach(Stepped, never)
	failed, redone := false, e.from
	for old := b.before; old != nil; old = old.before {
		failed = failed || t.failed(old)
		reach := old.stepped()
		if reach > e.from && !failed {
			t.fail(StepOnce, "%v stepped position %d again, though %v had stepped it and did not fail", b, e.from, old)
		}
		redone = max(redone, min(reach, last))
	}
	t.report.RedoneSteps += int(redone - e.from)
	if !t.ownerKnown(b.holder, e.at) {
		return
	}
	for _, reader := range t.bindings {
		if reader.stage > b.stage && reader.survives(e.at+t.options.Tolerance) &&
			reader.reach(Accepted, e.at-t.slack(b.holder, reader.holder)) > e.from && !t.cameFromReuse(reader, b.stage, e.from) {
			t.fail(StepOnce, "%v stepped position %d again, though %v had its result", b, e.from, reader)
		}
	}
}

// cameFromReuse follows a position back from a reader towards a stage. It reports whether a binding
// on the way had it from an earlier generation, so that it owes nothing to that stage's step.
func (t *trial) cameFromReuse(reader *binding, stage int, position int32) bool {
	i := slices.IndexFunc(reader.entries, func(e entry) bool { return (e.kind == Accepted || e.kind == Copied) && e.to > position })
	if i < 0 {
		return false
	}
	e := reader.entries[i]
	source, position := t.origins[e.origin].source, max(position, e.from)
	return source != nil && source.stage > stage && (source.reach(Reused, never) > position || t.cameFromReuse(source, stage, position))
}

// remains is what the trial of a resume needs of the earlier generation.
type remains struct {
	last     clock.Time
	prompt   int
	accepted int32 // by the owner
	// hungUp means that it ended without being handed off, so its client left it. failed means that one of its bindings did.
	hungUp, failed bool
	bindings       []relic // in the order in which they were placed
}

// relic is what remains of a binding.
type relic struct {
	stage  int
	holder *Process
	// It held state from began until freed.
	began, freed clock.Time
	stepped      int32
	takenOver    bool
	heir         uint64
}

func (g *generation) remains() *remains {
	r := &remains{last: g.last, prompt: g.prompt, hungUp: g.ended != never && g.ending != HandedOff}
	byPlacement := func(a, b *binding) int {
		return cmp.Or(cmp.Compare(a.placed, b.placed), cmp.Compare(a.number, b.number))
	}
	for _, b := range slices.SortedFunc(slices.Values(g.bindings), byPlacement) {
		if b.isOwner() {
			r.accepted = b.reach(Accepted, never)
			continue
		}
		r.failed = r.failed || g.failed(b)
		began := never
		if len(b.entries) > 0 {
			began = b.entries[0].at
		}
		r.bindings = append(r.bindings, relic{b.stage, b.holder, began, b.freed, b.stepped(), b.takenOver, b.heir})
	}
	return r
}

// leftTo returns the end of the earlier steps of a binding's stage, and of those that its holder still had when
// it began. taken means that another resume had been there first.
func (r *remains) leftTo(b *binding) (stepped, kept int32, taken bool) {
	for _, old := range r.bindings {
		if old.stage != b.stage {
			continue
		}
		stepped = max(stepped, old.stepped)
		// One turn of a holder has one time, and may end a binding, or give it away, just before the resume comes.
		gone := old.freed < b.entries[0].at || old.freed == b.entries[0].at && old.heir != b.number
		taken = taken || gone && old.takenOver
		switch {
		case old.holder != b.holder:
		case gone || old.began >= b.placed:
			kept = 0
		default:
			kept = old.stepped
		}
	}
	return stepped, kept, taken
}

// checkResume: a generation that goes on from another repeats none of its steps that no token had come of,
// if their results were still there to take over, or if the owner itself had dropped them.
func (t *trial) checkResume() {
	earlier := t.Checker.remains[t.earlier]
	if g := t.generations[t.earlier]; g != nil {
		earlier = g.remains()
	}
	if earlier == nil || earlier.prompt > t.prompt {
		return
	}
	for _, b := range t.reigns {
		first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == Stepped })
		if first < 0 || b.before != nil {
			continue
		}
		from := max(b.entries[first].from, min(int32(t.prompt)-1, earlier.accepted))
		stepped, kept, taken := earlier.leftTo(b)
		end := b.reach(Stepped, never)
		redone := int(max(min(stepped, end)-from, 0))
		switch {
		case redone == 0:
		case kept > from:
			t.fail(StepOnce, "%v stepped position %d again, though its holder had the result from before the resume", b, from)
		case t.requeued && !earlier.failed:
			t.fail(StepOnce, "%v stepped position %d again, which was under way when the turn in memory ended", b, from)
		case earlier.hungUp && !t.requeued, taken:
			continue // the client asked again, with a cursor that no longer led to the state
		}
		t.report.RedoneSteps += redone
	}
}
