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
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
)

// The first heir computes what was found stored. If it is quick, it tells of none of that.
func TestASecondRebuildOfAStoredPromptIsNoProgress(t *testing.T) {
	for _, stages := range []int{1, 2} {
		rebuildStoredPromptTwice(t, stages)
	}
}

func rebuildStoredPromptTwice(t *testing.T, stages int) {
	t.Helper()
	s := costly(t, replicas(3), func(s *setup) { s.stages, s.cost, s.standby = stages, 200*time.Microsecond, placement.Never })
	first := s.request(longHistory, 2)
	s.awaitClients()
	s.runFor(40 * time.Second)
	request := owner.Request{Prompt: slices.Concat(first.request.Prompt, randomPrompt(s.random, 4000)), MaxTokens: 2}
	next := s.send(0, request)
	next.follows = first
	s.next(record.Reused, 0)
	for kill := range 2 {
		passed := max(next.stream.generation.Delivered(), longHistory) + 500
		s.await("new positions", func() bool { return next.stream.generation.Delivered() > passed })
		for _, p := range s.processes {
			p.engine.slowness = 40 * kill
		}
		s.crash(s.at(next, 0), betweenTurns, false, false)
	}
	s.verdict()
	s.expect(errors.Is(next.err, owner.ErrStalled), "it ended with: %v", next.err)
}

// rebuiltNothingNew returns an error if over 30 s passed after a loss until the first stage had rebuilt more than before it.
func (s *script) rebuiltNothingNew(lostAt clock.Time) error {
	reached := 0
	for _, e := range s.record {
		switch end := e.From + e.Count; {
		case e.Kind != record.Rebuilt || e.Stage != 0:
		case e.At <= lostAt:
			reached = max(reached, e.From)
		case end <= reached && e.At-lostAt > 30*time.Second:
			return fmt.Errorf("it still ran after %v with no new position", e.At-lostAt)
		}
	}
	return nil
}

// The first heir is lost after 4.5 s of work, and the second takes 45 s for the same.
func TestARebuildOfWhatALostHeirComputedIsNoProgress(t *testing.T) {
	s := costly(t, replicas(3), func(s *setup) { s.standby = placement.Never })
	first := s.request(longHistory, 2)
	s.awaitClients()
	s.runFor(40 * time.Second)
	next := s.ask(first, 2)
	s.next(record.Reused, 0)
	s.runFor(10 * time.Millisecond)
	s.crash(s.at(next, 0), betweenTurns, false, false)
	s.runFor(4500 * time.Millisecond)
	for _, p := range s.processes {
		p.engine.slowness = 10
	}
	s.crash(s.at(next, 0), betweenTurns, false, false)
	lostAt := s.now
	s.awaitClients()
	s.expect(s.rebuiltNothingNew(lostAt) == nil, "%v", s.rebuiltNothingNew(lostAt))
	s.verdict()
	s.expect(errors.Is(next.err, owner.ErrStalled), "it ended with: %v", next.err)
}

// Only the first stage has the prompt stored. The second's report is held up, and then it gets no more inputs.
func TestLateNewsOfPositionsThatHavePassedIsNoProgress(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.cost, s.window = 3, 2*time.Millisecond, 256 })
	first := s.request(longHistory, 2)
	later := []*process{s.at(first, 1), s.at(first, 2)}
	s.awaitClients()
	s.runFor(40 * time.Second)
	for _, p := range later {
		s.crash(p, betweenTurns, false, false)()
	}
	s.runFor(5 * time.Second)
	next := s.ask(first, 2)
	s.next(record.Stepped, 1)
	s.runFor(2*wire.AdvancedEvery - 30*time.Millisecond)
	heal := s.block(s.at(next, 1), s.gateway())
	s.runFor(60 * time.Millisecond)
	s.block(s.at(next, 0), s.at(next, 1))
	s.runFor(12 * time.Second)
	heal()
	var progressAt clock.Time // the second stage may deliver one more position as it frees its state
	for _, e := range s.record {
		if e.Kind == record.Accepted && e.Stage == s.stages {
			progressAt = e.At
		}
	}
	s.runFor(progressAt + 31*time.Second - s.now)
	s.expect(errors.Is(next.err, owner.ErrStalled), "31 s after its last progress, it has ended with: %v", next.err)
}

// Only the second stage lacks the stored prompt, so its positions count. Its last report of them is held up.
func TestLateNewsOfProgressCountsFromWhenItWasMade(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.cost, s.window = 3, 2*time.Millisecond, 256 })
	first := s.request(longHistory, 2)
	forgetful := s.at(first, 1)
	s.awaitClients()
	s.runFor(40 * time.Second)
	s.crash(forgetful, betweenTurns, false, false)()
	s.runFor(5 * time.Second)
	next := s.ask(first, 2)
	s.await("a route", func() bool { return next.stream != nil && next.stream.route != nil })
	s.runFor(2*wire.AdvancedEvery - 30*time.Millisecond)
	heal := s.block(s.at(next, 1), s.gateway())
	s.runFor(30 * time.Millisecond)
	s.block(s.at(next, 0), s.at(next, 1))
	s.runFor(6500 * time.Millisecond)
	heal()
	s.awaitClients()
	r := s.checker.Finish(s.now)
	s.expect(errors.Is(next.err, owner.ErrStalled) && r.Broken[audit.NothingHangs] == 0, "it ended with: %v\n%v", next.err, r)
}
