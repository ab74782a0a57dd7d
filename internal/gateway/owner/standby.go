package owner

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file follows how much a standby has, and lets a first token wait for it.

func (o *Owner) takeSecured(b *Binding, m *wire.Secured, now clock.Time) {
	if b.secured == 0 && !b.ready && b.generation.resumable { // from now on it is worth a resume's while
		o.announceRoute(b.generation)
	}
	b.secured, b.securedAt, b.generation.securedAt = max(b.secured, m.Length), now, now
	if b.generation.Held() {
		o.config.Policy.Changed(b.generation)
	}
}

// followEarlier takes in what a stage's first binding began with. Its holder knows better than any cursor where the standby was.
func (o *Owner) followEarlier(b *Binding, m *wire.Reused) {
	g := b.generation
	g.slots[b.stage].standsIn = m.StandsIn
	if g.Held() {
		o.Release(g, m.Inherited)
	}
	if stages := len(g.slots); m.Earlier && m.Standby != 0 {
		g.earlier.Holders = slices.Concat(g.earlier.Holders, make([]uint32, 2*stages))[:2*stages]
		g.earlier.Holders[stages+b.stage] = m.Standby
	}
}

// Replays reports whether a stage of a resume is ahead of the history. Its standby may be too, and cannot then be adopted.
func (g *Generation) Replays(stage int) bool {
	return g.slots[stage].reused >= g.known-1 && g.replays(g.slots[stage])
}

// keepsTurn reports whether a spare has enough of a finished turn to be worth storing it too.
func (b *Binding) keepsTurn() bool { return b.role == wire.Copying && b.secured > 0 }

// SecuredAt is when a standby was last known to advance.
func (g *Generation) SecuredAt() clock.Time { return g.securedAt }

// SecuredAt is the same for one copy, or else when it was made.
func (b *Binding) SecuredAt() clock.Time { return b.securedAt }

// Hold keeps the last positions of a prompt from the first stage, and so puts off the first token, until
// Release. It is for before Launch. What a stage of a resume has had already is released at once, since
// that stage needs it again before it can hand back.
func (o *Owner) Hold(g *Generation, positions int) {
	if g.id == 0 && g.Length() == g.prompt {
		g.held = min(max(positions, 0), g.prompt)
	}
}

// Release lets the first stage read the history up to a length. The whole of it ends a Hold.
func (o *Owner) Release(g *Generation, length int) {
	g.held = min(g.held, max(g.Length()-length, 0))
	if g.id != 0 {
		o.pump(g.slots[0].current)
	}
}

// Held reports whether the generation's first token waits for Release.
func (g *Generation) Held() bool { return g.held > 0 }

// Offered is how much of the history the first stage may read. The answer's last token needs no step.
func (g *Generation) Offered() int {
	return min(g.history.Len()-g.held, max(g.lastLength()-1, g.prompt))
}
