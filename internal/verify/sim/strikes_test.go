package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
)

// These tests are about trials that are short of time, and about requests that outlast their strikes.

// Only the first stage has run the prompt, and each retry comes while the earlier losses are recent.
func TestAPromptThatEndsWholeMachinesIsBarredWhileItIsRetried(t *testing.T) {
	for _, stages := range []int{2, 3} {
		s := newScript(t, replicas(16), packed, func(s *setup) { s.stages = stages })
		c, lost := s.request(20, 20), 0
		for range 5 {
			for {
				s.await("a call", func() bool {
					return c.done || c.stream != nil && c.stream.route != nil && !s.at(c, 0).dead && s.at(c, 0).working
				})
				if c.done {
					break
				}
				s.runFor(5 * time.Millisecond)
				s.loseMachine(s.at(c, 0), false)
				lost++
			}
			s.expect(!errors.Is(c.err, owner.ErrPoisonous), "lost machines convicted it")
			s.runFor(1500 * time.Millisecond)
			c = s.retry(c, c.request.Sampling.Seed)
		}
		s.expect(lost <= 2*maxCasualties+1, "%d stages: with its retries it ended %d machines", stages, lost)
	}
}
