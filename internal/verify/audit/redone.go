package audit

import (
	"slices"

	"fernhollow.example/baton/internal/record"
)

// This file finds the steps that started twice within a generation, and asks why.

// stepped is the end of the steps whose results the binding has, or is computing. It may have inherited some.
func (b *binding) stepped() int32 {
	end := b.logged()
	for _, e := range b.entries {
		if e.kind != record.Reused {
			continue
		}
		if inherited := min(int32(e.value), b.reach(record.Produced, never)); inherited > e.to {
			end = max(end, inherited)
		}
	}
	return end
}

// checkRedone: a step starts again only after the failure of each binding that had run it, and only if no
// surviving consumer has its result. Any later stage counts as a consumer, since it could not have the position otherwise.
func (t *trial) checkRedone(b *binding) {
	first := slices.IndexFunc(b.entries, func(e entry) bool { return e.kind == record.Stepped })
	if first < 0 || b.before == nil {
		return
	}
	e, last := b.entries[first], b.reach(record.Stepped, never)
	redone := e.from
	for old := b.before; old != nil; old = old.before {
		reach := old.stepped()
		redone = max(redone, min(reach+old.fruitless, last))
		if old.before != nil && old.cause == record.GivenUp {
			reach = old.logged() // a standby inherits only copies, and may lack the memory to keep them
		}
		if reach > e.from && !t.failed(t.generation, old, e.from) {
			t.fail(StepOnce, "%v stepped position %d again, though %v had stepped it and did not fail", b, e.from, old)
		}
	}
	t.report.RedoneSteps += int(redone - e.from)
	if !t.ownerKnown(b.holder, e.at) {
		return
	}
	for _, reader := range t.bindings {
		if reader.stage > b.stage && reader.survives(e.at+t.options.Tolerance) &&
			reader.reach(record.Accepted, e.at-t.slack(b.holder, reader.holder)) > e.from && !t.cameFromReuse(reader, b.stage, e.from) {
			t.fail(StepOnce, "%v stepped position %d again, though %v had its result", b, e.from, reader)
		}
	}
}

// cameFromReuse follows a position back from a reader towards a stage. It reports whether a binding
// on the way had it from an earlier generation, so that it owes nothing to that stage's step.
func (t *trial) cameFromReuse(reader *binding, stage int, position int32) bool {
	i := slices.IndexFunc(reader.entries, func(e entry) bool { return (e.kind == record.Accepted || e.kind == record.Copied) && e.to > position })
	if i < 0 {
		return false
	}
	e := reader.entries[i]
	source, position := t.origins[e.origin].source, max(position, e.from)
	return source != nil && source.stage > stage && (source.reach(record.Reused, never) > position || t.cameFromReuse(source, stage, position))
}
