package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

func TestAConvictionRepeatsNoStepAtEarlierStages(t *testing.T) {
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, func(s *setup) {
			s.replicas, s.stages, s.checked, s.ownHosts = 3, 3, true, true
			s.standby = []placement.Standby{placement.Never, placement.Always}[seed/2%2]
		})
		stage, c := 1+int(seed%2), s.request(3900, 20)
		s.runFor(200 * time.Millisecond)
		bad := s.at(c, stage)
		s.spoil(bad, 1)
		s.awaitConviction(bad)
		s.finish()
		s.expect(slices.Equal(c.request.Seen, c.want), "seed %d: it has no right answer: %v", seed, c.err)
		steps := 0
		for _, p := range s.processes {
			if p.holder != nil && p.info.Stage < stage {
				steps += int(p.holder.Stats().Steps)
			}
		}
		s.expect(steps == stage*c.positions(), "seed %d: %d stages ran %d steps for %d positions", seed, stage, steps, c.positions())
		s.expect(s.count(record.Stepped, bad) > 0, "seed %d: the machine took no part", seed)
	}
}

// computedTwice counts the positions of a client that the stages before one have computed more than once.
func (s *script) computedTwice(c *client, before int) (again int) {
	computed := map[[2]int]bool{}
	for _, e := range s.record {
		if (e.Kind == record.Stepped || e.Kind == record.Rebuilt) && e.Stage < before && slices.Contains(c.generations, e.Generation) {
			for position := e.From; position < e.From+e.Count; position++ {
				if computed[[2]int{e.Stage, position}] {
					again++
				}
				computed[[2]int{e.Stage, position}] = true
			}
		}
	}
	return again
}

func TestAConvictionRepeatsNoEarlierStepOfAPromptThatBeganFromState(t *testing.T) {
	for _, kind := range []string{"a cached prefix", "a wrong cached prefix", "a resume", "a resume from a wrong cached prefix", "a wrong prefix at the only heir"} {
		for _, seed := range []uint64{0, 1, 30, 38, 46, 54, 58, 70} {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				s := newSeededScript(t, seed, ownMachines, cachesForLong, func(s *setup) {
					s.checked, s.standby = true, []placement.Standby{placement.Never, placement.Always}[seed/2%2]
				})
				stage, first := 1+int(seed%2), s.newClient(0, 700, 200)
				if strings.Contains(kind, "wrong") { // at whichever machine gets it
					s.await("a route", func() bool { return first.stream != nil && first.stream.generation.Routed() })
					s.flaws = append(s.flaws, flaw{replica: s.at(first, stage).info.Replica, stage: stage, share: 1, spares: func(seed uint32) bool { return seed != first.seed() }})
				}
				s.awaitTokens(first, 5)
				if strings.Contains(kind, "only heir") { // so the last stage must go on where the prefix is
					for _, p := range s.stagesWhere(func(p *process) bool { return stage == 1 && p.info.Stage == 2 && p != s.at(first, 2) }) {
						s.kill(p)
					}
				}
				shared := map[bool]int{true: 640}[kind != "a resume"]
				prompt := slices.Concat(first.request.Prompt[:shared], randomPrompt(s.random, 3900-shared))
				c := s.send(0, owner.Request{Prompt: prompt, MaxTokens: 20, Sampling: first.request.Sampling, Resumable: true})
				c.follows = first
				s.runFor(200 * time.Millisecond)
				if strings.Contains(kind, "resume") {
					c.hangUp(0)
					s.runFor(20 * time.Millisecond)
					c.connect()
					s.runFor(50 * time.Millisecond)
				}
				s.expect(c.stream.generation.Reusing(), "it began from no state")
				first.cancel()
				bad := s.at(c, stage)
				s.flaws = nil
				s.spoil(bad, 1)
				s.awaitConviction(bad)
				s.awaitRightAnswer(c)
				s.verdict()
				again := s.computedTwice(c, stage)
				measured(t, "sound stages ran %d steps again", again)
				s.expect(again == 0, "that is too many")
			})
		}
	}
}

// convict has a machine lose a vote at this very moment.
func (s *script) convict(p *process) {
	s.gateway().turn(func(now time.Duration) {
		peer := s.peerOf(p)
		s.gateway().owner.Advise(peer, &wire.Convictions{Makers: wire.Makers{peer.Maker()}}, now)
	})
}

// stepsAt counts the steps that a stage has run for a client.
func (s *script) stepsAt(c *client, stage int) (steps int) {
	for _, e := range s.record {
		if e.Kind == record.Stepped && e.Stage == stage && slices.Contains(c.generations, e.Generation) {
			steps += e.Count
		}
	}
	return steps
}

// An older stream outgrows the memory that it shares with a prompt, whose middle stage is on another machine.
func TestKnownAConvictionRepeatsEarlierStepsOfAPreemptedPrompt(t *testing.T) {
	again := 0
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, roomFor(2, 512), func(s *setup) {
			s.checked, s.ownHosts, s.cost, s.disks = true, true, 3*time.Millisecond, true
		})
		s.awaitTokens(s.unrefused(0, 500, 100), 1)
		bad := s.startStage(1, 1, "", false)
		s.runFor(100 * time.Millisecond)
		c := s.unrefused(0, 800, 5)
		s.flaws = append(s.flaws, flaw{replica: 1, stage: 1, share: 1, spares: func(seed uint32) bool { return seed != c.seed() }})
		if !s.runUntil(10*time.Second, func() bool { return c.preemptions > 0 }) {
			continue
		}
		s.runFor(time.Duration(seed) * 20 * time.Millisecond)
		s.convict(bad)
		s.awaitRightAnswer(c)
		again += s.stepsAt(c, 0) - c.positions()
	}
	known.Fails(t, "conviction-redoes-preempted-prompt", atMost("steps that ran again at the first stage", again, 0))
}

// The fault spares the prompt, so the last stage gets the same inputs again.
func TestKnownAConvictionRepeatsStepsAtLaterStages(t *testing.T) {
	s := newChecked(t, 3)
	c := s.request(3900, 20)
	s.runFor(time.Second)
	bad := s.at(c, 0)
	s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, share: 1, spares: func(seed uint32) bool { return seed == c.seed() }})
	s.convict(bad)
	s.awaitRightAnswer(c)
	known.Fails(t, "conviction-redoes-later-stages", atMost("steps that ran again at the last stage", s.stepsAt(c, 1)-c.positions(), 0))
}

// The last stage has a result that the client never saw, and hands nothing back until its input has come again.
func TestKnownAConvictionStallsAResumeThatHasSeenNoToken(t *testing.T) {
	s := newChecked(t, 3, func(s *setup) { s.stages, s.stepDelay = 3, 100*time.Millisecond })
	c := s.request(20, 20)
	s.awaitTokens(c, 1)
	c.hangUp(time.Second)
	c.request.Seen = nil
	c.connect()
	s.await("a route", func() bool { return c.stream.route != nil })
	s.convict(s.at(c, 1))
	s.awaitClients()
	known.Fails(t, "conviction-stalls-resume", c.err)
}
