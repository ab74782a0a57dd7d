package owner

import (
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// repair takes the replacement of each fenced binding as far as it can go now. It looks only at
// the route's state, so it can be called after any event, and events may race in any order.
//
// It goes from the last stage backwards, because a stage's resume point comes from its reader.
func (o *Owner) repair(g *Generation, now clock.Time) {
	if g.id == 0 || g.tainted && !o.discardSpoilt(g, now) {
		return
	}
	switched := false
	for stage := len(g.slots) - 1; stage >= 0; stage-- {
		slot := &g.slots[stage]
		if slot.current.phase < yielded || len(slot.copies) == 0 {
			continue
		}
		if order, ok := o.sealReaders(g, stage, now); ok {
			o.activate(g, stage, order, now)
			switched = true
		}
	}
	if switched {
		o.announceRoute(g)
		o.config.Policy.Changed(g)
	}
}

// sealReaders asks each reader of a fenced binding to stop accepting it. Once all have, it returns
// the resume point and what downstream consumed.
func (o *Owner) sealReaders(g *Generation, stage int, now clock.Time) (order wire.Activate, done bool) {
	old, spare := g.slots[stage].current, g.Spare(stage)
	// What a binding computed before it handed back is read to the end, so that no step is redone.
	// But if it has no state and has delivered it all, its reader's heir would have it recompute that log.
	at := 0
	if old.phase == yielded && (!g.slots[stage].stateless || old.final > g.in.Cursor) && !o.leavesNoResult(old) {
		at = old.final
	}
	g.drafts.sealedAt = g.Length()
	order.Resume, done = max(old.resume, g.drafts.accepted), true
	if spare.source == old.id {
		copyAt := at
		if old.abrupt {
			copyAt = 0 // recomputing the tail is quicker than waiting for its copy
		}
		done = o.seal(spare, old, copyAt, now)
		if done {
			order.Resume = max(order.Resume, spare.sealed.Consumed.Length)
		}
	}
	done = o.sealCopies(g.slots[stage].copies[1:], old, now) && done
	if stage == len(g.slots)-1 {
		if g.in.Cursor < at {
			return order, false
		}
		g.in.Seal(&o.coder)
		order.Consumed = g.consumed()
	} else {
		next := &g.slots[stage+1]
		// A reader that has handed back leaves the rest of this log to its heir. If there is no rest, it is
		// not waited for: it may need a source itself, to recompute a log that it has forgotten.
		if next.current.phase == lost || next.current.phase == yielded && at > next.current.final {
			return order, false
		}
		// A reader with no state goes first. This stage's heir would serve nothing until it had matched all that it has read.
		if next.stateless && next.current.phase != serving && old.phase == yielded && next.inherited <= old.final {
			return order, false
		}
		done = o.sealCopies(next.copies, old, now) && done
		switch reader := next.current; {
		case reader.paused != nil:
			order.Consumed = *reader.paused
		case o.seal(reader, old, at, now):
			order.Consumed = reader.sealed.Consumed
		default:
			return order, false
		}
		order.Resume = max(order.Resume, next.current.resume, next.survived)
	}
	// The owner can be ahead of the next stage if a later one reused an earlier generation's state.
	order.Resume = max(order.Resume, order.Consumed.Length, g.in.Cursor)
	return order, done
}

// leavesNoResult reports whether a slow binding has only outputs that the next stage had used before its
// own move. That stage's heir then catches up from this one's heir. Otherwise a route's stages on one slow machine would leave one by one.
func (o *Owner) leavesNoResult(old *Binding) bool {
	g, next := old.generation, old.stage+1
	return old.slow && old.abrupt && next < len(g.slots) && old.final <= g.Current(next).resume && wire.CopiesLog(o.config.Spec, old.stage)
}

// seal sends a Seal unless that is done already, and reports whether the reader has answered.
func (o *Owner) seal(reader, source *Binding, at int, now clock.Time) bool {
	if reader.sealed != nil && reader.sealed.Source == source.id {
		return true
	}
	if last := reader.seal; last.Source != source.id || last.At != at {
		reader.seal = wire.Seal{Pair: wire.Pair{Reader: reader.id, Source: source.id}, At: at, Drafts: reader.generation.drafts.accepted, Number: last.Number + 1}
		o.send(reader.peer, new(reader.seal), now)
	}
	return false
}

// activate makes a stage's spare current, and points its readers at it.
func (o *Owner) activate(g *Generation, stage int, order wire.Activate, now clock.Time) {
	slot := &g.slots[stage]
	old, b := slot.current, slot.spare()
	if old.phase == lost {
		o.counts.Failovers++
	} else {
		o.counts.Handovers++
	}
	g.stopSeeking(stage)
	slot.survived = max(slot.survived, slot.mostCopied())
	old.notePassedOn(order.Resume, slot.mostCopied())
	b.stopCopying()
	o.noteHeir(b, order.Consumed.Length)
	o.startRunning(b, now)
	order.Binding, order.Source, order.Isolation = b.id, g.upstream(stage), o.config.Policy.Isolation(g, stage)
	order.Earlier, order.Waited = g.earlier.Generation, g.waitedToReturn(now)
	if order.Source.Binding == 0 && b.sealed != nil && b.sealed.Source == b.source {
		b.paused = &b.sealed.Consumed
	}
	b.unannounced = b.role == wire.Rebuilding && !b.Announces()
	b.role, b.resume, b.source, b.isolation = wire.Current, order.Resume, order.Source.Binding, order.Isolation
	b.seal.Source, b.sealed = 0, nil // it reads again, so what it said as a spare no longer holds
	slot.current, slot.copies, slot.continues, slot.inherited, g.movedAt = b, slot.copies[1:], false, 0, g.Length()
	slot.results = 0
	old.noteRecomputed(g.in.Cursor)
	old.noteRecomputed(order.Consumed.Length)
	crowned := record.Event{Kind: record.Current, Stage: stage, Binding: b.id, From: order.Resume}
	if slot.stateless {
		slot.stateless, slot.restoring, crowned.Count = false, restoring{to: order.Resume, by: b}, order.Resume
	}
	b.noteHeadStart()
	o.record(crowned, g, now)
	o.swapRoles(old, now)
	o.unbind(old, g.replacedLeaves(), now)
	o.send(b.peer, &order, now)
	if g.in.Cursor < g.left.passed && order.Resume > g.left.passed { // see readable
		o.pumpReaders(g)
	}
	if stage == len(g.slots)-1 {
		o.readLastStage(g)
	} else {
		for _, reader := range append([]*Binding{g.slots[stage+1].current}, g.slots[stage+1].copies...) {
			if reader.role != wire.Copying {
				reader.source, reader.paused = b.id, nil
				o.send(reader.peer, &wire.Rewire{Binding: reader.id, Source: b.asSource()}, now)
			}
		}
	}
	if old.phase != lost && !wire.CopiesLog(o.config.Spec, stage) {
		o.topUp(g.slots[stage+1:], order.Resume, now)
	}
	if stage > 0 && !wire.CopiesLog(o.config.Spec, stage-1) {
		o.topUp(g.slots[stage:stage+1], g.Length(), now)
	}
	g.sink.Moved(Move{
		Stage: stage, From: old.peer.Address.Identity, To: b.peer.Address.Identity, Reason: old.reason, Silence: old.silence(), Position: order.Resume,
	})
}

// topUp brings the standbys of some stages up to a length, below which an earlier stage's heir has no log.
func (o *Owner) topUp(later []slot, length int, now clock.Time) {
	for _, s := range later {
		if s.current.phase != lost && len(s.copies) > 0 {
			o.send(s.current.peer, &wire.TopUp{Binding: s.current.id, Length: length}, now)
		}
	}
}

func (o *Owner) takeReady(b *Binding, m *wire.Ready, now clock.Time) {
	if b.role == wire.Current {
		return
	}
	g, first := b.generation, !b.ready
	b.ready, b.loaded = true, m.Loaded
	b.secured, b.securedAt = max(b.secured, b.limit), now
	if b.loaded || !b.Urgent() {
		b.stopCopying()
	}
	if first && g.resumable {
		o.announceRoute(g)
	}
	o.config.Policy.Changed(g)
}

func (o *Owner) takeReused(b *Binding, m *wire.Reused, now clock.Time) {
	o.takeMakers(b, m.Makers)
	if b.copied.Length > 0 && !m.Heir {
		b.copied.reused, b.copied.found, b.copied.inherited = m.Length, m.Found, m.Inherited
		b.noteHeadStart()
		if current := b.generation.slots[b.stage].current; b.kept && current.Unproven() {
			o.config.Policy.Changed(b.generation)
		}
		return
	}
	slot := &b.generation.slots[b.stage]
	if m.Heir { // a later heir that computes those results again makes no progress
		slot.recomputed = max(slot.recomputed, m.Results)
	} else {
		slot.reused, slot.found, slot.continues = m.Length, m.Found, m.Earlier
	}
	b.generation.reused, slot.inherited, slot.results, slot.stateless = true, m.Inherited, m.Results, m.Stateless
	o.followEarlier(b, m)
	b.generation.stopSeeking(b.stage)
	if m.Stateless && b.generation.needsHeirs { // another stage's answer has overtaken this one
		o.handOverStateless(b.generation, now)
	}
	o.config.Policy.Changed(b.generation)
}

// freedState names no cause, since a holder does that both for want of memory and while its owner is away.
const freedState = "it had freed the state"

func (o *Owner) takeYielded(b *Binding, m *wire.Yielded, now clock.Time) {
	if m.Stateless && b.role == wire.Current {
		o.HandOver(b.generation, b.stage, freedState, true, now)
		o.handOverStateless(b.generation, now)
	}
	if b.phase == yielding {
		b.phase, b.final, b.leftAt = yielded, m.Length, now
		b.stateful = !m.Stateless && max(b.final, b.Has()) > 0
		o.repair(b.generation, now)
		o.config.Policy.Changed(b.generation)
	}
}

// handOverStateless is for when a stage needs an heir. Those that are known to have no state will too, and each
// would otherwise ask only once the one before it had been rebuilt.
func (o *Owner) handOverStateless(g *Generation, now clock.Time) {
	g.needsHeirs = true
	for stage := range g.slots {
		if g.slots[stage].stateless {
			o.HandOver(g, stage, freedState, true, now)
		}
	}
}

func (o *Owner) takeSealed(b *Binding, m *wire.Sealed, now clock.Time) {
	if m.Pair == b.seal.Pair && m.Number == b.seal.Number {
		b.sealed = m
		o.repair(b.generation, now)
	}
}

// reasons say of a holder why it dropped a binding.
var reasons = map[wire.Cause]string{
	wire.Full: "it had no room", wire.Diverged: "its rebuild diverged",
	wire.ModelFailed: "its model failed", wire.Missing: "it lacked the state to resume",
	wire.Tainted:   "its state may have been computed wrongly",
	wire.Forked:    "its state had diverged in an earlier stream",
	wire.TakenOver: "its state went to a resume of the request", wire.Unreadable: "its stored state could not be read",
}

// causeOf puts a holder's word in the record's terms.
func causeOf(cause wire.Cause) record.Cause {
	switch cause {
	case wire.Full, wire.Unreadable, wire.TakenOver, wire.Missing:
		return record.GivenUp
	default:
		return record.CallFailed
	}
}

func (o *Owner) takeDropped(b *Binding, m *wire.Dropped, now clock.Time) {
	g := b.generation
	if m.Cause == wire.Diverged {
		o.takeDivergence(b, m)
	}
	if m.Cause == wire.Missing { // it declined its Bind
		b.notePassedOn(0, 0)
	}
	if m.Cause == wire.TakenOver {
		o.end(g, ErrSuperseded, false, now) // the resume is coming for the other bindings too
		return
	}
	if (m.Cause == wire.Diverged || m.Cause == wire.Forked && b.role == wire.Current) && g.Reusing() {
		o.recordLoss(b, record.CallFailed, now)
		o.startAfresh(g, wire.Unbind{}, now)
		return
	}
	if m.Yields {
		if err := o.config.Policy.Lost(b, Loss{Dropped: m}, now); err != nil {
			o.end(g, err, false, now)
			return
		}
		o.HandOver(g, b.stage, reasons[m.Cause], true, now)
		o.config.Policy.Changed(g)
		return
	}
	o.lose(b, reasons[m.Cause], causeOf(m.Cause), Loss{Dropped: m}, now)
	o.repair(g, now)
}

// replays reports whether a stage has outputs of an earlier generation that it has yet to release.
func (g *Generation) replays(s slot) bool { return s.inherited >= g.Length() }
