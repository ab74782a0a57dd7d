package health

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// This file rations polls. Every kind of doubt calls for some, and there is most doubt when the cluster
// is short of CPU. Polls that grew with the fleet or with lateness would keep it short for ever.
// Only three kinds are free: a holder's first, those of watchStages, and those for a late heartbeat, which the work bounds.

const (
	// A gateway may send pollBurst polls, and one more every pollEvery. The search for witnesses has as many again.
	pollBurst = 64
	pollEvery = 100 * time.Millisecond
	// An idle holder is polled every refreshEvery, or less often if that would take a third of the
	// budget. It is every redialEvery if the holder has no link, or was last seen stuck.
	refreshEvery = 30 * time.Second
	redialEvery  = 500 * time.Millisecond
	// exitMemory gives the directory time to drop a holder that has exited.
	exitMemory = 5 * time.Second
)

// poll asks for news of the holders from which none is on its way.
func (d *Detector) poll(now clock.Time, holders ...*Holder) {
	for _, h := range holders {
		if !h.Link.Awaited() && !h.down && h.HeardAt < now && !h.wanted {
			h.wanted = true
			d.decide(h, now)
		}
	}
}

// pollBystanders is poll for the sake of another holder.
func (d *Detector) pollBystanders(now clock.Time, holders ...*Holder) {
	for _, h := range holders {
		h.bystander = h.bystander || !h.Link.Awaited()
	}
	d.poll(now, holders...)
}

// refresh keeps in touch with a holder from which no news is due.
func (d *Detector) refresh(h *Holder, now clock.Time) {
	stale := now-h.HeardAt > max(refreshEvery, 3*pollEvery*time.Duration(len(d.holders)))
	switch {
	case h.Link.Awaited() || h.Link.Revoked():
	case h.HeardAt == 0 && h.polledAt == 0:
		h.Poll, h.polledAt = true, now
	case (h.HeardAt == 0 || h.down || d.Stuck(h) || stale) && now-h.polledAt >= redialEvery:
		h.wanted, h.polledAt = true, now
	}
}

// watchStages keeps in touch with one holder of each stage, while no directory would tell that all of them are lost.
// It reports whether an answer is on its way.
func (d *Detector) watchStages(now clock.Time) (awaits bool) {
	if !d.links.DirectoryIsLate(now) || !d.links.Leased(now) {
		return false
	}
	for _, stage := range d.byStage {
		var latest *Holder
		for _, h := range stage {
			if h.inUse() && (latest == nil || h.HeardAt > latest.HeardAt) {
				latest = h
			}
		}
		switch {
		case latest == nil || now-latest.HeardAt < 3*d.Permit(latest): // so they thin out when everything is late
		case latest.suspect && latest.unanswered >= max(d.timeout(latest), CutOffTime):
			d.pollBystanders(now, stage...)
		case latest.Link.Running() > 0:
		case latest.suspect:
			if latest.dialedAt == 0 && latest.unanswered >= d.timeout(latest) { // its machine may have restarted, which only a dial shows
				latest.dialedAt = now
				latest.Link.Session().TryNewConnection()
			}
		case latest.Link.Awaited():
			awaits = true
		default:
			latest.Poll, latest.bystander, awaits = true, true, true
		}
	}
	return awaits
}

// grantPolls sends as many of the wanted polls as the budget allows. It draws lots, so that holders
// which never answer cannot use it all up.
func (d *Detector) grantPolls(now clock.Time) {
	d.wanted = d.wanted[:0]
	for _, h := range d.holders {
		h.wanted = h.wanted && !h.Poll
		if h.wanted {
			d.wanted = append(d.wanted, h)
		}
	}
	// With no lease the gateway would not be listened to, and each poll would only bring an ask for proof.
	for len(d.wanted) > 0 && d.links.Leased(now) && d.polls.Take(now) {
		i := d.config.Random.IntN(len(d.wanted))
		d.wanted[i].Poll, d.wanted[i].wanted = true, false
		d.wanted = slices.Delete(d.wanted, i, i+1)
	}
}
