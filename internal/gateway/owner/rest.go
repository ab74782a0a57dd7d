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

// The first stage may be far ahead in a long prompt. After restLimit, the others work on for a client that has gone
// only if its outputs are over keptOutputs. Those would take memory for wire.ResultsTime, and a flood of them would fill it.
const (
	restLimit   = 2 * time.Second
	keptOutputs = 64 << 10
)

// rest is the state of a generation whose client has had its ending.
type rest struct {
	until clock.Time
	// passed is how many positions had passed every stage by then. If inPrompt, the client is billed for no more.
	passed   int
	inPrompt bool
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
	g.rest = &rest{until: now + restLimit, passed: g.in.Cursor, inPrompt: !g.HasTokens()}
	o.counts.Cancelled++
	o.resting++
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
	if g.atRest() || !g.mayRest() || now >= g.rest.until && !o.repaysRest(g) {
		o.end(g, ErrCancelled, false, now)
	}
}

// repaysRest reports whether a generation had many outputs between its stages, and can pass them on with the memory that it has.
func (o *Owner) repaysRest(g *Generation) bool {
	first := g.slots[0].current
	outputs := (max(first.pause.length, first.final) - g.rest.passed) * o.config.Spec.OutBytes(0)
	return outputs > keptOutputs && !slices.ContainsFunc(g.slots, func(s slot) bool { return s.current.lacksRoom || s.current.pause.asked })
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
	if r == nil || !r.inPrompt {
		return keys
	}
	return keys[:min(len(keys), r.passed/wire.ChunkPositions(spec))]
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
