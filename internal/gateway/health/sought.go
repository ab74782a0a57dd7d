package health

import (
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file says how long a resume waits for a holder that may have its state: until that would lose running work.
// Anything less would let the gateway's own cut, or its own delay, run a healthy stage's steps again.

// GivenUp reports whether the holder has gone, or has lost its work for its silence and not been heard since.
func (h *Holder) GivenUp() bool { return h.Verdict == Gone || h.down && !h.lapsed }

// Retry has the holders that were given up judged anew, for a resume. Their links may only be slow to return.
// A verdict that a resume has just waited for stands, or a crowd of them would keep each other waiting.
func (d *Detector) Retry(now clock.Time) {
	for _, h := range d.holders {
		if h.GivenUp() && h.Verdict == Unreachable && now >= h.standsUntil {
			h.lapsed, h.inquiry, h.domain.inquiry = true, nil, nil
		}
	}
}

// Retried reports whether the holder is being judged anew, and has not been heard yet.
func (h *Holder) Retried() bool { return h.down && h.lapsed }

func (h *Holder) noteRevoke(now clock.Time) {
	if h.lapsed = false; h.sought {
		h.standsUntil = now + cutTime
	}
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
