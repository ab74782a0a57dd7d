package holder

import (
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// This file begins a binding, and makes a spare one current.

func (h *Holder) bind(o *owner, m *wire.Bind, now clock.Time) error {
	if m.Stage != h.config.Stage || h.byID.Get(m.Binding) != nil || m.Role > wire.Rebuilding || m.Prompt < 1 || m.Known < m.Prompt+m.Seen.Length ||
		m.Positions < m.Known || m.Positions > h.config.Spec.MaxPositions || m.Limit > m.Positions {
		return codec.ErrMalformed
	}
	h.raiseTerm(o, m.Term, now)
	if h.superseded(o, m, now) {
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.TakenOver})
		return nil
	}
	b := h.earlierSelf(m)
	if m.Seeking && !b.isSought(m) { // the search must go on, since another holder may have got further
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Missing})
		return nil
	}
	if b == nil && m.Earlier == m.Generation { // the owner wanted to keep its old binding as a standby, and that has gone
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Missing})
		return nil
	}
	hasRoom, hasResults := h.takes(m, now), b != nil && m.Role == wire.Current && b.hasResults()
	if h.judgement.standing == wire.Convicted || !hasRoom && !hasResults {
		h.stats.Declined++
		h.report(o, now)
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Full})
		return nil
	}
	delete(h.expected, m.Generation)
	delete(h.expected, m.Earlier)
	if b != nil {
		firstToken, saved := b.firstToken(), b.service.saved
		was := wire.Reused{Earlier: b.continues(m.Earlier), StandsIn: m.Seeking && b.role == wire.Copying}
		if was.Earlier {
			b.earlier = m.Earlier
		}
		if b.life.remnant() {
			h.revive(b, m)
		}
		before := ran{b.log.Len(), b.surelyDelivered()}
		h.detach(b, m.Binding, now)
		if m.Earlier == m.Generation {
			b.ran = before
		}
		h.assign(b, o, m, now)
		h.takeOver(b, m, firstToken, was, now)
		h.passNamesOn(b, saved)
		if b.role == wire.Current && !m.Newest { // or else its search has asked
			h.sendTokens(o, b.generation, b, b.known)
		}
		if !hasRoom && !b.stateless { // it stays only to deliver its results, and an heir then rebuilds the state
			h.handBack(b, now)
		}
	} else {
		h.recallNames(o, m)
		b = h.newBinding(m)
		h.assign(b, o, m, now)
		h.startFromStore(b, m, now)
	}
	if b.role != wire.Copying && !b.stateless { // no prompt can share a standby's prefix, and it would hide a binding whose prefix can be shared
		// Only the prompt's keys are sure to name what it has: a resume may bring another history than was computed.
		b.indexed = h.cache.running.Add(b, wire.PromptKeys(h.config.Spec, m.Keys, b.prompt))
	}
	if b.undecided == nil {
		h.list(b)
	}
	b.workFrom = b.in.Cursor
	h.scheduler.Bound(b, now)
	h.claimExtras(b)
	if !b.residence.cold() && b.wanted == 0 {
		h.claimFirst(b, now)
	}
	h.read(b, m.Source, now)
	h.adoptEarly(b, now)
	h.reschedule(b, now)
	return nil
}

func (h *Holder) newBinding(m *wire.Bind) *binding {
	likely := min(m.Positions, m.Known+256)
	b := &binding{
		index: len(h.bindings), request: request{tag: m.Tag}, prompt: m.Prompt,
		contents: contents{inputs: inputs{queue: h.inputPool.NewArray()}, log: h.logPool.NewArray(), inSums: newSums(likely), logSums: newSums(likely)},
	}
	b.setRequest(m)
	b.feeds, b.tokensFrom = b.feedRoom[:0], m.Prompt+m.Seen.Length-1
	h.bindings = append(h.bindings, b)
	h.resumes.bindings.add(b)
	return b
}

// setRequest gives a binding what it must know of its request to compute, and to count the memory for that.
func (b *binding) setRequest(m *wire.Bind) {
	b.setFields(m.Sampling.Fields)
	b.sampling, b.noteBytes, b.decodedBytes = m.Sampling, m.NoteBytes, wire.DecodedBytes(m.Sampling.Fields)
}

func (b *binding) setFields(fields model.Fields) {
	b.extraBytes += int64(len(fields) - len(b.sampling.Fields))
	b.sampling.Fields = fields
}

// assign gives a binding its generation and its role.
func (h *Holder) assign(b *binding, o *owner, m *wire.Bind, now clock.Time) {
	b.id, b.in.Reader, b.generation, b.owner, b.role = m.Binding, m.Binding, m.Generation, o, m.Role
	b.known, b.positions, b.expected = m.Known, m.Positions, min(m.Expected, m.Positions)
	b.isolation, b.notedFrom = m.Isolation, m.Known-1
	b.seen, b.acceptedAt, b.born, b.hasCursor = m.Seen, m.AcceptedAt, m.Born, m.HasCursor
	b.readyAt, b.urgent, b.workSince = -1, m.Urgent, now
	b.residence.setCold(m.Stored && m.Role == wire.Copying)
	b.service.noteReturn(m)
	h.setTier(b, m.Tier)
	h.byID.Put(b.id, b)
	h.record(record.Bound, b, 0, 0, 0, now)
	h.count(b, +1, now)
	switch b.role {
	case wire.Current:
		b.target = b.known
	case wire.Rebuilding:
		b.limit, b.target, b.readyAt, b.spare.awaited = m.Limit, m.Limit, m.Limit, true
	case wire.Copying:
	}
}

// count adds a binding to the gauges, or with -1 takes it off them.
func (h *Holder) count(b *binding, sign int, now clock.Time) {
	o := b.owner
	if o.bindings == 0 {
		o.boundAt = now
	}
	o.bindings += sign
	h.countResults(b, 0)
	switch {
	case o.absent:
	case b.role == wire.Current:
		o.live += sign
		h.stats.Live += sign
		h.countGrowth(b, sign)
		h.reserve(b, sign > 0)
	default:
		h.stats.Spares += sign
	}
	h.loadChanged(o, now)
}

// activate makes a spare current.
func (h *Holder) activate(spare *binding, m *wire.Activate, now clock.Time) {
	b := h.inheritResults(spare, m, now)
	h.stopUnloading(b, now)
	h.count(b, -1, now)
	if b.role == wire.Rebuilding { // a spare's place in line is behind every stream's rebuild
		b.turn.putOff()
	}
	b.role, b.readyAt, b.residence = wire.Current, -1, inEngine
	b.service.waitedBefore = m.Waited
	h.settleSpent(b)
	b.urgent = b.known > b.prompt // the rest of a new prompt waits in line with the others, but not that of a stream's history
	b.resume, b.consumed = max(m.Resume, m.Consumed.Length, b.in.Cursor), m.Consumed
	b.target, b.workSince, b.workFrom = max(b.resume, b.known), now, b.log.Len()
	h.count(b, +1, now)
	b.isolation = m.Isolation
	h.chooseAgain(b, now)
	if b.wanted == 0 {
		h.claim(b, b.target, now)
	}
	h.read(b, m.Source, now)
	if b != spare {
		h.noteInherited(b, wire.Reused{Heir: true}, now)
		h.sendTokens(b.owner, b.generation, b, max(m.Resume, b.known))
		h.adoptEarly(b, now)
	}
	if !b.life.dropped() && h.verify(b, now) {
		h.release(b)
		h.reschedule(b, now)
	}
}

// reportReady tells the owner once a spare has caught up. A cold one has then only stored its positions.
func (h *Holder) reportReady(b *binding) {
	if b.readyAt >= 0 && b.owner != nil && (b.residence.cold() || b.log.Len() >= b.readyAt) {
		b.readyAt = -1
		h.coder.Send(b.owner.link, &wire.Ready{Ref: wire.Ref{Binding: b.id}, Loaded: b.spare.awaited || b.urgent && !b.residence.cold()})
	}
}
