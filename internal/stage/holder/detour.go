package holder

import (
	"slices"

	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file lets a binding read its source by way of their owner, while the link between the two is dead.
// The source's outputs would otherwise be given up, and their steps would run again.

// detourWindows is how many times Config.Window a holder's detours may have under way together.
const detourWindows = 16

// detour is the way by which a binding reads.
type detour struct {
	source  uint64 // that it reads by way of the owner, or 0
	ordered bool   // by the owner, which is about to replace one end
	changes int    // see wire.Subscribe
}

func (b *binding) readsByOwner() bool {
	return b.in.Source != 0 && b.principal().detour.source == b.in.Source
}

// tendDetours takes the instances that the holder cannot reach. A binding that was taken over goes round
// by itself, since it can release none of its results until it has had their inputs again.
func (h *Holder) tendDetours(unheard []uint64, now clock.Time) {
	for _, b := range h.bindings {
		switch dead := slices.Contains(unheard, b.source.Holder.Instance); {
		case b.owner == nil || b.role != wire.Current || b.refills != nil || b.in.Source == 0:
		case dead && !b.readsByOwner() && b.in.Cursor < b.received():
			h.changeWay(b, b.in.Source, now)
		case !dead && b.readsByOwner() && !b.detour.ordered:
			h.changeWay(b, 0, now)
		}
	}
}

// takeDetour leaves a binding alone that has been sealed since the owner sent the order.
func (h *Holder) takeDetour(b *binding, m *wire.Detour, now clock.Time) {
	if b.in.Source != m.Source {
		return
	}
	if !b.readsByOwner() {
		h.changeWay(b, m.Source, now)
	}
	b.detour.ordered = true
}

func (h *Holder) changeWay(b *binding, source uint64, now clock.Time) {
	b.detour = detour{source: source, changes: b.detour.changes + 1}
	for _, reader := range []*binding{b, b.refill} {
		if reader == nil || reader.life.dropped() {
			continue
		}
		if reader.in.Link != nil {
			reader.in.Link.Release()
		}
		from := reader.sourceFrom
		h.connect(reader, now)
		reader.sourceFrom = from
	}
}
