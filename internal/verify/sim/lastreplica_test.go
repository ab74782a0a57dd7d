package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// These tests are about prompts under which two processes have ended, by their fault or by chance.

// twoKillsBesideABusyReplica returns a prompt that has met two kills. No lost replica comes back, and the last is never idle.
func twoKillsBesideABusyReplica(t *testing.T, prompt int, change ...func(*setup)) (*script, *client) {
	t.Helper()
	s := newScript(t, append(change, slowCalls, func(s *setup) { s.stages, s.gateways, s.cost = 1, 1, 50*time.Microsecond })...)
	s.crowd(6, 1500)
	c := s.request(prompt, 5)
	s.await("half of the prompt", func() bool {
		return slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Stepped && e.From >= prompt/2 })
	})
	s.killUnderPrompt(2, c)
	return s, c
}

// Nothing tells it from the prompt of TestABadPromptLeavesTheLastReplicaToOthers.
func TestAPromptOutlivesTwoKillsBesideABusyReplica(t *testing.T) {
	s, c := twoKillsBesideABusyReplica(t, 20)
	s.verdict()
	s.expect(c.err == nil, "it ended with: %v", c.err)
}

func TestACopyOfAStrandedPromptIsRefusedAtOnce(t *testing.T) {
	s, c := twoKillsBesideABusyReplica(t, 20)
	s.runFor(3 * time.Second)
	again, other := s.retry(c, 7), s.newClient(0, 20, 5)
	s.runFor(time.Second)
	s.expect(again.refusals > 0, "the copy was accepted")
	s.expect(other.done && other.err == nil && other.refusals == 0, "another prompt has not completed: %v", other.err)
	s.verdict()
}

func TestAPromptOutlivesTwoKillsOnceASecondReplicaComes(t *testing.T) {
	s, c := twoKillsBesideABusyReplica(t, 4000, standbys)
	s.runFor(10 * time.Second)
	s.expect(!c.done, "it was not kept off the last replica")
	join(s.world, nil)
	s.await("its ending", func() bool { return c.done })
	s.expect(!s.clients[0].done, "the last replica became idle")
	s.finish()
}

// killUnderPrompt kills the holder of a prompt's first stage, and then each heir, while it computes that prompt.
func (s *script) killUnderPrompt(kills int, c *client) {
	s.t.Helper()
	for range kills {
		s.await("a live holder", func() bool { return !s.at(c, 0).dead })
		victim, since := s.at(c, 0), len(s.record)
		s.await("a step", func() bool {
			return slices.ContainsFunc(s.record[since:], func(e recorded) bool {
				return e.by == victim && e.Kind == record.Stepped && e.Count > 1
			})
		})
		s.runFor(5 * time.Millisecond)
		s.crash(victim, betweenTurns, false, false)
	}
}

func TestAStandbyDoesNotCarryABadPromptToTheLastReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, slowRestarts, standbys, func(s *setup) { s.vouches, s.cost = seed%2 == 0, 50*time.Microsecond })
		others := slices.Clone(s.crowd(12, 900))
		s.poison(s.newClient(0, 4000, 20), int(seed%3), 3998, exits)
		s.runFor(20 * time.Second)
		s.expect(s.exits == 2, "seed %d: it ended %d of 3 processes", seed, s.exits)
		s.awaitClients()
		s.expect(countFailed(others) == 0, "seed %d: %d others failed", seed, countFailed(others))
	}
}

// The generation ends before any round has seen that it got past its failures.
func TestAShortAnswerClearsItsFailures(t *testing.T) {
	s := newScript(t, replicas(8), slowCalls, func(s *setup) { s.stages, s.gateways = 1, 1 })
	c := s.request(20, 2)
	for try, kills := range []int{2, 1, 1, 1} {
		s.await("a route", func() bool { return c.done || c.stream != nil && c.stream.route != nil })
		if !c.done {
			s.killUnderPrompt(kills, c)
		}
		s.awaitClients()
		s.expect(c.err == nil, "request %d ended with: %v", try, c.err)
		s.runFor(4 * time.Second)
		c = s.retry(c, uint64(try))
	}
	s.finish()
}
