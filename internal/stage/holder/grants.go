package holder

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/pace"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file bounds the copies on their way to a holder. They travel between peers of one stage, and
// so never share a connection with tokens. Each link has a window, which opens again only when
// the receiver's scheduler says so. The window is small until the link has earned more: see pace.Window.

// crowdedShare is how much of the time a process waits for a core, if its copies would take one from other work.
const crowdedShare = 0.25

// copyWindow is the bytes of copies that a link has carried, and that have not been granted again.
type copyWindow struct {
	sent, received int
	earned         pace.Window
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

// windowBytes is how much of copies may be on its way over a link.
func (h *Holder) windowBytes(s *link.Session) int {
	return max(2*h.halfWindow(), min(h.windowOf(s).earned.Bytes(s.QuickestEver(), h.tickedAt), int(h.buffers()/2)))
}

// grantBytes is the most in one grant. After a larger one the rate would keep the sender waiting for long.
func (h *Holder) grantBytes() int {
	return h.scaled(2*h.halfWindow(), h.scheduler.CopyRate().BytesIn(pace.Span(0)))
}

// scaled returns a size that is wanted, or some least one. A Config.Window below the default makes all sizes smaller.
func (h *Holder) scaled(least, wanted int) int {
	return max(least, int(int64(wanted)*int64(min(h.config.Window, DefaultWindow))/DefaultWindow))
}

// mayCopy reports whether a link's window is open. One piece may then overrun it.
func (h *Holder) mayCopy(s *link.Session) bool {
	return h.windowOf(s).sent < h.windowBytes(s)
}

// timeTrip tells the rate of a link's latest round trip. One rate serves both ways, so the end with more to lose counts.
func (h *Holder) timeTrip(s *link.Session, peerExposed time.Duration, now clock.Time) {
	trip := pace.Trip{Quickest: s.Quickest(), Queueing: s.Queueing(), Exposed: max(peerExposed, h.reports.exposed)}
	if h.config.Overlaps { // its calls go on while it is busy with copies, and the window keeps those few
		trip.Queueing = s.QueueingOnTheWay(pace.Span(0))
	}
	trip.Crowded = h.cpu.samples[0].Waited > crowdedShare
	h.scheduler.CopyRate().Observe(trip, now)
}

// received counts a copy, wanted or not, and offers a grant once half of the smallest window is used.
func (h *Holder) received(s *link.Session, bytes int, exposed time.Duration, now clock.Time) {
	w, half := h.windowOf(s), h.halfWindow()
	h.timeTrip(s, exposed, now)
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
		h.sendGrant(s, w.received)
	}
}

func (h *Holder) sendGrant(s *link.Session, bytes int) {
	h.windowOf(s).received -= bytes
	h.coder.Send(s, &wire.Grant{Bytes: bytes})
}

func (h *Holder) takeGrant(s *link.Session, bytes int, now clock.Time) {
	h.timeTrip(s, 0, now)
	w := h.windowOf(s)
	w.sent -= bytes
	w.earned.Confirm(bytes, s.QuickestEver(), now)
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
