package audit

import "fernhollow.example/baton/internal/record"

// This file holds drafts to the promises. One that is thrown away was no step. One whose token the owner has taken was.

// delivered is the end of the positions whose results the owner has had.
func (b *binding) delivered() int32 {
	return max(b.reach(record.Accepted, never), b.reach(record.Foreseen, never))
}

// logged is the end of the positions that the binding has started as steps, or has kept from its drafts.
func (b *binding) logged() int32 {
	return max(b.reach(record.Stepped, never)-b.fruitless, b.reach(record.Kept, never))
}

// checkDrafts: no binding steps a position whose draft the owner has accepted. The one that drafted it keeps the result,
// and an heir only rebuilds it.
func (t *trial) checkDrafts() {
	accepted := map[int32]bool{}
	for _, e := range t.binding(t.stages, 0).entries {
		for position := e.from; e.kind == record.Foreseen && position < e.to; position++ {
			accepted[position] = true
		}
	}
	if len(accepted) == 0 {
		return
	}
	for _, b := range t.reigns {
		for _, e := range b.entries {
			for position := e.from; e.kind == record.Stepped && position < e.to; position++ {
				if accepted[position] {
					t.fail(StepOnce, "%v stepped position %d, whose draft the owner had accepted", b, position)
				}
			}
		}
	}
}
