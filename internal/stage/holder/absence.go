package holder

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file is for an owner that has long been silent, or without a lease.
//
// It may be dead, so its state is freed, and its bindings count as no load. But it may also wake, and go on with
// any generation for ownerPatience. So its session stays for that long, and so do its current bindings, with
// only their results. The owner finds them handed back, or takes them over if it has become a new instance.

// ownerSilence is how long state outlives its owner: lingerTime after the usual lease has ended.
// A client that resumes at another gateway within that time finds the state still here.
const ownerSilence = 7 * time.Second

// watchOwners takes the time since its last call. Of a long gap, the process was frozen for most.
func (h *Holder) watchOwners(passed time.Duration, now clock.Time) {
	for _, o := range slices.Backward(h.owners) {
		h.accountFor(o, passed, now)
		o.unleased = min(o.unleased+min(passed, watchEvery), o.link.Unproven(now))
		if o.unleased < 0 || !h.links.Leased(now) {
			o.unleased = 0
		}
		switch {
		case !o.absent && h.outlived(o, now):
			h.config.Logger.Warn("a gateway is silent; freeing its state", "gateway", o.link.Peer().Name, "bindings", o.bindings)
			h.setAbsent(o, true, now)
			h.keepOnlyResults(o, now)
			h.job.outlastedOwner, h.side.outlastedOwner = h.job.phase != jobUnused, h.side.phase != jobUnused
		case !o.absent:
		case o.link.Acknowledged(o.absentAt) && o.link.Unproven(now) < 0:
			h.setAbsent(o, false, now)
		case now-o.absentAt >= ownerPatience:
			h.loseOwner(o, now)
			o.link.Close()
		case o.bindings > 0:
			h.keepOnlyResults(o, now)
		}
	}
}

// outlived reports whether an owner has long been silent, or has long had no lease though the
// directory works. In the second case its frames still arrive, but its orders must wait.
func (h *Holder) outlived(o *owner, now clock.Time) bool {
	return o.bindings > 0 && now-o.boundAt > ownerSilence && (o.unleased > lingerTime || o.link.Silence(now) > ownerSilence)
}

// frozen reports whether an owner is absent, and nothing shows that its instance has ended.
func (o *owner) frozen() bool { return o.absent && !o.replaced && !o.link.HungUp() }

func (h *Holder) setAbsent(o *owner, absent bool, now clock.Time) {
	if o.absent == absent {
		return
	}
	own := slices.DeleteFunc(slices.Clone(h.bindings), func(b *binding) bool { return b.owner != o })
	for _, b := range own {
		h.count(b, -1, now)
	}
	o.absent, o.absentAt, o.unleased = absent, now, 0
	o.link.Persist(absent)
	for _, b := range own {
		h.count(b, +1, now)
		if absent {
			h.expect(b, now)
		} else {
			h.wantRefill(b)
		}
	}
}

// noteRelaunched takes a gateway's word that it has bound again all that it wants of its earlier instances' work.
func (h *Holder) noteRelaunched(s *link.Session, m *wire.SendCache) {
	for _, old := range h.owners {
		if m.Relaunched && old.replaced && old.link.Peer().Address == s.Peer().Address {
			old.relieved = true
		}
	}
}

// endLeftStream retires a binding whose gateway will not come back for it. Its client's resume asks every holder,
// so a drain may hand its results to a peer.
func (h *Holder) endLeftStream(b *binding, now clock.Time) {
	b.ended.cut = b.hasCursor
	h.unbind(b, &wire.Unbind{Linger: !b.owner.absent, Finished: b.owner.absent, Delivered: b.surelyDelivered()}, now)
}

// surelyDelivered is wire.Unbind.Delivered, as far as the holder can tell. If its last input is a generated token,
// all its earlier outputs have passed every stage.
func (b *binding) surelyDelivered() int {
	if b.in.Cursor > b.known {
		return b.in.Cursor - 1
	}
	return b.delivered
}

// awaitsOwner reports whether an absent owner's binding stays for that owner. A holder that is leaving hands the others on.
func (h *Holder) awaitsOwner(b *binding) bool {
	_, expected := h.expected[b.generation]
	return !b.owner.relieved && !h.halting && (expected || !h.draining)
}

// keepOnlyResults frees an absent owner's state. It must be called again for what a job uses.
func (h *Holder) keepOnlyResults(o *owner, now clock.Time) {
	for _, b := range slices.Backward(h.bindings) {
		if b.owner != o {
			continue
		}
		if b.refills == nil && !h.awaitsOwner(b) {
			h.coder.Send(o.link, &wire.Dropped{Binding: b.id, Cause: wire.Full})
			h.endLeftStream(b, now)
			continue
		}
		if !b.stateless {
			h.handBack(b, now)
		}
		if b.stateless && b.in.Cursor > b.known && !h.isLast() { // its last input is a generated token, so all its earlier outputs have been delivered
			h.forgetLog(b, min(b.in.Cursor-1, b.log.Len()))
		}
		if !b.life.dropped() {
			h.countResults(b, b.claimed-h.deliveredBytes(b))
		}
	}
}

// freeUnattended frees the state that a job was using when its owner became absent.
func (h *Holder) freeUnattended(job *Job, now clock.Time) {
	if !job.outlastedOwner {
		return
	}
	for _, o := range h.owners {
		if o.absent {
			h.keepOnlyResults(o, now)
		}
	}
}

// deliveredBytes is the outputs of an absent owner's binding that its reader has. They only shorten a rebuild, and so make way.
func (h *Holder) deliveredBytes(b *binding) int64 {
	if !b.stateless || b.owner == nil || !b.owner.absent || h.isLast() {
		return 0
	}
	return int64(max(b.sent()-b.log.First(), 0)) * int64(h.outBytes)
}

// Unattended is the number of bindings whose owners are absent.
func (h *Holder) Unattended() (count int) {
	for _, o := range h.owners {
		if o.absent {
			count += o.bindings
		}
	}
	return count
}
