package holder

import (
	"slices"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/base/codec"
	"fernhollow.example/baton/internal/protocol/flow"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// binding is one generation's use of this holder.
//
// Positions pass three marks: in.Cursor (accepted), log.Len() (computed or imported) and
// released (readable by others).
type binding struct {
	// What every step touches comes first, to share cache lines.
	owner             *owner
	role              wire.Role
	queued            bool
	flow.Place        // among those that wait for a congested link
	stepping          bool
	delayed           bool // the last position waits out the step delay
	yielding, yielded bool
	dropped           bool
	queuedAt          clock.Time
	pins              int // jobs and reusers that need the state

	prompt   int
	known    int       // positions from known-1 on yield tokens
	resume   int       // positions below it are rebuilds
	limit    int       // how far a rebuilding spare reads
	consumed wire.Mark // what the log must match; zero once it has
	readyAt  int       // the length at which a spare reports Ready; -1 for none

	in      flow.Inlet
	sealing *wire.Seal // waits for the cursor
	imports []transfer // accepted as copies and not yet imported
	kept    *kept
	inSums  sums
	inputs  inputs

	state     model.State // nil until the first job
	log       blocks.Array
	logSums   sums
	released  int
	feeds     []*feed
	feedRoom  [2]*feed // for feeds, which rarely needs more
	firstFeed feed

	id, generation uint64
	index          int // in Holder.bindings
	source         wire.Source
	target         int  // the length at which no prompt or rebuild is left
	copied         int  // the positions sent to a standby
	caughtUp       bool // a copying spare has once had all that its source had
	sampling       model.Sampling
	tag            wire.Tag
	reserved       int64
}

func (h *Holder) bind(o *owner, m *wire.Bind, now clock.Time) error {
	if h.byID.Get(m.Binding) != nil || m.Role > wire.Rebuilding || m.Prompt < 1 || m.Known < m.Prompt ||
		m.Positions < m.Known || m.Positions > h.config.Spec.MaxPositions {
		return codec.ErrMalformed
	}
	h.raiseTerm(o, m.Term, now)
	reserved := wire.Reservation(h.config.Spec, h.config.Stage, m.Positions)
	if !m.Force && h.stats.ReservedBytes+reserved > h.config.Memory {
		h.stats.Declined++
		h.report(o, now)
		h.coder.Send(o.link, &wire.Dropped{Binding: m.Binding, Cause: wire.Full})
		return nil
	}
	expected := min(m.Positions, m.Known+256)
	b := &binding{
		id: m.Binding, generation: m.Generation, owner: o, role: m.Role, index: len(h.bindings),
		inputs: inputs{queue: h.inputPool.NewArray()}, log: h.logPool.NewArray(),
		inSums: newSums(expected), logSums: newSums(expected),
		prompt: m.Prompt, known: m.Known, readyAt: -1, sampling: m.Sampling, tag: m.Tag, reserved: reserved,
	}
	b.in.Reader, b.feeds = b.id, b.feedRoom[:0]
	h.bindings = append(h.bindings, b)
	h.byID.Put(b.id, b)
	h.count(b, +1)
	if o.bindings == 1 {
		o.boundAt, o.reportAt = now, now // the report brings a permit
	}
	switch b.role {
	case wire.Current:
		b.target = b.known
		h.reuse(b, m.Earlier, now)
	case wire.Rebuilding:
		b.limit, b.target, b.readyAt = m.Limit, m.Limit, m.Limit
		h.reportReady(b)
	case wire.Copying:
	}
	h.byGeneration[b.generation] = b
	h.read(b, m.Source, now)
	h.adoptEarly(b)
	return nil
}

// count adds a binding to the gauges, or with -1 takes it off them.
func (h *Holder) count(b *binding, sign int) {
	b.owner.bindings += sign
	h.stats.ReservedBytes += int64(sign) * b.reserved
	if b.role != wire.Current {
		h.stats.Spares += sign
		return
	}
	b.owner.live += sign
	h.stats.Live += sign
	h.reservedCurrent += int64(sign) * b.reserved
}

// activate makes a spare current.
func (h *Holder) activate(b *binding, m *wire.Activate, now clock.Time) {
	h.count(b, -1)
	b.role, b.readyAt = wire.Current, -1
	h.count(b, +1)
	b.resume, b.consumed = max(m.Resume, m.Consumed.Length, b.in.Cursor), m.Consumed
	b.target = max(b.resume, b.known)
	h.read(b, m.Source, now)
	if h.verify(b, now) {
		h.release(b, b.log.Len())
		h.schedule(b, now)
	}
}

// verify compares the log with what downstream consumed, and with what each reader had before it
// subscribed. It drops the binding and returns false if they differ.
func (h *Holder) verify(b *binding, now clock.Time) bool {
	for _, f := range b.feeds {
		if !h.matches(b, &f.consumed, now) {
			return false
		}
	}
	return h.matches(b, &b.consumed, now)
}

// matches is verify for one mark, which it clears once the log is long enough and has matched it.
func (h *Holder) matches(b *binding, mark *wire.Mark, now clock.Time) bool {
	if mark.Length == 0 || b.log.Len() < mark.Length {
		return true
	}
	if b.logSums.at[mark.Length] != mark.Sum {
		h.stats.Diverged++
		h.giveUp(b, wire.Diverged, now)
		return false
	}
	*mark = wire.Mark{}
	return true
}

// yield hands a binding back, as soon as the model is not running it.
func (h *Holder) yield(b *binding) {
	b.yielding = true
	if !b.stepping && !b.yielded {
		b.yielded = true
		h.coder.Send(b.owner.link, &wire.Yielded{Binding: b.id, Length: b.finalLength()})
		if !b.delayed {
			h.release(b, b.log.Len())
		}
		h.pump(b)
	}
}

// finalLength is how much of the log readers can get from a binding that computes no more.
func (b *binding) finalLength() int {
	if b.consumed.Length > 0 {
		return 0
	}
	return b.log.Len()
}

func (h *Holder) reportReady(b *binding) {
	if b.readyAt >= 0 && b.log.Len() >= b.readyAt {
		b.readyAt = -1
		h.coder.Send(b.owner.link, &wire.Ready{Ref: wire.Ref{Binding: b.id}})
	}
}

func (h *Holder) giveUp(b *binding, cause wire.Cause, now clock.Time) {
	h.coder.Send(b.owner.link, &wire.Dropped{Binding: b.id, Cause: cause})
	h.drop(b, now)
}

func (h *Holder) drop(b *binding, now clock.Time) {
	h.record(audit.Dropped, b, 0, 0, 0, now)
	b.dropped, b.feeds = true, nil
	b.in.Seal(&h.coder)
	h.count(b, -1)

	last := h.bindings[len(h.bindings)-1]
	h.bindings[b.index], last.index = last, b.index
	h.bindings = slices.Delete(h.bindings, len(h.bindings)-1, len(h.bindings))
	if len(h.bindings) == 0 {
		h.lag = 0 // nothing would correct it, and after a freeze it would have the holder shunned as slow
	}
	h.byID.Delete(b.id)
	if h.byGeneration[b.generation] == b {
		delete(h.byGeneration, b.generation)
	}

	for _, t := range b.imports {
		if t.from != nil {
			h.unpin(t.from)
		}
	}
	b.imports = nil
	b.pins++
	h.unpin(b)
}

// unpin frees a dropped binding's memory when nothing needs it any more.
func (h *Holder) unpin(b *binding) {
	if b.pins--; b.pins > 0 || !b.dropped {
		return
	}
	b.log.Free()
	b.inputs.queue.Free()
	if b.state != nil {
		h.closing, b.state = append(h.closing, b.state), nil
	}
}
