package audit

import (
	"slices"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds the steps that started twice, within a generation and across a resume, and asks why.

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

// checkRedone: a step starts again only after the failure of each binding that had run it, and only if no
// surviving consumer has its result. Any later stage counts as a consumer, since it could not have the position otherwise.
func (t *trial) checkRedone(b *binding) {
	first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == Stepped })
	if first < 0 || b.before == nil {
		return
	}
	e, last := b.entries[first], b.reach(Stepped, never)
	redone := e.from
	for old := b.before; old != nil; old = old.before {
		reach := old.stepped()
		redone = max(redone, min(reach, last))
		if old.before != nil && old.cause == GivenUp {
			reach = old.reach(Stepped, never) // a standby inherits only copies, and may lack the memory to keep them
		}
		if reach > e.from && !t.failed(t.generation, old) {
			t.fail(StepOnce, "%v stepped position %d again, though %v had stepped it and did not fail", b, e.from, old)
		}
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
	// hungUp means that its client left it.
	hungUp   bool
	bindings []relic
}

// relic is what remains of a binding.
type relic struct {
	stage int
	// A resume had to take it over from began until freed. One that came as a spare begins only with its first step.
	began, freed      moment
	stepped           int32
	failed, takenOver bool
	heir              uint64
}

func (c *Checker) remainsOf(g *generation) *remains {
	r := &remains{last: g.last, prompt: g.prompt, hungUp: g.ended != never && g.ending == Cancelled}
	for _, b := range g.bindings {
		if b.isOwner() {
			r.accepted = b.reach(Accepted, never)
			continue
		}
		began := b.hadSteps
		if b.current != never && b.before == nil {
			began = b.wasBound
		}
		r.bindings = append(r.bindings, relic{b.stage, began, b.wasFreed, b.stepped(), c.failed(g, b), b.takenOver, b.heir})
	}
	return r
}

// legacy is what an earlier generation had done at one stage, when a binding of its resume came there.
type legacy struct {
	// The ends of all its steps, of those on bindings that did not fail, and of those that the holder still had.
	stepped, sound, kept int32
	// taken means that another resume had been there first.
	taken bool
}

func (r *remains) leftTo(b *binding) (l legacy) {
	for _, old := range r.bindings {
		if old.stage != b.stage {
			continue
		}
		gone := old.freed.precedes(b.wasBound) && old.heir != b.number
		l.stepped, l.taken = max(l.stepped, old.stepped), l.taken || gone && old.takenOver
		if !old.failed {
			l.sound = max(l.sound, old.stepped)
		}
		if old.began.process == b.holder && old.began.precedes(b.wasBound) && !gone {
			l.kept = max(l.kept, old.stepped)
		}
	}
	return l
}

// checkResume: a generation that goes on from another repeats none of its steps that no token had come of,
// if their results were still there to take over, or if the owner itself had dropped them.
func (t *trial) checkResume() {
	earlier := t.remains[t.earlier]
	if g := t.generations[t.earlier]; g != nil {
		earlier = t.remainsOf(g)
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
		left := earlier.leftTo(b)
		end := b.reach(Stepped, never)
		redone := int(max(min(left.stepped, end)-from, 0))
		switch {
		case redone == 0:
		case left.kept > from:
			t.fail(StepOnce, "%v stepped position %d again, though its holder had the result from before the resume", b, from)
		case t.requeued && left.sound > from:
			t.fail(StepOnce, "%v stepped position %d again, which was under way when the turn in memory ended", b, from)
		case earlier.hungUp && !t.requeued, left.taken:
			continue // the client asked again, with a cursor that no longer led to the state
		}
		t.report.RedoneSteps += redone
	}
}
