package holder

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file passes warnings from one gateway to the others. They often come just after a bad request
// has ended every holder, when not all gateways have found the new ones. So they are kept for a moment.

// keptWarnings bounds how many are kept. The oldest go first.
const keptWarnings = 256

type relayedWarning struct {
	warning *wire.Warning
	from    uint64 // the gateway's instance
	at      clock.Time
}

func (h *Holder) relayWarning(m *wire.Warning, from *link.Session, now clock.Time) {
	h.tellOwners(m, from)
	h.warnings = append(h.warnings[max(len(h.warnings)+1-keptWarnings, 0):], relayedWarning{m, from.Peer().Instance, now})
}

// repeatWarnings tells a new owner of the warnings that it has just missed.
func (h *Holder) repeatWarnings(o *owner, now clock.Time) {
	for _, c := range h.warnings {
		if now-c.at < lingerTime && c.from != o.link.Peer().Instance {
			h.coder.Send(o.link, c.warning)
		}
	}
}
