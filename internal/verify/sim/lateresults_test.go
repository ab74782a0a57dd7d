package sim

import (
	"testing"
	"time"
)

// Results that are handed on wait for 3 s on a cut link.
func TestResultsThatArriveLateStayNoLonger(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 1 })
	finishUnheard(s)
	s.await("results", func() bool { return s.pick(hasResults) != nil })
	endedAt, leaving := s.now, s.pick(hasResults)
	heir := s.pick(func(p *process) bool { return p.holder != nil && p != leaving })
	heal := s.block(leaving, heir)
	leaving.drain()
	s.runFor(3 * time.Second)
	heal()
	s.await("the heir's results", func() bool { return hasResults(heir) })
	s.runFor(endedAt + resultsLimit - s.now)
	expectNil(t, atMost("results that the heir still keeps", heir.holder.Remnants(), 0))
}

func hasResults(p *process) bool { return p.holder != nil && !p.dead && p.holder.Remnants() > 0 }
