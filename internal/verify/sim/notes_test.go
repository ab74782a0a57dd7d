package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// The survivor may be an heir, which came after the tokens that the client has missed.
func TestAnyOneStageOfAnInexactModelHasTheNotesForAResume(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		survivor, isHeir := i%3, i >= 3
		s := newScript(t, inexact, withNotes, twoGateways)
		c := s.resumable(200)
		s.awaitTokens(c, 5)
		holders, unheard := s.holdersOf(c), c.stream
		c.stream = nil
		if s.runFor(300 * time.Millisecond); isHeir {
			s.kill(holders[survivor])
			s.runFor(500 * time.Millisecond)
		}
		passed, since := unheard.generation.Delivered(), len(s.record)
		for _, p := range slices.Delete(holders, survivor, survivor+1) {
			s.kill(p)
		}
		c.stream = unheard
		s.crash(unheard.gateway, betweenTurns, false, false)
		s.awaitClients()
		again := slices.ContainsFunc(s.record[since:], func(e recorded) bool {
			return e.Kind == record.Stepped && e.Stage == survivor && e.From < passed
		})
		s.expect(c.err == nil && len(s.problems) == 0 && !again,
			"measured: stage %d (an heir: %v) ran steps again: %v; it ended with %v: %q", survivor, isHeir, again, c.err, s.problems)
	}
}

// bulkyNotes starts streams whose notes come to 16 MB, and returns when they are nearly that far.
func bulkyNotes(t *testing.T) *script {
	t.Helper()
	s := newScript(t, inexact, withNotes, replicas(2), func(s *setup) { s.stages, s.stepDelay, s.cost = 2, 0, time.Microsecond })
	for i := range uint64(16) {
		sampling := model.Sampling{Seed: 4 * i, Fields: model.Fields(strings.Repeat(" ", 2000))}
		s.send(0, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 550, Sampling: sampling, Resumable: true, Resumed: true})
	}
	s.awaitTokens(s.clients[0], 500)
	return s
}

// expectPacedNotes runs to the end. What arrives within a round trip was all queued at once.
func (s *script) expectPacedNotes() {
	s.t.Helper()
	arrived, most := map[time.Duration]int64{}, int64(0)
	s.overhear = func(m wire.Message) {
		if notes, ok := m.(*wire.Notes); ok {
			arrived[s.now/s.latency] += notes.Notes.Bytes()
			most = max(most, arrived[s.now/s.latency])
		}
	}
	s.finish()
	s.expect(most > 0 && most < 3<<20, "measured: %d KiB of notes came at once", most>>10)
}

func TestAnHeirGetsEarlierNotesAtItsLinksPace(t *testing.T) {
	t.Parallel()
	s := bulkyNotes(t)
	s.kill(s.at(s.clients[0], 0))
	s.expectPacedNotes()
}

func TestResumesGetTheirNotesAtTheLinksPace(t *testing.T) {
	t.Parallel()
	s := bulkyNotes(t)
	for _, c := range s.clients {
		c.request.Seen, c.resumedFrom = c.request.Seen[:5], 5
		c.hangUp(0)
	}
	s.runFor(50 * time.Millisecond)
	s.kill(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && !p.holder.Empty() }))
	s.runFor(50 * time.Millisecond)
	since := len(s.record)
	for _, c := range s.clients {
		c.connect()
	}
	s.expectPacedNotes()
	again := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.Stage == 0 && e.From < 400 })
	s.expect(!again, "measured: the first stage ran steps again")
}

// The resume takes over a binding that began from saved state, or else the standby of one.
func TestAResumeAfterAPreemptionGetsItsNotes(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		s := costly(t, replicas(1), withNotes, func(s *setup) {
			s.stages, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, 256, 1_500_000, 3*time.Millisecond, 20*time.Millisecond
		})
		for range 2 {
			s.send(0, owner.Request{Prompt: randomPrompt(s.random, 2700), MaxTokens: 700, Sampling: model.Sampling{Seed: 1}, Resumable: true, Resumed: true})
		}
		s.awaitTokens(s.clients[1], 200)
		c := s.nextVictim()
		s.clients[0].cancel()
		if s.awaitTokens(c, 1); lost {
			s.startStage(1, 0, "", false)
			s.runFor(4 * time.Second)
			s.kill(s.at(c, 0))
		}
		c.request.Seen, c.resumedFrom = c.request.Seen[:100], 100
		c.hangUp(0)
		c.connect()
		s.awaitClients()
		s.expect(c.err == nil && len(s.problems) == 0, "measured: %d wrong notes, and it ended with %v", len(s.problems), c.err)
		s.expect(c.longestWait < 5*time.Second, "it waited %v", c.longestWait)
	}
}
