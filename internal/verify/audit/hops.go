package audit

import (
	"slices"

	"fernhollow.example/baton/internal/record"
)

// step is a position at the stage that is to run it.
type step struct{ stage, position int }

// countWastedHops charges each hop that led nowhere to the step that was waiting for it.
func (t *trial) countWastedHops() {
	r, wasted := &t.report, map[step]int{}
	charge := func(total *int, s step) {
		*total++
		wasted[s]++
		r.MostWastedHops = max(r.MostWastedHops, wasted[s])
	}
	for _, b := range t.bindings {
		if b.neverServed() && (b.current != never || t.isHeir(b)) {
			charge(&r.StaleHops, step{b.stage, t.nextResume(b)})
		}
		for _, e := range b.entries {
			if e.kind == record.Fenced && t.carriesSteps(b, e) {
				for position := max(int(e.from), b.resume); position < int(e.to); position++ {
					charge(&r.FencedHops, step{b.stage, position})
				}
			}
		}
	}
}

// neverServed reports whether a binding was lost before its holder had done anything for it.
func (b *binding) neverServed() bool {
	return b.lost != never && (len(b.entries) == 0 || b.entries[0].at > b.lost)
}

// nextResume is the position at which a binding's stage went on once the binding had been placed.
func (t *trial) nextResume(b *binding) int {
	if b.current != never {
		return b.resume
	}
	if i := slices.IndexFunc(t.reigns, func(next *binding) bool { return next.stage == b.stage && next.current >= b.placed }); i >= 0 {
		return t.reigns[i].resume
	}
	return -1 // it never did
}

// carriesSteps tells the input of a route from that of a spare, and from a copy, whose source is
// not among the bindings of the stage before.
func (t *trial) carriesSteps(reader *binding, e entry) bool {
	source := t.origins[e.origin].source
	return (reader.isOwner() || reader.current <= e.at) && (source == nil || source.placed != never)
}
