package holder

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file passes charges from one gateway to the others. They often come just after a bad request
// has ended every holder, when not all gateways have found the new ones. So they are kept for a moment.

// keptCharges bounds how many are kept. The oldest go first.
const keptCharges = 256

type relayedCharge struct {
	charge *wire.Charge
	from   uint64 // the gateway's instance
	at     clock.Time
}

func (h *Holder) relayCharge(m *wire.Charge, from *link.Session, now clock.Time) {
	h.tellOwners(m, from)
	h.charges = append(h.charges[max(len(h.charges)+1-keptCharges, 0):], relayedCharge{m, from.Peer().Instance, now})
}

// repeatCharges tells a new owner of the charges that it has just missed.
func (h *Holder) repeatCharges(o *owner, now clock.Time) {
	for _, c := range h.charges {
		if now-c.at < lingerTime && c.from != o.link.Peer().Instance {
			h.coder.Send(o.link, c.charge)
		}
	}
}
