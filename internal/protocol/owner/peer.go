package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/model"
)

const (
	reportsPerPermit = 3
	maxReportEvery   = 250 * time.Millisecond
	// In a large fleet, permits grow by permitPerHolder for each, since heartbeats and false alarms both multiply.
	permitPerHolder  = 750 * time.Microsecond
	maxCrowdedPermit = 300 * time.Millisecond
	maxPermit        = 2500 * time.Millisecond
)

// peer is a holder, with this owner's link to it and the promises made over that link.
type peer struct {
	placement.Holder
	address link.Peer
	names   int // in the view

	link        *link.Session
	term        uint32
	permitUntil clock.Time // the end of the longest permit given
	bindings    []*binding
	boundAt     clock.Time // when bindings last rose from zero, or fell to it
	reportedAt  clock.Time
	reportEvery time.Duration
	allowance   int // see placement.Fleet.Allowance
	unready     int // copies that are catching up, to or from this holder

	draining, gone bool
	health
}

// health is what the owner holds against a peer.
type health struct {
	suspect bool
	closed  bool // the session has ended
	// verdict, if set, is why the holder gets no more permits, and loses its work when the last ends.
	verdict      string
	shunnedUntil clock.Time
	shunnedFor   string
	slowSince    clock.Time
	cost         time.Duration // as last reported, and kept when the report is forgotten
	blame        []accusation
}

func (p *peer) refit(now clock.Time) {
	switch {
	case p.gone:
		p.Fitness = placement.Gone
	case p.suspect || p.verdict != "":
		p.Fitness = placement.Suspect
	case p.draining:
		p.Fitness = placement.Draining
	case now < p.shunnedUntil:
		p.Fitness = placement.Shunned
	default:
		p.Fitness = placement.Healthy
	}
}

// worthTrying includes a suspect that has not lost its work yet. A crowd of resumes makes a gateway
// late itself, and a wrong guess costs one permit, where giving up the holder's state costs a rebuild.
func (p *peer) worthTrying() bool {
	return p.Fitness <= placement.Draining || p.Fitness == placement.Suspect && p.verdict == "" && len(p.bindings) > 0
}

func (o *Owner) peerOf(h *placement.Holder) *peer {
	if h == nil {
		return nil
	}
	return o.peers[h.Instance]
}

// send queues an order, and dials the holder if need be.
func (o *Owner) send(p *peer, m wire.Message, now clock.Time) {
	if p.link == nil {
		p.link = o.links.Dial(p.address, true, now)
		p.link.User = p
		p.link.Hold()
		p.boundAt = now
		if !slices.Contains(o.linked, p) {
			o.linked = append(o.linked, p)
		}
	}
	o.coder.Send(p.link, m)
}

// permitFor is as short as the link's recent round trips allow. A shorter one would fence a
// frozen holder sooner, but healthy ones would run out of it and stall.
//
// What most links have met counts for all. Otherwise each holder on a starved machine or a lossy
// network would lose its work once before its own link had shown the danger.
func (o *Owner) permitFor(p *peer) time.Duration {
	crowded := min(time.Duration(len(o.view.listed))*permitPerHolder, maxCrowdedPermit)
	return max(o.config.Permit, crowded, min(o.config.Permit/2+max(p.link.Margin(), o.margin), maxPermit))
}

func (o *Owner) takeReport(p *peer, m *wire.Report, now clock.Time) {
	p.Report, p.reportedAt, p.draining = *m, now, p.draining || m.Draining
	spec := &o.config.Spec
	p.allowance = o.fleet.Allowance(&p.Holder, spec.InBytes(p.Stage), spec.StateBytes+spec.OutBytes(p.Stage)+model.TokenBytes)
	o.judgeSpeed(p, now)
	p.refit(now)
	if p.verdict == "" && len(p.bindings) > 0 {
		p.permitUntil = max(p.permitUntil, now+o.permitFor(p))
		o.sendPermit(p, p.link.Translate(p.permitUntil), now)
	}
}

func (o *Owner) sendPermit(p *peer, until, now clock.Time) {
	permit := o.config.Permit
	if p.link != nil {
		permit = o.permitFor(p)
	}
	p.reportEvery = min(permit/reportsPerPermit, maxReportEvery)
	o.send(p, &wire.Permit{Term: p.term, Until: until, ReportEvery: p.reportEvery, CopyLag: p.allowance}, now)
}

// Closed implements link.Handler.
func (o *Owner) Closed(s *link.Session, why link.Reason, now clock.Time) {
	p, ok := s.User.(*peer)
	if !ok {
		return
	}
	// The dead session stays in p.link until the eviction, so that no order starts a new one.
	p.gone, p.closed = p.gone || why == link.Exited || why == link.Refused, true
	verdict := "its link ended"
	switch why {
	case link.Exited:
		p.permitUntil, verdict = now, "it exited"
	case link.Left:
		p.permitUntil, verdict = now, "it said goodbye"
	default:
	}
	o.condemn(p, verdict, now)
}

// condemn stops a holder's permits.
func (o *Owner) condemn(p *peer, verdict string, now clock.Time) {
	if p.verdict == "" {
		p.verdict = verdict
	}
	p.refit(now)
	if now >= p.permitUntil {
		o.evict(p, now)
	} else {
		o.prepareSpares(p, now)
	}
}

// evict takes all work back from a holder whose permit is over.
func (o *Owner) evict(p *peer, now clock.Time) {
	verdict, lost := p.verdict, slices.Clone(p.bindings)
	if len(lost) > 0 {
		o.stats.Evictions++
		o.config.Logger.Warn("taking work back from a stage", "stage", p.address.Name, "because", verdict, "generations", p.Mine)
	}
	p.term++
	p.verdict, p.suspect = "", true
	if p.link != nil && (p.closed || p.gone) {
		p.link.Close()
		p.link, p.closed = nil, false
	}
	p.refit(now)
	for _, b := range lost {
		o.lose(b, verdict, now)
	}
	if !p.gone {
		o.sendPermit(p, 0, now) // ends the old term, and its acknowledgement shows that the holder is back
	}
	for _, b := range lost {
		o.repair(b.generation, now)
	}
}

// prepareSpares starts rebuilding a holder's generations elsewhere while its permit runs out.
func (o *Owner) prepareSpares(p *peer, now clock.Time) {
	for _, b := range slices.Clone(p.bindings) {
		o.tendStage(b.generation, b.stage, now)
	}
}

func (p *peer) shun(d time.Duration, reason string, now clock.Time) {
	p.shunnedUntil, p.shunnedFor = max(p.shunnedUntil, now+d), reason
	p.refit(now)
}
