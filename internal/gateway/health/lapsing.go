package health

import "fernhollow.example/baton/internal/sys/clock"

// judgeLease moves work off a holder whose lease is about to end while the gateway's goes on. It could not
// deliver its last results afterwards, and those steps would run again.
func (d *Detector) judgeLease(h *Holder, now clock.Time) {
	if h.Report.Lapsing && h.Link.Running() > 0 && !d.links.Lapsing(now) {
		d.markSlow(lateMemory, now, h)
	}
}
