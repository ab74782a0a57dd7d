package sim

import (
	"testing"
	"time"
)

// No rebuild takes a second, but each stream would wait for those of all the others.
func TestManyStreamsThatPreemptEachOtherWaitUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	s := costly(t, replicas(1), func(s *setup) { s.memory, s.stepDelay = 6<<20, 0 })
	for range 12 {
		s.unrefused(0, 60, 1000)
	}
	s.finishUnderFiveSeconds()
}

// resumingRivals has each client miss up to 2 s of its stream and resume, again and again, while the other waits for the memory.
func resumingRivals(t *testing.T, seed int) *script {
	t.Helper()
	s := rivals(t, func(s *setup) {
		s.stages, s.notes = 1+seed%3, seed%2 == 1
		s.stepDelay /= time.Duration(s.stages)
	})
	s.runFor(time.Duration(seed) * 100 * time.Millisecond)
	for {
		s.runFor(s.upTo(3 * time.Second))
		c := oneOf(s.random, s.clients...)
		seen := len(c.request.Seen)
		if s.await("a token", func() bool { return c.done || len(c.request.Seen) > seen }); c.done {
			break
		}
		unheard := c.stream
		c.stream = nil
		s.runFor(s.upTo(2 * time.Second))
		if c.stream = unheard; !unheard.ended {
			c.hangUp(0)
		}
		s.runFor(s.upTo(time.Duration(1+seed%4*30) * time.Millisecond))
		c.tokenAt = s.now
		c.connect()
	}
	return s
}

func TestAResumeCostsARivalForMemoryNoRebuild(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{0, 1, 2, 3, 23, 61, 65} { // 23 needs a refill, and the last two hang up just after a preemption
		resumingRivals(t, seed).finishUnderFiveSeconds()
	}
}

func TestAStageThatHasJustFallenIdleHasRoom(t *testing.T) {
	t.Parallel()
	s := costly(t, replicas(1), func(s *setup) { s.memory = 3 << 20 })
	first := s.request(1000, 5)
	s.await("its end", func() bool { return first.done })
	s.newClient(0, 1000, 5)
	s.finish()
}
