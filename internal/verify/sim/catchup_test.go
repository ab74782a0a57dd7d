package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
)

// finishedTurn returns a long turn that has ended and been stored, and the holders that ran it.
func (s *script) finishedTurn() (c *client, holders []*process) {
	c = s.request(3900, 150)
	holders = s.holdersOf(c)
	s.awaitClients()
	s.runFor(5 * time.Second)
	return c, holders
}

func (s *script) expectNextTurnCached(c *client) {
	s.t.Helper()
	prompt := slices.Concat(c.request.Prompt, c.request.Seen, randomPrompt(s.random, 50))
	next := s.send(0, owner.Request{Prompt: prompt, MaxTokens: 5, Sampling: c.request.Sampling})
	next.follows = c
	s.awaitClients()
	measured(s.t, "the next turn found %d positions", next.reused)
	s.expect(next.reused > 3800, "most of the next turn was computed again")
}

func TestTheNextTurnGoesToTheStandbysOfLostHolders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := costly(t, replicas(6+int(seed)))
		c, holders := s.finishedTurn()
		for _, p := range holders[seed%2:] {
			s.kill(p)
		}
		s.runFor(10 * time.Millisecond)
		s.expectNextTurnCached(c)
	}
}

func TestAConversationOutlastsOneLossAfterAnotherBetweenItsTurns(t *testing.T) {
	t.Parallel()
	eachLog(t, func(t *testing.T, logs func(*setup)) {
		s := costly(t, logs, replicas(8), func(s *setup) { s.checked, s.ownHosts = true, true })
		c, _ := s.finishedTurn()
		for _, lose := range []func(*process){s.kill, (*process).drain, s.kill, s.kill, s.kill} {
			for stage := range s.stages {
				if p := s.pick(func(p *process) bool {
					return p.holder != nil && p.info.Stage == stage && p.holder.Stats().KeptBytes > 0
				}); p != nil {
					lose(p)
				}
			}
			s.runFor(8 * time.Second)
		}
		s.expectNextTurnCached(c)
		s.verdict()
	})
}

func TestATurnThatHasItsStandbyIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	s := costly(t, replicas(6))
	s.overhear = func(m wire.Message) {
		_, copied := m.(*wire.Chunk)
		s.expect(!copied, "a chunk was sent")
	}
	s.finishedTurn()
	s.runFor(time.Minute)
}

func TestAResumeThatLeavesASlowHolderIsNotRebuilt(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, standbys, replicas(3), func(s *setup) { s.cost, s.stepDelay, s.keepTurns = 100*time.Microsecond, time.Second, 0 })
	for range 90 {
		s.request(300, 8)
		s.runFor(11 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	slow := s.at(s.clients[0], 0)
	for _, c := range s.clients {
		c.handOff()
	}
	s.starve(slow)
	s.awaitClients()
	measured(t, "%d positions were rebuilt", s.rebuiltPositions())
	s.expect(s.rebuiltPositions() < 300, "a stream was rebuilt")
}

func (s *script) rebuiltPositions() (positions uint64) {
	for _, p := range s.processes {
		if p.holder != nil {
			positions += p.holder.Stats().Rebuilt
		}
	}
	return positions
}

// largeState has stages that are mostly idle, and whose state costs as much to copy as to compute.
func largeState(memoryMiB int, faults ...faultPlan) *workload {
	return &workload{
		Name: "large state", Seed: 1, Duration: 13, Faults: faults,
		Cluster: clusterShape{Replicas: 3, Stages: 1, Gateways: 1, Work: 400, StateBytes: 32 << 10, ActivationBytes: 32, StepDelayMS: 80, MemoryMiB: memoryMiB},
		Traffic: []trafficClass{{Streams: 40, Ramp: 6, Prompt: lengths{200, 0.3, 400}, Output: lengths{100, 0.5, 200}}},
	}
}

func TestLargeStateIsCopiedInSpareTimeAndPromptsDoNotWaitForThat(t *testing.T) {
	t.Parallel()
	const seeds = 4
	var worst, first time.Duration
	for seed := range uint64(seeds) {
		file := largeState(2000, faultPlan{At: 10, Do: "kill", Target: "busiest-stage"})
		file.Seed, file.Traffic[0].Prompt = *workloadSeed+seed+1, lengths{600, 0.1, 800}
		r := play(t, file, replayOptions{})
		worst += r.fired[0].worstExtra / seeds
		first += slices.Max(r.waits.between(10, 13).firsts) / seeds
	}
	measured(t, "on average the kill cost %v, and first tokens took up to %v", worst, first)
	if worst > 150*time.Millisecond || first > 200*time.Millisecond {
		t.Error("want 150 and 200 ms")
	}
}

func TestLargeStateThatFitsNoEngineIsNotCopiedToADisk(t *testing.T) {
	file := largeState(220)
	r := newReplay(file, replayOptions{})
	stored := 0
	r.at(10, func() {
		for _, g := range r.pick(func(p *process) bool { return p.owner != nil }).owner.Generations() {
			if b := g.Spare(0); b != nil && b.Stored() {
				stored++
			}
		}
	})
	r.run()
	if measured(t, "%d standbys are stored", stored); stored > 0 {
		t.Error("want none")
	}
}

func TestAFailoverDoesNotWaitForTheImportOfATurn(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, func(s *setup) { s.device.importCost = 20 * time.Millisecond })
	turn, holders := s.finishedTurn()
	c := s.streaming(300)
	for s.at(c, 0) == holders[0] {
		c = s.streaming(300)
	}
	s.runFor(time.Second)
	s.ask(turn, 5)
	s.runFor(20 * time.Millisecond)
	c.longestWait = 0
	s.kill(s.at(c, 0))
	s.awaitTokens(c, 3)
	measured(t, "the stream waited %v", c.longestWait)
	s.expect(c.longestWait < 300*time.Millisecond, "want under 300 ms")
}
