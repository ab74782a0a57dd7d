package owner

import (
	"slices"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// This file looks at all links together, to tell a holder's fault from a machine's and from the owner's own.

// selfDoubt is how long an owner that may be the one at fault waits before it blames a holder.
const selfDoubt = 1200 * time.Millisecond

// survey counts the links that have bindings, and those of them that are late.
type survey struct {
	busy, late              int
	lateHosts, lateReplicas int
	manyHosts               bool
}

func (o *Owner) survey(now clock.Time) (s survey) {
	var hosts []string
	var replicas []int
	for _, p := range o.linked {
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
