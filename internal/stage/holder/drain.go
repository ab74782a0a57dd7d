package holder

import (
	"maps"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file decides when a draining holder may leave. Having no binding is not enough: a generation
// that has lost its binding here fails if its stage's last holder goes before it is bound again.

// ownerPatience is how long an owner keeps a generation that makes no progress.
const ownerPatience = 30 * time.Second

// expected has the generations that may be bound here again.
type expected map[uint64]expectation

// expectation lasts for lingerTime, in which the holder must have had a name for owners to find it by.
// It ends after ownerPatience in any case, and only then while the owner is frozen.
type expectation struct {
	since, findableSince clock.Time
	owner                *owner // nil unless it was absent
}

func (e expectation) frozen() bool { return e.owner != nil && e.owner.frozen() }

func (h *Holder) expect(b *binding, now clock.Time) {
	e := expectation{since: now, findableSince: now}
	if b.owner != nil && b.owner.absent {
		e.owner = b.owner
	}
	h.expected[b.generation] = e
}

// leaveExpectedToPeer keeps only what an absent owner has. The peer lacks its results, which a new instance will come for.
func (h *Holder) leaveExpectedToPeer() {
	maps.DeleteFunc(h.expected, func(_ uint64, e expectation) bool { return e.owner == nil || !e.owner.absent })
}

func (h *Holder) expireExpected(now clock.Time) {
	leased := h.links.Leased(now)
	for generation, e := range h.expected {
		switch {
		case e.owner != nil && e.owner.relieved:
			delete(h.expected, generation)
		case now-e.since >= ownerPatience || leased && !e.frozen() && now-e.findableSince >= lingerTime:
			delete(h.expected, generation)
		case !leased || e.frozen():
			e.findableSince = now
			h.expected[generation] = e
		}
	}
}

// drainWatch times a draining holder's want of a lease. It can run no step then, so after ownerPatience
// its generations have failed or moved, though no owner may be able to say so. After a pause it
// starts again, since the holder has yet to try for a lease.
type drainWatch struct{ askedAt, unleasedSince clock.Time }

// Drain tells owners to move their generations elsewhere.
func (h *Holder) Drain(now clock.Time) {
	h.draining, h.drainWatch, h.remnants.heirAt = true, drainWatch{now, now}, now
	h.reportToAll(now)
}

// Empty reports whether the holder has nothing that a stream may need, unless that has completed or its owner is absent,
// and nothing left to hand on.
func (h *Holder) Empty() bool {
	return len(h.bindings)-h.Unattended()+len(h.remnants.cut) == 0 && !h.cacheMove.pending()
}

// Drained reports whether no generation needs the holder any more. It must be asked often.
func (h *Holder) Drained(now clock.Time) bool {
	h.expireExpected(now)
	h.watchLease(now)
	unneeded := h.Empty() && len(h.expected) == 0 && h.Unattended() == 0 && !h.awaitsResume(now) && h.deposit(now)
	return h.awaitPartingCheck(now) && unneeded || h.drainWatch.hopeless(now)
}

func (h *Holder) watchLease(now clock.Time) {
	w := &h.drainWatch
	if paused := now-w.askedAt > lingerTime; paused || h.links.Leased(now) {
		w.unleasedSince = now
	}
	w.askedAt = now
}

func (w drainWatch) hopeless(now clock.Time) bool { return now-w.unleasedSince >= ownerPatience }
