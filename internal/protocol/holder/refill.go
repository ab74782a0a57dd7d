package holder

import (
	"cmp"
	"slices"

	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file serves a reader that needs outputs which a log has forgotten.
//
// The binding keeps its state and the end of its log. Giving it up would lose the outputs that it has not
// delivered, and their steps would run twice. Instead a refill recomputes the beginning: a second binding,
// which reads the same source from position 0, and only rebuilds. Its outputs go out in the name of the
// first, once they match the checksums that it has kept. The owner knows nothing of it.

// lacksOutputs reports whether a reader needs outputs below a position.
func (b *binding) lacksOutputs(below int) bool {
	return slices.ContainsFunc(b.feeds, func(f *feed) bool { return !f.copying && max(f.Next(), f.has) < below })
}

// principal is the binding that an owner holds to account for this one's calls.
func (b *binding) principal() *binding { return cmp.Or(b.refills, b) }

// wantRefill has a binding refilled if a reader needs that.
func (h *Holder) wantRefill(b *binding) {
	if h.needsRefill(b) && !slices.Contains(h.refilling, b) {
		h.refilling = append(h.refilling, b)
	}
}

// tendRefills starts, feeds and ends refills. It waits for a Tick, since events come while bindings are being visited.
func (h *Holder) tendRefills(now clock.Time) {
	h.refilling = slices.DeleteFunc(h.refilling, func(b *binding) bool {
		if h.needsRefill(b) {
			h.tendRefill(b, now)
		}
		if h.needsRefill(b) {
			return false
		}
		h.endRefill(b, now)
		return true
	})
}

// needsRefill is false for a spare, whose reader may come before its Activate and its source.
func (h *Holder) needsRefill(b *binding) bool {
	return h.logStart(b) > 0 && b.role == wire.Current && b.owner != nil && b.lacksOutputs(h.logStart(b))
}

func (h *Holder) tendRefill(b *binding, now clock.Time) {
	if r := b.refill; r == nil || r.owner != b.owner || r.limit < h.logStart(b) || b.lacksOutputs(r.log.First()) {
		h.endRefill(b, now)
		h.startRefill(b, now)
	}
	r := b.refill
	r.trial = b.trial
	if r.source != b.source {
		h.read(r, b.source, now)
	}
	end := min(r.released, b.released)
	if end <= b.refilled {
		return
	}
	if h.matches(b, &wire.Mark{Length: end, Sum: r.logSums.at[end]}, now) {
		b.refilled = end
		h.pump(b)
	}
}

// startRefill makes the refill current, since a stream waits for it, and so it gets memory as a running generation does.
func (h *Holder) startRefill(b *binding, now clock.Time) {
	h.refills++
	length := h.logStart(b)
	m := &wire.Bind{
		Binding: wire.Key{b.id, h.refills}.Next(nil)[0], Generation: b.generation, Role: wire.Current, Sampling: b.sampling,
		Prompt: b.prompt, Known: length, Positions: length, Expected: length, Trial: b.trial,
	}
	r := h.newBinding(m)
	b.refill, r.refills, r.resume, r.limit = r, b, length, length
	h.assign(r, b.owner, m, now)
	h.claim(r, 1, now)
}

func (h *Holder) endRefill(b *binding, now clock.Time) {
	if b.refill != nil {
		h.drop(b.refill, now)
	}
	b.refill, b.refilled = nil, 0
}

// sendRefilled sends a reader the forgotten outputs that have been recomputed and checked.
func (h *Holder) sendRefilled(b *binding, f *feed) (congested bool) {
	r := b.refill
	if r == nil || r.dropped || f.Next() < r.log.First() {
		return false
	}
	congested = f.Pump(&r.log, b.refilled)
	if !h.copiesLog {
		h.forgetLog(r, min(b.sent(), b.refilled))
	}
	return congested
}
