package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/known"
)

// The drains of a whole replica time out together. The first stage has sent an output that its reader will never use.
func TestKnownDrainsThatTimeOutTogetherRepeatAPosition(t *testing.T) {
	s := newScript(t, replicas(2), slowCalls, wideActivations, func(s *setup) { s.stages, s.gateways = 2, 1 })
	c := s.streaming(20)
	leaving := []*process{s.at(c, 0), s.at(c, 1)}
	s.await("a call of the first stage", func() bool { return leaving[0].working })
	unused, since := c.stream.generation.Delivered(), len(s.record)
	for range 20 {
		for _, p := range leaving {
			p.turn(func(now clock.Time) { p.holder.Halt(now) })
		}
		s.runFor(5 * time.Millisecond)
	}
	for _, p := range leaving {
		s.crash(p, betweenTurns, false, false)
	}
	s.awaitClients()
	s.expect(c.err == nil, "it ended with: %v", c.err)
	var verdict error
	for _, e := range s.record[since:] {
		if (e.Kind == audit.Stepped || e.Kind == audit.Rebuilt) && e.Stage == 0 && e.From <= unused && unused < e.From+e.Count {
			verdict = fmt.Errorf("%v computed position %d again, which no stage had used", e.by, unused)
		}
	}
	known.Fails(t, "timed-out-drains-repeat-steps", verdict)
}
