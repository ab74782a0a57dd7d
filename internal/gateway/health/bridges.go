package health

import (
	"slices"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file reaches a holder by way of another, if only the gateway's own link to it is dead. It is healthy, and
// may have results that exist nowhere else, so giving it up would run their steps again.

// bridge reports whether a suspect is being reached that way. A new direct connection has had its try first.
func (d *Detector) bridge(h *Holder, now clock.Time) bool {
	s := h.Link.Session()
	if !h.needed() || min(h.unanswered, s.Silence(now)) < d.twoHeartbeats(h)+d.redialPause(h) {
		return false
	}
	carriers := d.carriers(h)
	if len(carriers) == 0 {
		return false
	}
	if now >= h.bridgeAt {
		through := carriers[d.config.Random.IntN(len(carriers))].Link.Session()
		h.bridgeAt = now + d.timeout(h) + 2*handshakeTrips*through.Margin()
		s.TryBridge(through)
	}
	return h.inquiry.finding() == link.Reached
}

// carriers returns the witnesses that reach a suspect. If there are no witnesses, it is for the gateway's neighbours to try.
func (d *Detector) carriers(h *Holder) (carriers []*Holder) {
	q := h.inquiry
	for i, question := range q.questions {
		if question.Finding == link.Reached {
			carriers = append(carriers, q.witnesses[i])
		}
	}
	if q.again != nil && q.again.Finding == link.Reached {
		carriers = append(carriers, q.witness)
	}
	if q.questions == nil && d.own != nil && d.own.heardAt > h.suspectedAt && len(d.domains) == 2 {
		carriers = append(carriers, d.own.lastHeard)
	}
	return slices.DeleteFunc(carriers, func(c *Holder) bool { return !c.direct() })
}

// direct reports whether the gateway's own link to a holder works.
func (h *Holder) direct() bool {
	return h.dialed() && !h.suspect && !h.Link.Session().Bridged()
}
