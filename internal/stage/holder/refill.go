package holder

import (
	"cmp"
	"slices"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file serves a reader that needs outputs which a log has forgotten.
//
// The binding keeps its state and the end of its log. Giving it up would lose the outputs that it has not
// delivered, and their steps would run twice. Instead a refill recomputes the beginning: a second binding,
// which reads the same source, and only rebuilds. Its outputs go out in the name of the first, once they
// match the checksums that it has kept. The owner knows nothing of it.
//
// A refill copies from the first binding the state of the positions that no reader needs. So a standby
// that is behind costs every earlier stage only what it lacks. If the state has been saved and freed, it comes from the store.

// lacksOutputs reports whether a reader needs outputs below a position.
func (b *binding) lacksOutputs(below int) bool {
	return slices.ContainsFunc(b.feeds, func(f *feed) bool { return !f.copying && max(f.Next(), f.has) < below })
}

// leastNeeded is the first output that some reader needs.
func (b *binding) leastNeeded() int {
	least := b.computed()
	for _, f := range b.feeds {
		if !f.copying {
			least = min(least, max(f.Next(), f.has))
		}
	}
	return least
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
	due := h.refilling
	h.refilling = nil // a refill's memory can cost batch work its log, which adds to the list
	for _, b := range due {
		if h.needsRefill(b) {
			h.tendRefill(b, now)
		}
		if h.wantRefill(b); !h.needsRefill(b) {
			h.endRefill(b, now)
		}
	}
}

// needsRefill is false for a spare, whose reader may come before its Activate and its source.
func (h *Holder) needsRefill(b *binding) bool {
	end := h.refillEnd(b)
	return end > 0 && b.role == wire.Current && b.owner != nil && !b.owner.absent && b.lacksOutputs(end) && !b.withholds()
}

func (h *Holder) tendRefill(b *binding, now clock.Time) {
	if r := b.refill; r == nil || r.owner != b.owner || r.limit < h.refillEnd(b) || b.lacksOutputs(h.logStart(r)) || r.copiesPrincipal() && b.stateless {
		h.endRefill(b, now)
		from := h.refillStart(b)
		if from > b.log.Len() { // that state is still on its way from the store
			return
		}
		h.startRefill(b, from, now)
	}
	r := b.refill
	r.isolation = b.isolation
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

// refillStart is how many positions a new refill copies instead of computing them.
func (h *Holder) refillStart(b *binding) int {
	from := min(b.leastNeeded(), b.in.Cursor)
	cheaper := h.costs.Bulk == 0 || h.costs.Export.Of(from)+h.costs.Import.Of(from) < h.costs.Bulk*time.Duration(from)
	if b.stateless || b.isolation.Pinned || !cheaper {
		return 0
	}
	return from
}

// copiesPrincipal reports whether a binding is a refill that has yet to get all the state that it starts from.
func (b *binding) copiesPrincipal() bool { return b.refills != nil && b.loading() && b.found == 0 }

// copyPrincipal adds some of that state to the job. If it is gone, the next Tick ends the refill.
func (h *Holder) copyPrincipal(r *binding, most int) {
	if r.refills.stateless || r.refills.life.dropped() {
		h.unflushed = true
		return
	}
	count := min(most, r.loadTo-r.loadFrom)
	h.addTransfer(transfer{from: r.refills, to: r, start: r.loadFrom, count: count})
	r.loadFrom += count
}

// startRefill makes the refill current, since a stream waits for it, and so it gets memory as a running generation does.
func (h *Holder) startRefill(b *binding, from int, now clock.Time) {
	h.refills++
	length := h.refillEnd(b)
	m := &wire.Bind{
		Binding: wire.Key{b.id, h.refills}.Next(nil)[0], Generation: b.generation, Role: wire.Current, Sampling: b.sampling,
		Prompt: b.prompt, Known: length, Positions: length, Expected: length, Isolation: b.isolation, Born: b.born, Tier: b.tier,
	}
	r := h.newBinding(m)
	b.refill, r.refills, r.resume, r.limit = r, b, length, length
	h.assign(r, b.owner, m, now)
	if from > 0 {
		r.loadTo, r.in.Cursor, r.workFrom = from, from, from
		r.inSums = sums{latest: b.inSums.at[from], at: append(r.inSums.at, b.inSums.at[1:from+1]...)}
		h.record(record.Reused, r, 0, from, uint32(from), now)
	} else if b.stateless && !b.isolation.Pinned {
		h.reuseStored(r, b.service.saved.keys, min(b.leastNeeded(), b.in.Cursor), now)
		r.workFrom = r.in.Cursor
	}
	h.claim(r, 1, now)
	h.schedule(r, now)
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
	if r == nil || r.life.dropped() || f.Next() < r.log.First() {
		return false
	}
	congested = f.PumpWith(&r.log, h.sumsToSend(r), b.refilled)
	if !h.copiesLog {
		h.forgetLog(r, min(b.sent(), b.refilled))
	}
	return congested
}
