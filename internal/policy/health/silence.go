package health

import (
	"time"

	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file judges silence. One silent holder has probably failed. But the gateway would see the same
// if it were itself starved or cut off, and failing over would make that worse. So on any suspicion
// it polls other machines, and blames the holder only once most of those have answered.

const (
	// In a large fleet, permits grow by permitPerHolder for each, since heartbeats and false alarms both multiply.
	permitPerHolder  = 750 * time.Microsecond
	maxCrowdedPermit = 300 * time.Millisecond
	maxPermit        = 2500 * time.Millisecond
	// selfDoubt is how long a gateway that may be the one at fault waits before it blames a holder.
	selfDoubt = 1200 * time.Millisecond
	// unreachableAfter is when a suspect stops counting as live for new requests.
	unreachableAfter = 1500 * time.Millisecond
	// witnesses is how many domains a round of polls asks.
	witnesses = 16
	// retries is how often a late holder is polled. Each poll and answer lets TCP repair a lost packet
	// at once, which by itself would take longer than a permit.
	retries = 3
	// A holder with no link is dialed every redialEvery, and an idle one is polled every refreshEvery.
	redialEvery  = 500 * time.Millisecond
	refreshEvery = 30 * time.Second
)

// silence is what is known of a holder since its last report.
type silence struct {
	suspect     bool
	down        bool // it has lost its work or its link
	evicted     bool // while it was silent
	exited      bool
	silentSince clock.Time
	suspectedAt clock.Time
	polledAt    clock.Time
	polls       int
}

// observer is what the gateway knows of its own sight.
type observer struct {
	margin   time.Duration // that a quarter of the busy links need
	queueing time.Duration // that half of them have
	roundAt  clock.Time
	trusted  bool
	blindAt  clock.Time // when nobody at all last answered
	doubtAt  clock.Time // when most last failed to
}

// Trusted reports whether the gateway hears most of the fleet, so that a suspect is probably at fault.
func (d *Detector) Trusted() bool { return d.trusted }

// Queueing is how long round trips wait on most of the gateway's busy links.
func (d *Detector) Queueing() time.Duration { return d.queueing }

// Permit is as short as recent round trips allow. A shorter one would fence a frozen holder sooner,
// but healthy ones would run out of it and stall.
//
// What many links have met counts in full for all, so that a lossy network costs no holder its work.
// What only one has met counts less, since that holder is better left than waited for.
func (d *Detector) Permit(h *Holder) time.Duration {
	base := max(d.config.Permit, min(time.Duration(len(d.holders))*permitPerHolder, maxCrowdedPermit))
	margin := d.margin
	if s := h.Link.Session(); s != nil {
		margin = max(margin, min(s.Margin(), 2*base+4*s.Quickest()))
	}
	return max(base, min(d.config.Permit/2+margin, maxPermit))
}

// ReportEvery is how often a holder with some permit should report.
func ReportEvery(permit time.Duration) time.Duration { return min(permit/2, 250*time.Millisecond) }

// Closed takes the end of a holder's session.
func (d *Detector) Closed(h *Holder, why link.Reason, now clock.Time) {
	if !h.suspect && !h.down {
		h.silentSince = now
	}
	h.down, h.exited, h.polledAt = true, why == link.Exited || why == link.Left, now
	if why == link.Exited {
		h.domain.troubleAt = now
		d.pollAll(h.domain.holders, now)
	}
	d.decide(h, now)
}

// Evicted takes the news that a holder has lost its work.
func (d *Detector) Evicted(h *Holder, now clock.Time) {
	h.evicted, h.down = h.evicted || h.suspect && !h.down, true
	d.decide(h, now)
}

// inDoubt is for a holder that sends no heartbeats, and has not answered since its neighbour fell silent.
func (h *Holder) inDoubt() bool {
	return h.HeardAt < h.domain.troubleAt && h.Link.Running() == 0 && (h.Poll || h.Link.Awaited())
}

func (d *Detector) pollAll(holders []*Holder, now clock.Time) {
	for _, h := range holders {
		if !h.Link.Awaited() && !h.down && h.HeardAt < now {
			h.Poll = true
			d.decide(h, now)
		}
	}
}

func (d *Detector) judgeSilence(now clock.Time) (late bool) {
	busy := func(figure func(*link.Session) time.Duration) func(*Holder) (time.Duration, bool) {
		return func(h *Holder) (time.Duration, bool) {
			if h.Link.Running() == 0 || !h.Link.Session().Greeted() {
				return 0, false
			}
			return figure(h.Link.Session()), true
		}
	}
	if margin, ok := d.quantile(d.holders, 0.75, busy((*link.Session).Margin)); ok {
		d.margin = margin
	}
	d.queueing, _ = d.quantile(d.holders, 0.5, busy((*link.Session).Queueing))

	var suspects []*Holder
	for _, h := range d.holders {
		h.Revoke = false
		if late = d.watch(h, now) || late; h.suspect && !h.down {
			suspects = append(suspects, h)
		}
	}
	if len(suspects) > 0 {
		d.judgeSuspects(suspects, now)
	}
	return late
}

// watch sees whether a holder is late, and whether it should be polled.
func (d *Detector) watch(h *Holder, now clock.Time) (late bool) {
	running, awaited := h.Link.Running() > 0, h.Link.Awaited()
	if h.down || h.HeardAt == 0 || !running && !awaited {
		lapsed := h.HeardAt == 0 || h.down || now-h.HeardAt > refreshEvery
		if h.suspect = h.suspect && awaited; lapsed && !awaited && !h.Link.Revoked() && (h.polledAt == 0 || now-h.polledAt >= redialEvery) {
			h.Poll, h.polledAt = true, now
		}
		if h.silentSince == 0 && lapsed {
			h.silentSince = now
		}
		return false
	}
	permit, silence := d.Permit(h), h.Link.Silence(now)
	due := time.Duration(0)
	if running {
		due = ReportEvery(permit)
	}
	slack := (permit - ReportEvery(permit)) / 6
	if silence <= due+slack {
		h.suspect = false
		return false
	}
	if h.polls < retries && now-h.polledAt > slack*3/2 {
		h.Poll, h.polledAt = true, now
		h.polls++
	}
	if !h.suspect && silence > due+3*slack {
		h.suspect, h.silentSince, h.domain.troubleAt = true, now-silence, now
		h.suspectedAt = now
		d.Suspicions++
		d.pollAll(h.domain.holders, now)
		if now-d.roundAt > permit/2 {
			d.beginRound(now)
		}
	}
	return silence < selfDoubt
}

// delay is the longest that any of a domain's holders lately waited for a core.
func (m *domain) delay() (longest time.Duration) {
	for _, h := range m.holders {
		longest = max(longest, h.Report.CPUWait)
	}
	return longest
}

// beginRound polls one holder in each of some domains.
func (d *Detector) beginRound(now clock.Time) {
	d.roundAt = now
	left := witnesses
	for i, domain := range d.domains {
		if domain.asked = d.config.Random.IntN(len(d.domains)-i) < left; !domain.asked {
			continue
		}
		left--
		domain.asked = false
		for j, start := 0, d.config.Random.IntN(len(domain.holders)); j < len(domain.holders) && !domain.asked; j++ {
			if h := domain.holders[(start+j)%len(domain.holders)]; !h.down && h.HeardAt > 0 {
				domain.asked, h.Poll = true, true
			}
		}
	}
}

func (d *Detector) judgeSuspects(suspects []*Holder, now clock.Time) {
	asked, answered := 0, 0
	for _, domain := range d.domains {
		if domain.asked {
			asked++
		}
		if domain.asked && domain.heardAt >= d.roundAt {
			answered++
		}
	}
	// A silent machine explains all its holders. Suspects that are scattered over machines which
	// otherwise answer, or over one host's replicas, point to a common cause.
	scattered := map[*domain]bool{}
	for _, h := range suspects {
		if h.Link.Running() > 0 && (!d.machines || h.domain.heardAt >= d.roundAt) {
			scattered[h.domain] = true
		}
	}
	stretch := max(len(scattered)-1-len(d.holders)/200, 1)
	d.trusted = 2*answered >= asked && answered > 0
	if answered == 0 && now-d.roundAt > d.config.Permit {
		d.blindAt = now
		d.pollAll(d.holders, now)
	}
	if !d.trusted && now-d.roundAt > d.config.Permit {
		d.doubtAt = now
	}
	for _, h := range suspects {
		permit := d.Permit(h)
		patience := permit
		if h.Link.Session().Connecting() {
			patience *= 2 // a handshake takes several round trips
		}
		// A machine that still answers has not failed, so its process has more likely had to wait for a
		// core or a page than frozen. How long its neighbours wait says how long that can take.
		if !d.machines || h.domain.heardAt >= h.suspectedAt || len(h.domain.holders) == 1 {
			patience = max(patience, min(permit+4*h.domain.delay(), selfDoubt)+d.grace(h))
		}
		patience = max(patience, min(time.Duration(stretch)*permit, selfDoubt))
		if !d.trusted {
			patience = max(patience, selfDoubt)
		} else if outage := d.doubtAt - h.silentSince; outage > 0 {
			// TCP backs off, so after the gateway's own outage some links stay silent for as long again.
			patience = max(patience, 2*(min(outage, selfDoubt)+permit))
		}
		// Without a lease, our own hellos and orders may be what is missing.
		silence := min(h.Link.Silence(now), d.links.LeasedFor(now), now-d.blindAt)
		h.Revoke = silence >= patience && (h.Link.Running() == 0 || d.HasPeer(h))
	}
	d.trusted = d.trusted && stretch == 1
}
