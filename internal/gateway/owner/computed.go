package owner

import "slices"

// Part is some positions of a prompt, which follow those that were found stored.
type Part struct{ Found, Count int }

// OrLonger returns the longer of two parts.
func (p Part) OrLonger(other Part) Part {
	if other.Count > p.Count {
		return other
	}
	return p
}

// Computed returns the part of the prompt that has passed every stage.
func (g *Generation) Computed() Part {
	if !g.Routed() {
		return g.computed
	}
	found := slices.MinFunc(g.slots, func(a, b slot) int { return a.found - b.found }).found
	passed := min(g.in.Cursor, g.prompt)
	for stage := range g.slots {
		if s := &g.slots[stage]; g.Trails(stage) {
			passed = min(passed, max(s.reused, s.ahead, s.advanced))
		}
	}
	return g.computed.OrLonger(Part{found, passed - found})
}
