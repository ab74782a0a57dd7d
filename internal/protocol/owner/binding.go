package owner

import (
	"slices"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/flow"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// slot is one stage of one generation.
type slot struct {
	current *binding // never nil while the generation has a route; it may be lost
	spare   *binding
	avoid   *peer // failed this generation last time
}

// phase is how far a binding is on its way out. From yielded on, it is fenced.
type phase uint8

const (
	serving  phase = iota
	yielding       // asked to hand back
	yielded        // starts no more steps, and still serves its log
	lost           // starts no more steps, and nothing more can be had from it
)

type binding struct {
	id         uint64
	generation *Generation
	stage      int
	peer       *peer
	index      int // in peer.bindings; -1 once the binding has ended
	role       wire.Role
	phase      phase
	reason     string // why it is being replaced

	source  uint64 // the log that it was last told to read, or 0
	resume  int
	final   int   // the log's length, once yielded
	copying *peer // whom it copies from, until it is ready
	ready   bool
	// announcedAt is the history's length when cursors began to name this spare, or 0.
	announcedAt int
	// cutOff means that a link to another stage is dead. stranded means that it is the one downstream.
	cutOff, stranded bool

	seal   wire.Seal // the last one sent
	sealed *wire.Sealed

	feed       flow.Feed // at the first stage
	flow.Place           // among those that wait for a congested link
}

func (o *Owner) reservation(g *Generation, stage int) int64 {
	return wire.Reservation(o.config.Spec, stage, g.positions)
}

// upstream is the log that a stage should read now. There is none while its writer is lost.
func (g *Generation) upstream(stage int) wire.Source {
	if stage == 0 {
		return wire.Source{Binding: g.id}
	}
	return g.slots[stage-1].current.asSource()
}

func (b *binding) asSource() wire.Source {
	if b.phase == lost {
		return wire.Source{}
	}
	return wire.Source{Binding: b.id, Holder: b.peer.address}
}

// bind makes a stage's first binding, or its spare.
func (o *Owner) bind(g *Generation, stage int, p *peer, role wire.Role, now clock.Time) *binding {
	slot, bytes := &g.slots[stage], o.reservation(g, stage)
	b := &binding{id: o.newID(), generation: g, stage: stage, peer: p, index: len(p.bindings), role: role}
	m := wire.Bind{
		Binding: b.id, Generation: g.id, Term: p.term, Role: role, Source: g.upstream(stage), Sampling: g.sampling,
		Prompt: g.prompt, Known: g.known, Positions: g.positions, Tag: g.tag,
	}
	work := g.history.Len()
	switch role {
	case wire.Current:
		slot.current, m.Earlier = b, g.earlier.Generation
		if p.Mine++; g.earlier.names(&p.Holder) {
			work = 0 // or a crowd of resumes would look like a backlog, and be refused
		}
	case wire.Copying:
		slot.spare, m.Source, b.copying = b, slot.current.asSource(), slot.current.peer
		b.copying.unready++
		p.unready++
	case wire.Rebuilding:
		// Whatever the owner has read from the last stage, every stage has consumed.
		slot.spare, m.Limit = b, g.in.Cursor
		m.Force = slot.current.phase >= yielded && !p.HasRoom(bytes)
	}
	b.source = m.Source.Binding
	if len(p.bindings) == 0 {
		p.boundAt = now
	}
	p.bindings, o.bindings[b.id] = append(p.bindings, b), b
	p.Charge(role, bytes, work)
	o.record(audit.Event{
		Kind: audit.Placed, Stage: stage, Binding: b.id, Name: p.address.Name, Epoch: p.address.Epoch, Value: p.Instance,
	}, g, now)
	o.send(p, &m, now)
	return b
}

// unbind frees a binding, if there is one and it has not ended.
func (o *Owner) unbind(b *binding, now clock.Time) {
	if b != nil && b.index >= 0 {
		o.coder.SendLater(b.peer.link, &wire.Unbind{Ref: wire.Ref{Binding: b.id}})
		o.forget(b, now)
	}
}

// lose gives up a binding that is fenced and can serve nothing more.
func (o *Owner) lose(b *binding, reason string, now clock.Time) {
	o.record(audit.Event{Kind: audit.Lost, Stage: b.stage, Binding: b.id}, b.generation, now)
	b.phase, b.reason = lost, reason
	o.forget(b, now)
}

func (o *Owner) forget(b *binding, now clock.Time) {
	p, slot := b.peer, &b.generation.slots[b.stage]
	last := p.bindings[len(p.bindings)-1]
	p.bindings[b.index], last.index = last, b.index
	if p.bindings = slices.Delete(p.bindings, len(p.bindings)-1, len(p.bindings)); len(p.bindings) == 0 {
		p.boundAt = now
	}
	b.index, b.feed.Link = -1, nil
	delete(o.bindings, b.id)
	b.stopCopying()
	if b.role == wire.Current {
		p.Mine--
	} else if slot.spare == b {
		if slot.spare = nil; b.announcedAt > 0 {
			o.announceRoute(b.generation)
		}
	}
}

func (b *binding) stopCopying() {
	if b.copying != nil {
		b.copying.unready--
		b.peer.unready--
		b.copying = nil
	}
}

// choose returns the holder for a stage's spare, or nil if none is fit enough.
func (o *Owner) choose(g *Generation, stage int, worst placement.Fitness) *peer {
	slot := &g.slots[stage]
	need := placement.Need{Stage: stage, Bytes: o.reservation(g, stage), Away: &slot.current.peer.Holder, Worst: worst}
	if avoid := slot.avoid; avoid != nil && avoid.Fitness == placement.Healthy {
		avoid.Fitness = placement.Shunned // for this one choice
		defer func() { avoid.Fitness = placement.Healthy }()
	}
	return o.peerOf(o.fleet.Peer(need))
}
