package audit

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file holds drafts to the promises. One that is thrown away was no step. One whose token the owner has taken was.

// delivered is the end of the positions whose results the owner has had.
func (b *binding) delivered() int32 {
	return max(b.reach(record.Accepted, never), b.reach(record.Foreseen, never))
}

// logged is the end of the positions that the binding has started as steps, or has kept from its drafts.
func (b *binding) logged() int32 {
	return max(b.reach(record.Stepped, never)-b.fruitless, b.reach(record.Kept, never))
}

// checkDrafts: the owner accepts only drafts that every stage has run, and no binding then steps their positions.
// The one that drafted them keeps the results, and an heir only rebuilds them.
func (t *trial) checkDrafts() {
	var passes []entry
	accepted := map[int32]bool{}
	for _, e := range t.binding(t.stages, 0).entries {
		if e.kind != record.Foreseen {
			continue
		}
		passes = append(passes, e)
		for position := e.from; position < e.to; position++ {
			accepted[position] = true
		}
	}
	for stage := 0; stage < t.stages && len(passes) > 0; stage++ {
		drafted := map[int32]int32{} // the end of each call's drafts, by their start
		for _, b := range t.reigns {
			for i := 0; b.stage == stage && i < len(b.entries); i++ {
				switch e := &b.entries[i]; {
				case e.kind == record.Drafted:
					drafted[e.from] = max(drafted[e.from], e.to)
				case e.kind == record.Stepped && e.coversAny(accepted):
					t.fail(StepOnce, "%v stepped %v, whose draft the owner had accepted", b, e.span())
				}
			}
		}
		for _, e := range passes {
			if drafted[e.from] < e.to && t.stageKnown(stage, e.at) {
				t.fail(SameTokens, "the owner accepted drafts of %v, which stage %d had not run", e.span(), stage)
			}
		}
	}
}

// stageKnown reports whether the record has all that a stage's current bindings did before a time of the owner's.
func (t *trial) stageKnown(stage int, at clock.Time) bool {
	return !slices.ContainsFunc(t.reigns, func(b *binding) bool {
		return b.stage == stage && b.current <= at && at <= b.replaced() && b.holder.lostAfter(at+t.slack(b.holder, t.owner))
	})
}

func (e *entry) coversAny(positions map[int32]bool) bool {
	for position := e.from; position < e.to; position++ {
		if positions[position] {
			return true
		}
	}
	return false
}
