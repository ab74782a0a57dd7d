package steer

import (
	"time"

	"fernhollow.example/baton/internal/gateway/health"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// This file asks health for its verdicts, and passes them on to the owner.

// lookAtHolders asks for the verdicts, and does what they call for.
func (s *Gateway) lookAtHolders(now clock.Time) {
	if s.admission.overload() == 1 {
		s.health.Overloaded()
	}
	late := s.health.Judge(now)
	if now-s.surveyedAt >= tickEvery { // it is the dearest part, and no late answer hangs on it
		s.surveyedAt = now
		s.fleet.Survey(now)
	}
	s.observeLoad(now)
	s.holdInput(now)
	s.sendAway(now)
	s.tendIntroductions(now)
	late = s.tendQuestions() || late
	s.tendSearches(now)
	s.revoking = false
	for _, l := range s.view.listed {
		s.follow(l, now)
	}
	s.tendStopped(now)
	s.tickedAt = now
	switch {
	case late:
		s.tickAt = min(now+lateTickEvery, max(s.health.DueAt(), now+time.Millisecond))
	case s.Live() > 0 || s.Name() == "":
		s.tickAt = now + tickEvery
	default:
		s.tickAt = now + idleTickEvery
	}
}

// follow carries out the advice on one holder.
func (s *Gateway) follow(l *listing, now clock.Time) {
	h, p := &l.Holder, &l.peer
	if h.Poll && s.Name() != "" { // or else it waits for the name
		h.Poll = false
		s.Poll(p, now)
		if h.HeardAt == 0 && !h.Foreign {
			s.tellResumes(p, now)
		}
	}
	if h.Revoke && !l.revoked && h.InSilentZone() {
		s.zoneRecoversAt = now + zoneRecovery
	}
	if h.Revoke {
		silent, waitedFor := h.Delay()
		s.RevokeSilent(p, owner.Silence{Lasted: silent, Suspected: h.SuspectedAfter(), WaitedFor: string(waitedFor)})
	} else if l.revoked {
		s.Reinstate(p, now)
	}
	l.revoked, s.revoking = h.Revoke, s.revoking || h.Revoke
	if h.Verdict == health.Serving {
		l.standing = standing{}
		return
	}
	if h.Verdict == health.Gone {
		s.checks.noteLost(l)
	}
	if h.HeardAt > l.advisedAt && h.Verdict <= health.Broken {
		l.advisedAt = h.HeardAt
		s.advise(l, now)
	}
	// Until a suspect is likely lost none of its work moves, and going through it all would only keep the gateway late.
	if h.Verdict == health.Suspect && !h.LikelyLost() && !p.Revoked() {
		l.standing = standing{}
		return
	}
	// While an answer is late the gateway looks far more often than it could reconcile all this work.
	if seen := (standing{h.Verdict, p.Revoked(), h.LikelyLost()}); seen != l.standing || now >= max(l.reconciledAt+tickEvery, s.rest.revisitAt) {
		l.standing, l.reconciledAt = seen, now
		for _, b := range p.Bindings() {
			s.noteChange(b.Generation())
			if (seen.revoked || seen.likelyLost) && b.Role() == wire.Current {
				s.stopped.note(b.Generation())
			}
		}
	}
}

// standing is what decides the fate of a troubled holder's work.
type standing struct {
	verdict             health.Verdict
	revoked, likelyLost bool
}

// advise answers a report that calls for more than a permit.
func (s *Gateway) advise(l *listing, now clock.Time) {
	h := &l.Holder
	if !h.Report.Draining {
		return
	}
	if target := s.fleet.CacheTarget(h); target != nil {
		s.Advise(&l.peer, &wire.SendCache{To: peerOf(target).Address}, now)
	} else {
		l.advisedAt = 0 // a peer may be heard of before this holder reports again
	}
}
