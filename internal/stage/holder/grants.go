package holder

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file bounds the copies on their way to a holder. They travel between peers of one stage, and
// so never share a connection with tokens. Each link has a small window, which opens again only when
// the receiver's scheduler says so.

// copyWindow is the bytes of copies that a link has carried, and that have not been granted again.
type copyWindow struct {
	sent, received int
	waiting        []Export // for the link to take more
}

func (h *Holder) windowOf(s *link.Session) *copyWindow {
	if h.copyWindows[s] == nil {
		h.copyWindows[s] = new(copyWindow)
	}
	return h.copyWindows[s]
}

// halfWindow is the bytes that are granted at once.
func (h *Holder) halfWindow() int { return max(h.config.Window/4, 1) }

// mayCopy reports whether a link's window is open. One piece may then overrun it.
func (h *Holder) mayCopy(s *link.Session) bool {
	return h.windowOf(s).sent < 2*h.halfWindow()
}

// received counts a copy, wanted or not, and offers a grant once half of the window is used.
func (h *Holder) received(s *link.Session, bytes int, exposed time.Duration, now clock.Time) {
	w, half := h.windowOf(s), h.halfWindow()
	h.scheduler.Queued(s.Queueing(), max(exposed, h.reports.exposed), now) // one rate serves both ways
	if w.received < half && w.received+bytes >= half {
		h.scheduler.QueueGrant(s, now)
	}
	w.received += bytes
}

// receivedChunk is received for a cached prefix. One that a request waits for is paced only while it meets a queue.
func (h *Holder) receivedChunk(s *link.Session, bytes int, awaited bool, now clock.Time) {
	if !awaited || pace.IsLong(s.Queueing()) {
		h.received(s, bytes, 0, now)
		return
	}
	w := h.windowOf(s)
	if w.received += bytes; w.received >= h.halfWindow() {
		h.Grant(s)
	}
}

func (h *Holder) takeGrant(s *link.Session, bytes int, now clock.Time) {
	h.scheduler.Queued(s.Queueing(), h.reports.exposed, now)
	h.windowOf(s).sent -= bytes
	h.offerCopiesOn(s)
}

func (h *Holder) takesExports(s *link.Session) bool { return h.mayCopy(s) && !h.isSending(s) }

// claimLink reports whether a copy may be exported now. If not, it will be offered again.
func (h *Holder) claimLink(e Export) bool {
	if h.takesExports(e.feed.Link) {
		return true
	}
	if w := h.windowOf(e.feed.Link); !e.feed.awaitsLink {
		e.feed.awaitsLink, w.waiting = true, append(w.waiting, e)
	}
	return false
}

// offerCopiesOn offers the copies that have waited for a link, if that takes more.
func (h *Holder) offerCopiesOn(s *link.Session) {
	w := h.copyWindows[s]
	if w == nil || !h.takesExports(s) {
		return
	}
	waiting := w.waiting
	w.waiting = nil
	for _, e := range waiting {
		if e.feed.awaitsLink = false; !e.feed.closed {
			h.offerCopy(e.from, e.feed)
		}
	}
}
