package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about what counts as evidence against a request, and about engines that declare their longest call.

func TestFiveKillsEndNoRequest(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls)
	s.killInTurn(5, s.streaming(20))
	s.finish()
}

func TestKillsAloneBarNoPrompt(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls, oneStage)
	c := s.request(20, 5)
	s.killUnderPrompt(maxRepeats, c)
	s.awaitClients()
	s.expect(errors.Is(c.err, owner.ErrModel), "it ended with: %v", c.err)
	soon := s.retry(c, 7)
	s.runFor(time.Second)
	s.expect(errors.Is(soon.refusal, placement.ErrOverloaded), "a retry at once got: %v", soon.refusal)
	s.runFor(time.Minute)
	later := s.retry(c, 8)
	s.verdict()
	measured(t, "it ended with %v, and its retries with %v and %v", c.err, soon.err, later.err)
	s.expect(later.err == nil, "a retry after a minute ended with: %v", later.err)
}

func TestThreeCrashesBarAPromptAtEveryGateway(t *testing.T) {
	for seed := range uint64(10) {
		s := newSeededScript(t, seed, replicas(6), slowRestarts, func(s *setup) { s.gateways, s.hosts = 3, int(seed%2)*6 })
		others := slices.Clone(s.crowd(12, 100))
		c := s.newClient(0, 20, 20)
		s.poison(c, int(seed%3), s.random.IntN(c.positions()), crashes)
		for try := range uint64(6) {
			s.await("its ending", func() bool { return c.done })
			s.expect(errors.Is(c.err, owner.ErrPoisonous), "seed %d: try %d ended with: %v", seed, try, c.err)
			c = s.retry(c, try)
		}
		s.verdict()
		measured(t, "seed %d: it ended %d processes", seed, s.exits)
		s.expect(s.exits == maxCrashes && countFailed(others) == 0, "seed %d: it ended %d processes and %d others", seed, s.exits, countFailed(others))
	}
}

func TestABadTokenLeavesTheLastReplicaThoughNoneRestarts(t *testing.T) {
	s := newScript(t, slowRestarts, func(s *setup) { s.restartTime = time.Minute })
	failed := s.poisonAmongOthers(0, crashes)
	measured(t, "it ended %d of 3 processes", s.exits)
	s.expect(failed == 0 && s.exits == 2, "it ended %d of 3 processes, and %d others failed", s.exits, failed)
}

func TestADeclaredLongestCallFreesBystandersInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, replicas(6), func(s *setup) { s.longestCall, s.device.callCost = time.Second, 20*time.Millisecond })
		others := slices.Clone(s.crowd(24, 150))
		c := s.newClient(0, 20, 20)
		s.poison(c, int(seed%3), []int{5, 30}[seed%2], hangs)
		s.verdict()
		measured(t, "seed %d: the others waited at most %.0f ms", seed, ms(longestWait(others)))
		s.expect(countFailed(others) == 0 && longestWait(others) < recoveryTime, "seed %d: %d others failed", seed, countFailed(others))
		s.expect(s.exits == maxCrashes && errors.Is(c.err, owner.ErrPoisonous), "seed %d: it ended %d processes, and then with: %v", seed, s.exits, c.err)
	}
}

func TestADeclaredLongestCallLeavesTimeForASecondHang(t *testing.T) {
	s := newScript(t, replicas(4), func(s *setup) { s.longestCall = 2 * time.Second })
	c := s.streaming(20)
	for range 2 {
		s.await("a live holder", func() bool { return !s.at(c, 1).dead })
		s.hangUnder(c)
	}
	s.finish()
}

// Each engine is sound when the request comes, and hangs in the canary that vets it.
func TestEnginesThatHangByThemselvesConvictNobody(t *testing.T) {
	s := newScript(t, replicas(8), oneStage, func(s *setup) { s.longestCall = time.Second })
	c := s.streaming(20)
	for range 5 {
		s.await("a live holder", func() bool { return c.done || !s.at(c, 0).dead })
		if c.done {
			break
		}
		hung := s.at(c, 0)
		hung.engine.hangsNext = true
		s.await("the exit", func() bool { return hung.dead })
	}
	measured(t, "the stream has met %d hangs", s.exits)
	s.finish()
}

// Some suspects have calls of their own by then, and others that wait beside them may still share one.
func TestACrowdOnSlowEnginesOutlivesThreeKills(t *testing.T) {
	for seed := range uint64(4) {
		s := newSeededScript(t, seed, replicas(1), oneStage, slowCalls)
		s.crowd(16, 30)
		for range 3 {
			s.await("a live holder", func() bool { return !s.at(s.clients[0], 0).dead && s.at(s.clients[0], 0).working })
			s.runFor(5 * time.Millisecond)
			s.after(restartDelay, s.crash(s.at(s.clients[0], 0), betweenTurns, false, false))
		}
		s.awaitClients()
		measured(t, "seed %d: the worst wait was %.0f ms", seed, ms(longestWait(s.clients)))
		s.expect(countFailed(s.clients) == 0, "seed %d: %d streams failed", seed, countFailed(s.clients))
	}
}

// announcements counts the calls that holders announce from now on.
func (s *script) announcements() *int {
	count := new(int)
	s.overhear = func(m wire.Message) {
		if call, ok := m.(*wire.InCall); ok && call.Steps > 0 {
			*count++
		}
	}
	return count
}

func TestARequestThatHasGotPastItsFailuresIsNoSuspect(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls, oneStage)
	c := s.request(20, 5)
	s.killUnderPrompt(2, c)
	s.awaitClients()
	announced := s.announcements()
	s.retry(c, 7)
	s.finish()
	measured(t, "%d calls of the same prompt were announced", *announced)
	s.expect(*announced == 0, "want none")
}

func TestARequestWhoseSlowCallHasReturnedIsNoSuspect(t *testing.T) {
	s := newScript(t, oneStage)
	s.crowd(6, 300)
	c := s.request(20, 200)
	s.awaitTokens(c, 3)
	slow := s.at(c, 0)
	for _, other := range s.clients[:6] {
		other.cancel()
	}
	s.runFor(100 * time.Millisecond)
	slow.engine.stuckFor = 5 * time.Second
	s.runFor(4 * time.Second)
	c.cancel()
	s.runFor(3 * time.Second)
	announced := s.announcements()
	s.retry(c, c.request.Sampling.Seed)
	s.awaitClients()
	measured(t, "%d calls of its retry were announced", *announced)
	s.expect(*announced == 0, "want none")
}

// Calls are so slow that the scheduler would give each suspect company.
func TestSuspectsThatRunAloneAllGetTheirCalls(t *testing.T) {
	s := newScript(t, replicas(1), oneStage, func(s *setup) { s.device.callCost = 200 * time.Millisecond })
	for range 12 {
		s.awaitTokens(s.unrefused(0, 10, 100), 1)
	}
	clients := s.clients
	alone := func() (count int) {
		for _, c := range clients {
			if c.stream.generation.Current(0).Isolation().Level >= wire.Alone {
				count++
			}
		}
		return count
	}
	for alone() < 2 {
		victim := s.at(clients[0], 0)
		s.await("a shared call", func() bool {
			if !victim.working || victim.job == nil {
				return false
			}
			steps, _ := victim.job.Size()
			return steps > 1
		})
		s.runFor(5 * time.Millisecond)
		s.after(restartDelay, s.crash(victim, betweenTurns, false, false))
		s.await("its successor", func() bool { return !slices.ContainsFunc(clients, func(c *client) bool { return s.at(c, 0).dead }) })
	}
	s.awaitClients()
	measured(t, "%d streams failed", countFailed(clients))
	s.finish()
}

// Each time, the client leaves before the gateway has given the holder up.
func TestAReportedCrashIsRecordedAtOnce(t *testing.T) {
	s := newScript(t, replicas(10), oneStage, slowRestarts, func(s *setup) { s.gateways, s.vouches = 1, false })
	c := s.request(20, 20)
	s.poison(c, 0, 25, crashes)
	s.overhear = func(m wire.Message) {
		if _, crashed := m.(*wire.Crashed); crashed {
			s.after(2*time.Millisecond, func() {
				if !c.done && c.stream != nil {
					c.hangUp(0)
					s.after(time.Second, c.connect)
				}
			})
		}
	}
	s.runFor(20 * time.Second)
	s.expect(s.exits == maxCrashes, "it ended %d processes", s.exits)
}
