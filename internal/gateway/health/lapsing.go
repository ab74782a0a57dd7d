package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// judgeLease moves work off a holder whose lease is about to end while the gateway's goes on. It could not
// deliver its last results afterwards, and those steps would run again.
func (d *Detector) judgeLease(h *Holder, now clock.Time) {
	if h.Report.Lapsing && h.Link.Running() > 0 && !d.links.Lapsing(now) {
		d.markSlow(lateMemory, now, h)
	}
}

// LeaseRunsOut reports whether the gateway's lease is about to end. So are those of the stages that share its trouble.
func (d *Detector) LeaseRunsOut(now clock.Time) bool {
	return d.links.NearlyLapsed(now) && d.links.LeaseLeft(now) < usualLease
}

// EveryStageIsLeased reports whether some holder of each stage proves its lease. It asks the others for proof.
func (d *Detector) EveryStageIsLeased(now clock.Time) bool {
	proves := func(h *Holder) bool { return h.Link.Session() != nil && h.Link.Session().Proven(now) }
	all := true
	for _, stage := range d.byStage {
		if slices.ContainsFunc(stage, proves) {
			continue
		}
		all = false
		for _, h := range stage { // they end the links of a gateway that has no lease, and nothing else dials them then
			h.Poll = h.Poll || h.Link.Session() == nil
		}
	}
	return all
}

// FleetIsBehind reports whether round trips have lately queued for over a permit with most holders, and still do with
// some. It goes by those that prove a lease, since the others' figures may be old.
func (d *Detector) FleetIsBehind(now clock.Time) bool {
	var longest time.Duration
	usual, _ := d.median(d.holders, func(h *Holder) (time.Duration, bool) {
		s := h.Link.Session()
		if s == nil || s.Unproven(now) >= 0 {
			return 0, false
		}
		if s.TimedSince(now - usualLease) {
			longest = max(longest, s.Queueing())
		}
		return s.Margin() - s.Quickest(), true
	})
	return min(usual, longest) > d.config.Permit
}
