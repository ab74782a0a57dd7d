package owner

import (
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
	id := g.id
	o.startAfresh(g, wire.Unbind{Finished: g.hasCursor}, now) // its last token may never reach the client
	g.resumed, g.preemptedAs, g.born = true, id, o.config.ClockStart+now
}
