package owner

import (
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is for a generation whose turn in memory a disk does not give back. A stage tries its disk only when
// its input comes, so its stages would fail to read, and be rebuilt, one after another.

// takeLeaveDisk has the other stages give up what they have on their disks.
func (o *Owner) takeLeaveDisk(from *Binding, now clock.Time) {
	g := from.generation
	for _, s := range g.slots {
		if b := s.current; b != from && b.phase != lost {
			o.send(b.peer, &wire.LeaveDisk{Ref: wire.Ref{Binding: b.id}}, now)
		}
	}
}

// giveUpLaterState is for a binding that needs an heir since it has no state. The later stages are then rebuilt
// beside it, whatever they still have: they would lose that while they waited, or else after the next token.
func (b *Binding) giveUpLaterState() {
	g := b.generation
	if !g.requeueAsked || b.phase != serving {
		return
	}
	for stage := b.stage; stage < len(g.slots); stage++ {
		g.slots[stage].stateless = true
	}
}
