package health

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file keeps a gateway that is late from holding that against others.

// Lateness is how long a healthy process's answer may now wait, for this gateway or for a core.
func (d *Detector) Lateness() time.Duration {
	return max(d.queueing, d.strain.stretch(0)/handshakeTrips)
}

// meeting is the latest first answer of a holder that came late.
type meeting struct{ suspectedAt, answeredAt clock.Time }

func (d *Detector) noteMeeting(h *Holder, now clock.Time) {
	if h.HeardAt == 0 && h.suspect {
		d.meeting = meeting{h.suspectedAt, now}
	}
}

// mayAwaitGateway reports whether a silent holder's handshake may be in a queue here. Hundreds that begin
// together can take seconds, so it waits until no other has arrived for as long as the last one took.
func (d *Detector) mayAwaitGateway(h *Holder, now clock.Time) bool {
	m, timeout := d.meeting, d.timeout(h)
	return h.HeardAt == 0 && m.answeredAt > 0 && m.suspectedAt < h.suspectedAt+timeout && now-m.answeredAt < max(timeout, m.answeredAt-m.suspectedAt)
}
