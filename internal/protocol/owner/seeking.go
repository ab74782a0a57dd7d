package owner

import (
	"slices"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// This file lets a resume find its state where its cursor does not lead.
//
// A resume first goes to the holders that its cursor names, as if nothing had moved. One that cannot be
// sure that it has the running binding declines, and computes nothing. The policy then asks that stage's other
// holders, and has the generation launched again. Each stage is sought once.

// Seeks reports whether a stage of a resume has neither found its state, nor looked everywhere.
func (g *Generation) Seeks(stage int) bool { return g.seeking != nil && g.seeking[stage] }

func (g *Generation) stopSeeking(stage int) {
	if g.seeking != nil {
		g.seeking[stage] = false
	}
}

// Locate asks a holder what it has of a resume's earlier selves. The policy hears the answer.
func (o *Owner) Locate(g *Generation, p *Peer, now clock.Time) {
	o.send(p, &wire.Locate{Generation: g.id, Tag: g.tag, Seen: g.seen.Length, AcceptedAt: g.acceptedAt}, now)
}

// Recall parts a resume from its route, and leaves all its state for the next. Each stage in found has
// been sought, and is best run by that holder, if it is not nil.
func (o *Owner) Recall(g *Generation, found map[int]*Peer, now clock.Time) {
	if g.id == 0 || g.seeking == nil {
		return
	}
	stages := len(g.slots)
	earlier := g.earlier
	earlier.Holders = slices.Concat(earlier.Holders, make([]uint32, 2*stages))[:2*stages]
	for stage, slot := range g.slots {
		p, sought := found[stage]
		if sought {
			g.stopSeeking(stage)
		} else {
			p = slot.current.peer
		}
		if p != nil {
			earlier.Holders[stage] = uint32(p.Address.Instance)
		}
	}
	o.unroute(g, audit.HandedOff, wire.Unbind{Linger: true, HandedOff: true}, now)
	g.earlier = earlier
	o.config.Policy.Changed(g)
}
