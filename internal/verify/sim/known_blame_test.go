package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Four deaths in one call of a rebuild look like a request that cannot be rebuilt.
func TestKnownFiveKillsEndARequest(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls)
	c := s.streaming(20)
	s.killInTurn(maxCasualties+1, c)
	s.verdict()
	known.Fails(t, "five-kills-end-request", c.err)
}

// Two kills look the same, so the stream gets the last replica before it would stall.
func TestKnownABadTokenEndsThreeReplicas(t *testing.T) {
	s := newScript(t, slowRestarts, func(s *setup) { s.restartTime = time.Minute })
	var verdict error
	if failed := s.badTokenAmongOthers(0); failed > 0 {
		verdict = fmt.Errorf("it ended %d of 3 processes, and %d others failed", s.exits, failed)
	}
	known.Fails(t, "bad-token-ends-three-replicas", verdict)
}

// hangUnder has a stream's second stage hang in its next call, and returns once that process has ended.
func (s *script) hangUnder(c *client) {
	s.t.Helper()
	hung := s.at(c, 1)
	hung.engine.hangsNext = true
	s.await("the exit", func() bool { return hung.dead })
}

// The call's steps may not run elsewhere while it may still return.
func TestKnownAHungCallHoldsItsBystanders(t *testing.T) {
	s := newScript(t)
	c := s.streaming(20)
	s.hangUnder(c)
	s.finish()
	var verdict error
	if c.longestWait > recoveryTime {
		verdict = fmt.Errorf("a stream waited %v beside healthy peers", c.longestWait)
	}
	known.Fails(t, "hung-call-holds-bystanders", verdict)
}

// The hung call leaves the stream 6 s of its 29.
func TestKnownAHungCallAndASlowOneFailAStream(t *testing.T) {
	s := newScript(t)
	c := s.streaming(20)
	s.hangUnder(c)
	for _, p := range s.processes {
		if p.holder != nil && p.info.Stage == 1 {
			p.engine.stuckFor = 8 * time.Second
		}
	}
	s.awaitClients()
	known.Fails(t, "hung-call-and-slow-call-fail-stream", c.err)
}
