package owner

import (
	"fmt"
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file takes a generation out of memory for an older one, when a holder asks for that.

// Preemption is a holder's request for a generation's memory.
type Preemption struct {
	Stage int
	By    link.Identity
	// Position is the history's length.
	Position int
}

func (b *Binding) takePreempt() {
	g := b.generation
	b.preempted, g.preempted = true, true
	g.sink.Preempted(Preemption{Stage: b.stage, By: b.peer.Address.Identity, Position: g.history.Len()})
}

// takeVacated lets stages that have lost their state be rebuilt side by side. See handOverStateless.
func (b *Binding) takeVacated() {
	if slot := &b.generation.slots[b.stage]; slot.current == b {
		slot.stateless, b.preempted, b.generation.preempted = true, true, true
	}
}

// LacksRoom reports whether the binding waits for other generations to end. See [wire.NoRoom].
func (b *Binding) LacksRoom() bool { return b.lacksRoom }

func (o *Owner) takeNoRoom(b *Binding, m *wire.NoRoom) {
	b.lacksRoom = m.Empty && !m.Over
	o.config.Policy.Changed(b.generation)
}

// preemptionIsDue is for just after a token, when no step is under way. A stage that replays still has results
// that nobody has read. A request ends with the binding that made it.
func (g *Generation) preemptionIsDue() bool {
	asks := func(s slot) bool { return s.current.preempted }
	return g.preempted && slices.ContainsFunc(g.slots, asks) && !slices.ContainsFunc(g.slots, g.replays)
}

// preempt frees a generation's memory at every stage, and has it launched again as the youngest. It then waits at its
// holders, which serve the generations of all gateways by age, and count it against new requests.
func (o *Owner) preempt(g *Generation, now clock.Time) {
	id, left := g.id, leftState{}
	if o.config.Policy.Saves(g) {
		left = leftState{o.nameForReturn(g), g.whereabouts().Holders[:len(g.slots)]}
	}
	o.startAfresh(g, wire.Unbind{Preempted: true, Keys: left.keys, Finished: g.hasCursor}, now) // its last token may never reach the client
	g.resumed, g.preemptedAs, g.born, g.left = true, id, o.config.ClockStart+now, left
}

// leftState is what a generation asked its holders to store when it was last preempted.
type leftState struct {
	keys    []wire.Key
	holders []uint32
}

// PreemptedAt returns the holders that may have stored its state, as in [Whereabouts].
func (g *Generation) PreemptedAt() []uint32 { return g.left.holders }

// nameForReturn names the history's chunks for this generation alone. Their outputs include
// its tokens, which another request with the same history would not have stored.
func (o *Owner) nameForReturn(g *Generation) []wire.Key {
	keys := g.left.keys
	for len(keys) < min(g.history.Len()/wire.ChunkPositions(o.config.Spec), wire.MaxKeys) {
		keys = append(keys, g.names.Request.Next(fmt.Appendf(nil, "chunk %d of launch %d of %v", len(keys), g.id, g.tag)))
	}
	return keys
}
