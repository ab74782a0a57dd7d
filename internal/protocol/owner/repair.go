package owner

import (
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// maxFailures is how often a generation's model may fail or diverge before the generation does.
const maxFailures = 2

// repair takes the replacement of each fenced binding as far as it can go now. It looks only at
// the route's state, so it can be called after any event, and events may race in any order.
//
// It goes from the last stage backwards, because a stage's resume point comes from its reader.
func (o *Owner) repair(g *Generation, now clock.Time) {
	if g.id == 0 {
		return
	}
	switched := false
	for stage := len(g.slots) - 1; stage >= 0; stage-- {
		slot := &g.slots[stage]
		if old := slot.current; old.phase == yielded && old.stranded {
			o.send(old.peer, &wire.Unbind{Ref: wire.Ref{Binding: old.id}}, now)
			o.lose(old, old.reason, now)
		}
		if slot.current.phase < yielded {
			continue
		}
		if slot.spare == nil {
			p := o.choose(g, stage, placement.Draining)
			if p == nil {
				continue
			}
			o.bind(g, stage, p, wire.Rebuilding, now)
		}
		if order, ok := o.sealReaders(g, stage, now); ok {
			o.activate(g, stage, order, now)
			switched = true
		}
	}
	if switched {
		o.announceRoute(g)
	}
}

// sealReaders asks each reader of a fenced binding to stop accepting it. Once all have, it returns
// the resume point and what downstream consumed.
func (o *Owner) sealReaders(g *Generation, stage int, now clock.Time) (order wire.Activate, done bool) {
	old, spare := g.slots[stage].current, g.slots[stage].spare
	// What a binding computed before it handed back is read to the end, so that no step is redone.
	at := 0
	if old.phase == yielded {
		at, order.Resume = old.final, old.resume
	}
	done = true
	if spare.source == old.id {
		copyAt := at
		if old.cutOff || old.peer.Fitness == placement.Shunned {
			copyAt = 0 // recomputing the tail is quicker than waiting for its copy
		}
		if done = o.seal(spare, old, copyAt, now); done {
			order.Resume = max(order.Resume, spare.sealed.Consumed.Length)
		}
	}
	if stage == len(g.slots)-1 {
		if g.in.Cursor < at {
			return order, false
		}
		g.in.Seal(&o.coder)
		order.Consumed = wire.Mark{Length: g.in.Cursor, Sum: g.inSum}
	} else {
		next := &g.slots[stage+1]
		if next.current.phase >= yielded {
			return order, false
		}
		if next.spare != nil && next.spare.source == old.id {
			done = o.seal(next.spare, old, 0, now) && done
		}
		if !o.seal(next.current, old, at, now) {
			return order, false
		}
		order.Consumed, order.Resume = next.current.sealed.Consumed, max(order.Resume, next.current.resume)
	}
	// The owner can be ahead of the next stage if a later one reused an earlier generation's state.
	order.Resume = max(order.Resume, order.Consumed.Length, g.in.Cursor)
	return order, done
}

// seal sends a Seal unless that is done already, and reports whether the reader has answered.
func (o *Owner) seal(reader, source *binding, at int, now clock.Time) bool {
	if reader.sealed != nil && reader.sealed.Source == source.id {
		return true
	}
	if last := reader.seal; last.Source != source.id || last.At != at {
		reader.seal = wire.Seal{Pair: wire.Pair{Reader: reader.id, Source: source.id}, At: at, Number: last.Number + 1}
		o.send(reader.peer, new(reader.seal), now)
	}
	return false
}

// activate makes a stage's spare current, and points its readers at it.
func (o *Owner) activate(g *Generation, stage int, order wire.Activate, now clock.Time) {
	slot := &g.slots[stage]
	old, b := slot.current, slot.spare
	if old.phase == lost {
		o.stats.Failovers++
	} else {
		o.stats.Handovers++
	}
	o.unbind(old, now)
	b.stopCopying()
	b.peer.Mine++
	order.Binding, order.Source = b.id, g.upstream(stage)
	b.role, b.resume, b.source = wire.Current, order.Resume, order.Source.Binding
	b.seal.Source, b.sealed = 0, nil // it reads again, so what it said as a spare no longer holds
	slot.current, slot.spare = b, nil
	o.record(audit.Event{Kind: audit.Current, Stage: stage, Binding: b.id, From: order.Resume}, g, now)
	o.send(b.peer, &order, now)

	if stage == len(g.slots)-1 {
		o.readLastStage(g)
	} else {
		for _, reader := range []*binding{g.slots[stage+1].current, g.slots[stage+1].spare} {
			if reader != nil && reader.role != wire.Copying {
				reader.source = b.id
				o.send(reader.peer, &wire.Rewire{Binding: reader.id, Source: b.asSource()}, now)
			}
		}
	}
	g.restUntil = now + restAfterMove
	g.sink.Moved(Move{Stage: stage, From: old.peer.address.Identity, To: b.peer.address.Identity, Reason: old.reason, Position: order.Resume})
}

func (o *Owner) takeReady(b *binding, now clock.Time) {
	b.ready = true
	b.stopCopying()
	o.tendStage(b.generation, b.stage, now)
}

func (o *Owner) takeYielded(b *binding, m *wire.Yielded, now clock.Time) {
	b.phase, b.final = yielded, m.Length
	o.repair(b.generation, now)
}

func (o *Owner) takeSealed(b *binding, m *wire.Sealed, now clock.Time) {
	if m.Pair == b.seal.Pair && m.Number == b.seal.Number {
		b.sealed = m
		o.repair(b.generation, now)
	}
}

func (o *Owner) takeDropped(b *binding, cause wire.Cause, now clock.Time) {
	g, reason, err := b.generation, "it had no room", error(nil)
	switch cause {
	case wire.Diverged:
		reason, err = "its rebuild diverged", ErrDiverged
	case wire.ModelFailed:
		reason, err = "its model failed", ErrModel
	case wire.TakenOver:
		reason = "its state went to a resume of the request"
	case wire.Full:
	}
	g.slots[b.stage].avoid = b.peer
	o.lose(b, reason, now)
	if cause == wire.Diverged && g.reusing() {
		o.startAfresh(g, now)
	} else if err != nil && b.role == wire.Current {
		if g.failures++; g.failures >= maxFailures {
			o.end(g, err, false, now)
		}
	}
	o.repair(g, now)
}
