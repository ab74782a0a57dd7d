package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests are about suspects that are short of time, and about retries, copies and late crashes.

// Only the first stage has run the prompt, and each retry comes while the earlier losses are recent.
func TestAPromptThatEndsWholeMachinesIsPausedWhileItIsRetried(t *testing.T) {
	for _, stages := range []int{2, 3} {
		for gateways := 1; gateways <= 3; gateways++ {
			for seed := range uint64(3) {
				s := newSeededScript(t, seed, replicas([]int{6, 16, 6}[seed]), packed, func(s *setup) { s.stages, s.gateways = stages, gateways })
				lost := s.retryEndingMachines(seed != 1)
				s.expect(lost <= maxCasualties+1, "%d stages, %d gateways, seed %d: with its retries it ended %d machines", stages, gateways, seed, lost)
			}
		}
	}
}

// retryEndingMachines sends a prompt that ends its first stage's machine five times, never twice running to one gateway if there is another.
func (s *script) retryEndingMachines(restarts bool) (lost int) {
	s.t.Helper()
	c := s.request(20, 20)
	for range 5 {
		var gateway *process
		for {
			s.await("a call", func() bool {
				return c.done || c.stream != nil && c.stream.route != nil && !s.at(c, 0).dead && s.at(c, 0).working
			})
			if c.done {
				break
			}
			gateway = c.stream.gateway
			s.runFor(5 * time.Millisecond)
			host := s.at(c, 0).info.Host
			for _, p := range s.processes {
				if p.holder == nil || p.dead || p.info.Host != host {
					continue
				}
				if restart := s.crash(p, betweenTurns, false, false); restarts {
					s.after(restartDelay, restart)
				}
			}
			lost++
		}
		s.expect(!errors.Is(c.err, owner.ErrPoisonous), "lost machines convicted it")
		s.runFor(1500 * time.Millisecond)
		c = s.retry(c, c.request.Sampling.Seed)
		c.refusedBy = gateway
	}
	return lost
}

// hangUnderStreamsAndPrompts has one of two replicas hang in a call with about 20 streams and some prompts.
func hangUnderStreamsAndPrompts(t *testing.T, prompts int, restartTime time.Duration) *script {
	t.Helper()
	s := newScript(t, replicas(2), oneStage, standbys, func(s *setup) {
		s.gateways, s.device.callCost, s.stepDelay, s.restartTime = 1, 400*time.Millisecond, 0, restartTime
	})
	for range 40 {
		s.newClient(0, 20, 125)
		s.runFor(100 * time.Millisecond)
	}
	s.runFor(2 * time.Second)
	hung := s.at(s.clients[0], 0)
	for range prompts {
		s.newClient(0, 4, 5)
	}
	s.runFor(5 * time.Millisecond)
	hung.engine.hangsNext = true
	s.awaitClients()
	s.expect(countFailed(s.clients[:40]) == 0, "%d streams failed", countFailed(s.clients[:40]))
	return s
}

func TestPromptsOfAHungCallOutliveItBehindItsStreams(t *testing.T) {
	expectNil(t, stalls(hangUnderStreamsAndPrompts(t, 16, 35*time.Second).clients))
}

func TestPromptsOfAHungCallGoOnAtItsHoldersSuccessor(t *testing.T) {
	if err := stalls(hangUnderStreamsAndPrompts(t, 6, restartDelay).clients); err != nil {
		t.Error(err)
	}
}

func expectNil(t *testing.T, verdict error) {
	t.Helper()
	if verdict != nil {
		t.Error(verdict)
	}
}

// stalls is an error if any of the clients has stalled.
func stalls(clients []*client) error {
	stalled := slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return !errors.Is(c.err, owner.ErrStalled) })
	if len(stalled) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d requests stalled", len(stalled), len(clients))
}

// killFourUnderCopies returns the clients of four runs, in each of which 120 copies of a prompt lose four of six replicas.
// uncalled counts the generations that failed with no step at all.
func killFourUnderCopies(t *testing.T, prompt int) (clients []*client, uncalled int) {
	t.Helper()
	for seed := range uint64(4) {
		s := newSeededScript(t, 2*seed, replicas(6), oneStage, func(s *setup) {
			s.gateways, s.cost, s.maxPositions, s.stepDelay, s.device.callCost = 1, time.Millisecond, prompt+1000, 0, 20*time.Millisecond
			s.standby, s.stateIgnoresSampling = placement.ByBudget, true
		})
		generations, stepped := map[uint64]uint64{}, map[uint64]bool{}
		s.watch = func(_ *process, e *record.Event) {
			switch {
			case e.Kind == record.Placed:
				generations[e.Binding] = e.Generation
			case e.Kind == record.Stepped:
				stepped[generations[e.Binding]] = true
			case e.Kind == record.Ended && record.Ending(e.Value) == record.Failed && !stepped[e.Generation]:
				uncalled++
			}
		}
		request := s.newClient(0, prompt, 30).request
		for i := range 120 {
			request.Sampling.Seed++
			s.send(time.Duration(min(i, 20)*30+max(i-20, 0)*200)*time.Millisecond, request)
		}
		killed := map[int]bool{}
		for range 4 {
			s.runFor(time.Second)
			victim := s.pick(func(p *process) bool { return p.holder != nil && !killed[p.info.Replica] })
			killed[victim.info.Replica] = true
			s.after(2*time.Second, s.crash(victim, betweenTurns, false, false))
		}
		s.awaitClients()
		clients = append(clients, s.clients...)
	}
	return clients, uncalled
}

// Suspects have every other call, and their standbys are due a copy after each.
func TestPromptsGetATurnAmongSuspectsAndTheirCopies(t *testing.T) {
	t.Parallel()
	if _, uncalled := killFourUnderCopies(t, 3000); uncalled > 0 {
		t.Errorf("%d accepted requests failed with no call", uncalled)
	}
}

func TestACrowdOfCopiesOutlivesFourKills(t *testing.T) {
	t.Parallel()
	shorter, _ := killFourUnderCopies(t, 3000)
	longer, _ := killFourUnderCopies(t, 6000)
	expectNil(t, stalls(append(shorter, longer...)))
}

// beyond is an error if more processes have ended than a limit allows.
func beyond(ended, limit int) error {
	if ended <= limit {
		return nil
	}
	return fmt.Errorf("it ended %d processes, where the limit is %d", ended, limit)
}

// endEnginesLate runs a stream that ends each engine some time after that has computed one of its positions.
func (s *script) endEnginesLate(delay time.Duration) (ended int) {
	s.watch = nil
	bad := s.poison(s.newClient(0, 20, 200), 0, 40, exits)
	var damage func(*process)
	damage = func(p *process) {
		bad.onSpared = damage
		s.after(delay, func() {
			if !p.dead {
				ended++
				s.after(time.Second, s.crash(p, betweenTurns, false, false))
			}
		})
	}
	bad.onSpared = damage
	s.awaitClients()
	return ended
}

// The stream is too short for a standby by the budget.
func TestAStandbyStopsAStreamThatEndsEnginesAMomentLate(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for seed := range uint64(4) {
			s := newSeededScript(t, seed, replicas(7), oneStage, func(s *setup) {
				s.stepDelay, s.device.callCost, s.cost, s.standby, s.vouches = 0, 20*time.Millisecond, 20*time.Microsecond, placement.ByBudget, seed > 0
			})
			s.crowd(10, 300)
			ended := s.endEnginesLate(delay)
			s.expect(ended <= maxRepeats && countFailed(s.clients) == 0, "seed %d, %v late: it ended %d processes, and %d requests failed", seed, delay, ended, countFailed(s.clients))
		}
	}
}

func TestARetryOfARequestThatEndsEnginesOneCallLateHasOneTry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSeededScript(t, seed, replicas(24), oneStage, func(s *setup) {
			s.gateways, s.cost, s.maxPositions, s.stepDelay, s.device.callCost = 1+int(seed/4), 100*time.Microsecond, 4000, 0, 10*time.Millisecond
			s.vouches = seed%4 < 2
		})
		s.watch = nil
		others := slices.Clone(s.crowd(48, 900))
		c := s.newClient(0, []int{3000, 90}[seed%2], 20)
		s.poison(c, 0, 100, exits).late = true
		for retries := range 2 {
			if retries > 0 {
				s.runFor(1500 * time.Millisecond)
				c = s.retry(c, c.request.Sampling.Seed)
			}
			s.await("its ending", func() bool { return c.done })
			s.expect(s.exits <= maxCasualties+retries, "seed %d: with %d retries it ended %d processes", seed, retries, s.exits)
		}
		s.expect(countFailed(others) == 0, "seed %d: %d others failed", seed, countFailed(others))
	}
}

// Where no exit can be proven, holders that end at about the same time are given up in the same instant.
func TestBadPromptsThatFailTogetherEndFourProcessesEach(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newSeededScript(t, seed, replicas(10), oneStage, slowRestarts, func(s *setup) { s.vouches = false })
		for i := range uint64(2) {
			s.poison(s.newClient(time.Duration(i*seed)*6*time.Millisecond, 20, 20), 0, 5, exits)
		}
		s.verdict()
		s.expect(s.exits <= maxCasualties, "seed %d: two requests ended %d processes", seed, s.exits)
	}
}

// endedByCopies returns the most processes that some copies of a bad prompt end, which start a moment apart.
func endedByCopies(t *testing.T, copies int, seeds ...uint64) (most int) {
	t.Helper()
	for _, seed := range seeds {
		s := newSeededScript(t, seed, replicas(10), slowRestarts, func(s *setup) {
			s.stages, s.stateIgnoresSampling, s.vouches, s.standby = 2, seed%2 == 0, seed%8 > 1, placement.ByBudget
			s.device.callCost, s.stepDelay, s.cost = 20*time.Millisecond, 0, 20*time.Microsecond
		})
		s.crowd(24, 40)
		first := s.newClient(0, 20, 20)
		s.poison(first, 0, 5, exits)
		for range copies - 1 {
			s.send(s.upTo(time.Duration(seed%7)*10*time.Millisecond), first.request)
		}
		s.awaitClients()
		most = max(most, s.exits)
	}
	return most
}

// Each has begun its first call, on a process of its own, before any has failed.
func TestKnownManyCopiesEachEndAProcess(t *testing.T) {
	known.Fails(t, "copies-end-a-fifth", beyond(endedByCopies(t, 8, 1, 2, 3), maxRepeats))
}

// One waits in line at a holder that another ends, or arrives while another is being rebuilt.
func TestACopyThatHasMetNoFailureSharesTheCount(t *testing.T) {
	most := endedByCopies(t, 3, 69, 76, 171, 202, 258, 279, 419, 572)
	measured(t, "they ended at most %d processes", most)
	expectNil(t, beyond(most, maxRepeats))
}

// One copy has lost two processes before another's first call.
func TestCopiesThatStartAMomentApartEndFourProcessesInAll(t *testing.T) {
	seeds := []uint64{110, 118, 222}
	for seed := range uint64(48) { // about one in twelve needs the wait
		seeds = append(seeds, seed)
	}
	most := endedByCopies(t, 3, seeds...)
	measured(t, "they ended at most %d processes", most)
	expectNil(t, beyond(most, maxRepeats))
}

// Each replacement rebuilds the bad position, and makes a few tokens before it ends. No standby is ready by then.
func TestAStreamThatEndsEnginesAMomentLateHasEightTries(t *testing.T) {
	for _, standby := range []placement.Standby{placement.Never, placement.ByBudget} {
		for _, delay := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
			s := newScript(t, replicas(7), oneStage, func(s *setup) {
				s.gateways, s.stepDelay, s.device.callCost, s.standby = 1, 0, 20*time.Millisecond, standby
			})
			ended := s.endEnginesLate(delay)
			measured(t, "%v late, with standbys %v: %d processes", delay, standby, ended)
			s.expect(ended <= maxCasualties, "%v late, with standbys %v: it ended %d processes", delay, standby, ended)
		}
	}
}

// A bad prompt's stream is cut as the fourth engine computes it, and its client retries at once.
func TestARetryDuringTheLastTryGetsNoFifthProcess(t *testing.T) {
	for name, cut := range map[string]func(*client){"a hang-up": func(c *client) { c.hangUp(0) }, "a hand-off": (*client).cutWithNoRest} {
		for seed := range uint64(100) { // the exit comes at every moment between two ticks
			s := newSeededScript(t, seed, replicas(5), oneStage, slowRestarts, func(s *setup) { s.device.callCost += time.Duration(seed) * 100 * time.Microsecond })
			c := s.request(20, 20)
			bad := s.poison(c, 0, 5, exits)
			s.await("the last try", func() bool { return bad.strikes == maxRepeats })
			cut(c)
			s.after(time.Microsecond, c.connect)
			s.verdict()
			s.expect(s.exits == maxRepeats, "measured: seed %d, after %s: it ended %d processes", seed, name, s.exits)
		}
	}
}

// The last token had passed the first stage before that was killed, and its client misses it. Only rebuilds crash.
func TestALastTokenThatWasOnItsWayClearsNoFailure(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.stepDelay = 100 * time.Millisecond })
	c := s.newClient(0, 20, 4)
	s.poison(c, 0, 5, crashes).onSpared = func(*process) {}
	s.awaitTokens(c, 3)
	first, stream := s.at(c, 0), c.stream
	s.next(record.Stepped, 1)
	c.stream = nil
	s.after(restartDelay, s.crash(first, betweenTurns, false, false))
	s.await("its end", func() bool { return stream.ended })
	s.expect(s.exits == 2, "%d rebuilds had crashed by then", s.exits)
	s.runFor(3 * time.Second)
	c.connect()
	s.verdict()
	expectNil(t, beyond(s.exits, 3))
}

// Each copy's last token passes the first stage, which is then killed. So each has got past the kills under the earlier ones.
func TestKillsUnderCompletedCopiesOfARequestDoNotAddUp(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(5), func(s *setup) { s.gateways, s.stepDelay = 3, 100*time.Millisecond })
	c := s.newClient(0, 20, 4)
	for copies := range 10 {
		s.await("three tokens", func() bool { return c.done || len(c.request.Seen) == 3 })
		if c.done || c.refusals > 0 {
			t.Fatalf("after %d copies had completed, the next was refused: %v", copies, c.err)
		}
		first := s.at(c, 0)
		s.next(record.Stepped, 1)
		s.after(restartDelay, s.crash(first, betweenTurns, false, false))
		s.runFor(restartDelay + time.Second)
		c = s.retry(c, c.request.Sampling.Seed)
	}
	s.finish()
}

// The copies have seeds of their own, but the same tokens.
func TestCopiesWithTheSameBadTokenShareOneCount(t *testing.T) {
	s := newScript(t, replicas(12), oneStage, slowRestarts, func(s *setup) { s.gateways = 1 })
	first := s.newClient(0, 20, 40)
	s.poison(first, 0, 38, exits)
	for i := range uint64(2) {
		request := first.request
		request.Sampling.Seed += (i + 1) << 32 // the model reads only the low half
		s.send(time.Duration(i+1)*150*time.Millisecond, request)
	}
	s.awaitClients()
	s.expect(s.exits <= maxCasualties, "measured: three copies ended %d processes", s.exits)
}
