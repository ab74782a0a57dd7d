package owner

import "fernhollow.example/baton/internal/roster"

// Scope is the last that was set.
func (o *Owner) Scope() roster.Scope { return o.scope }

// SetScope has the whereabouts of all generations say where policy may move them from now on.
func (o *Owner) SetScope(scope roster.Scope) {
	if scope == o.scope {
		return
	}
	o.scope = scope
	for _, g := range o.generations {
		if g.Routed() && !g.Ended() {
			o.announceRoute(g)
		}
	}
}
