package owner

import (
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file takes a generation out of memory at all its stages together, and brings it back at all together.
// Both happen only when no step is between two stages, so none runs twice.

// Preemption is a holder's request for a generation's memory.
type Preemption struct {
	Stage int
	By    link.Identity
	// Position is the history's length.
	Position int
}

// pause is a current binding's part in a preemption.
type pause struct {
	asked bool // it has sent a wire.Preempt
	// sent means that a wire.Pause is in force, with at. length is from the latest answer.
	sent                   bool
	at, length, unanswered int
}

// leftState is what a generation left when it was last preempted.
type leftState struct {
	// passed is how many positions had been through every stage.
	passed int
	// keys name the chunks that holders were asked to store.
	keys    []wire.Key
	holders []uint32
}

func (o *Owner) takePreempt(b *Binding, m *wire.Preempt) {
	g := b.generation
	b.pause.asked, g.preempted, g.rival = true, true, max(g.rival, m.For)
	g.sink.Preempted(Preemption{Stage: b.stage, By: b.peer.Address.Identity, Position: g.Length()})
	o.config.Policy.Changed(g)
}

func (o *Owner) takePaused(b *Binding, m *wire.Paused) {
	b.pause.unanswered, b.pause.length = b.pause.unanswered-1, m.Length
	o.config.Policy.Changed(b.generation)
}

// takeSaved keeps the longest list. A stage that saved the stream after its cut has added to the others'.
func (g *Generation) takeSaved(m *wire.Saved) {
	if g.afresh = true; len(m.Keys) >= len(g.left.keys) {
		g.left.keys = slices.Clone(m.Keys)
	}
}

// takeVacated lets stages that have lost their state be rebuilt side by side. See handOverStateless.
func (b *Binding) takeVacated() {
	if slot := &b.generation.slots[b.stage]; slot.current == b {
		slot.stateless = true
	}
}

// LacksRoom reports whether the binding waits for other generations to end. See [wire.NoRoom].
func (b *Binding) LacksRoom() bool { return b.lacksRoom }

func (o *Owner) takeNoRoom(b *Binding, m *wire.NoRoom) {
	b.lacksRoom = m.Empty && !m.Over
	o.config.Policy.Changed(b.generation)
}

// Preempting reports whether a preemption has been asked for or begun, and is not over.
func (g *Generation) Preempting() bool { return g.id != 0 && g.preempted }

// MemoryIsWanted reports whether a holder asks for the generation's preemption. A request ends with the binding that made it.
func (g *Generation) MemoryIsWanted() bool {
	return g.Preempting() && slices.ContainsFunc(g.slots, func(s slot) bool { return s.current.pause.asked })
}

// CallOff lets a generation go on that has not left memory yet.
func (o *Owner) CallOff(g *Generation, now clock.Time) {
	if !g.Preempting() {
		return
	}
	g.preempted = false
	for _, s := range g.slots {
		if b := s.current; b.pause.sent && b.phase != lost {
			o.send(b.peer, &wire.Pause{Ref: wire.Ref{Binding: b.id}, Over: true}, now)
		}
		s.current.pause.sent = false
	}
}

// Preempt takes a generation's preemption as far as it can go now. The policy calls it again after each change.
func (o *Owner) Preempt(g *Generation, now clock.Time) {
	if g.id == 0 || slices.Contains(g.seeking, true) { // a resume may yet find results
		return
	}
	g.preempted = true
	at := g.begun()
	for _, s := range g.slots {
		o.pause(s.current, at, now)
	}
	first := g.slots[0].current.pause
	if first.sent && first.unanswered == 0 && max(at, first.at, first.length) <= g.passed() {
		o.leaveMemory(g, now)
	}
}

// pause sends a binding a wire.Pause, unless one is in force that lets it get to a position.
func (o *Owner) pause(b *Binding, at int, now clock.Time) {
	if b.phase == serving && (!b.pause.sent || b.pause.at < at) {
		b.pause.sent, b.pause.at, b.pause.unanswered = true, at, b.pause.unanswered+1
		o.send(b.peer, &wire.Pause{Ref: wire.Ref{Binding: b.id}, At: at}, now)
	}
}

// begun is how many positions some stage may have had that did not come from the present binding of the first.
func (g *Generation) begun() int {
	most := g.slots[0].current.resume
	for _, s := range g.slots[1:] {
		most = max(most, s.current.resume, s.inherited)
	}
	return most
}

// passed is how many positions have been through every stage, in this launch or before a preemption.
func (g *Generation) passed() int { return max(g.in.Cursor, g.left.passed) }

// leaveMemory frees a generation's memory at every stage, and has it launched again as the youngest. It then waits at its
// holders, which serve the generations of all gateways by age, and count it against new requests.
func (o *Owner) leaveMemory(g *Generation, now clock.Time) {
	id, left := g.id, leftState{passed: g.passed(), keys: o.nameForReturn(g), holders: g.whereabouts().Holders}
	g.born = max(g.born, g.rival+1)
	if left.passed > g.left.passed { // its place in line is the time of its last progress
		g.born = max(g.born, o.config.ClockStart+g.progressAt)
	}
	if left.passed > 0 {
		g.tellReused()
	}
	leaves := wire.Unbind{Preempted: true, Keys: left.keys, Finished: g.hasCursor, AtRest: true}
	if g.hasCursor { // its last token may never reach the client
		leaves.Transcript = g.transcribe(wire.Unended)
	}
	o.startAfresh(g, leaves, now)
	g.resumed, g.preemptedAs, g.left = true, id, left
}

// tellReused is for a launch's first token, or its preemption before that. State that a preemption has left is no saving.
func (g *Generation) tellReused() {
	if g.reused && g.Fresh() && g.left.passed == 0 {
		g.found = g.leastFound()
		g.sink.Reused(slices.MinFunc(g.slots, func(a, b slot) int { return a.reused - b.reused }).reused, g.found)
	}
}

// readable is how much of the history the first stage is sent. After a preemption that is nothing new until
// every stage has its state again, so the generation can leave at once if one of them has no room.
func (g *Generation) readable() int {
	if g.in.Cursor >= g.left.passed {
		return g.Offered()
	}
	old := g.left.passed
	for _, s := range g.slots { // an heir gives nothing before its resume point, which a cached prefix can put further on
		old = max(old, s.current.resume)
	}
	return min(g.Offered(), old)
}

// waitedToReturn is how long a generation that was preempted has made no progress, and 0 for any other.
func (g *Generation) waitedToReturn(now clock.Time) time.Duration {
	if g.left.holders == nil {
		return 0
	}
	return now - g.progressAt
}

// PreemptedAt returns the holders that may have stored its state, and their standbys.
func (g *Generation) PreemptedAt() Whereabouts { return Whereabouts{Holders: g.left.holders} }

// nameForReturn names the chunks that have passed every stage, short of one position, whose result will show that all are back.
// Those from a cached prefix keep their names. The rest are this generation's alone, since their outputs include its tokens.
func (o *Owner) nameForReturn(g *Generation) []wire.Key {
	size, keys := wire.ChunkPositions(o.config.Spec), g.left.keys
	if !g.afresh {
		keys = slices.Clone(g.names.Chunks[:min(len(g.names.Chunks), g.mostFound()/size, (g.prompt-1)/size)])
	}
	for len(keys) < min((g.passed()-1)/size, wire.MaxKeys) {
		keys = append(keys, g.names.Request.Next(fmt.Appendf(nil, "chunk %d of launch %d of %v", len(keys), g.id, g.tag)).AsPrivate())
	}
	return keys
}

// mostFound is the longest cached prefix that any of the generation's bindings began with.
func (g *Generation) mostFound() (most int) {
	for _, s := range g.slots {
		most = max(most, s.found)
		for _, b := range s.copies {
			most = max(most, b.copied.found)
		}
	}
	return most
}
