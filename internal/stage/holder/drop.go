package holder

import (
	"slices"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file ends a binding: it is first parted from its owner, and freed once no job needs it.

func (h *Holder) giveUp(b *binding, cause wire.Cause, now clock.Time) {
	h.giveUpWith(b, wire.Dropped{Cause: cause}, now)
}

func (h *Holder) giveUpWith(b *binding, m wire.Dropped, now clock.Time) {
	if b.refills != nil && m.Cause == wire.ModelFailed { // or else it would be tried again for ever
		h.giveUpWith(b.refills, m, now)
	}
	if b.owner != nil && b.refills == nil {
		m.Binding, h.unflushed = b.id, true
		h.coder.Send(b.owner.link, &m)
		h.expect(b, now)
	}
	if b.failed = m.Cause == wire.ModelFailed || m.Cause == wire.Diverged; m.Cause == wire.Full {
		h.dropButResults(b, now)
	} else {
		h.drop(b, now)
	}
}

// retire ends a binding as far as its owner and its readers are concerned. Its state stays until drop.
func (h *Holder) retire(b *binding, now clock.Time) {
	h.record(record.Dropped, b, 0, 0, 0, now)
	h.disown(b, now)
}

func (h *Holder) disown(b *binding, now clock.Time) {
	b.removeFeeds(func(*feed) bool { return true })
	b.in.Seal(&h.coder)
	h.count(b, -1, now)
	h.byID.Delete(b.id)
	h.cache.running.Remove(b, b.indexed)
	h.stopDeciding(b)
	h.delist(b)
	b.activated = false
	b.toldNoRoom = false
	if i := slices.Index(b.owner.parked, b); i >= 0 { // another owner may take it over
		b.owner.parked, b.turn = slices.Delete(b.owner.parked, i, i+1), turnIdle
	}
	b.reach, b.owner = max(b.reach, b.owner.reach), nil
}

func (h *Holder) drop(b *binding, now clock.Time) {
	if b.life.dropped() || b.life.remnant() { // which ends in its own time
		return
	}
	if b.owner != nil {
		h.retire(b, now)
	}
	spoiled := 0
	if b.failed || h.tainted(b.makers) {
		spoiled = 1
	}
	h.record(record.Freed, b, 0, spoiled, 0, now)
	h.discard(b, now)
}

func (h *Holder) discard(b *binding, now clock.Time) {
	b.life = lifeDropped
	h.countResults(b, 0)
	h.unlist(b)
	h.resumes.bindings.remove(b)
	h.releaseStored(b)
	h.stopSaving(b, now)
	b.pins++
	h.unpin(b)
}

func (h *Holder) unlist(b *binding) {
	last := h.bindings[len(h.bindings)-1]
	h.bindings[b.index], last.index = last, b.index
	h.bindings = slices.Delete(h.bindings, len(h.bindings)-1, len(h.bindings))
}

// unpin frees a dropped binding's memory when nothing needs it any more.
func (h *Holder) unpin(b *binding) {
	h.memory.retry = h.memory.retry || b.residence == unloading || b.owner == nil
	b.pins--
	if b.pins > 0 || !b.life.dropped() {
		return
	}
	b.log.Free()
	b.inputs.queue.Free()
	h.closeState(b)
	h.setClaim(b, 0, 0)
	h.setBase(b, nil)
}
