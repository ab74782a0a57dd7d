package steer

import (
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file takes the owner's questions and news.

// policy is the gateway as its owner sees it.
type policy struct{ *Gateway }

func (s policy) Terms(p *owner.Peer) owner.Terms {
	l := listingOf(p)
	return owner.Terms{
		Permit: s.health.Permit(&l.Holder), ReportEvery: s.health.Heartbeat(&l.Holder), CopyLag: l.allowance, Refusing: s.admission.overload() == 1,
	}
}

func (s policy) Heard(p *owner.Peer, message wire.Message, now clock.Time) {
	l := listingOf(p)
	switch m := message.(type) {
	case *wire.Report:
		before, first := l.Verdict, l.HeardAt == 0
		if s.health.Heard(&l.Holder, m, now); first {
			s.announceScope(now) // before it gets any work
		}
		l.noteCall(m.Running, now)
		s.fleet.Heard(&l.Holder)
		s.fleet.ShareCost(&l.Holder)
		l.allowance, l.exemption = s.fleet.Allowance(&l.Holder), s.fleet.Exemption(&l.Holder)
		if l.Verdict != before {
			s.fleet.Changed()
			s.tickBy(s.tickedAt+lateTickEvery, now)
		}
	case *wire.Kept:
		if len(m.Holders) == s.config.Spec.Stages {
			s.prefixes.Add(m, now)
		}
	case *wire.Warning:
		s.takeWarning(m, now)
	case *wire.Crashed:
		l.Crashed = true
		for _, b := range p.Bindings() { // their generations may end before the holder is given up
			if call := b.Call(); call.Steps > 0 {
				s.noteFailure(b, wire.Failure{Suspects: call.Steps}, call.Transfer, now)
			}
		}
	case *wire.IdleTurns:
		s.protectTurns(l, m, now)
	case *wire.FoundTurn:
		s.takeFoundTurn(l, m, now)
	case *wire.Claimed:
		s.takeClaimed(m, now)
	case *wire.Located:
		s.takeLocated(p, m, now)
	case *wire.Introductions:
		s.takeIntroductions(l, m, now)
	case *wire.Judged, *wire.Answers, *wire.Pages, *wire.Passed, *wire.Checked, *wire.Convictions:
		s.checks.inbox = append(s.checks.inbox, heard{l, m})
	}
}

func (s policy) Closed(p *owner.Peer, why link.Reason, now clock.Time) {
	s.health.Closed(holderOf(p), why, now)
	listingOf(p).askAgain()
	s.tickBy(s.tickedAt+time.Millisecond, now)
}

func (s policy) Evicted(p *owner.Peer, now clock.Time) {
	s.health.Evicted(holderOf(p), now)
	if session := p.Session(); session != nil && session.Ended() { // Closed does not come for one that this gateway ended
		listingOf(p).askAgain()
	}
	s.countAnswers(p.Stage)
}

func (s policy) Changed(g *owner.Generation) { s.noteChange(g) }

func (s policy) Ended(g *owner.Generation, err error, _ clock.Time) {
	plan := planOf(g)
	plan.setHome(nil)
	s.admission.setRepairing(plan, false)
	s.running.Remove(g, plan.indexed)
	s.admission.accountsOf(isBatch(g)).ended(plan, g.Length(), err)
}
