package health

import (
	"cmp"
	"time"
)

// This file sets the length of permits, and so the rate of heartbeats. A short permit finds a frozen
// holder sooner. But heartbeats, and the polls that follow late ones, must never be what fills a
// machine, so they slow down when there are many of them, and when they are late everywhere.

const (
	maxPermit = 2500 * time.Millisecond
	// A permit lasts permitPerProcess for each stream of heartbeats on a core, and permitPerWatched for each that runs
	// the gateway's work. Heartbeats then take about a twentieth of a core at either end.
	permitPerProcess, permitPerWatched = 8 * time.Millisecond, time.Millisecond
	// mostBeats come in one permit.
	mostBeats = 12
)

// Permit is the length of a holder's permits, which is chosen at each of its reports.
func (d *Detector) Permit(h *Holder) time.Duration { return cmp.Or(h.permit, d.config.Permit) }

// heartbeat is the time between a holder's reports: as it is asked for now, and as it was before the latest one.
type heartbeat struct{ asked, before time.Duration }

// Heartbeat is how often a holder should report.
func (d *Detector) Heartbeat(h *Holder) time.Duration {
	return cmp.Or(h.heartbeat.asked, slowestBeat(d.Permit(h)))
}

// beatDue is how soon a report must follow the last. The holder may have timed it before it got the latest terms.
func (d *Detector) beatDue(h *Holder) time.Duration {
	return min(max(d.Heartbeat(h), h.heartbeat.before), slowestBeat(d.Permit(h)))
}

// chooseBeat asks for more heartbeats where they take under a fortieth of a core. A pause is timed from the first
// that it holds up, so a freeze is then found sooner, and yet no shorter pause costs a holder its work.
func (d *Detector) chooseBeat(h *Holder) heartbeat {
	beat := heartbeat{slowestBeat(h.permit), h.heartbeat.asked}
	if h.permit == d.config.Permit && h.Report.Cores > 0 {
		beat.asked = min(beat.asked, max(d.permitForLoad(h), h.permit/mostBeats))
	}
	return beat
}

// slowestBeat leaves the time to renew a permit.
func slowestBeat(permit time.Duration) time.Duration {
	return min(permit/2, max(permit/4, 250*time.Millisecond))
}

// answerTime is how long a poll may take. A permit that is long only to save heartbeats lengthens it by half as much.
func (d *Detector) answerTime(h *Holder) time.Duration { return cmp.Or(h.answerTime, d.config.Permit) }

func (d *Detector) choosePermit(h *Holder) (permit, answerTime time.Duration) {
	if h.Link.Session() == nil {
		return d.config.Permit, d.config.Permit
	}
	forLoad := d.permitForLoad(h)
	return d.allowForDelays(h, max(d.config.Permit, forLoad)), d.allowForDelays(h, max(d.config.Permit, forLoad/2))
}

// reviewPermit is for an idle holder, which may not report for half a minute. If its last report came in a hiccup, its
// loss would take seconds to find. So it gets no longer than it would now, or than a neighbour that has reported since.
func (d *Detector) reviewPermit(h *Holder) {
	if h.permit <= d.config.Permit {
		return
	}
	permit, answerTime := d.choosePermit(h)
	if other := h.domain.lastHeard; d.machines && other != nil && other.HeardAt > h.HeardAt {
		permit, answerTime = min(permit, d.Permit(other)), min(answerTime, d.answerTime(other))
	}
	if permit < h.permit {
		h.permit, h.answerTime = permit, min(h.answerTime, answerTime)
		h.heartbeat = d.chooseBeat(h)
	}
}

func (d *Detector) permitForLoad(h *Holder) time.Duration {
	perCore := time.Duration(d.perCore(h) * float64(max(h.Report.Owners, 1)) * float64(permitPerProcess))
	return max(perCore, time.Duration(d.watched)*permitPerWatched)
}

// allowForDelays lengthens a permit that would run out between heartbeats. Delays that only this link
// has count up to a limit, since that holder is better left than waited for.
func (d *Detector) allowForDelays(h *Holder, least time.Duration) time.Duration {
	s := h.Link.Session()
	margin := min(s.Margin(), d.stretch(h, 2*least)+4*s.Quickest())
	// In a strained fleet the gateway would wait that long anyway.
	patient := d.strain.stretch(least) / 2
	return max(d.config.Permit, min(max(least, least/2+margin, patient), maxPermit))
}

// perCore is how many holders share each core of a holder's machine, or 0 if that is unknown.
func (d *Detector) perCore(h *Holder) float64 {
	switch {
	case h.Report.Cores == 0:
		return 0
	case d.machines:
		return float64(len(h.Neighbours())+h.Unlisted) / float64(h.Report.Cores)
	}
	return float64(len(d.holders)+h.Unlisted) / float64(h.Report.Cores)
}
