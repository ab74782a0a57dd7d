package owner

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file sees the progress of a prompt that some stage has found stored. Its positions leave the last
// stage at once, and earlier stages may then need minutes to get as far. The same goes for a stream whose
// stages have given up its state and kept only its results.

// takeAdvanced counts a stage's new positions as progress if the later stages have them already.
func (o *Owner) takeAdvanced(b *Binding, m *wire.Advanced, now clock.Time) {
	g := b.generation
	o.record(record.Event{Kind: record.Told, Stage: b.stage, Binding: b.id, Count: m.Length}, g, now)
	madeAt, _ := b.peer.link.Bounds(m.At) // the news may have been long on its way
	if b.restores(m.Length) {
		g.progressAt = max(g.progressAt, madeAt)
	}
	lacks := func(later slot) bool {
		c := later.current
		has := later.reused >= m.Length || c != b && max(c.resume, g.in.Cursor) >= m.Length
		return !has || c.phase == lost || c.peer.Silence(now) > wire.AdvancedEvery
	}
	// The last stage's own count if it computes what its lost predecessor had found.
	hidden := !slices.ContainsFunc(g.slots[min(b.stage+1, len(g.slots)-1):], lacks)
	// If no stage from this one on has found them stored, later ones have them only because they have passed before.
	hidden = hidden && (slices.ContainsFunc(g.slots[b.stage:], func(s slot) bool { return s.reused >= m.Length }) ||
		slices.ContainsFunc(g.slots[b.stage+1:], func(s slot) bool { return s.ahead >= m.Length }))
	slot := &g.slots[b.stage]
	slot.computes = slot.computes || b.copied.reused == 0
	mark := &slot.advanced
	if b.resume > 0 && m.Length <= slot.reused {
		mark = &slot.recomputed
	} else if b.resume > 0 {
		slot.recomputed = slot.reused
	}
	if m.Length <= *mark {
		return
	}
	// A binding's first message may be of positions that a lost one had, and never told of.
	if slot.advancing == b && hidden && g.Fresh() {
		g.progressAt = max(g.progressAt, madeAt)
	}
	*mark, slot.advancing = m.Length, b
}

// restoring is the rebuild of a state that its holder gave up though nothing there had failed. Each position counts once.
type restoring struct {
	from, to int
	by       *Binding // the first heir, or the last to tell of new positions
}

// restores takes a length that a binding has reached, and reports whether that is progress in such a rebuild.
func (b *Binding) restores(length int) bool {
	r := &b.generation.slots[b.stage].restoring
	if length <= r.from || length > r.to {
		return false
	}
	counts := r.by == b // another's first message may be of positions that a lost one had
	r.from, r.by = length, b
	return counts
}

// Trails reports whether a stage may have yet to run positions that have been delivered, since a later stage found them stored.
func (g *Generation) Trails(stage int) bool {
	found := func(later slot) bool { return max(later.found, later.ahead) >= g.in.Cursor }
	own := g.slots[stage]
	return g.Length() == g.prompt && max(own.reused, own.ahead, own.advanced) < g.in.Cursor && slices.ContainsFunc(g.slots[stage+1:], found)
}

// noteRecomputed is for a binding that is being replaced, when some later reader has a length. An heir has had
// all that was read since it came, unless a later stage began with those positions.
func (b *Binding) noteRecomputed(read int) {
	g := b.generation
	began := func(later slot) bool { return max(later.reused, later.ahead) >= read }
	if slot := &g.slots[b.stage]; b.resume > 0 && b.resume < read && !slices.ContainsFunc(g.slots[b.stage+1:], began) {
		slot.recomputed, slot.restoring.from = max(slot.recomputed, read), max(slot.restoring.from, read)
	}
}

// noteHeadStart records what a copy began with, once that is known and the copy has taken over.
func (b *Binding) noteHeadStart() {
	if g := b.generation; b.role == wire.Current && b.copied.reused > g.in.Cursor {
		g.slots[b.stage].ahead = max(g.slots[b.stage].ahead, b.copied.reused)
	}
}
