package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
)

// These tests are about losses that are no request's doing, and about bad requests in their midst.

func TestAKillASecondBarsNoPopularPrompt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSeededScript(t, seed, replicas(6), slowCalls, func(s *setup) {
			s.stages, s.standby, s.stateIgnoresSampling, s.vouches = 2, placement.ByBudget, true, seed%3 > 0
		})
		s.watch = nil
		first := s.newClient(0, 400, []int{2, 30}[seed%2])
		for i := range uint64(100) {
			request := first.request
			request.Sampling.Seed += i * (seed / 4) // or else all have one seed
			s.send(s.upTo(30*time.Second), request)
		}
		for began := s.now; s.now-began < 30*time.Second; {
			s.runFor(s.upTo(2 * time.Second))
			victim := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 0 })
			s.after(restartDelay/4, s.crash(victim, betweenTurns, false, false))
		}
		s.verdict()
		for _, c := range s.clients {
			_, busy := errors.AsType[*placement.OverloadedError](c.err)
			s.expect(c.err == nil || busy, "seed %d: client %d ended with: %v", seed, c.number, c.err)
		}
	}
}

func TestSixLostReplicasEndNoRequest(t *testing.T) {
	t.Parallel()
	failed := 0
	for seed := range uint64(200) {
		s := newSeededScript(t, seed, replicas(8), func(s *setup) {
			s.standby = []placement.Standby{placement.ByBudget, placement.Never}[seed/100] // a standby saves most by itself
			s.hosts, s.device.callCost = []int{0, 8}[seed%2], []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond}[seed%3]
		})
		c := s.request(500, 30)
		s.awaitTokens(c, 2)
		s.loseReplicasInTurn(c, 6, seed%4 < 2)
		s.verdict()
		s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
		failed += countFailed(s.clients)
	}
	measured(t, "%d of 200 requests failed", failed)
}

func TestErrorsThatNoOnePositionExplainsEndNoRequest(t *testing.T) {
	s := newScript(t, replicas(6), slowCalls)
	c := s.streaming(20)
	setPicky := func(picky bool) {
		for _, p := range s.processes {
			p.engine.picky = picky && p.info.Stage == 0
		}
	}
	setPicky(true) // the first fails in a step, and the others in a rebuild
	s.await("four failed calls", func() bool { return c.done || s.failedCalls[c.seed()] == maxRepeats })
	setPicky(false)
	measured(t, "%d calls have failed", s.failedCalls[c.seed()])
	s.expect(s.failedCalls[c.seed()] == maxRepeats, "want %d", maxRepeats)
	s.finish()
}

// A bad rollout has broken engines that have had no work yet.
func TestEnginesThatAreBrokenAlreadyEndNoRequest(t *testing.T) {
	s := newScript(t, replicas(5), oneStage, slowRestarts)
	for _, p := range s.processes {
		p.engine.broken = p.holder != nil
	}
	c := s.request(4, 5)
	s.after(time.Second, func() { join(s.world, nil) })
	s.awaitClients()
	s.expect(c.err == nil && s.exits == 5, "after %d exits it ended with: %v", s.exits, c.err)
}

func TestBadPromptsSideBySideEndFourProcessesEach(t *testing.T) {
	for _, apart := range []time.Duration{0, 20 * time.Millisecond, 3 * time.Second} {
		for seed := range uint64(5) {
			s := newSeededScript(t, seed, replicas(14), slowRestarts, oneStage, func(s *setup) { s.gateways = 2 })
			for i := range 3 {
				s.poison(s.newClient(time.Duration(i)*apart, 20, 20), 0, 5, exits)
			}
			s.verdict()
			s.expect(s.exits <= 3*maxRepeats, "seed %d: three requests, %v apart, ended %d processes", seed, apart, s.exits)
		}
	}
}

// The last stage has nothing to do with the prompt until the first stage's slow call has returned.
func TestAKillOutsideAWatchedPromptsCallsDoesNotCount(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls, func(s *setup) { s.stages = 2 })
	for _, p := range s.processes {
		if p.holder != nil && p.info.Stage == 0 {
			p.engine.stuckFor = 800 * time.Millisecond
		}
	}
	c := s.request(20, 5)
	for kill := range maxRepeats {
		s.runFor(10 * time.Millisecond)
		s.await("a live holder", func() bool { return !s.at(c, 1).dead })
		victim := s.at(c, 1)
		if kill >= 2 {
			s.await("its call", func() bool { return victim.working })
		}
		s.runFor(5 * time.Millisecond)
		s.crash(victim, betweenTurns, false, false)
	}
	s.verdict()
	s.expect(c.err == nil, "it ended with: %v", c.err)
}

func TestKillsWhereACopyHasPassedEndNoPrompt(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls, oneStage, func(s *setup) { s.gateways = 1 }) // which knows of both copies
	first := s.streaming(20)
	c := s.retry(first, first.request.Sampling.Seed)
	s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
	s.killUnderPrompt(maxRepeats, c)
	s.verdict()
	s.expect(c.err == nil, "it ended with: %v", c.err)
}

func TestCopiesThatPassDoNotExcuseABadSeed(t *testing.T) {
	s := newScript(t, replicas(10), slowRestarts, oneStage)
	good := s.request(20, 900)
	s.awaitTokens(good, 1)
	s.poison(s.retry(good, good.request.Sampling.Seed+1), 0, 5, exits)
	s.verdict()
	s.expect(s.exits <= maxCasualties && good.err == nil, "it ended %d processes, and the other stream ended with: %v", s.exits, good.err)
}

func TestAPromptThatEndsEnginesOneCallLateHasEightTries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSeededScript(t, seed, replicas(14), oneStage, func(s *setup) {
			s.gateways, s.cost, s.maxPositions, s.stepDelay, s.device.callCost = 1, 100*time.Microsecond, 4000, 0, 10*time.Millisecond
		})
		others := slices.Clone(s.crowd(28, 900))
		s.poison(s.newClient(0, 3000, 20), 0, 100, exits).late = true
		s.awaitClients()
		measured(t, "seed %d: it ended %d processes", seed, s.exits)
		s.expect(s.exits <= maxCasualties && countFailed(others) == 0, "seed %d: it ended %d processes and %d others", seed, s.exits, countFailed(others))
	}
}

// Each kill comes just after the tokens that clear the failures before it, and so before any round has seen them.
func TestFailuresThatAStreamHasPassedDoNotComeBack(t *testing.T) {
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, replicas(14), oneStage, standbys, func(s *setup) { s.gateways, s.stepDelay = 1, 0 })
		c := s.request(20, 900)
		s.awaitTokens(c, 5)
		for range 4 {
			for range 3 {
				s.await("a live holder", func() bool { return c.done || !s.at(c, 0).dead })
				if c.done {
					t.Fatalf("seed %d: it ended with: %v", seed, c.err)
				}
				s.crash(s.at(c, 0), betweenTurns, false, false)
			}
			s.awaitTokens(c, 4)
		}
		s.verdict()
		s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
	}
}

// loseMachine ends all stages on the machine of a process, and restarts none.
func (s *script) loseMachine(victim *process, silent bool) {
	for _, p := range s.processes {
		if p.holder != nil && !p.dead && p.info.Host == victim.info.Host {
			s.crash(p, betweenTurns, silent, false)
		}
	}
}

// loseMachinesUnder loses one machine after another, each in a call of the client's last stage, and counts them.
func (s *script) loseMachinesUnder(c *client, most int, silent bool) (lost int) {
	s.t.Helper()
	for ; lost < most; lost++ {
		s.await("a call", func() bool {
			return c.done || c.stream != nil && c.stream.route != nil && !s.at(c, 1).dead && s.at(c, 1).working
		})
		if c.done {
			break
		}
		s.runFor(5 * time.Millisecond)
		s.loseMachine(s.at(c, 1), silent)
	}
	return lost
}

func packed(s *setup) { s.stages, s.ownHosts, s.device.callCost = 2, true, 20*time.Millisecond }

// Every lost process has run the stream.
func TestSevenLostMachinesEndNoRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newSeededScript(t, seed, replicas(10), packed, func(s *setup) { s.stages, s.vouches = 2+int(seed/2%2), seed%5 > 0 })
		c := s.request(200, 200)
		s.awaitTokens(c, int(seed%3))
		s.loseMachinesUnder(c, maxCasualties-1, seed%2 == 0)
		s.verdict()
		measured(t, "seed %d: the worst wait was %.0f ms", seed, ms(c.longestWait))
		s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
	}
}

func TestARequestThatEndsWholeMachinesIsPaused(t *testing.T) {
	s := newScript(t, replicas(14), packed)
	c := s.request(20, 20)
	lost := s.loseMachinesUnder(c, 12, false)
	s.runFor(30 * time.Second)
	for range 3 {
		c = s.retry(c, c.request.Sampling.Seed)
		lost += s.loseMachinesUnder(c, 1, false)
		s.awaitClients()
		s.expect(!errors.Is(c.err, owner.ErrPoisonous), "lost machines convicted it")
	}
	measured(t, "it ended %d machines", lost)
	s.expect(lost <= maxCasualties+1 && c.refused, "with its retries it ended %d machines, and then with: %v", lost, c.err)
}

func TestKillsOfOthersGiveABadRequestNoMoreTries(t *testing.T) {
	s := newScript(t, replicas(12))
	bystander := s.streaming(20)
	for _, stage := range []int{1, 2} {
		s.kill(s.at(bystander, stage))
		s.awaitTokens(bystander, 3)
	}
	c := s.newClient(0, 20, 20)
	s.poison(c, 0, 5, exits)
	s.awaitClients()
	s.expect(s.exits <= maxRepeats && errors.Is(c.err, owner.ErrModel), "it ended %d processes, and then with: %v", s.exits, c.err)
	s.runFor(30 * time.Second)
	for range 2 {
		c = s.retry(c, c.request.Sampling.Seed)
		s.awaitClients()
	}
	s.expect(s.exits <= maxRepeats+1 && c.refused, "with its retries it ended %d processes, and then with: %v", s.exits, c.err)
	s.expect(bystander.err == nil, "the bystander ended with: %v", bystander.err)
}

func TestABadExportGivesABadPromptNoMoreTries(t *testing.T) {
	for seed := range uint64(5) {
		s := newSeededScript(t, seed, replicas(14), slowRestarts, oneStage, standbys)
		export := s.poison(s.newClient(0, 20, 300), 0, 5, exits)
		export.task = exporting
		s.await("four exits in exports", func() bool { return s.exits == maxRepeats })
		prompt := s.poison(s.newClient(5*time.Second, 20, 20), 0, 5, exits)
		s.verdict()
		s.expect(export.strikes <= maxRepeats+2 && prompt.strikes <= maxRepeats, "seed %d: they ended %d and %d processes", seed, export.strikes, prompt.strikes)
	}
}

// An engine reads the sampling when it makes a state, also if what it then computes does not depend on that.
func TestCopiesThatPassDoNotExcuseSamplingThatEndsAFirstCall(t *testing.T) {
	for effect, ending := range map[effect]error{exits: owner.ErrModel, crashes: owner.ErrPoisonous} {
		s := newScript(t, replicas(10), slowRestarts, oneStage, func(s *setup) { s.stateIgnoresSampling, s.device.limits.Positions = true, 64 })
		good := s.request(400, 900)
		s.awaitTokens(good, 1)
		bad := s.retry(good, good.request.Sampling.Seed+1)
		s.poison(bad, 0, 0, effect).seed = bad.seed()
		s.verdict()
		s.expect(s.exits <= s.casualtyLimit() && errors.Is(bad.err, ending), "it ended %d processes, and then with: %v", s.exits, bad.err)
		s.expect(good.err == nil, "the other stream ended with: %v", good.err)
	}
}
