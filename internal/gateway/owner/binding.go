package owner

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
)

// slot is one stage of one generation.
type slot struct {
	current *Binding   // never nil while the generation has a route; it may be lost
	copies  []*Binding // see copies.go
	// advanced is the most that a wire.Advanced has said, which came from advancing.
	// recomputed is the same for heirs, of the positions that the first binding found stored.
	advanced, recomputed int
	advancing            *Binding
	restoring            restoring
	ahead                int // how many positions an heir began with, if that was more than had been delivered
	survived             int // the most positions that a copy had at any takeover, which may be more than the heir had
	// reused is how many positions the first binding began with. continues means that they were
	// those of the generation's earlier self, of which the earlier standby is a copy.
	reused    int
	inherited int // see wire.Reused
	results   int // likewise
	found     int // likewise
	continues bool
	standsIn  bool // see wire.Reused
	computes  bool // it has sent a wire.Advanced, or asked for the history from its start
	stateless bool // see wire.Reused
	adopted   bool // that standby has been asked for
}

// phase is how far a binding is on its way out. From yielded on, it is fenced.
type phase uint8

const (
	serving  phase = iota
	yielding       // asked to hand back
	yielded        // starts no more steps, and still serves its log
	lost           // starts no more steps, and nothing more can be had from it
)

// Binding is one generation's use of one holder.
type Binding struct {
	id          uint64
	generation  *Generation
	stage       int
	peer        *Peer
	index       int // in peer.bindings; -1 once the binding has ended
	role        wire.Role
	phase       phase
	reason      string // why it is being replaced
	abrupt      bool
	slow        bool       // see [Binding.AskLittle]
	forgone     bool       // likewise
	stateful    bool       // it had state when it handed back
	serial      uint64     // see Newer
	leftAt      clock.Time // when it last changed its phase
	isolation   wire.Isolation
	unannounced bool // it began a rebuild before its isolation, and has announced no call since
	call        wire.InCall
	makers      wire.Makers // see wire.Reused
	spoilt      bool        // see spoilFrom
	pause       pause       // see preemption.go
	lacksRoom   bool        // likewise

	source   uint64 // the log that it was last told to read, or 0
	detoured uint64 // the one that it was told to read by way of the owner
	resume   int
	limit    int        // how far it rebuilds as a copy
	final    int        // the log's length, once yielded
	copying  *Peer      // whom it copies from, until it is ready
	loading  wire.Haste // NoHaste while it is stored
	// ready means that it has caught up once, and loaded that it has done what loading asks.
	ready, loaded bool
	copied        Copied
	secured       int // see wire.Secured
	securedAt     clock.Time
	exported      bool
	kept          bool // see Kept
	// announcedAt is the history's length when cursors began to name this spare, or 0.
	announcedAt int

	notes noteFeed

	seal   wire.Seal // the last one sent
	sealed *wire.Sealed
	// paused is what it had read when it became current with no source. It stands in for a seal.
	paused *wire.Mark

	feed       flow.Feed // at the first stage
	flow.Place           // among those that wait for a congested link
}

// Copied is what a binding that began as a copy has shown of its generation's state.
type Copied struct {
	// Length is the history's when the copy began, or 0 for a binding that is none.
	Length        int
	adopts        bool // see Spare
	reused, found int  // positions that it began with, and those from a store
	inherited     int  // see wire.Reused
}

// Loss is how a binding ended unasked.
type Loss struct {
	// Dropped is the holder's own word, or nil.
	Dropped *wire.Dropped
	// Died means that its process ended, or that its connection had closed, which is a weaker sign of that.
	Died bool
}

// Generation returns the binding's generation.
func (b *Binding) Generation() *Generation { return b.generation }

// Stage returns the binding's stage.
func (b *Binding) Stage() int { return b.stage }

// Peer returns the binding's holder.
func (b *Binding) Peer() *Peer { return b.peer }

// Role returns what the binding does.
func (b *Binding) Role() wire.Role { return b.role }

// Serving reports whether the binding has not been asked to hand back, and is not lost.
func (b *Binding) Serving() bool { return b.phase == serving }

// Fenced reports whether the binding starts no more steps.
func (b *Binding) Fenced() bool { return b.phase >= yielded }

// Lost reports whether nothing more can be had from the binding.
func (b *Binding) Lost() bool { return b.phase == lost }

// Unproven reports whether a current binding has taken over, and no position has gone round since.
func (b *Binding) Unproven() bool { return b.resume > 0 && b.resume >= b.generation.in.Cursor }

// Newer reports whether a copy was made after another. One that has been current counts as the oldest.
func (b *Binding) Newer(other *Binding) bool { return b.serial > other.serial }

// LeftAt is when the binding was asked to hand back, or when it did. A copy that was current has the time at which it was replaced.
func (b *Binding) LeftAt() clock.Time { return b.leftAt }

// Isolation is what the binding's holder was last told.
func (b *Binding) Isolation() wire.Isolation { return b.isolation }

// Announces reports whether the binding's holder announces every call that it can be in.
func (b *Binding) Announces() bool {
	return min(b.isolation.At(0), b.isolation.At(b.generation.Length()-1)) >= wire.Announced && !b.unannounced
}

// Transfers reports whether the binding began as a copy, or a copy of it has been asked for.
func (b *Binding) Transfers() bool { return b.exported || b.copied.Length > 0 }

// Copied returns how far the binding has got as a copy.
func (b *Binding) Copied() Copied { return b.copied }

// Call is the call of the engine that the binding is known to be in.
func (b *Binding) Call() wire.InCall { return b.call }

// Has is how many positions a copy is known to have. It stays as it was when the copy takes over.
func (b *Binding) Has() int { return max(b.secured, b.copied.inherited) }

// Empty reports whether a copy has yet to show that it has anything.
func (b *Binding) Empty() bool { return !b.ready && b.Has() == 0 && !b.copied.adopts }

// Kept reports whether a copy is from before the last takeover, so that it may have more than the current binding.
func (b *Binding) Kept() bool { return b.kept }

// Ready reports whether a spare has once caught up.
func (b *Binding) Ready() bool { return b.ready }

// Urgent reports whether a spare was made or asked to take over.
func (b *Binding) Urgent() bool { return b.loading >= wire.CatchingUp }

// Stored reports whether a standby has not been asked to be in its holder's engine.
func (b *Binding) Stored() bool { return b.loading == wire.NoHaste }

// Loaded reports whether an urgent spare could take over at once.
func (b *Binding) Loaded() bool { return b.loaded }

// upstream is the log that a stage should read now. There is none while its writer is lost.
func (g *Generation) upstream(stage int) wire.Source {
	if stage == 0 {
		return wire.Source{Binding: g.id}
	}
	return g.slots[stage-1].current.asSource()
}

// Consumed is how many of a stage's outputs its reader is known not to need again.
func (g *Generation) Consumed(stage int) int {
	if g.Fresh() { // the last stage may have begun further on than the others
		return g.slots[stage].reused
	}
	return g.in.Cursor
}

func (b *Binding) asSource() wire.Source {
	if b.phase == lost {
		return wire.Source{}
	}
	return wire.Source{Binding: b.id, Holder: b.peer.Address}
}

// bind makes a stage's first binding, or a copy. m has the role and its options.
func (o *Owner) bind(g *Generation, stage int, p *Peer, m wire.Bind, now clock.Time) *Binding {
	slot := &g.slots[stage]
	b := &Binding{id: o.newID(), generation: g, stage: stage, peer: p, index: len(p.bindings), role: m.Role}
	b.serial, b.securedAt = b.id, now
	m.Binding, m.Generation, m.Term, m.Source = b.id, g.id, p.permit.term, g.upstream(stage)
	m.Stage, m.Sampling, m.Tag, m.Born, m.Tier = stage, g.sampling, g.tag, g.born, g.tier
	if stage == len(g.slots)-1 || wire.KeepsNotes(o.config.Spec) {
		m.NoteBytes = g.noteBytes
	}
	m.Resumes, m.Seen, m.AcceptedAt, m.HasCursor = g.acceptedAt != 0, g.seen, g.acceptedAt, g.hasCursor
	m.Prompt, m.Known, m.Positions, m.Expected = g.prompt, g.known, g.positions, g.expected
	if g.left.holders != nil {
		m.Returns, m.Waited = true, now-g.progressAt
	}
	switch m.Role {
	case wire.Current:
		slot.current, m.Earlier, m.Keys, m.Force = b, g.earlier.Generation, g.keysToFind(), g.resumed
		m.Newest, m.Seeking = g.seeking != nil && g.Resumes(), g.Seeks(stage)
		m.OrStandby = m.Seeking && g.Asking() && g.hadStandbyAt(p) && g.HasTokens() // what a standby lacks of a prompt may still be steps
		if g.seeking != nil && !g.Seeks(stage) {
			m.Rank = g.rank
		}
		o.startRunning(b, now)
	case wire.Copying:
		slot.copies, m.Source = append(slices.Clip(slot.copies), b), slot.current.asSource()
		if m.Earlier == 0 {
			m.Keys, m.Limit = g.keysToFind(), g.Consumed(stage)
		}
		b.copied, slot.current.exported = Copied{Length: g.Length(), adopts: m.Earlier != 0}, true
		b.startCopying(slot.current.peer)
		if m.Urgent {
			b.loading = wire.CatchingUp
		} else if !m.Stored {
			b.loading = wire.InTime
		}
	case wire.Rebuilding:
		// Whatever the owner has read from the last stage, every stage has consumed.
		m.Limit, m.Keys = g.in.Cursor, g.keysToFind()
		slot.copies, b.limit, b.loading = append(slices.Clip(slot.copies), b), m.Limit, wire.AtOnce
	}
	m.Isolation = o.config.Policy.Isolation(g, stage)
	if m.Isolation.Level >= wire.Alone || m.Isolation.Pinned {
		m.Keys = nil // stored state may be what engines fail on
	}
	b.source, b.isolation = m.Source.Binding, m.Isolation
	p.bindings, o.bindings[b.id] = append(p.bindings, b), b
	o.record(record.Event{
		Kind: record.Placed, Stage: stage, Binding: b.id, Name: p.Address.Name, Epoch: p.Address.Epoch, Value: p.Address.Instance,
	}, g, now)
	if m.Role != wire.Copying {
		o.giveDeposits(g, p, m.Limit, now)
	}
	if m.Earlier == g.id { // its holder has them
		m.Sampling.Fields = ""
	}
	o.send(p, &m, now, []byte(m.Sampling.Fields)...)
	return b
}

// unbind frees a binding, if there is one and it has not ended.
func (o *Owner) unbind(b *Binding, m wire.Unbind, now clock.Time) {
	if b == nil || b.index < 0 {
		return
	}
	m.Binding = b.id
	// The next request may be here in a moment, and a suspect that goes on may end the process.
	if m.Linger || len(m.Keys) > 0 || b.isolation.Level != wire.Trusted {
		o.coder.Send(b.peer.link, &m)
	} else {
		o.coder.SendLater(b.peer.link, &m)
	}
	o.forget(b, now)
}

// replacedLeaves is what a binding that has been replaced leaves for a resume.
func (g *Generation) replacedLeaves() wire.Unbind {
	return wire.Unbind{Finished: g.hasCursor, Replaced: true, Delivered: g.in.Cursor}
}

// lose gives up a binding that is fenced and can serve nothing more.
func (o *Owner) lose(b *Binding, reason string, cause record.Cause, how Loss, now clock.Time) {
	g := b.generation
	o.recordLoss(b, cause, now)
	if slot := &g.slots[b.stage]; slot.current == b && g.Seeks(b.stage) {
		for _, c := range slot.copies { // one would take over while the state is sought
			o.unbind(c, wire.Unbind{Linger: c.copied.adopts}, now)
		}
	}
	o.forget(b, now)
	b.phase, b.reason = lost, reason
	if err := o.config.Policy.Lost(b, how, now); err != nil {
		o.end(g, err, false, now)
	}
	o.config.Policy.Changed(g)
}

func (o *Owner) recordLoss(b *Binding, cause record.Cause, now clock.Time) {
	o.record(record.Event{Kind: record.Lost, Stage: b.stage, Binding: b.id, Value: uint64(cause)}, b.generation, now)
}

func (o *Owner) forget(b *Binding, now clock.Time) {
	p := b.peer
	last := p.bindings[len(p.bindings)-1]
	p.bindings[b.index], last.index = last, b.index
	p.bindings = slices.Delete(p.bindings, len(p.bindings)-1, len(p.bindings))
	b.index, b.feed.Link = -1, nil
	delete(o.bindings, b.id)
	o.detours.end(b)
	b.stopCopying()
	o.endSubscription(b)
	if b.role != wire.Current {
		o.unlist(b, now)
		return
	}
	p.running--
	p.countFields(b.generation, -1)
	if b.phase != serving {
		p.leaving--
	}
	p.watch(now)
}

// endSubscription tells the source of a binding that has ended, since its holder may never do so. A large
// log, and the standby behind it, would go on waiting for it.
func (o *Owner) endSubscription(b *Binding) {
	g := b.generation
	for _, s := range g.slots[max(b.stage-1, 0) : b.stage+1] {
		if g.id != 0 && s.current.id == b.source && s.current.index >= 0 {
			o.coder.SendLater(s.current.peer.link, &wire.Unsubscribe{Pair: wire.Pair{Reader: b.id, Source: b.source}})
		}
	}
}

func (b *Binding) startCopying(from *Peer) {
	if b.copying == nil {
		b.copying = from
		from.copies++
		b.peer.copies++
	}
}

func (b *Binding) stopCopying() {
	if b.copying != nil {
		b.copying.copies--
		b.peer.copies--
		b.copying = nil
	}
}
