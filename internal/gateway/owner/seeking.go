package owner

import (
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a resume find its state where its cursor does not lead.
//
// A resume first goes to the holders that its cursor names, as if nothing had moved. One that does not
// have the running binding declines. One that has may know nothing of an heir, or of an earlier resume
// that could not reach it. So the first stage gets no input until the policy has asked all holders. If a stage
// is better run elsewhere, the generation is then launched again. Each stage is sought once.
//
// If a named holder seems lost, its standby stands in. It loads its state while the search waits for the verdict.

// Resumes reports whether the generation goes on with an earlier stream of its client.
func (g *Generation) Resumes() bool { return g.acceptedAt != 0 }

// Asking reports whether a resume waits for Settle or Recall.
func (g *Generation) Asking() bool { return g.asking && g.seeking != nil }

// Settle lets a resume go on with the route that it has.
func (o *Owner) Settle(g *Generation) {
	if g.id != 0 {
		g.asking = false
		o.pump(g.slots[0].current)
	}
}

// Results is how many positions a stage of a resume had computed before.
func (g *Generation) Results(stage int) int { return g.slots[stage].results }

// Seeks reports whether a stage of a resume has neither found its state, nor looked everywhere.
func (g *Generation) Seeks(stage int) bool { return g.seeking != nil && g.seeking[stage] }

// StandsIn reports whether a stage of a resume that is still asking has begun from a standby.
func (g *Generation) StandsIn(stage int) bool {
	return g.Asking() && g.slots[stage].standsIn && !g.slots[stage].current.Lost()
}

// hadStandbyAt reports whether a resume's cursor names a holder as a standby.
func (g *Generation) hadStandbyAt(p *Peer) bool {
	index := len(g.slots) + p.Stage
	return index < len(g.earlier.Holders) && g.earlier.Holders[index] == uint32(p.Address.Instance)
}

func (g *Generation) stopSeeking(stage int) {
	if g.seeking != nil {
		g.seeking[stage] = false
	}
}

// Locate asks a holder what it has of some resumes' earlier selves. The policy hears the answer, which has the number.
func (o *Owner) Locate(resumes []*Generation, p *Peer, number uint64, viewed directory.Epoch, now clock.Time) {
	o.questions = o.questions[:0]
	for _, g := range resumes {
		if g.rank == 0 && g.Resumes() && !g.Ended() { // a later resume has mostly seen more, and then need not ask twice
			g.Outrank(uint64(g.seen.Length) << 32)
		}
		o.questions = append(o.questions, wire.Question{
			Generation: g.id, Earlier: g.earlier.Generation, Tag: g.tag, Seen: g.seen, Known: g.Length(), AcceptedAt: g.acceptedAt, Rank: g.rank,
		})
	}
	o.send(p, &wire.Locate{Number: number, Questions: o.questions, Viewed: viewed}, now)
}

// Scout returns what Locate needs to ask about a completion that has no generation here. It counts as ended, and takes no rank.
func (o *Owner) Scout(tag wire.Tag, now clock.Time) *Generation {
	return &Generation{id: o.newID(), index: -1, tag: tag, acceptedAt: max(now, 1)}
}

// Rank is as in wire.Question.
func (g *Generation) Rank() uint64 { return g.rank }

// Outrank raises a resume's rank above another. The lower half of a rank only keeps it apart from other resumes'.
func (g *Generation) Outrank(rank uint64) { g.rank = (rank>>32+1)<<32 | uint64(uint32(g.id)) }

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
	o.unroute(g, record.HandedOff, wire.Unbind{Linger: true, HandedOff: true}, now)
	g.earlier, g.asking = earlier, false
	o.config.Policy.Changed(g)
}

// seekAgain is for a generation that outlives its owner's instance. Its holders are known, so it searches only if one declines.
func (g *Generation) seekAgain() {
	g.seeking, g.asking = slices.Repeat([]bool{true}, len(g.slots)), g.Asking()
}

// dropRelaunched leaves those generations of the last instance that still wait for a route. Their holders stay for them.
func (o *Owner) dropRelaunched() {
	o.relaunching = slices.DeleteFunc(o.relaunching, func(g *Generation) bool { return g.Routed() || g.Ended() })
}

// noteEvicted records when a resume may do without a holder.
func (o *Owner) noteEvicted(p *Peer, evicted bool, now clock.Time) {
	kind := record.Regained
	if evicted {
		kind = record.GaveUp
	}
	if o.config.Audit != nil && p.evicted != evicted {
		o.config.Audit.Record(record.Event{Kind: kind, At: now, Value: p.Address.Instance})
	}
	p.evicted = evicted
}
