package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// No request has the fatal token, and no engine has met it before.
func TestKnownAnExamsInputCanEndItsWholePanel(t *testing.T) {
	s := newChecked(t, 5, slowRestarts, func(s *setup) { s.stages, s.stateIgnoresSampling = 1, true })
	s.request(20, 4000)
	word, _ := s.compute(0, 3, 0, 0)
	s.poisons = append(s.poisons, &poison{word: word, effect: exits})
	if !s.runUntil(time.Hour, func() bool { return s.exits > 0 }) {
		t.Fatal("no exam began with that token")
	}
	s.runFor(time.Second)
	known.Fails(t, "check-ends-its-panel", atMost("processes that ended", s.exits, 1))
}

// No token gets through, and each gateway is cut off before the stream would stall. It has forgotten the client by its return.
func TestKnownManyGatewaysPassAClientRound(t *testing.T) {
	t.Parallel()
	const gateways = 6
	var longest time.Duration
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, func(s *setup) { s.gateways = gateways })
		c := s.streaming(10)
		s.network.partition(&cut{blocks: func(from, to *process) bool { return from.holder != nil && to.holder != nil }})
		for !c.done && s.now < 5*time.Minute {
			s.runFor(25 * time.Second)
			if c.stream != nil {
				s.after(3*time.Second, isolate(s.world, c.stream.gateway))
			}
		}
		longest = max(longest, s.now-c.tokenAt)
	}
	known.Fails(t, "client-goes-round-gateways", atMost("the wait for an ending", longest, (gateways+1)*30*time.Second))
}
