package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file brings a generation to rest after its client has hung up, since that client may yet resume.
//
// The first stage starts nothing more, and the others finish what it has begun. No output is then between two stages,
// so the holders need to keep only a transcript. If that fails, each keeps its own outputs, as for a gateway that has died.

// restLimit bounds the engines' work for a client that has gone, as when the first stage is far ahead in a long prompt.
const restLimit = 2 * time.Second

// rest is the state of a generation whose client has had its ending.
type rest struct {
	until clock.Time
	// billed is the most positions that may be cached, if the prompt was cut short. The bill has no more. Otherwise it is -1.
	billed int
}

// Resting reports whether the generation's client has gone. The policy then only calls Rest.
func (g *Generation) Resting() bool { return g.rest != nil }

// mayRest reports whether all of a generation's results are on its route, and can still pass every stage.
func (g *Generation) mayRest() bool {
	if g.id == 0 || !g.hasCursor || g.Asking() || slices.Contains(g.seeking, true) {
		return false
	}
	return !g.slots[0].current.Lost() && !slices.ContainsFunc(g.slots[1:], func(s slot) bool { return s.current.Fenced() })
}

func (o *Owner) beginRest(g *Generation, now clock.Time) {
	g.rest = &rest{until: now + restLimit, billed: -1}
	if !g.HasTokens() {
		g.rest.billed = g.in.Cursor
	}
	o.counts.Cancelled++
	sink := g.sink
	g.sink = nobody{}
	sink.End(ErrCancelled, false)
	o.Rest(g, now)
}

// Rest ends a resting generation once it is at rest, or cannot get there. The policy calls it again after each change.
func (o *Owner) Rest(g *Generation, now clock.Time) {
	if g.rest == nil || g.index < 0 {
		return
	}
	if g.mayRest() {
		o.pause(g.slots[0].current, g.begun(), now)
	}
	if g.atRest() || !g.mayRest() || now >= g.rest.until {
		o.end(g, ErrCancelled, false, now)
	}
}

// atRest reports whether the first stage has stopped, and every step that it has begun has passed all stages.
func (g *Generation) atRest() bool {
	if g.id == 0 {
		return false
	}
	passed := g.passed()
	if g.HasTokens() { // a token is made of all positions before it
		passed = max(passed, g.Length()-1)
	}
	switch first := g.slots[0].current; {
	case first.phase == yielded:
		return max(g.begun(), first.final) <= passed
	case first.phase == lost || !first.pause.sent || first.pause.unanswered > 0:
		return false
	default:
		return max(g.begun(), first.pause.at, first.pause.length) <= passed
	}
}

// cacheable cuts the keys that a generation leaves down to what its client has been billed for.
func (r *rest) cacheable(keys []wire.Key, spec model.Spec) []wire.Key {
	if r == nil || r.billed < 0 {
		return keys
	}
	return keys[:min(len(keys), r.billed/wire.ChunkPositions(spec))]
}

// nobody is the sink of a resting generation.
type nobody struct{}

func (nobody) Routed(Whereabouts, []link.Identity)   {}
func (nobody) Moved(Move)                            {}
func (nobody) Preempted(Preemption)                  {}
func (nobody) Reused(int, int)                       {}
func (nobody) Prefetch()                             {}
func (nobody) Token(model.Token, []byte, clock.Time) {}
func (nobody) End(error, bool)                       {}
