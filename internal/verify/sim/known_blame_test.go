package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Four deaths in its own calls look like a request that cannot be rebuilt.
func TestKnownSixKillsEndARequest(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls)
	c := s.streaming(20)
	s.killInTurn(6, c)
	s.verdict()
	known.Fails(t, "kills-end-request", c.err)
}

// Each error comes just after the engine has passed its canaries, and one at another machine came first.
func TestKnownFiveErrorsInARowBarARequest(t *testing.T) {
	s := newScript(t, replicas(6), slowCalls)
	c := s.streaming(20)
	setPicky := func(picky bool) {
		for _, p := range s.processes {
			p.engine.picky = picky && p.info.Stage == 0
		}
	}
	setPicky(true)
	s.await("five failed calls", func() bool { return c.done || s.failedCalls[c.seed()] == 5 })
	setPicky(false)
	s.verdict()
	known.Fails(t, "kills-end-request", c.err)
}

// After one loss, nothing tells the bad request from the others that need the last replica.
func TestKnownABadTokenEndsBothOfTwoReplicas(t *testing.T) {
	s := newScript(t, replicas(2), slowRestarts)
	var verdict error
	if failed := s.badTokenAmongOthers(0); failed > 0 {
		verdict = fmt.Errorf("it ended %d of 2 processes, and %d others failed", s.exits, failed)
	}
	known.Fails(t, "bad-request-ends-two-replicas", verdict)
}

// Nothing tells it from the stream of TestAStreamOutlivesTwoKillsBesideABusyReplica.
func TestKnownABadTokenEndsTheLastReplicaIfNoneRestarts(t *testing.T) {
	s := newScript(t, slowRestarts, func(s *setup) { s.restartTime = time.Minute })
	known.Fails(t, "bad-request-ends-two-replicas", atMost("other streams that failed", s.badTokenAmongOthers(0), 0))
}

// Tokens between its crashes clear it, as they do the stream of TestFailuresThatAStreamHasPassedDoNotComeBack.
func TestKnownALateCrashEndsManyProcesses(t *testing.T) {
	most := 0
	for seed := range uint64(4) {
		s := newSeededScript(t, seed, replicas(4), oneStage, func(s *setup) { s.stepDelay, s.device.callCost = 0, 20*time.Millisecond })
		others := slices.Clone(s.crowd(12, 300))
		ended := s.endEnginesLate(100 * time.Millisecond)
		measured(t, "seed %d: it ended %d processes, and %d others failed", seed, ended, countFailed(others))
		most = max(most, ended)
	}
	expectNil(t, beyond(most, maxCasualties*maxCasualties))
	known.Fails(t, "late-crash-ends-many", beyond(most, maxCasualties))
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
	known.Fails(t, "hung-call-holds-bystanders", c.err)
}

// After the second kill it looks like a bad request, and so is kept off the last replica.
func TestKnownTwoKillsHoldAStreamBesideABusyReplica(t *testing.T) {
	s := newScript(t, slowCalls, oneStage, func(s *setup) { s.gateways = 1 })
	s.crowd(6, 900)
	c := s.streaming(20)
	s.killHolderAndHeir(c)
	s.await("its ending", func() bool { return c.done })
	s.expect(c.err == nil, "it ended with: %v", c.err)
	known.Fails(t, "two-kills-hold-request", atMost("the wait", c.longestWait, recoveryTime))
}
