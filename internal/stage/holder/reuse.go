package holder

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file gives a resumed request the binding that its earlier generation had here.
//
// The binding itself changes hands, so a call in flight ends as it would have, and no state is copied.
// It may have more positions than the client has tokens for. Its cursor goes back to the client's, and it releases
// each output only once the same input has come again. So a token still depends on every stage having checked its
// source. The owner has those inputs from a transcript, so they all come in one pass. A standby's cursor goes back too.
// Its source's checksums bring it forward, or else its inputs once it has taken over.

// earlierSelf returns the binding that a Bind takes over, or nil.
func (h *Holder) earlierSelf(m *wire.Bind) *binding {
	b := h.furthest(m)
	switch {
	case b == nil:
		return h.keptForReturn(m)
	case m.Role == wire.Current:
		return b
	case m.Role != wire.Copying || b.stateless:
		return nil
	case b.received() > b.computed() && (!b.yield.done() || b.stepping): // it may yet run a step, which a standby must not
		return nil
	case m.Source.Binding == 0 || b.computed() <= max(m.Known-1, m.Limit): // a standby that is ahead of the history could not take over before the resume had caught up
		return b
	}
	return nil
}

// isSought reports whether a binding, which may be nil, is one that a Bind with Seeking asks for.
func (b *binding) isSought(m *wire.Bind) bool {
	if b == nil || b.generation != m.Earlier || b.yield.done() || b.ended.replaced {
		return false
	}
	return b.role == wire.Current || b.role == wire.Copying && m.OrStandby && b.received() > 0
}

// furthest returns the earlier binding that has run the most steps, or else the best spare, or nil.
// The last to come may be one that its owner had already given up.
func (h *Holder) furthest(m *wire.Bind) (best *binding) {
	if m.Earlier == 0 && !m.Newest {
		return nil
	}
	consider := func(b *binding) {
		// The launch that a Bind names may never have come here, so any of the same stream will do.
		own := m.Role == wire.Current && b.acceptedAt == m.AcceptedAt
		earlier := b.generation != m.Generation && (m.Newest || own || b.continues(m.Earlier))
		demoted := m.Earlier == m.Generation && b.generation == m.Generation && b.yield.done() && !b.stateless
		if !earlier && !demoted || b.refills != nil || !h.canGive(b, m) {
			return
		}
		if b.isSpentVictim(b.knownTo(m)) || b.ended.replaced && m.Role == wire.Copying {
			return
		}
		if best == nil || cmp.Or(b.spares(m)-best.spares(m), cmp.Compare(best.rank(), b.rank()), b.begun()-best.begun()) > 0 {
			best = b
		}
	}
	for _, b := range h.resumes.bindings[m.Tag] {
		consider(b)
	}
	return best
}

// spares is how many steps a resume would not have to run again if it took the binding over.
// That can be more for a replaced binding than for its heir, which may still be rebuilding.
func (b *binding) spares(m *wire.Bind) int {
	if m.Role != wire.Current {
		return 0
	}
	return max(b.begun()-(b.knownTo(m)-1), 0)
}

// knownTo is the length of the history that a Bind's owner has.
func (b *binding) knownTo(m *wire.Bind) int { return max(m.Known, b.prompt+m.Seen.Length) }

// rank is a binding's role as a source of results. One that was replaced is no better than a copy of its heir.
func (b *binding) rank() wire.Role {
	if b.ended.replaced {
		return wire.Copying
	}
	return b.role
}

// continues reports whether a binding is a generation's, or was last taken from it by name, as by a resume's first try.
func (b *binding) continues(generation uint64) bool {
	return generation != 0 && (b.generation == generation || b.earlier == generation)
}

func (h *Holder) locate(o *owner, m *wire.Locate, now clock.Time) {
	reply := wire.Located{Number: m.Number}
	for _, q := range m.Questions {
		if a := h.answer(o, &q, now); a.Length > 0 || a.Reach > 0 || a.Transcribed || a.Superseded || a.Rank != q.Rank {
			reply.Answers = append(reply.Answers, a)
		}
	}
	h.introduce(o, m.Viewed)
	h.coder.Send(o.link, &reply)
}

// answer tells a resume's search what the holder has of its stream. It takes the binding that it finds from the earlier
// gateway, which might otherwise move it, or run more steps, before the resume's Bind comes.
func (h *Holder) answer(o *owner, m *wire.Question, now clock.Time) wire.Answer {
	answer := wire.Answer{Generation: m.Generation}
	resume := &wire.Bind{
		Generation: m.Generation, Earlier: m.Earlier, Tag: m.Tag, Seen: m.Seen, Known: m.Known,
		Newest: true, Resumes: m.AcceptedAt != 0, AcceptedAt: m.AcceptedAt, Rank: m.Rank,
	}
	answer.Rank, answer.Superseded = h.noteStream(o, resume, true, now)
	answer.Transcribed = len(h.transcripts.byTag[m.Tag]) > 0
	if answer.Superseded || answer.Rank != m.Rank {
		if b := h.furthest(resume); b != nil { // a scout has no rank, and asks only once where the results are
			answer.Length = b.begun()
		}
		return answer
	}
	h.sendTranscripts(o, m.Generation, m.Tag, m.Known, now)
	for _, b := range h.resumes.bindings[m.Tag] {
		if b.generation != m.Generation || b.inherited > 0 { // the resume's own Bind may have come first
			h.sendTokens(o, m.Generation, b, m.Known)
		}
	}
	if b := h.furthest(resume); b != nil {
		answer.Role, answer.Length, answer.Stateless = b.role, b.begun(), b.stateless
		h.cutOff(b, now)
		for _, other := range slices.Clone(h.resumes.bindings[m.Tag]) { // the stream may have left this holder and come back, and would run on in its later binding
			if other.acceptedAt != m.AcceptedAt && other.refills == nil {
				h.cutOff(other, now)
			}
		}
		b.ended.handedOff = b.ended.handedOff || b.role == wire.Copying // so that its memory is kept: its earlier gateway did not know that a resume was coming
		// A drain must not hand it on and leave, since the resume may come here.
		if b.ended.finished = false; b.life.remnant() {
			b.workSince = now
		}
	}
	for _, b := range h.resumes.bindings[m.Tag] {
		answer.Reach = max(answer.Reach, b.reach)
	}
	return answer
}

// cutOff takes a binding from its owner, if it has one, and keeps it for a resume.
func (h *Holder) cutOff(b *binding, now clock.Time) {
	if b.owner != nil {
		h.coder.Send(b.owner.link, &wire.Dropped{Binding: b.id, Cause: wire.TakenOver})
		h.unbind(b, &wire.Unbind{Linger: true, HandedOff: true}, now)
	}
}

// detach parts a binding from its generation. It keeps its state, its log and its inputs.
func (h *Holder) detach(b *binding, heir uint64, now clock.Time) {
	if o := b.owner; o != nil {
		h.coder.Send(o.link, &wire.Dropped{Binding: b.id, Cause: wire.TakenOver})
		h.retire(b, now)
	} else {
		h.cache.retired = slices.DeleteFunc(h.cache.retired, func(other *binding) bool { return other == b })
	}
	if h.config.Audit != nil {
		event := h.event(record.Freed, b, 0, 0, 1, now)
		event.Source = heir
		h.config.Audit.Record(event)
	}
	h.endRefill(b, now)
	h.stopUnloading(b, now)
	b.tenure = tenure{}
}

// takeOver starts a detached binding in its new generation. The earlier one had its first token at a position,
// and was says what the binding was to it.
func (h *Holder) takeOver(b *binding, m *wire.Bind, firstToken int, was wire.Reused, now clock.Time) {
	h.moveFirstToken(b, firstToken)
	if b.role == wire.Copying {
		b.dropInputs()
	}
	if b.received() == 0 {
		h.startFromStore(b, m, now)
		return
	}
	if b.role == wire.Current {
		b.in.Cursor = b.computed()
	}
	b.in.Cursor = min(b.in.Cursor, b.known-1) // a standby vouches for no more than it has compared
	b.presumed = b.in.Cursor > b.prompt
	if b.log.Len() > 0 || b.fetched > 0 {
		b.residence.setCold(false)
	}
	b.inherited = b.computed()
	h.settleSpent(b)
	h.noteInherited(b, was, now)
	h.release(b)
}

// noteInherited tells the owner and the record what a binding has taken over.
func (h *Holder) noteInherited(b *binding, m wire.Reused, now clock.Time) {
	h.noteReuse(b, &m, now)
	if h.config.Audit != nil {
		for from, to := 0, max(min(b.in.Cursor, b.log.Len()), 1); to <= b.log.Len(); from, to = to, to+1 {
			h.record(record.Produced, b, from, to-from, b.logSums.at[to], now)
		}
	}
}

// dropInputs forgets the inputs that a binding has not computed. Its heir has computed them, and sends the results as copies.
func (b *binding) dropInputs() {
	length := b.computed()
	b.inputs.clear()
	b.inSums.truncate(length)
	b.in.Cursor = min(b.in.Cursor, length)
}

// replaying reports whether the binding has outputs whose inputs have yet to come again.
func (b *binding) replaying() bool { return b.in.Cursor < b.computed() }

// loadsInherited reports whether a binding has taken over results that are still only in the store. Positions below its
// resume point, and those from a cached prefix, are no such results: no reader waits for them, or it never ran their steps.
func (b *binding) loadsInherited() bool {
	return max(b.log.Len(), b.resume, b.found) < b.inherited && !b.stateless
}

// compared is how many positions are known to follow from the generation's history.
func (b *binding) compared() int {
	if b.presumed {
		return b.prompt
	}
	return b.in.Cursor
}

// confirm compares inputs that have come again, up to a length, with those that the binding had.
// It drops the binding and returns false if they differ.
func (h *Holder) confirm(b *binding, length int, sum uint32, now clock.Time) bool {
	if sum != b.inSums.at[length] {
		h.giveUp(b, wire.Forked, now)
		return false
	}
	h.release(b)
	h.grant(b, 1)
	return true
}

func (h *Holder) isLast() bool { return h.config.Stage == h.config.Spec.Stages-1 }
