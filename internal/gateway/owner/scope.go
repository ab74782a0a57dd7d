package owner

import (
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// Scope is the last that was set.
func (o *Owner) Scope() roster.Scope { return o.scope }

// SetScope has the whereabouts of all generations say where policy may move them from now on. A client gets those
// only with its next token, so the holders hear of a longer reach at once, for a resume that comes before then.
func (o *Owner) SetScope(scope roster.Scope, now clock.Time) {
	if scope == o.scope {
		return
	}
	farther := scope.Reach > o.scope.Reach
	o.scope = scope
	for _, p := range o.linked {
		if farther && p.Bound() {
			o.sendPermit(p, o.config.Policy.Terms(p), 0, false, now) // which permits nothing more
		}
	}
	for _, g := range o.generations {
		if g.Routed() && !g.Ended() {
			o.announceRoute(g)
		}
	}
}

// NoteReach takes a holder's word that a resume's earlier owner reached farther than its cursor says.
func (g *Generation) NoteReach(reach int) { g.earlier.Scope.Reach = max(g.earlier.Scope.Reach, reach) }
