package health

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file times a silence however busy the gateway is.
//
// A gateway that is late may have a holder's heartbeat waiting in a socket, or in its own host's queues. So time does not count
// against a holder just for having passed. It counts if the gateway was looking, or if two facts show that nothing
// was sent: other machines' heartbeats of that time have come through, and the holder's socket is empty.
// See journal/verdicts-under-a-crowd.md.

// hearing is the latest stretch of time, by when they were sent, from which heartbeats have been read without a gap.
// A pause of the whole cluster makes a gap, and so counts against nobody.
type hearing struct{ from, through clock.Time }

// noteHearing takes a report. One from the gateway's own machine has not passed through its network.
func (d *Detector) noteHearing(h *Holder) {
	s := h.Link.Session()
	if s == nil || h.domain == d.own {
		return
	}
	before := h.reportSentAt
	h.reportSentAt = s.SentAt()
	if h.reportSentAt-before > slowestBeat(d.Permit(h))*5/4 {
		return
	}
	if before > d.hearing.through {
		d.hearing.from = before
	}
	d.hearing.through = max(d.hearing.through, h.reportSentAt)
}

// listen looks at the socket of a holder that may have been silent for over some time.
func (d *Detector) listen(h *Holder, over time.Duration, now clock.Time) {
	h.provenSilent, h.unread = 0, false
	since := max(h.Link.QuietSince(), d.hearing.from)
	proven, silent := d.hearing.through-min(since, d.hearing.through), h.Link.Silence(now)
	if max(proven, silent) <= over {
		return
	}
	switch s := h.Link.Session(); s.Backlog() {
	case link.NoBacklog:
		h.provenSilent = proven
	case link.SomeBacklog:
		h.unread = s.Silence(now) >= silent // or else it is heard already, and lacks something else, such as a lease
	case link.UnknownBacklog:
	}
}

// silent is how long news of the holder has been due, and none has come.
func (h *Holder) silent(now clock.Time) time.Duration {
	return max(h.Link.Silence(now), h.provenSilent)
}

// leasedFor is for how much of a holder's silence the gateway has had a lease.
func (d *Detector) leasedFor(h *Holder, now clock.Time) time.Duration {
	return max(d.links.LeasedFor(now), min(h.provenSilent, now-d.links.LeasedSince()))
}
