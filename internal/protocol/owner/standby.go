package owner

import "fernhollow.example/baton/internal/protocol/wire"

// This file follows how much a standby has, and lets a first token wait for it.

func (o *Owner) takeSecured(b *Binding, m *wire.Secured) {
	b.secured = m.Length
	if b.generation.held {
		o.config.Policy.Changed(b.generation)
	}
}

// keepsTurn reports whether a spare has enough of a finished turn to be worth storing it too.
func (b *Binding) keepsTurn() bool { return b != nil && b.role == wire.Copying && b.secured > 0 }

// Hold keeps the last position of a new request's prompt from the first stage, and so puts off the
// first token, until Release. It is for before Launch. A resume cannot be held: its stages may
// have to be given that position before they can hand back.
func (o *Owner) Hold(g *Generation) {
	g.held = g.id == 0 && g.earlier.Generation == 0 && g.history.Len() == g.prompt
}

// Release ends a Hold.
func (o *Owner) Release(g *Generation) {
	g.held = false
	if g.id != 0 {
		o.pump(g.slots[0].current)
	}
}

// Held reports whether the generation's first token waits for Release.
func (g *Generation) Held() bool { return g.held }

// offered is how much of the history the first stage may read.
func (g *Generation) offered() int {
	if g.held {
		return g.history.Len() - 1
	}
	return g.history.Len()
}
