package owner

import (
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is all that a policy can do. Each verb checks its own conditions, and does nothing if
// they do not hold. So a wrong call may cost time, and cannot make a step run twice.

// Launch gives a generation that has no route a holder for each stage.
func (o *Owner) Launch(g *Generation, route []*Peer, now clock.Time) {
	if g.index < 0 || g.id != 0 || !o.isRoute(route) {
		return
	}
	if g.history.Len() > g.prompt && !g.earlier.Allows(route[0]) {
		o.end(g, ErrOtherBuild, false, now)
		return
	}
	g.id, g.known, g.inSum, g.reused = o.newID(), g.history.Len(), 0, false
	g.in.Pair, g.in.Cursor = wire.Pair{Reader: g.id}, 0
	o.byID.Put(g.id, g)
	began := record.Event{Kind: record.Began, Count: g.known, Value: uint64(len(g.slots)), Source: g.earlier.Generation, Binding: g.tag[0]}
	began.Stage = g.known - g.prompt - g.seen.Length
	if g.preemptedAs != 0 {
		began.Source, began.From = g.preemptedAs, 1
	}
	if o.config.Spec.Inexact {
		began.Name = record.Inexact
	}
	o.record(began, g, now)
	g.preempted, g.preemptedAs, g.followed, g.needsHeirs = false, 0, nil, false
	for stage, p := range route {
		b := o.bind(g, stage, p, wire.Bind{Role: wire.Current, Urgent: g.resumed}, now)
		o.record(record.Event{Kind: record.Current, Stage: stage, Binding: b.id}, g, now)
	}
	o.readLastStage(g)
	o.announceRoute(g)
}

// isRoute reports whether some holders are one of each stage, in order.
func (o *Owner) isRoute(route []*Peer) bool {
	for stage, p := range route {
		if p == nil || p.Stage != stage {
			return false
		}
	}
	return len(route) == o.config.Spec.Stages
}

// Spare says what kind of spare to make.
type Spare struct {
	// Copy has it copy the current binding. Otherwise it recomputes.
	Copy bool
	// Stored, Urgent and Force are as in wire.Bind.
	Stored, Urgent, Force bool
	// Adopt takes over the standby that the generation's earlier self had on that holder. See [Generation.MayAdopt].
	Adopt bool
}

// AddSpare gives a stage that has no spare one on a holder.
func (o *Owner) AddSpare(g *Generation, stage int, p *Peer, kind Spare, now clock.Time) {
	slot := &g.slots[stage]
	adopts := kind.Copy && kind.Adopt && g.MayAdopt(stage)
	if g.id == 0 || slot.spare != nil || p.Stage != stage || kind.Copy && !adopts && slot.current.phase != serving {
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
	b.adopted = adopts
	if kind.Copy {
		o.warmLinks(b)
	}
	o.repair(g, now)
}

// warmLinks opens the links that switching to a spare would need.
func (o *Owner) warmLinks(spare *Binding) {
	g, stage := spare.generation, spare.stage
	if source := g.upstream(stage); source.Holder.Instance != 0 {
		o.coder.SendLater(spare.peer.link, &wire.Warm{Peer: source.Holder})
	}
	if stage+1 < len(g.slots) && g.slots[stage+1].current.phase == serving {
		o.coder.SendLater(g.slots[stage+1].current.peer.link, &wire.Warm{Peer: spare.peer.Address})
	}
}

// DropSpare frees a stage's spare, if it has one.
func (o *Owner) DropSpare(g *Generation, stage int, now clock.Time) {
	if spare := g.slots[stage].spare; spare != nil {
		o.unbind(spare, wire.Unbind{}, now)
		o.repair(g, now) // the stage before may have been waiting for its answer to a seal
	}
}

// Repair lets the spares take over that the policy no longer withholds.
func (o *Owner) Repair(g *Generation, now clock.Time) { o.repair(g, now) }

// Load has a stage's standby leave the store. See wire.Load.
func (o *Owner) Load(g *Generation, stage int, haste wire.Haste, now clock.Time) {
	b := g.slots[stage].spare
	if b == nil || b.role != wire.Copying || b.loading >= haste {
		return
	}
	b.loading, b.loaded = haste, false
	if b.Urgent() {
		b.startCopying(g.slots[stage].current.peer)
	}
	o.send(b.peer, &wire.Load{Ref: wire.Ref{Binding: b.id}, Haste: haste}, now)
}

// HandOver asks a stage's current binding to hand back, so that its spare takes over. If abrupt, the
// spare recomputes what it lacks, instead of waiting for a copy of it.
func (o *Owner) HandOver(g *Generation, stage int, reason string, abrupt bool, now clock.Time) {
	b := g.slots[stage].current
	if g.id == 0 || b.phase == lost {
		return
	}
	if abrupt && !b.abrupt {
		b.abrupt = true
		defer o.repair(g, now)
	}
	if b.phase == serving {
		b.phase, b.reason, b.leftAt = yielding, reason, now
		b.peer.leaving++
		o.send(b.peer, &wire.Yield{Ref: wire.Ref{Binding: b.id}}, now)
	}
}

// Strand is for a stage that is being handed over, and whose holder is cut off from a neighbour.
// It gives up the outputs that the holder cannot deliver.
func (o *Owner) Strand(g *Generation, stage int, now clock.Time) {
	switch b := g.slots[stage].current; {
	case g.id == 0:
	case b.phase == yielding:
		o.send(b.peer, &wire.Yield{Ref: wire.Ref{Binding: b.id}, CutOff: true}, now)
	case b.phase == yielded:
		o.send(b.peer, &wire.Unbind{Ref: wire.Ref{Binding: b.id}}, now)
		o.lose(b, b.reason, record.CutOff, Loss{}, now)
		o.repair(g, now)
	}
}

// Revoke gives a holder no more permits. It loses all of this owner's work when the last one ends.
func (o *Owner) Revoke(p *Peer, reason string) {
	if !p.permit.revoked {
		p.permit.revoked, p.reason = true, reason
		o.revoked = append(o.revoked, p)
	}
}

// Forget ends the link to a holder that has left the directory, and takes its work back.
func (o *Owner) Forget(p *Peer, reason string) {
	if p.link != nil {
		p.died = p.SeemsDead()
		p.link.Close()
		o.Revoke(p, reason)
	}
}

// Poll asks a holder for a report.
func (o *Owner) Poll(p *Peer, now clock.Time) {
	p.awaited = true
	o.sendPermit(p, o.config.Policy.Terms(p), 0, true, now)
}

// Advise sends a holder a wire.SendCache, a wire.Charge or a message about checks. None needs fencing.
func (o *Owner) Advise(p *Peer, m wire.Message, now clock.Time) {
	switch m.(type) {
	case *wire.SendCache, *wire.Charge, *wire.Ruling, *wire.Check, *wire.Convictions:
		o.send(p, m, now)
	}
}

// Announce makes cursors name a stage's spare as its holder, and reports whether the client has
// such a cursor. A move that waits for that leaves no moment at which a resume would look in the wrong place.
func (o *Owner) Announce(g *Generation, stage int) bool {
	spare := g.slots[stage].spare
	if spare == nil || !g.resumable || g.history.Len() == g.prompt {
		return true
	}
	if spare.announcedAt == 0 {
		spare.announcedAt = g.history.Len()
		o.announceRoute(g)
	}
	return g.history.Len() > spare.announcedAt
}

// Cancel ends a generation early, unless it has ended. With no error, it counts as completed.
func (o *Owner) Cancel(g *Generation, err error, now clock.Time) {
	if g.index >= 0 {
		o.end(g, err, false, now)
	}
}
