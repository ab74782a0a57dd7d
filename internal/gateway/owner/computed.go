package owner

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
	found, passed := g.leastFound(), min(g.in.Cursor, g.prompt)
	for stage := range g.slots {
		if s := &g.slots[stage]; g.Trails(stage) {
			passed = min(passed, max(s.reused, s.ahead, s.advanced))
		}
	}
	return g.computed.OrLonger(Part{found, passed - found})
}

// leastFound is the cached prefix that no stage is known to lack. A stage that finds nothing sends no wire.Reused,
// but silence may also be a late one. Only the last stage's is sure to come before its outputs.
func (g *Generation) leastFound() int {
	least := g.slots[len(g.slots)-1].found
	for stage := range g.slots {
		if s := &g.slots[stage]; s.reused > 0 || s.computes {
			least = min(least, s.found)
		} else if heir := s.current; heir != nil && heir.copied.reused > 0 { // its predecessor never answered
			least = min(least, heir.copied.found)
		}
	}
	return least
}
