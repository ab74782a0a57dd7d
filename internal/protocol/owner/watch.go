package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
)

// This file finds holders that have fallen silent.

const (
	// calmAfterDoubt is how long moves that can wait stay off after the owner has doubted itself.
	calmAfterDoubt = 2 * time.Second
	// waryFor is how long the directory takes to drop the holders of a lost machine.
	waryFor = 3 * time.Second
	// calmMargin marks round trips so long that a handover, which takes several, is not worth its wait.
	calmMargin = 300 * time.Millisecond
	// probation keeps new work off a holder that has just come back.
	probation = time.Second
	// A report is forgotten when it is this old, and the link is closed when it has been unused this long.
	reportLife = time.Second
	linkLife   = time.Minute
)

func (o *Owner) watchPeers(now clock.Time) {
	o.linked = slices.DeleteFunc(o.linked, func(p *peer) bool { return p.link == nil })
	o.measureMargin()
	survey := o.survey(now)
	doubt := survey.doubt(o.config.Permit)
	o.measureStrain(doubt, now)
	if doubt > 0 || o.margin > calmMargin {
		o.calmUntil = now + calmAfterDoubt
	}
	if survey.lateHosts > 1 {
		o.waryUntil = now + waryFor
	}
	o.sendAway(now)
	o.fleet.Wary, o.fenceAt = now < o.waryUntil, clock.Never
	evictions := o.stats.Evictions
	for _, p := range o.linked {
		switch {
		case p.link == nil:
		case p.verdict != "":
			if now >= p.permitUntil {
				o.evict(p, now)
			}
		case len(p.bindings) == 0:
			o.watchIdle(p, now)
		case o.links.Leased(now): // without a lease, our own hellos and orders may be what is missing
			o.watchBusy(p, doubt, now)
		}
		p.refit(now)
		if p.Fitness >= placement.Suspect && now < p.permitUntil {
			o.fenceAt = min(o.fenceAt, p.permitUntil)
		}
		p.Answering = now-p.reportedAt <= o.lateAfter(p)
	}
	if o.stats.Evictions > evictions {
		o.noteEviction(survey, now)
	}
	o.fleet.Recovering = o.lostWithin(recoveryTime, now)
}

func (p *peer) silence(now clock.Time) time.Duration { return min(p.link.Silence(now), now-p.boundAt) }

// measureMargin finds the margin that a quarter of the busy links need. A frozen holder
// or a lost machine is too few to move it.
func (o *Owner) measureMargin() {
	if margins := o.sampleLinks((*link.Session).Margin); len(margins) > 0 {
		o.margin = margins[(len(margins)-1)*3/4]
	}
}

// sampleLinks returns a figure of each busy link, sorted. The next call overwrites them.
func (o *Owner) sampleLinks(figure func(*link.Session) time.Duration) []time.Duration {
	o.samples = o.samples[:0]
	for _, p := range o.linked {
		if len(p.bindings) > 0 && p.link.Greeted() {
			o.samples = append(o.samples, figure(p.link))
		}
	}
	slices.Sort(o.samples)
	return o.samples
}

func (o *Owner) watchIdle(p *peer, now clock.Time) {
	if now-p.reportedAt > reportLife {
		p.Report = wire.Report{}
	}
	switch {
	case p.suspect:
		if p.link.Settled() && p.link.Silence(now) < reportLife {
			p.suspect = false
			p.shun(probation, "it was unreachable", now)
		}
	case now-p.boundAt > linkLife && now >= p.shunnedUntil:
		p.link.Close()
		p.link = nil
	}
}

func (o *Owner) watchBusy(p *peer, doubt time.Duration, now clock.Time) {
	permit := o.permitFor(p)
	silence := p.silence(now)
	if p.link.Connecting() {
		permit = max(permit, o.handshakeTime())
	}
	stalled := p.link.Stalled(now) && p.link.Waiting(now) > permit
	if silence < permit*3/5 && !stalled {
		p.suspect = false
		return
	}
	if !p.suspect {
		p.suspect = true
		p.refit(now)
		p.link.Probe()
		o.stats.Suspicions++
		if doubt == 0 {
			o.prepareSpares(p, now)
		}
	}
	// Taking work back helps only if someone else can have it.
	if (silence >= max(permit, doubt) || stalled) && o.hasAlternative(p) {
		o.condemn(p, "it stopped answering", now)
	}
}

// handshakeTime is how long a new connection may take, judged by the links that the owner has.
func (o *Owner) handshakeTime() time.Duration {
	var total, count time.Duration
	for _, p := range o.linked {
		if p.link != nil && p.link.Greeted() {
			total, count = total+o.permitFor(p), count+1
		}
	}
	if count == 0 {
		return selfDoubt
	}
	return 2 * total / count // it takes several round trips
}

func (o *Owner) hasAlternative(p *peer) bool {
	found := false
	o.fleet.Column(p.Stage, func(h *placement.Holder) { found = found || h != &p.Holder && h.Fitness <= placement.Draining })
	return found
}
