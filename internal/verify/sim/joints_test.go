package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
)

// This file has state that is put together from parts, of which one rests on another stage's wrong outputs.

// replaceFirstStages gives every replica a new first stage, with nothing stored.
func (s *script) replaceFirstStages(flawed bool) {
	s.flaws = nil
	for _, p := range slices.Clone(s.processes) {
		if p.holder == nil || p.dead || p.info.Stage > 0 {
			continue
		}
		if s.kill(p); flawed {
			s.spoil(p, 1)
		}
		s.startStage(p.info.Replica, 0, "", false)
	}
	s.runFor(5 * time.Second)
}

func (s *script) expectRight(c *client) {
	s.t.Helper()
	s.await("an ending", func() bool { return c.done })
	s.expect(c.err == nil && slices.Equal(c.request.Seen, c.want), "sound stages gave a wrong answer, or %v", c.err)
}

// The only later stage has cached a long prompt. A faulty first stage sends it the first half again, and is found.
func TestAConvictedMachineLeavesNoWrongHalfOfAPrefix(t *testing.T) {
	s := newChecked(t, 1, func(s *setup) { s.keepTurns, s.disks = time.Hour, true })
	long := s.request(1600, 5)
	ask := func(shared int) *client {
		c := s.askAbout(long, shared, 5)
		s.awaitClients()
		s.runFor(2 * time.Second)
		return c
	}
	replaceFirstStage := func(old *process, replica int) *process {
		heir := s.joinChecked(replica, false)
		s.kill(s.processes[len(s.processes)-1])
		s.kill(old)
		s.runFor(time.Second)
		return heir
	}
	first := s.at(long, 0)
	ask(1600)
	s.expect(ask(1600).reused > 0, "the prompt is not cached")

	bad := replaceFirstStage(first, 1)
	s.flaws = append(s.flaws, flaw{replica: 1, share: 1, spares: func(seed uint32) bool { return seed != long.seed() }})
	half := ask(800)
	s.expect(half.err == nil && !slices.Equal(half.request.Seen, half.want), "the faulty stage gave no wrong answer: %v", half.err)
	s.flaws[0].spares = nil
	s.awaitConviction(bad)

	replaceFirstStage(bad, 2)
	s.expectRight(ask(1600))
}

// With no checks, the simulator's state hides a wrong start, so these tests look at what was computed or copied again.

func TestAWrongStartIsNotJoinedToARightEnd(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.stages = 2 })
	long := s.request(2000, 2)
	last := s.at(long, 1)
	s.expectRight(long)
	s.replaceFirstStages(true)
	half := s.askAbout(long, 1000, 2)
	s.await("an ending", func() bool { return half.done })
	s.replaceFirstStages(false)
	before := last.holder.Stats().Steps
	s.expectRight(s.askAbout(long, 2000, 5))
	computed := last.holder.Stats().Steps - before
	s.expect(computed >= 2000, "the last stage computed %d positions, and so has used the wrong ones", computed)
}

func TestAStandbysWrongHeadStartIsNotJoinedToItsCopy(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.stages, s.standby = 2, placement.Always })
	s.replaceFirstStages(true)
	wrong := s.request(2000, 2)
	standby := s.at(wrong, 1)
	s.await("an ending", func() bool { return wrong.done })
	s.join(1)
	s.replaceFirstStages(false)
	heal := s.block(s.gateway(), standby)
	s.runFor(10 * time.Second)
	longer := s.send(0, owner.Request{Prompt: slices.Concat(wrong.request.Prompt, randomPrompt(s.random, 1000)), MaxTokens: 2, Sampling: wrong.request.Sampling})
	s.expectRight(longer) // the other replica stores it, and so gets the next
	heal()
	s.runFor(20 * time.Second)

	before := standby.holder.Stats()
	next := s.askAbout(longer, 3000, 500)
	s.awaitTokens(next, 400)
	after := standby.holder.Stats()
	s.expect(s.at(next, 1) != standby && after.Reused > before.Reused, "the standby had no head start")
	s.expect(after.Copied-before.Copied >= 2000, "the standby was sent %d positions, and so has kept the wrong ones", after.Copied-before.Copied)
	s.kill(s.at(next, 1))
	s.expectRight(next)
}
