package holder

import (
	"slices"

	"fernhollow.example/baton/internal/wire"
)

// completions finds the bindings and remnants of a completion. A lost gateway's resumes come by the thousand,
// and each would otherwise go through all of them, several times.
type completions map[wire.Tag][]*binding

func (c *completions) add(b *binding) {
	if *c == nil {
		*c = completions{}
	}
	(*c)[b.tag] = append((*c)[b.tag], b)
}

func (c completions) remove(b *binding) {
	if c[b.tag] = slices.DeleteFunc(c[b.tag], func(other *binding) bool { return other == b }); len(c[b.tag]) == 0 {
		delete(c, b.tag)
	}
}
