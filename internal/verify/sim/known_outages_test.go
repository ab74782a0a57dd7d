package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// A cell's gateways and one of its stages lose their power just before the retry. The other cells are healthy.
func TestKnownARetryIsRefusedAsACellLosesItsGateways(t *testing.T) {
	s := newCells(t, func(s *setup) { s.permit = 500 * time.Millisecond })
	s.directory.outage()
	s.runFor(3 * time.Second)
	c := s.newClient(time.Millisecond, 200, 100)
	c.via, c.request.Retried = s.gatewaysOf(3)[0], true
	for _, p := range append(s.gatewaysOf(1), s.stagesOf(1)[0]) {
		s.crash(p, betweenTurns, true, false)
	}
	s.awaitRightAnswer(c)
	known.Fails(t, "lost-cell-refuses-one-retry", atMost("refusals", c.refusals, 0))
}

// All gateways are healthy, and reach the new stage throughout.
func TestKnownAStageThatHasJustStartedLosesItsNameInAnOutage(t *testing.T) {
	t.Parallel()
	outageAfter := func(age time.Duration) error {
		s := withJuries(t, 1, 3, oneStage, replicas(1))
		p := s.startStage(1, 0, "", false)
		s.await("its name", func() bool { return p.lease != nil })
		s.runFor(age)
		before := p.links.Identity()
		s.directory.outage()
		s.runFor(10 * time.Second)
		if after := p.links.Identity(); after != before {
			return fmt.Errorf("%v has become %v", before, after)
		}
		return nil
	}
	expectNil(t, outageAfter(time.Second))
	known.Fails(t, "new-node-loses-name-in-outage", outageAfter(20*time.Millisecond))
}
