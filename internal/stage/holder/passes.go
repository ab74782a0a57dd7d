package holder

import (
	"slices"

	"fernhollow.example/baton/internal/stage/selfcheck"
	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a peer's state serve other requests only once that peer has passed a later check. So a machine
// that goes wrong and dies leaves no prefix behind. A holder that drains takes a parting check, and so leaves all of its.

// partingTime is how long a drain waits for that check, and for an owner to pass the result on.
const partingTime = 2 * wire.LongCall

// doubt notes that the engine computes a binding's positions from one on, unless no check will ever follow.
func (h *Holder) doubt(b *binding, from int) {
	if h.isChecked() && h.config.Sample.Answer != 0 {
		b.doubts = h.judgement.ledger.Compute(b.doubts, from)
	}
}

// passIfSound ends a round, and returns what the check that now begins would show.
func (h *Holder) passIfSound() wire.Passed {
	m := wire.Passed{Round: h.judgement.ledger.EndRound()}
	if h.parting() {
		m.Parted = uint32(h.links.Instance())
	}
	return m
}

func (h *Holder) parting() bool { return h.draining && h.stats.Live == 0 && h.stats.Steps > 0 }

// awaitPartingCheck asks for the check when the holder has run its last step, and reports whether that is over.
func (h *Holder) awaitPartingCheck(now clock.Time) (over bool) {
	j := &h.judgement
	if h.probes.need == selfcheck.None || !h.parting() || j.parted.HasAny(uint32(h.links.Instance())) {
		return true
	}
	if j.partBy == 0 {
		j.partBy, h.probes.wanted = now+partingTime, max(h.probes.wanted, 1)
		h.beginDueCheck(now)
	}
	return now >= j.partBy || len(h.owners) == 0
}

// pass acts on a check that the engine has passed. After a parting check, the holder stays until an owner has told its peers.
func (h *Holder) pass(m wire.Passed, now clock.Time) {
	h.takePassed(&wire.Passed{Round: m.Round})
	present := func(o *owner) bool { return !o.absent && !o.link.Stalled(now) }
	if at := slices.IndexFunc(h.owners, present); m.Parted != 0 && at >= 0 {
		h.coder.Send(h.owners[at].link, &m)
	}
}

func (h *Holder) takePassed(m *wire.Passed) {
	j := &h.judgement
	for _, peer := range j.ledger.Pass(m.Round) {
		if !peer.Ended() {
			h.coder.Send(peer, m)
		}
	}
	if m.Parted != 0 && !j.parted.HasAny(m.Parted) {
		j.parted = j.parted.With(wire.MaxDeparted, m.Parted)
		for _, b := range h.bindings {
			b.makers = h.withoutParted(b.makers)
		}
	}
}

// withoutParted leaves out the makers that passed a last check as they drained, and so can never be convicted.
func (h *Holder) withoutParted(makers wire.Makers) wire.Makers {
	return slices.DeleteFunc(slices.Clone(makers), func(maker uint32) bool { return h.judgement.parted.HasAny(maker) })
}

// trusts reports whether a binding may start from a chunk.
func (h *Holder) trusts(b *binding, c *store.Chunk) bool {
	return h.judgement.ledger.Trusts(c.Doubts, uint32(h.runsAt(b))) || c.Key().IsPrivate()
}

// runsAt is the instance that runs a binding's stream at this stage.
func (h *Holder) runsAt(b *binding) uint64 {
	if b.role == wire.Copying && b.source.Binding != 0 {
		return b.source.Holder.Instance
	}
	return h.links.Instance()
}

// forgetDoubted drops a stored chunk that a binding could not use for want of a check by its maker. That check may
// never come, so the binding's own chunk takes its name.
func (h *Holder) forgetDoubted(b *binding, key wire.Key, end int) {
	if c := h.store.Named(key); c != nil && !h.trusts(b, c) && !slices.Equal(c.Doubts.Below(end), b.doubts.Below(end)) {
		h.store.Forget(c)
	}
}
