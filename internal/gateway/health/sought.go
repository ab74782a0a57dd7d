package health

import "fernhollow.example/baton/endpoint/link"

// This file says how long a resume waits for a holder that may have its state: until that would lose running work.
// Anything less would let the gateway's own cut, or its own delay, run a healthy stage's steps again.

// Absent reports whether a resume need not wait for a holder.
func (d *Detector) Absent(h *Holder) bool {
	return h.Verdict == Gone || h.GivenUp() && d.judgedAt < h.standsUntil
}

// Seek takes whether a resume waits for the holder's answer. If one did at the last call too, the holder is polled.
func (h *Holder) Seek(sought bool) {
	due := h.Link.Running() > 0 || h.Link.Awaited() || h.Link.Revoked()
	if sought && h.sought && !due {
		h.Poll, h.bystander = true, true
	}
	h.sought = sought
}

// needed reports whether a stream or a resume depends on the holder.
func (h *Holder) needed() bool { return h.sought || h.Link.Bound() }

// judged reports whether the holder's silence is timed.
func (h *Holder) judged() bool {
	if h.inUse() {
		return true
	}
	return h.needed() && h.dialed() && !h.GivenUp()
}

func (h *Holder) dialed() bool { return h.Link.Session() != nil && !h.Link.Session().Ended() }

// noteLapse is for the end of a session. One that merely lapsed, as in a long cut of the gateway, says nothing of the holder.
func (h *Holder) noteLapse(why link.Reason) {
	h.lapsed = why == link.Forgotten || why == link.Abandoned && !h.GivenUp()
}
