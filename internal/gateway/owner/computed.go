package owner

import "slices"

// Computed returns how many positions of the prompt have passed every stage, apart from those that were found stored.
func (g *Generation) Computed() int {
	if !g.Routed() {
		return g.computed
	}
	found := slices.MinFunc(g.slots, func(a, b slot) int { return a.found - b.found }).found
	return max(g.computed, min(g.in.Cursor, g.prompt)-found)
}
