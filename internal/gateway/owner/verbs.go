package owner

import (
	"errors"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file has what a policy can do, beside the verbs of copies, searches, preemption and rest.
// Each verb checks its own conditions, and does nothing if
// they do not hold. So a wrong call may cost time, and cannot make a step run twice.

// Launch gives a generation that has no route a holder for each stage.
func (o *Owner) Launch(g *Generation, route []*Peer, now clock.Time) {
	if g.index < 0 || g.id != 0 || !o.isRoute(route) {
		return
	}
	if g.Length() > g.prompt && !g.earlier.Allows(route[0]) {
		o.end(g, ErrOtherBuild, false, now)
		return
	}
	g.id, g.known, g.inSum, g.reused = o.newID(), g.Length(), 0, false
	g.in.Pair, g.in.Cursor = wire.Pair{Reader: g.id}, 0
	o.byID.Put(g.id, g)
	began := record.Event{Kind: record.Began, Count: g.known, Value: uint64(len(g.slots)), Source: g.earlier.Generation, Binding: g.tag[0]}
	began.Stage = g.known - g.prompt - g.seen.Length
	if g.preemptedAs != 0 {
		began.Source, began.From = g.preemptedAs, 1
	} else if began.Stage > 0 && began.Stage == g.transcribed {
		began.From = 2
	}
	if o.config.Spec.Inexact {
		began.Name = record.Inexact
	}
	if g.tier == wire.Batch {
		began.Epoch.Number = record.Batch
	}
	o.record(began, g, now)
	if g.unconfirmed > 0 {
		o.record(record.Event{Kind: record.Followed, Count: g.history.Len()}, g, now)
	}
	g.preempted, g.preemptedAs, g.needsHeirs = false, 0, false
	for stage, p := range route {
		b := o.bind(g, stage, p, wire.Bind{Role: wire.Current, Urgent: g.resumed, Limit: g.left.passed}, now)
		o.record(record.Event{Kind: record.Current, Stage: stage, Binding: b.id}, g, now)
	}
	o.readLastStage(g)
	o.announceRoute(g)
}

// isRoute reports whether some holders are one of each stage, in order.
func (o *Owner) isRoute(route []*Peer) bool {
	for stage, p := range route {
		if p == nil || p.Stage != stage {
			return false
		}
	}
	return len(route) == o.config.Spec.Stages
}

// HandOver asks a stage's current binding to hand back, so that its spare takes over. If abrupt, the
// spare recomputes what it lacks, instead of waiting for a copy of it.
func (o *Owner) HandOver(g *Generation, stage int, reason string, abrupt bool, now clock.Time) {
	b := g.slots[stage].current
	if g.id == 0 || b.phase == lost {
		return
	}
	if abrupt && !b.abrupt {
		b.abrupt = true
		defer o.repair(g, now)
	}
	if b.phase == serving {
		b.phase, b.reason, b.leftAt = yielding, reason, now
		b.peer.leaving++
		o.send(b.peer, &wire.Yield{Ref: wire.Ref{Binding: b.id}}, now)
	}
}

// Revoke gives a holder no more permits. It loses all of this owner's work when the last one ends.
func (o *Owner) Revoke(p *Peer, reason string) {
	if !p.permit.revoked {
		p.permit.revoked, p.reason = true, reason
		o.revoked = append(o.revoked, p)
	}
}

// Reinstate takes a Revoke back, unless the holder has lost its work or its link. Its answer brings it a new permit.
func (o *Owner) Reinstate(p *Peer, now clock.Time) {
	if p.permit.revoked && p.link != nil && !p.link.Ended() {
		p.permit.revoked = false
		o.Poll(p, now)
	}
}

// Withholds reports what [Owner.Withhold] was last told.
func (o *Owner) Withholds() bool { return o.withholds }

// Withhold says whether generations wait for their next input.
func (o *Owner) Withhold(withhold bool) {
	ends := o.withholds && !withhold
	if o.withholds = withhold; !ends {
		return
	}
	for _, g := range o.generations {
		if g.Routed() {
			o.pump(g.slots[0].current)
		}
	}
}

// Forget ends the link to a holder that has left the directory, and takes its work back.
func (o *Owner) Forget(p *Peer, reason string) {
	if p.link != nil {
		p.died = p.SeemsDead()
		p.link.Close()
		o.Revoke(p, reason)
	}
}

// Poll asks a holder for a report.
func (o *Owner) Poll(p *Peer, now clock.Time) {
	p.awaited = true
	o.sendPermit(p, o.config.Policy.Terms(p), 0, true, now)
}

// Advise sends a holder a wire.SendCache, a wire.Warning or a message about checks. None needs fencing.
func (o *Owner) Advise(p *Peer, m wire.Message, now clock.Time) {
	switch m := m.(type) {
	case *wire.SendCache:
		o.dropRelaunched()
		o.send(p, &wire.SendCache{To: m.To, Relaunched: len(o.relaunching) == 0}, now)
	case *wire.Warning, *wire.Ruling, *wire.Pages, *wire.Draft, *wire.Check, *wire.Convictions, *wire.Departed, *wire.Passed,
		*wire.FindTurn, *wire.CopyTurn, *wire.Introductions, *wire.Warm, *wire.Claim, *wire.Unclaim:
		o.send(p, m, now)
	}
}

// Announce puts a copy first and makes cursors name it as its stage's holder. It reports whether the client has
// such a cursor. A move that waits for that leaves no moment at which a resume would look in the wrong place.
func (o *Owner) Announce(spare *Binding, now clock.Time) bool {
	o.Prefer(spare, now)
	if !spare.isCopy() {
		return false
	}
	g := spare.generation
	if !g.resumable || g.Length() == g.prompt {
		return true
	}
	if spare.announcedAt == 0 {
		spare.announcedAt = g.Length()
		o.announceRoute(g)
	}
	return g.Length() > spare.announcedAt
}

// Cancel ends a generation early, unless it has ended. With no error, it counts as completed.
// Its sink gets the ending at once, but one that is cancelled may first come to rest.
func (o *Owner) Cancel(g *Generation, err error, now clock.Time) {
	switch hungUp := errors.Is(err, ErrCancelled); {
	case g.index < 0, g.rest != nil && (hungUp || err == nil):
	case hungUp && g.mayRest():
		o.beginRest(g, now)
	default:
		o.end(g, err, false, now)
	}
}
