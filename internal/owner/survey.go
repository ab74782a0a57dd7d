package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/clock"
)

// This file looks at all links together, to tell a holder's fault from a machine's and from the owner's own.

const (
	// selfDoubt is how long an owner that may be the one at fault waits before it blames a holder.
	selfDoubt = 1200 * time.Millisecond
	// cutOffSilence is how long holders must be silent before an owner takes itself for cut off.
	cutOffSilence = 2 * time.Second
)

// survey is the state of the links that the owner expects to hear from.
type survey struct {
	// late counts links with bindings, of so many busy ones.
	late, busy int
	// silent also counts links whose work has been taken back, of so many watched ones.
	silent, watched         int
	lateHosts, lateReplicas int
	manyHosts               bool
}

func (o *Owner) survey(now clock.Time) (s survey) {
	var hosts []string
	var replicas []int
	for _, p := range o.linked {
		if len(p.bindings) > 0 || p.suspect {
			if s.watched++; p.link.Silence(now) > cutOffSilence {
				s.silent++
			}
		}
		if len(p.bindings) == 0 {
			continue
		}
		s.busy, s.manyHosts = s.busy+1, s.manyHosts || p.Host != o.linked[0].Host
		if p.silence(now) > o.lateAfter(p) {
			s.late, hosts, replicas = s.late+1, append(hosts, p.Host), append(replicas, p.Replica)
		}
	}
	slices.Sort(hosts)
	slices.Sort(replicas)
	s.lateHosts, s.lateReplicas = len(slices.Compact(hosts)), len(slices.Compact(replicas))
	return s
}

func (o *Owner) lateAfter(p *peer) time.Duration {
	return max(p.reportEvery, o.config.Permit/reportsPerPermit) * 7 / 4
}

// doubt is how long the owner waits before it blames a holder, or 0 if a permit is enough.
//
// When more holders are late than a fault or two of theirs would explain, the owner may be starved
// or cut off, and failing over would only add load. But if most machines answer on time, the owner
// is well, and it waits only long enough to tell lost machines from lost packets.
func (s survey) doubt(permit time.Duration) time.Duration {
	const explained = 2 // machines or, if all is on one, replicas
	places := s.lateReplicas
	if s.manyHosts {
		places = min(places, s.lateHosts)
	}
	switch {
	case s.late == 0 || s.late < s.busy && places <= explained+s.busy/100:
		return 0
	case s.manyHosts && 2*s.late <= s.busy:
		return min(2*permit, selfDoubt)
	}
	return selfDoubt
}

// sendAway ends the stuck generations that can be resumed, if this gateway is cut off and there is
// another. Their clients could not tell that from a slow model.
func (o *Owner) sendAway(s survey, now clock.Time) {
	leased, cutOff, patience := o.links.Leased(now), 2*s.silent > s.watched, cutOffSilence
	if leased { // the holders may be dead, in which case the directory soon says so
		cutOff, patience = cutOff && s.silent == s.watched, 2*cutOffSilence
	}
	if !cutOff || !slices.ContainsFunc(o.view.gateways, func(name string) bool { return name != o.Name() }) {
		return
	}
	for _, g := range o.Generations() {
		// With a lease it accepts resumes too. If the holders are at fault, gateways must not pass one round for ever.
		mayHaveBounced := leased && g.history.Len() == g.known
		if g.resumable() && now-g.progressAt > patience && !mayHaveBounced {
			o.end(g, ErrCutOff, false, now)
		}
	}
}
