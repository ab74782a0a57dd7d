package holder

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file bounds the copies on their way to a holder. They travel between peers of one stage, and
// so never share a connection with tokens. Each link has a small window, which opens again only when
// the receiver's scheduler says so.

// copyWindow is the bytes of copies that a link has carried, and that have not been granted again.
type copyWindow struct{ sent, received int }

func (h *Holder) windowOf(s *link.Session) *copyWindow {
	if h.copyWindows[s] == nil {
		h.copyWindows[s] = new(copyWindow)
	}
	return h.copyWindows[s]
}

// halfWindow is the bytes that are granted at once.
func (h *Holder) halfWindow() int { return max(h.config.Window/4, 1) }

// mayCopy reports whether a link's window is open. One piece may then overrun it.
func (h *Holder) mayCopy(s *link.Session) bool { return h.windowOf(s).sent < 2*h.halfWindow() }

// received counts a copy, wanted or not, and offers a grant once half of the window is used.
func (h *Holder) received(s *link.Session, bytes int, exposed time.Duration, now clock.Time) {
	w, half := h.windowOf(s), h.halfWindow()
	h.scheduler.Queued(s.Queueing(), max(exposed, h.reports.exposed), now) // one rate serves both ways
	if w.received < half && w.received+bytes >= half {
		h.scheduler.QueueGrant(s, now)
	}
	w.received += bytes
}

func (h *Holder) takeGrant(s *link.Session, bytes int, now clock.Time) {
	h.scheduler.Queued(s.Queueing(), h.reports.exposed, now)
	wasOpen := h.mayCopy(s)
	h.windowOf(s).sent -= bytes
	if !wasOpen {
		h.EachCopy(s, 0, func(e Export) { h.offerCopy(e.from, e.feed) })
	}
}
