package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/model"
)

// longHistory is a prompt that takes 12 s to compute in a world made by costly.
const longHistory = 12_000

// costly starts a cluster in which a rebuild can take far over 5 s, and copies are paced as a real model's are.
func costly(t *testing.T, change ...func(*setup)) *script {
	t.Helper()
	return newScript(t, slices.Insert(change, 0, func(s *setup) {
		s.stages, s.replicas, s.standby, s.disks, s.keepTurns = 2, 2, placement.ByBudget, true, 5*time.Minute
		s.stateBytes, s.maxPositions, s.stepDelay, s.latency, s.eventLimit = 2048, 1<<16, 30*time.Millisecond, 200*time.Microsecond, 10*maxEvents
		s.stateIgnoresSampling = true
	})...)
}

// ask sends a prompt that begins with another client's.
func (s *script) ask(about *client, tokens int) *client {
	c := s.send(0, owner.Request{
		Prompt: slices.Concat(about.request.Prompt, randomPrompt(s.random, 50)), MaxTokens: tokens, Sampling: model.Sampling{Seed: 1}, Resumable: true,
	})
	c.follows = about
	return c
}

// finishAfterKill kills a stream's last stage, and demands that no stream waits 5 s or fails.
func (s *script) finishAfterKill(c *client) {
	s.t.Helper()
	s.expect(!c.done, "the stream has ended too soon")
	s.kill(s.at(c, s.stages-1))
	s.expect(s.verdict().Failed == 0, "a generation failed")
	for _, c := range s.clients {
		s.expect(c.longestWait < 5*time.Second, "client %d waited %v", c.number, c.longestWait)
	}
}

func eachLog(t *testing.T, test func(*testing.T, func(*setup))) {
	t.Helper()
	for name, bytes := range map[string]int{"small logs": 0, "large logs": 3072} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(s *setup) { s.activationBytes = bytes })
		})
	}
}

func TestEveryTurnOfAConversationIsProtectedFromItsFirstToken(t *testing.T) {
	conversation := func(t *testing.T, change func(*setup)) (waitedInStore bool) {
		t.Helper()
		s := costly(t, change, replicas(4))
		stop := s.judgeExposure()
		c := s.request(longHistory, 20)
		for range 3 {
			s.awaitClients()
			s.runFor(8 * time.Second)
			began, since := s.now, len(s.record)
			c = s.ask(c, 100)
			s.awaitTokens(c, 1)
			copied := 0
			for _, e := range s.record[since:] {
				if e.Kind == record.Copied {
					copied += e.Count
				}
			}
			s.expect(s.now-began < 2*time.Second && copied < longHistory/10, "a turn began after %v, and a copy of %d positions", s.now-began, copied)
		}
		stop()
		standby := c.stream.generation.Spare(s.stages - 1)
		waitedInStore = standby != nil && standby.Stored()
		s.finishAfterKill(c)
		return waitedInStore
	}
	eachLog(t, func(t *testing.T, logs func(*setup)) { conversation(t, logs) })
	t.Run("small states", func(t *testing.T) { conversation(t, func(s *setup) { s.stateBytes = 64 }) })
	t.Run("standbys that wait in the store", func(t *testing.T) {
		if !conversation(t, func(s *setup) { s.stateBytes, s.cost = 64, 150*time.Microsecond }) {
			t.Error("the standby was in its engine")
		}
	})
}

func TestABurstOnAStoredPromptIsProtectedOrRefused(t *testing.T) {
	for _, length := range []int{longHistory / 8, longHistory} {
		for _, peerHasIt := range []bool{true, false} {
			t.Run(fmt.Sprint(length, " positions, at the peer: ", peerHasIt), func(t *testing.T) {
				t.Parallel()
				s := costly(t, func(s *setup) { s.stages, s.stateBytes, s.stepDelay = 1, 512, 100*time.Millisecond })
				first := s.request(length, 20)
				holder := s.at(first, 0)
				s.awaitClients()
				s.runFor(8 * time.Second)
				if !peerHasIt {
					peer := s.pick(func(p *process) bool { return p.holder != nil && p != holder })
					s.kill(peer)
					s.runFor(3 * time.Second)
					s.startStage(peer.info.Replica+2, 0, "", false)
					s.runFor(time.Second)
				}
				stop := s.judgeExposure()
				var burst []*client
				for range 16 {
					burst = append(burst, s.ask(first, 150))
				}
				s.await("first tokens", func() bool {
					return !slices.ContainsFunc(burst, func(c *client) bool { return !c.done && len(c.request.Seen) == 0 })
				})
				stop()
				refused := slices.ContainsFunc(burst, func(c *client) bool { return c.refusals > 0 })
				s.expect(!refused || !peerHasIt || length == longHistory, "a request was refused, though its standby had only a little to load")
				s.finishAfterKill(burst[0])
			})
		}
	}
}

// Each holder has the prompt stored, and its engine takes 6 s for its own half of the burst.
func TestABurstOnAStoredPromptWaitsForItsStandbysToLoad(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.stateBytes, s.stepDelay = 1, 512, 100*time.Millisecond })
	first := s.request(longHistory, 20)
	s.awaitClients()
	s.runFor(8 * time.Second)
	for range 16 {
		s.ask(first, 150)
		s.runFor(time.Millisecond)
	}
	burst := s.clients[1:]
	s.await("first tokens", func() bool {
		return !slices.ContainsFunc(burst, func(c *client) bool { return !c.done && len(c.request.Seen) == 0 })
	})
	burst = slices.DeleteFunc(slices.Clone(burst), func(c *client) bool { return c.done })
	s.expect(len(burst) >= 8, "only %d are running", len(burst))
	busiest := slices.MaxFunc(burst, func(a, b *client) int { return s.at(a, 0).holder.Live() - s.at(b, 0).holder.Live() })
	s.finishAfterKill(busiest)
}

func TestALongTurnIsStoredWhole(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages = 1 })
	const length = 64_000 // whose paced save takes well over the 5 s for which an ended binding lingers
	first := s.request(length, 5)
	s.runFor(100 * time.Second)
	next := s.ask(first, 5)
	s.runFor(time.Minute)
	s.expect(next.reused == length, "the next turn reused %d of %d positions", next.reused, length)
}

func TestAPeerThatWasFullIsAskedAgain(t *testing.T) {
	for _, drains := range []bool{false, true} {
		s := costly(t, func(s *setup) { s.stages, s.disks, s.keepTurns, s.memory = 1, false, 0, 40<<20 })
		c := s.request(longHistory, 2000)
		s.awaitTokens(c, 1)
		other := s.newClient(0, longHistory, 2)
		other.request.Resumed = true // or it would be refused
		s.await("the other request", func() bool { return other.done })
		s.expect(s.count(record.Lost, s.gateway()) > 0, "the peer never dropped the standby")
		s.runFor(8 * time.Second)
		s.judgeExposure()()
		if leaving := s.at(c, 0); drains {
			leaving.drain()
			s.expect(s.runUntil(5*time.Second, func() bool { return leaving.dead }), "the drain has handed nothing over")
		} else {
			s.finishAfterKill(c)
		}
	}
}

func TestADrainLeavesTheHeirAStandby(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for stage := range 2 {
			s := costly(t, logs, replicas(3))
			stop := s.judgeExposure()
			c := s.request(longHistory, 300)
			s.awaitTokens(c, 5)
			leaving := s.at(c, stage)
			leaving.drain()
			s.expect(s.runUntil(10*time.Second, func() bool { return leaving.dead }), "the drain is not over")
			s.awaitTokens(c, 2)
			stop()
			s.kill(s.at(c, stage))
			s.finish()
			s.expect(c.longestWait < 5*time.Second, "stage %d: the stream waited %v", stage, c.longestWait)
		}
	})
}

func TestAResumedPromptKeepsItsStandby(t *testing.T) {
	s := costly(t, func(s *setup) { s.gateways = 2 })
	c := s.request(longHistory, 100)
	s.runFor(2 * time.Second)
	stop := s.judgeExposure()
	c.request.Earlier = c.stream.where
	c.handOff()
	s.awaitTokens(c, 5)
	stop()
	s.expect(len(c.generations) == 2, "it was not resumed")
	s.finishAfterKill(c)
}

func TestAStandbyLeavesItsStreamsMachineWhenAnotherJoins(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.hosts = 1, 1 })
	c := s.request(longHistory, 1000)
	s.awaitTokens(c, 5)
	s.hosts = 3
	s.startStage(2, 0, "", false)
	s.runFor(500 * time.Millisecond)
	s.expect(s.gateway().owner.Stats().Exposed == 1, "the stream does not count as exposed")
	s.runFor(8 * time.Second)
	s.expect(s.gateway().owner.Stats().Exposed == 0, "the stream still counts as exposed")
	s.judgeExposure()()
	s.finishSmoothly()
}

func TestAStandbyIsKeptUntilASaferOneHasCaughtUp(t *testing.T) {
	for _, memory := range []int64{plenty, 26 << 20} { // the second could hold the stream, and has no room for a copy
		s := costly(t, func(s *setup) { s.stages, s.hosts, s.disks = 1, 1, false })
		c := s.request(longHistory, 400)
		s.awaitTokens(c, 5)
		s.runFor(2 * time.Second) // its standby is now past the prompt
		s.hosts, s.memory = 3, memory+1<<20
		s.startStage(2, 0, "", false)
		for range 300 {
			s.runFor(20 * time.Millisecond)
			whole := 0
			for _, b := range s.exposures.bindings {
				if !b.current && b.has >= longHistory {
					whole++
				}
			}
			if whole == 0 {
				t.Fatalf("with %d bytes at the newcomer, the stream has no whole standby at %v", memory, s.now)
			}
		}
		s.finishAfterKill(c)
	}
}

// killBeforeHeldFirstToken kills the holder that stored a prompt while it had no peer, some time after one has joined.
// It returns how much later the next turn's first token comes.
func killBeforeHeldFirstToken(t *testing.T, joinedFor time.Duration) time.Duration {
	t.Helper()
	s := costly(t, replicas(1), func(s *setup) { s.stages = 1 })
	first := s.request(longHistory, 5)
	holder := s.at(first, 0)
	s.awaitClients()
	s.runFor(8 * time.Second)
	s.startStage(1, 0, "", false)
	s.runFor(joinedFor)
	next := s.ask(first, 5)
	s.runFor(200 * time.Millisecond)
	s.kill(holder)
	killed := s.now
	s.awaitTokens(next, 1)
	return s.now - killed
}

func TestAKillBeforeAHeldFirstTokenCostsUnderFiveSeconds(t *testing.T) {
	if waited := killBeforeHeldFirstToken(t, time.Second); waited > 5*time.Second {
		t.Errorf("the first token came %v after the kill", waited)
	}
}

// The request cannot wait to be accepted. The peer has existed for a quarter of a second, so most of the prefix dies with its holder.
func TestAPrefixThatDiesBeforeItsCopyCostsUnderOnePrefill(t *testing.T) {
	waited := killBeforeHeldFirstToken(t, 50*time.Millisecond)
	measured(t, "the first token came %v after the kill", waited)
	if waited > longHistory*time.Millisecond {
		t.Error("want it sooner than with no cached prefix")
	}
}

// standbyOf runs until a process copies more of a stage, and returns it.
func (s *script) standbyOf(stage int) *process { return s.next(record.Copied, stage).by }

func TestAStandbyOutlastsItsHoldersDrainUntilAnotherHasCaughtUp(t *testing.T) {
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		for stage := range 2 {
			for _, killAfter := range []time.Duration{100 * time.Millisecond, 10 * time.Second} { // in the drain, and at its end
				s := costly(t, logs, replicas(3))
				c := s.request(longHistory, 600)
				s.awaitTokens(c, 50)
				leaving := s.standbyOf(stage)
				stop := s.judgeExposure()
				leaving.drain()
				left := s.runUntil(killAfter, func() bool { return leaving.dead })
				s.expect(left || killAfter < time.Second, "stage %d: the drain is not over", stage)
				stop()
				s.expect(!c.done, "the stream has ended too soon")
				s.kill(s.at(c, stage))
				s.finish()
				s.expect(c.longestWait < 5*time.Second && leaving.dead, "stage %d: the stream waited %v; drained: %v", stage, c.longestWait, leaving.dead)
			}
		}
	})
}

func TestAStandbyThatCannotBeReplacedHoldsNoDrainOpen(t *testing.T) {
	for name, test := range map[string]struct {
		third  func(*script)
		within time.Duration
	}{
		"no third holder": {func(*script) {}, 3 * time.Second},
		"a full one":      {func(s *script) { s.memory = 27 << 20; s.startStage(2, 0, "", false) }, 5 * time.Second},
	} {
		s := costly(t, func(s *setup) { s.stages, s.disks, s.keepTurns = 1, false, 0 })
		c := s.request(longHistory, 1000)
		s.awaitTokens(c, 50)
		leaving := s.standbyOf(0)
		test.third(s)
		s.runFor(time.Second)
		leaving.drain()
		s.expect(s.runUntil(test.within, func() bool { return leaving.dead }) && !c.done, "with %s, the drain is not over", name)
		s.finishSmoothly()
	}
}

// Either copy would take over 4 minutes. The slower gains less than wire.SecuredEvery in 15 s, so it shows no progress.
func TestASlowCopyHoldsADrainOpenOnlySoLong(t *testing.T) {
	t.Parallel()
	for exportPace, want := range map[time.Duration]time.Duration{100 * time.Millisecond: 15 * time.Second, 50 * time.Millisecond: 4 * time.Minute} {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.stateBytes, s.keepTurns, s.window = 1, 16384, 0, 8192 }, oneCopy)
		c := s.request(longHistory, 5500)
		s.awaitTokens(c, 50)
		leaving, engine := s.spareOf(c, 0), &s.at(c, 0).engine
		engine.exportPace = exportPace
		began := s.now
		leaving.drain()
		s.runUntil(5*time.Minute, func() bool { return leaving.dead })
		s.expect(s.now-began > clock.Shorten(want) && s.now-began < want+3*time.Second && !c.done, "the drain took %v, want %v", s.now-began, want)
		engine.exportPace = 0
		s.finishSmoothly()
	}
}

func TestAStandbyOnASlowHolderIsKeptUntilAnotherHasCaughtUp(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.stages = 1 })
	c := s.request(longHistory, 1000)
	s.awaitTokens(c, 50)
	slow := s.standbyOf(0)
	for range 6 { // a holder is judged by the streams that it runs
		s.request(20, 600)
	}
	s.runFor(3 * time.Second)
	stop := s.judgeExposure()
	slow.engine.slowness = 200
	dropped := func(e recorded) bool {
		return e.Kind == record.Dropped && e.by == slow && e.Generation == c.generations[0]
	}
	s.await("the standby's move", func() bool { return slices.ContainsFunc(s.record[max(len(s.record)-100, 0):], dropped) })
	s.runFor(100 * time.Millisecond)
	stop()
	s.finishAfterKill(c)
}

// Its prefix was stored with no peer. A kill comes as soon as the next turn is accepted.
func TestATurnIsAcceptedOnceItsCachedPrefixHasACopy(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 3} {
		s := costly(t, replicas(1), func(s *setup) { s.stages = stages })
		first := s.request(longHistory, 5)
		holder := s.at(first, stages-1)
		s.awaitClients()
		s.runFor(8 * time.Second)
		for stage := range stages {
			s.startStage(1, stage, "", false)
		}
		s.runFor(50 * time.Millisecond)
		next, asked := s.ask(first, 5), s.now
		next.request.Patient = true
		s.await("the acceptance", func() bool { return len(next.generations) > 0 })
		s.kill(holder)
		killed := s.now
		s.awaitTokens(next, 1)
		measured(t, "it was accepted after %v and %d refusals, and its first token came %v after the kill", killed-asked, next.refusals, s.now-killed)
		s.expect(killed-asked < 2*time.Second && s.now-killed < 5*time.Second, "want under 2 s and 5 s")
		s.verdict()
		s.expect(next.err == nil, "it ended with: %v", next.err)
	}
}

// killAfterBorrowing kills the holder of a running prompt as soon as a request has begun from it. It returns that one's wait.
func (s *script) killAfterBorrowing(lenderAt, borrowerAt *process) time.Duration {
	s.t.Helper()
	first := s.unrefused(0, longHistory, 300)
	first.via = lenderAt
	s.awaitTokens(first, 30)
	for {
		next := s.ask(first, 5)
		next.via, next.request.Patient = borrowerAt, true
		s.await("the acceptance", func() bool { return len(next.generations) > 0 })
		if holder := s.at(first, s.stages-1); s.at(next, s.stages-1) == holder {
			s.runFor(10 * time.Millisecond)
			s.kill(holder)
			killed := s.now
			s.awaitTokens(next, 1)
			measured(s.t, "the first token came %v after the kill", s.now-killed)
			return s.now - killed
		}
	}
}

func TestARequestThatSharesARunningPromptSharesItsStandbyToo(t *testing.T) {
	t.Parallel()
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		s := costly(t, logs, replicas(3))
		s.expect(s.killAfterBorrowing(nil, nil) < 5*time.Second, "want under 5 s")
		s.finish()
	})
}

func TestKnownARequestSharesNoStandbyOfAnotherGateway(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, func(s *setup) { s.gateways = 2 })
	known.Fails(t, "kill-before-held-first-token", atMost("the wait", s.killAfterBorrowing(s.processes[2], s.processes[3]), 5*time.Second))
}
