package sim

import (
	"testing"
	"time"
)

// These tests are about errors at engines that have timed no call yet.

func TestTwoErrorsDoNotStallALongStream(t *testing.T) {
	s := newScript(t, replicas(5), oneStage, func(s *setup) { s.device.callCost, s.cost = 20*time.Millisecond, 50*time.Microsecond })
	c := s.streaming(3800)
	for _, p := range s.processes {
		p.engine.failsNext = true
	}
	s.await("two failed calls", func() bool { return s.failedCalls[c.seed()] == 2 })
	for _, p := range s.processes {
		p.engine.failsNext = false
	}
	s.verdict()
	s.expect(c.err == nil && c.longestWait < recoveryTime, "it waited %v, and ended with %v", c.longestWait, c.err)
}

func TestCanariesDoNotHoldASlowEngineUp(t *testing.T) {
	s := newScript(t, replicas(1), oneStage, func(s *setup) { s.device.callCost = time.Second })
	s.processes[0].engine.failsNext = true
	c := s.request(2, 2)
	s.runFor(10 * time.Second)
	s.expect(c.done && c.err == nil, "it has %d tokens, and the error %v", len(c.request.Seen), c.err)
}
