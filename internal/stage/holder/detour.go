package holder

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a binding that was taken over release its outputs while the link to its source is dead.
//
// It has had its inputs before, and needs only their checksums, so those go round by the owner. The subscription
// stays as it is: it shows when the link works again, and whichever message comes second is a duplicate.

// askForDetours is for the sources on some instances.
func (h *Holder) askForDetours(unheard []uint64) {
	for _, b := range h.bindings {
		waits := b.owner != nil && b.role == wire.Current && b.in.Source != 0 && b.in.Cursor < b.received()
		if waits && b.detoured != b.in.Source && slices.Contains(unheard, b.source.Holder.Instance) {
			b.detoured = b.in.Source
			h.coder.Send(b.owner.link, &wire.Detour{Data: wire.Data{Pair: b.in.Pair, From: b.in.Cursor, Count: b.received() - b.in.Cursor}})
		}
	}
}

func (h *Holder) takeDetour(b *binding, m *wire.Detour, now clock.Time) {
	if b.undecided != nil {
		h.reuseForReader(b, m.From, now)
	}
	b.detour = m.Data
	h.pump(b)
}

// sendDetoured sends the owner the checksum of what has been released since the last.
func (h *Holder) sendDetoured(b *binding) {
	left := &b.detour
	count := min(left.Count, b.released-left.From)
	if count > 0 && b.owner != nil {
		h.coder.Send(b.owner.link, &wire.Repeat{Data: wire.Data{Pair: left.Pair, From: left.From, Count: count}, Sum: b.logSums.at[left.From+count]})
		left.From, left.Count = left.From+count, left.Count-count
	}
}

// takeDetoured takes a Repeat from the owner. It needs no credit, since it takes no memory.
func (h *Holder) takeDetoured(b *binding, s *link.Session, m *wire.Repeat, now clock.Time) {
	b.in.Trim(&m.Data)
	if m.Source != b.in.Source || m.From != b.in.Cursor {
		return
	}
	b.in.Cursor += m.Count
	if h.confirm(b, b.in.Cursor, m.Sum, now) {
		h.accepted(b, s, &m.Data, now)
	}
}
