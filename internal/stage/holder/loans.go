package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file lends idle memory to standbys that would otherwise wait on the disk, which may be slow when they are needed.
// Their chunks stay in the store, so a loan ends at once, before anything else makes way. Gateways count it as free.

type loan struct {
	wanted, granted bool
	recalled        bool // the memory is another's, and the state goes when the running import ends
}

func (h *Holder) lentBytes() (bytes int64) {
	for _, b := range h.memory.borrowers {
		bytes += b.claimed
	}
	return bytes
}

// grantLoans lends only what no binding is expected to grow into. It lends nothing while streams
// are being preempted, since their returns need the engine and the disk.
func (h *Holder) grantLoans(now clock.Time) {
	wants := func(b *binding) bool {
		return (b.loan.wanted || b.crowded) && b.cold && b.owner != nil && b.pins == 0 && b.loadFrom == 0
	}
	if h.stats.Spares == 0 || len(h.memory.waiting)+len(h.savedNames) > 0 || !slices.ContainsFunc(h.bindings, wants) || !h.diskWorks(now) {
		return
	}
	size := func(b *binding) int64 { return h.bytesOf(b, h.roomFor(b, max(b.expected, b.computed()+1))) }
	idle := min(h.free()+h.lentBytes(), h.capacity()-h.committed()-h.memory.batch.reserved-h.loadedBytes()) - h.buffers()
	for _, b := range h.memory.borrowers {
		idle -= size(b)
	}
	for _, b := range h.bindings {
		if wants(b) && size(b) <= idle {
			idle -= size(b)
			b.loan.granted, b.cold, b.pacedLoad, b.workSince = true, false, true, now
			h.memory.borrowers = append(h.memory.borrowers, b)
			h.reschedule(b, now)
		}
	}
}

// recallLoans ends loans, the newest first, until some bytes are free.
func (h *Holder) recallLoans(bytes int64, now clock.Time) {
	for len(h.memory.borrowers) > 0 && h.free() < bytes {
		h.recallLoan(h.memory.borrowers[len(h.memory.borrowers)-1], now)
	}
}

func (h *Holder) recallLoan(b *binding, now clock.Time) {
	h.keepLoan(b)
	b.loan.recalled, b.cold = true, true
	h.setClaim(b, 0, b.extraBytes)
	h.settleLoan(b, now)
}

func (h *Holder) settleLoan(b *binding, now clock.Time) {
	if b.loan.recalled && b.pins == 0 && !b.dropped {
		b.loan.recalled = false
		h.rewind(b, now)
		h.grant(b, 1)
		h.schedule(b, now)
	}
}

// keepLoan makes a standby's state its own, as when it takes over.
func (h *Holder) keepLoan(b *binding) {
	if b.loan.granted {
		h.memory.borrowers = slices.DeleteFunc(h.memory.borrowers, func(other *binding) bool { return other == b })
	}
	if b.loan.recalled {
		h.setClaim(b, b.loadFrom, h.bytesOf(b, b.loadFrom))
	}
	b.loan.granted, b.loan.recalled = false, false
}
