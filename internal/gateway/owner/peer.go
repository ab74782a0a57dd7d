package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// mostRenewals are sent in the time of one permit. Heartbeats may come more often, to show a silence sooner.
const mostRenewals = 8

// Terms are the parts of a permit that are a matter of policy. See wire.Permit.
type Terms struct {
	Permit, ReportEvery time.Duration
	CopyLag             int
	Refusing            bool
}

// Peer is a holder, with this owner's link to it and the promises made over that link.
type Peer struct {
	// User is for the policy.
	User any
	// Address may change its name and epoch, but not its instance.
	Address link.Peer
	Stage   int
	// Build stands for the program of a model that has no Settings, and is otherwise 0.
	Build uint32

	departure
	link     *link.Session
	permit   permit
	renewAt  clock.Time // no report brings a new permit before then
	reason   string     // why the permit is revoked
	silence  Silence
	fencedAt clock.Time // when it last lost running work
	died     bool       // the process seems to have ended
	bindings []*Binding
	// running counts the current bindings, leaving those of them that are being handed over, and
	// copies the spares that are catching up, on this holder or from it.
	running, leaving, copies    int
	fieldBytes, batchFieldBytes int // of all current bindings, and of the batch work among them

	awaited   bool // it has been polled, and has not answered
	held      bool
	evicted   bool       // and not heard since
	watchedAt clock.Time // since when news of it has been due
}

// Bindings returns the peer's bindings. The caller must not keep or change the slice.
func (p *Peer) Bindings() []*Binding { return p.bindings }

// Running is the number of current bindings.
func (p *Peer) Running() int { return p.running }

// Bound reports whether the peer has any binding.
func (p *Peer) Bound() bool { return len(p.bindings) > 0 }

// FieldBytes is the size of the current bindings' fields, with or without those of batch work.
func (p *Peer) FieldBytes(withBatch bool) int {
	if withBatch {
		return p.fieldBytes
	}
	return p.fieldBytes - p.batchFieldBytes
}

func (p *Peer) countFields(g *Generation, sign int) {
	p.fieldBytes += sign * len(g.sampling.Fields)
	if g.tier == wire.Batch {
		p.batchFieldBytes += sign * len(g.sampling.Fields)
	}
}

// Leaving is the number of current bindings that are being handed over.
func (p *Peer) Leaving() int { return p.leaving }

// Copies is the number of copies that are catching up, to or from the peer.
func (p *Peer) Copies() int { return p.copies }

// Awaited reports whether a poll is unanswered.
func (p *Peer) Awaited() bool { return p.awaited }

// Revoked reports whether the peer is about to lose its work.
func (p *Peer) Revoked() bool { return p.permit.revoked }

// PermitEnd is the time until which the peer may start steps.
func (p *Peer) PermitEnd() clock.Time { return p.permit.until }

// Session returns the link, for its timings. It is nil if there is none.
func (p *Peer) Session() *link.Session { return p.link }

// Silence is how long news has been due and none has come, or the peer has not taken what it was sent.
func (p *Peer) Silence(now clock.Time) time.Duration {
	switch {
	case !p.held:
		return 0
	case p.link.Stalled(now):
		return p.link.Waiting(now)
	}
	return min(max(p.link.Silence(now), p.link.Unleased(now)), now-p.watchedAt)
}

// QuietSince is the time since which news has been due and no frame has been read, or [clock.Never] if none is due.
func (p *Peer) QuietSince() clock.Time {
	if !p.held {
		return clock.Never
	}
	return max(p.link.HeardAt(), p.watchedAt)
}

// watch keeps the link connected for as long as news is due over it.
func (p *Peer) watch(now clock.Time) {
	switch due := p.link != nil && (p.running > 0 || p.awaited); {
	case due && !p.held:
		p.link.Hold()
		p.held, p.watchedAt = true, now
	case !due && p.held:
		p.link.Release()
		p.held = false
	}
}

// send queues an order, and dials the holder if need be.
func (o *Owner) send(p *Peer, m wire.Message, now clock.Time, payload ...byte) {
	if p.link == nil {
		p.link = o.links.Dial(p.Address, true, now)
		p.link.User = p
		o.linked = append(o.linked, p)
	}
	p.watch(now)
	o.coder.SendWith(p.link, m, payload)
}

func (o *Owner) takeReport(p *Peer, m *wire.Report, now clock.Time) {
	if m.Term == p.permit.term { // an older one may have sat in a buffer, and shows nothing
		p.awaited = false
		p.watch(now)
		o.noteEvicted(p, false, now)
		o.config.Policy.Heard(p, m, now)
	}
	if p.running > 0 && now >= p.renewAt {
		o.grant(p, now)
	}
	o.followDeparture(p, m, now)
}

func (o *Owner) grant(p *Peer, now clock.Time) {
	terms := o.config.Policy.Terms(p)
	if p.permit.extend(now + terms.Permit) {
		p.renewAt = now + terms.Permit/mostRenewals
		o.sendPermit(p, terms, p.link.Translate(p.permit.until), false, now)
	}
}

func (o *Owner) sendPermit(p *Peer, terms Terms, until clock.Time, poll bool, now clock.Time) {
	o.send(p, &wire.Permit{
		Term: p.permit.term, Until: until, ReportEvery: terms.ReportEvery, CopyLag: terms.CopyLag, Refusing: terms.Refusing,
		Reach: o.scope.Reach, Poll: poll,
	}, now)
}

// startRunning counts a current binding. The first brings a permit, which saves it a round trip.
func (o *Owner) startRunning(b *Binding, now clock.Time) {
	p := b.peer
	p.running++
	o.noteMaker(b)
	o.offerNotes(b)
	p.countFields(b.generation, +1)
	if p.running == 1 && p.link != nil && p.link.Greeted() {
		o.grant(p, now)
	}
}

// Closed implements link.Handler.
func (o *Owner) Closed(s *link.Session, why link.Reason, now clock.Time) {
	p, ok := s.User.(*Peer)
	if !ok {
		return
	}
	reason := "its link ended"
	switch why {
	case link.Exited:
		p.permit.surrender(now)
		reason, p.died = "it exited", true
	case link.Left:
		p.permit.surrender(now)
		reason = "it said goodbye"
	default: // where no exit can be proven, this is how one looks
		p.died = true
	}
	// The dead session stays in p.link until the eviction, so that no order starts a new one.
	o.config.Policy.Closed(p, why, now)
	o.Revoke(p, reason)
}

func (o *Owner) evictFenced(now clock.Time) {
	var fenced []*Peer
	o.revoked = slices.DeleteFunc(o.revoked, func(p *Peer) bool {
		if p.permit.fence(now) {
			fenced = append(fenced, p)
		}
		return !p.permit.revoked
	})
	// All lose their bindings first, so that no repair rests on one that is about to go.
	var lost []*Binding
	for _, p := range fenced {
		lost = append(lost, o.evict(p, now)...)
	}
	for _, b := range lost {
		o.repair(b.generation, now)
	}
}

// evict takes all work back from a holder whose term has ended, and returns it.
func (o *Owner) evict(p *Peer, now clock.Time) []*Binding {
	lost := slices.Clone(p.bindings)
	if p.running > 0 {
		o.counts.Evictions++
		p.fencedAt = now
		facts := []any{"stage", p.Address.Name, "because", p.reason, "generations", p.running}
		if p.reason == stoppedAnswering {
			facts = append(facts, "silent", p.silence.Lasted.Round(time.Millisecond), "waited_for", p.silence.WaitedFor,
				"suspected_after", p.silence.Suspected.Round(time.Millisecond))
		}
		o.config.Logger.Warn("taking work back from a stage", facts...)
	}
	died := p.SeemsDead()
	o.noteEvicted(p, true, now)
	o.config.Policy.Evicted(p, now)
	for _, b := range lost {
		if b.index >= 0 { // its generation may have failed with the one before
			o.lose(b, p.reason, record.Gone, Loss{Died: died}, now)
		}
	}
	p.died = false
	if p.link != nil && p.link.Ended() {
		o.unlink(p, now)
	} else if p.link != nil {
		o.Poll(p, now) // which ends the old term
	}
	return lost
}

func (o *Owner) unlink(p *Peer, now clock.Time) {
	p.awaited = false
	p.watch(now)
	p.link.Close()
	p.link = nil
	o.linked = slices.DeleteFunc(o.linked, func(other *Peer) bool { return other == p })
}

// SeemsDead is as Loss.Died.
func (p *Peer) SeemsDead() bool {
	return p.died || p.link != nil && !p.link.Connected() && !p.link.Ended()
}
