package holder

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

// This file bounds the copies on their way to a holder. They travel between peers of one stage, and
// so never share a connection with tokens. Each link has a small window, which opens again only when
// the receiver's scheduler says so.

const (
	// A window starts at one part in narrowest of its full size, so that it does not overfill a thin cable.
	narrowest = 32
	// It doubles with each grant that has waited less than windowWait in the network, and halves at twice that.
	windowWait = 30 * time.Millisecond
)

// copyWindow is the bytes of copies that a link has carried, and that have not been granted again.
type copyWindow struct {
	sent, received int
	size           int      // that sent may reach
	asked          int      // the part of sent for which a grant is sure to come
	offered        bool     // the scheduler has a grant to give
	waiting        []Export // for the link to take more
}

func (h *Holder) windowOf(s *link.Session) *copyWindow {
	if h.copyWindows[s] == nil {
		h.copyWindows[s] = &copyWindow{size: max(2*h.halfWindow()/narrowest, 1)}
	}
	return h.copyWindows[s]
}

// halfWindow is the bytes that are granted at once.
func (h *Holder) halfWindow() int { return max(h.config.Window/4, 1) }

// mayCopy reports whether a link's window is open. One piece may then overrun it.
func (h *Holder) mayCopy(s *link.Session) bool {
	w := h.windowOf(s)
	if w.asked > 0 {
		return w.sent < w.size
	}
	return w.sent < 2*h.halfWindow()
}

func (h *Holder) isNarrow(s *link.Session) bool { return h.windowOf(s).size < 2*h.halfWindow() }

// countSent counts a piece, and reports whether it must ask for a grant. A narrow window would otherwise get none.
func (h *Holder) countSent(s *link.Session, bytes int) (asks bool) {
	w := h.windowOf(s)
	w.sent += bytes
	if asks = h.isNarrow(s) && bytes > 0 && 2*(w.sent-w.asked) >= w.size; asks {
		w.asked = w.sent
	}
	return asks
}

func (h *Holder) resizeWindow(s *link.Session) {
	w, full := h.windowOf(s), 2*h.halfWindow()
	switch {
	case s.QueuesOver(2 * windowWait):
		s.NoteCrowded(w.size)
		w.size = max(w.size/2, full/narrowest, 1)
	case !s.QueuesOver(windowWait):
		w.size = min(2*w.size, full)
	}
}

func (h *Holder) offerGrant(s *link.Session, now clock.Time) {
	if w := h.windowOf(s); !w.offered {
		w.offered = true
		h.scheduler.QueueGrant(s, now)
	}
}

// received counts a copy, wanted or not, and offers a grant once half of the window is used.
func (h *Holder) received(s *link.Session, bytes int, exposed time.Duration, now clock.Time) {
	w, half := h.windowOf(s), h.halfWindow()
	h.scheduler.Queued(s.Queueing(), max(exposed, h.reports.exposed), now) // one rate serves both ways
	if w.received += bytes; w.received >= half {
		h.offerGrant(s, now)
	}
}

func (h *Holder) takeGrant(s *link.Session, bytes int, now clock.Time) {
	h.scheduler.Queued(s.Queueing(), h.reports.exposed, now)
	w := h.windowOf(s)
	w.sent, w.asked = w.sent-bytes, max(w.asked-bytes, 0)
	h.resizeWindow(s)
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
