package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// A halting stage does not stay for a copy, even one that has answered its seal and is about to take over.
func TestAnHeirsDrainTimesOutAsItTakesOver(t *testing.T) {
	t.Parallel()
	var verdict error
	for later := time.Duration(0); later < 150*time.Millisecond; later += 3 * time.Millisecond {
		s := newScript(t, standbys, func(s *setup) { s.stages, s.latency = 1, 12*time.Millisecond })
		c := s.streaming(20)
		s.await("a standby", func() bool { return !lacksStandby(c) })
		standby := c.stream.generation.Spare(0).Peer()
		heir := s.pick(func(p *process) bool { return p.holder != nil && s.peerOf(p) == standby })
		timeOut(s.holdersOf(c))
		s.runFor(later)
		heir.drainWithin(time.Millisecond)
		f := s.finish()
		s.expect(f.RedoneSteps == 0, "%v later: %d steps were redone", later, f.RedoneSteps)
		if f.Failovers > 0 {
			verdict = fmt.Errorf("%v later: %d failovers, and %d positions lost", later, f.Failovers, f.LostPositions)
		}
	}
	known.Fails(t, "timed-out-heir-costs-failover", verdict)
}
