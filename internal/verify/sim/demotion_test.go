package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// leftSlow returns a long stream whose last stage has just been moved off a holder that is slow for a while.
func leftSlow(t *testing.T, lasts time.Duration, change ...func(*setup)) (*script, *client) {
	t.Helper()
	s := costly(t, append(change, func(s *setup) { s.keepTurns = 0 })...)
	for range s.replicas { // so that every holder has a speed to compare
		s.request(200, 100)
	}
	c := s.request(8000, 400)
	s.awaitTokens(c, 30)
	slow := s.at(c, 1)
	s.after(lasts, raise(&slow.engine.slowness, 30))
	s.await("a move", func() bool { return s.at(c, 1) != slow })
	return s, c
}

func TestAMoveOffASlowHolderLeavesAStandbyThere(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for _, count := range []int{2, 3} {
			for _, after := range []time.Duration{50 * time.Millisecond, 1500 * time.Millisecond} {
				s, c := leftSlow(t, time.Second, change, replicas(count))
				s.runFor(after)
				s.finishAfterKill(c)
			}
		}
	})
}

func TestAStandbyLeavesAHolderThatStaysSlow(t *testing.T) {
	s, c := leftSlow(t, time.Minute, replicas(3))
	left := c.stream.generation.Spare(1).Peer()
	s.await("another standby", func() bool { return c.stream.generation.Spare(1).Peer() != left })
	s.finishAfterKill(c)
}

func TestAResumeAfterAMoveOffASlowHolderRedoesNoStep(t *testing.T) {
	for _, after := range []time.Duration{0, time.Millisecond, 40 * time.Millisecond, time.Second} {
		s, c := leftSlow(t, time.Second, func(s *setup) { s.gateways = 2 })
		s.runFor(after)
		c.hangUp(time.Second)
		c.connect()
		s.runFor(2 * time.Second)
		s.finishAfterKill(c)
	}
}

// A stream that waits behind another call has an input that it has not computed.
func TestAQueuedStreamLeavesAStandbyAtASlowHolder(t *testing.T) {
	eachLog(t, func(t *testing.T, change func(*setup)) {
		t.Helper()
		for stage := range 2 {
			for _, after := range []time.Duration{0, 300 * time.Millisecond} {
				s := costly(t, change, func(s *setup) {
					s.keepTurns, s.stepDelay, s.device = 0, 0, device{callCost: 10 * time.Millisecond, limits: model.Limits{Steps: 1}}
				})
				c := s.request(7000, 400)
				s.awaitTokens(c, 30)
				for range 8 {
					s.request(20, 300)
				}
				s.runFor(2 * time.Second)
				slow := s.at(c, stage)
				slow.engine.slowness = 200
				s.await("a move", func() bool { return s.at(c, stage) != slow })
				slow.engine.slowness = 1
				s.runFor(after)
				c.longestWait = 0
				s.kill(s.at(c, stage))
				s.awaitTokens(c, len(c.request.Seen)+3)
				s.expect(c.longestWait < recoveryTime, "the stream waited %v for stage %d", c.longestWait, stage)
				s.expect(s.verdict().Failed == 0, "a generation failed")
			}
		}
	})
}
