package owner

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file keeps each stage's list of copies: the bindings that run no steps, and could take over.
//
// The first copy is the one that takes over. A takeover swaps roles and throws no state away: the old
// binding becomes a copy, and all copies follow the new one. Only the policy shortens the list.

// MaxCopies is the most copies that one stage of a generation can have.
const MaxCopies = 4

// Copies returns a stage's copies. The caller must not change the slice. The owner replaces
// it instead of changing it, so verbs can be called while it is being read.
func (g *Generation) Copies(stage int) []*Binding { return g.slots[stage].copies }

// Spare returns the copy that would take a stage over, or nil.
func (g *Generation) Spare(stage int) *Binding { return g.slots[stage].spare() }

func (s *slot) spare() *Binding {
	if len(s.copies) == 0 {
		return nil
	}
	return s.copies[0]
}

// CopyAt returns the generation's copy on a holder, or nil.
func (g *Generation) CopyAt(p *Peer) *Binding {
	for _, b := range g.slots[p.Stage].copies {
		if b.peer == p {
			return b
		}
	}
	return nil
}

func (b *Binding) isCopy() bool { return b != nil && b.index >= 0 && b.role != wire.Current }

// Spare says what kind of copy to make.
type Spare struct {
	// Copy has it copy the current binding. Otherwise it recomputes.
	Copy bool
	// Stored, Urgent and Force are as in wire.Bind.
	Stored, Urgent, Force bool
	// Adopt takes over the standby that the generation's earlier self had on that holder. See [Generation.MayAdopt].
	Adopt bool
}

// AddSpare puts a copy at the end of a stage's list, on a holder that has none.
func (o *Owner) AddSpare(g *Generation, stage int, p *Peer, kind Spare, now clock.Time) {
	slot := &g.slots[stage]
	if g.id == 0 || p.Stage != stage {
		return
	}
	if kind.Copy && o.config.Spec.NoExport {
		return
	}
	if len(slot.copies) == MaxCopies || g.CopyAt(p) != nil {
		return
	}
	adopts := kind.Copy && kind.Adopt && g.MayAdopt(stage)
	if kind.Copy && !adopts && slot.current.phase != serving {
		return
	}
	if o.config.Spec.Inexact && p.Build != slot.current.peer.Build { // no checksum would tell their weights apart
		o.end(g, ErrOtherBuild, false, now)
		return
	}
	m := wire.Bind{Role: wire.Rebuilding, Force: kind.Force}
	if kind.Copy {
		m.Role, m.Stored, m.Urgent = wire.Copying, kind.Stored && !kind.Urgent, kind.Urgent
	}
	if adopts {
		m.Earlier, m.Limit, slot.adopted = g.earlier.Generation, g.in.Cursor, true
	}
	b := o.bind(g, stage, p, m, now)
	if kind.Copy {
		o.warmLinks(b)
	}
	o.repair(g, now)
}

// warmLinks opens the links that switching to a copy would need.
func (o *Owner) warmLinks(b *Binding) {
	g, stage := b.generation, b.stage
	if source := g.upstream(stage); source.Holder.Instance != 0 {
		o.coder.SendLater(b.peer.link, &wire.Warm{Peer: source.Holder})
	}
	if stage+1 < len(g.slots) && g.slots[stage+1].current.phase == serving {
		o.coder.SendLater(g.slots[stage+1].current.peer.link, &wire.Warm{Peer: b.peer.Address})
	}
}

// Prefer puts a copy first in its list.
func (o *Owner) Prefer(b *Binding, now clock.Time) {
	if !b.isCopy() || b.generation.Spare(b.stage) == b {
		return
	}
	slot := &b.generation.slots[b.stage]
	old := slot.spare()
	slot.copies = append([]*Binding{b}, without(slot.copies, b)...)
	o.spareChanged(old, now)
	o.repair(b.generation, now)
}

// Drop frees a copy.
func (o *Owner) Drop(b *Binding, now clock.Time) {
	if b.isCopy() {
		var leaves wire.Unbind
		if g := b.generation; b.kept && g.Current(b.stage).Unproven() {
			leaves = g.replacedLeaves()
		}
		o.unbind(b, leaves, now)
		o.repair(b.generation, now) // which may have been waiting for its answer to a seal
	}
}

// DropSpare leaves a stage with no copy at all.
func (o *Owner) DropSpare(g *Generation, stage int, now clock.Time) {
	for _, b := range slices.Backward(g.slots[stage].copies) { // or the second might take over
		o.Drop(b, now)
	}
}

// LoadedAsItWas reports whether a copy was loaded at once, and so may lack any amount of what its source has.
func (b *Binding) LoadedAsItWas() bool {
	return b.role == wire.Copying && b.loaded && b.loading == wire.AtOnce
}

// Load has a copy leave the store, or catch up after all. See wire.Load.
func (o *Owner) Load(b *Binding, haste wire.Haste, now clock.Time) {
	if !b.isCopy() || b.role != wire.Copying || b.loading >= haste && (haste != wire.CatchingUp || !b.LoadedAsItWas()) {
		return
	}
	b.loading, b.loaded = haste, false
	if b.Urgent() {
		b.startCopying(b.generation.slots[b.stage].current.peer)
	}
	o.send(b.peer, &wire.Load{Ref: wire.Ref{Binding: b.id}, Haste: haste}, now)
}

// Lend sends a copy a wire.Lend, for some chunks of its prompt.
func (o *Owner) Lend(b *Binding, chunks int, now clock.Time) {
	if b.isCopy() {
		o.send(b.peer, &wire.Lend{Ref: wire.Ref{Binding: b.id}, Keys: b.generation.names.Chunks[:chunks]}, now)
	}
}

func without(copies []*Binding, b *Binding) []*Binding {
	i := slices.Index(copies, b)
	return slices.Concat(copies[:i], copies[i+1:])
}

// unlist takes a copy that has ended off its list.
func (o *Owner) unlist(b *Binding, now clock.Time) {
	slot := &b.generation.slots[b.stage]
	first := slot.spare() == b
	slot.copies = without(slot.copies, b)
	if first && b.generation.id != 0 {
		o.spareChanged(b, now)
	}
}

// spareChanged is for a copy that is no longer the first. Cursors name the first, and behind a
// large log the stage before has forgotten the outputs that the old one had.
func (o *Owner) spareChanged(old *Binding, now clock.Time) {
	g, stage := old.generation, old.stage
	replaced := g.Spare(stage) != nil
	if replaced || old.announcedAt > 0 {
		g.movedAt, old.announcedAt = g.Length(), 0
	}
	if g.resumable && (replaced || !old.Empty()) {
		o.announceRoute(g)
	}
	if replaced && stage > 0 && !wire.CopiesLog(o.config.Spec, stage-1) {
		o.topUp(g.slots[stage:stage+1], g.Length(), now)
	}
}

// sealCopies has all copies of a slot that read a binding stop where they are, and reports whether they have.
func (o *Owner) sealCopies(copies []*Binding, source *Binding, now clock.Time) bool {
	done := true
	for _, b := range copies {
		if b.source == source.id {
			done = o.seal(b, source, 0, now) && done
		}
	}
	return done
}

// swapRoles follows a takeover. The old binding's copies go on with the new one, and it becomes one of them.
func (o *Owner) swapRoles(old *Binding, now clock.Time) {
	g := old.generation
	slot := &g.slots[old.stage]
	for _, b := range slot.copies {
		switch {
		case b.role == wire.Rebuilding:
		case b.source == old.id:
			o.rewire(b, slot.current, now)
		default: // an earlier generation's, which nothing has been compared with
			o.unbind(b, wire.Unbind{}, now)
		}
	}
	if o.config.Spec.NoExport { // it could be sent no later positions
		return
	}
	if !old.keepsState() || g.CopyAt(old.peer) != nil {
		return
	}
	b := o.bind(g, old.stage, old.peer, wire.Bind{Role: wire.Copying, Earlier: g.id, Limit: slot.current.resume, Force: true}, now)
	b.secured, b.kept, b.serial = max(old.final, old.Has()), true, 0
	b.leftAt = now
	o.warmLinks(b)
}

// AskLittle is for a current binding whose holder is slow to answer. An abrupt handover then reads only results
// from it that nobody else has. With forgo it is freed afterwards, instead of becoming a copy.
func (b *Binding) AskLittle(forgo bool) { b.slow, b.forgone = true, forgo }

// LeftNothingNew reports whether such a binding has handed back with no result that has yet to go round. Nobody then reads it any more.
func (b *Binding) LeftNothingNew() bool {
	return b.phase == yielded && b.slow && b.abrupt && b.final <= b.generation.in.Cursor
}

// keepsState reports whether a binding that has been replaced has state, which its holder has the time and the room to keep.
func (b *Binding) keepsState() bool {
	hasState := b.phase == yielded && b.stateful
	return hasState && !b.forgone && !b.peer.halting && !b.LacksRoom()
}

// mostCopied is the most positions that a sealed copy has taken.
func (s *slot) mostCopied() (most int) {
	for _, b := range s.copies {
		if b.role == wire.Copying && b.sealed != nil {
			most = max(most, b.sealed.Consumed.Length)
		}
	}
	return most
}

// rewire points a sealed copy at a new current binding.
func (o *Owner) rewire(b, current *Binding, now clock.Time) {
	b.source, b.seal.Source, b.sealed = current.id, 0, nil
	b.kept, current.exported = true, true
	if b.copying != nil {
		b.stopCopying()
		b.startCopying(current.peer)
	}
	o.send(b.peer, &wire.Rewire{Binding: b.id, Source: current.asSource()}, now)
}
