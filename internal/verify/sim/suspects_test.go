package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about what a request may cost others before it is judged, and what chance may cost it.

func slowRestarts(s *setup) { s.restartTime, s.device.callCost = 35*time.Second, 5*time.Millisecond }

func TestABadPromptLeavesTheLastReplicaToOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSeededScript(t, seed, slowRestarts, func(s *setup) { s.vouches = seed%2 == 0 })
		s.crowd(12, 600)
		others := slices.Clone(s.clients)
		bad := s.newClient(0, 20, 20)
		s.poison(bad, int(seed%3), 5, exits)
		s.runFor(23 * time.Second) // it then gets the last, as one that has met two kills must
		s.expect(s.exits == 2, "seed %d: it has ended %d of 3 processes", seed, s.exits)
		s.awaitClients()
		s.expect(countFailed(others) == 0 && bad.err != nil,
			"seed %d: it ended %d of 3 processes, and %d others failed", seed, s.exits, countFailed(others))
	}
}

func TestAPromptThatMetTwoKillsGetsTheLastReplicaOnceItIsIdle(t *testing.T) {
	s := newScript(t)
	c := s.request(2000, 5)
	for range 2 {
		victim := s.at(c, 0)
		s.await("a call", func() bool { return victim.working })
		s.crash(victim, betweenTurns, false, false)
		s.runFor(20 * time.Millisecond)
	}
	s.expect(s.finish().Completed == 1, "it ended with: %v", c.err)
}

func TestCopiesOfABadPromptEndFourProcessesInAll(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSeededScript(t, seed, replicas(10), slowRestarts, func(s *setup) { s.stateIgnoresSampling, s.vouches = true, seed%4 > 0 })
		s.crowd(12, 300)
		others := slices.Clone(s.clients)
		first := s.newClient(0, 20, 20)
		s.poison(first, 0, 5, exits)
		for i := range uint64(2) {
			request := first.request
			request.Sampling.Seed += i + 1
			s.send(s.upTo(time.Duration(seed%5)*5*time.Millisecond), request)
		}
		s.awaitClients()
		measured(t, "seed %d: %d processes", seed, s.exits)
		s.expect(s.exits <= maxRepeats && countFailed(others) == 0, "seed %d: they ended %d processes, and %d others failed", seed, s.exits, countFailed(others))
	}
}

func TestTheRetryOfAHungPromptLeavesTheLastReplicaToOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, replicas(2), func(s *setup) { s.stateIgnoresSampling, s.device.callCost = true, 20*time.Millisecond })
		s.crowd(32, 900)
		others := slices.Clone(s.clients)
		bad := s.newClient(0, 20, 20)
		s.poison(bad, 0, 5, hangs)
		for try := range uint64(2) {
			s.runFor(10 * time.Second)
			bad.cancel()
			bad = s.retry(bad, try)
		}
		s.runFor(time.Second)
		s.expect(len(s.hangs) == 1, "seed %d: it hung %d of 2 engines at once", seed, len(s.hangs))
		s.awaitClients()
		s.expect(countFailed(others) == 0, "seed %d: %d bystanders failed", seed, countFailed(others))
	}
}

// killInTurn kills the holder of a stream's first stage, and then each heir as it begins to rebuild.
func (s *script) killInTurn(kills int, clients ...*client) {
	s.t.Helper()
	for range kills {
		var victims []*process
		for _, c := range clients {
			s.await("an heir's call", func() bool { return c.done || !s.at(c, 0).dead && s.at(c, 0).working })
		}
		s.runFor(5 * time.Millisecond)
		for _, c := range clients {
			if !c.done {
				victims = append(victims, s.at(c, 0))
			}
		}
		for _, p := range victims {
			s.crash(p, betweenTurns, false, false)
		}
	}
}

func TestKillsThatNoOnePositionExplainsEndNoRequest(t *testing.T) {
	s := newScript(t, replicas(6), slowCalls)
	c := s.streaming(20)
	s.killInTurn(maxRepeats, c)
	s.verdict()
	s.expect(c.err == nil, "it ended with: %v", c.err)
}

func TestStreamsThatMeetKillsDoNotBarTheirPrompt(t *testing.T) {
	s := newScript(t, replicas(10), slowCalls, func(s *setup) { s.stages, s.gateways = 1, 1 })
	first := s.request(20, 20)
	second := s.retry(first, 7)
	s.awaitTokens(second, 3)
	s.expect(s.at(first, 0) != s.at(second, 0), "the streams have one holder")
	s.killInTurn(3, first, second)
	s.runFor(5 * time.Millisecond)
	meanwhile := s.retry(first, 8)
	s.awaitClients()
	later := s.retry(first, 9)
	s.verdict()
	s.expect(countFailed(s.clients) == 0 && meanwhile.refusals+later.refusals == 0, "they ended with %v and %v, and new requests with %v and %v",
		first.err, second.err, meanwhile.err, later.err)
}

// Under overload most holders are late, and most streams end. News of each would add to the load.
func TestStreamsThatEndBesideASilentHolderAreNoNews(t *testing.T) {
	s := newScript(t, replicas(2))
	c := s.streaming(20)
	s.overhear = func(m wire.Message) {
		_, isWarning := m.(*wire.Warning)
		s.expect(!isWarning, "a warning was sent: %+v", m)
	}
	wake := s.freeze(s.at(c, 1), betweenTurns, false)
	s.await("a suspicion", func() bool { return s.gateway().owner.Stats().Suspicions > 0 })
	c.cancel()
	s.runFor(time.Second)
	wake()
	s.verdict()
}

// Each loss takes a whole replica, while several stages of a stream are being rebuilt there.
func TestFourLostReplicasEndNoRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newSeededScript(t, seed, replicas(8), func(s *setup) {
			s.standby = placement.ByBudget
			s.hosts, s.device.callCost = []int{0, 8}[seed%2], []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond}[seed%3]
		})
		c := s.request(500, 30)
		s.awaitTokens(c, 2)
		s.loseReplicasInTurn(c, maxRepeats, seed%4 < 2)
		s.verdict()
		s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
	}
}

// The streams of a lost stage are tried apart from others. With slow calls, each turn that they miss costs most of a second.
func TestSlowCallsLeaveTimeToTryALostStagesStreams(t *testing.T) {
	t.Parallel()
	var waits []time.Duration
	for seed := range uint64(40) {
		s := newSeededScript(t, seed, func(s *setup) {
			s.standby, s.device.callCost, s.cost, s.stepDelay = placement.ByBudget, 400*time.Millisecond, 2*time.Millisecond, 0
		})
		for i := range 60 {
			s.newClient(time.Duration(i)*time.Second, 20+s.random.IntN(80), 14)
		}
		for kill := range 4 {
			s.runFor(15 * time.Second)
			s.kill(s.pick(func(p *process) bool { return p.runsStage() && p.info.Stage == kill%2 }))
		}
		s.awaitClients()
		waits = append(waits, longestWait(s.clients))
	}
	slices.Sort(waits)
	median, worst := waits[len(waits)/2], slices.Max(waits)
	measured(t, "a run's longest wait is %v in the median, and %v at worst", median, worst)
	if median > 3300*time.Millisecond || worst > 5*time.Second {
		t.Error("streams wait too long")
	}
}
