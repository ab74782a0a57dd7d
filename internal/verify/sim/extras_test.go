package sim

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// Their text stays in memory while a generation waits for room.
func TestOnlyTheFieldsThatASurvivorCanHoldAreAccepted(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, 64, 8<<20, 20*time.Microsecond, 100*time.Millisecond
	})
	for i := range 40 {
		s.withFields(time.Duration(i)*50*time.Millisecond, 200<<10, 100)
	}
	s.runFor(3 * time.Second)
	live := s.gateway().owner.Live()
	s.expect(live >= 10, "only %d of the 12 that fit were accepted", live)
	if err := s.lateAfterKill(s.clients[0]); err != nil {
		t.Error(err)
	}
	preempted := s.firstStage().holder.Stats().Preemptions
	s.expect(preempted == 0, "%d streams were accepted, and the survivor had to decode fields again %d times", live, preempted)
}

// The simulator's notes begin with their request's fields.
func TestOnlyTheNotesThatAStageCanHoldAreAccepted(t *testing.T) {
	for _, gap := range []time.Duration{0, 50 * time.Millisecond} {
		s := costly(t, replicas(1), func(s *setup) {
			s.stages, s.notes, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, true, 64, 4<<20, 20*time.Microsecond, 10*time.Millisecond
		})
		sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 400))}
		for i := range 40 {
			s.send(time.Duration(i)*gap, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 1000, Sampling: sampling, NoteBytes: 1024})
		}
		s.runFor(40 * time.Second)
		completed := 0
		for _, c := range s.clients {
			s.expect(c.done && (c.err == nil || c.refused), "client %d has %d tokens, and the error %v", c.number, len(c.request.Seen), c.err)
			if c.err == nil {
				completed++
			}
		}
		s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
		rebuilt := s.firstStage().holder.Stats().Rebuilt
		s.expect(rebuilt == 0, "streams made way for others' notes, and %d positions were rebuilt", rebuilt)
		s.expect(gap == 0 || completed >= 3, "only %d completed, as if every note were as long as it may be", completed)
	}
}

// It keeps each note twice. Every answer here fits with one copy.
func TestAnInexactModelsOnlyStageAcceptsNoAnswerWhoseNotesOutgrowIt(t *testing.T) {
	t.Parallel()
	for tokens, fits := range map[int]bool{600: true, 1500: false} {
		s := costly(t, replicas(1), func(s *setup) {
			s.stages, s.notes, s.inexact, s.stateBytes, s.memory, s.stepDelay = 1, true, true, 64, 1<<20, 0
		})
		sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 400))}
		c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: tokens, Sampling: sampling, NoteBytes: 420})
		s.awaitClients()
		s.expect(c.refused != fits && (c.err == nil) == fits, "it got %d of %d tokens, and the error %v", len(c.request.Seen), tokens, c.err)
	}
}

// longBesideFields kills the holder of a stream that nearly fills a stage, whose peer has been offered large fields.
func longBesideFields(t *testing.T, resumed bool) (*script, *client) {
	t.Helper()
	s := costly(t, func(s *setup) {
		s.stages, s.memory, s.cost, s.stepDelay = 1, 32<<20, 20*time.Microsecond, 50*time.Millisecond
	})
	long := s.request(13_500, 300)
	s.awaitTokens(long, 1)
	sampling := model.Sampling{Seed: 1, Fields: model.Fields(strings.Repeat(" ", 250<<10))}
	for i := range 20 {
		s.send(time.Duration(i)*50*time.Millisecond, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 300, Sampling: sampling, Resumed: resumed})
	}
	s.runFor(3 * time.Second)
	s.kill(s.at(long, 0))
	s.awaitClients()
	return s, long
}

func TestALongStreamFitsASurvivorBesideTheFieldsThatItAccepted(t *testing.T) {
	s, long := longBesideFields(t, false)
	s.expect(long.err == nil && s.lateStreams() == nil, "it ended with %v, and %v", long.err, s.lateStreams())
}

// No limit refuses a resume.
func TestAStreamThatCannotFitBesideFieldsHoldsUpNoOther(t *testing.T) {
	s, long := longBesideFields(t, true)
	for _, c := range s.clients[1:] {
		s.expect(c.err == nil && c.longestWait < 5*time.Second, "client %d waited %v, and ended with %v", c.number, c.longestWait, c.err)
	}
	s.expect(long.err == nil, "once they had ended, the long one ended with %v", long.err)
}

// The fields of the streams that it has preempted take the room that the oldest needs to grow.
func TestAnOldStreamThatCannotGrowLetsYoungerOnesFinish(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) {
		s.stages, s.memory, s.cost, s.stepDelay = 1, 32<<20, 20*time.Microsecond, 5*time.Millisecond
	})
	s.awaitTokens(s.request(12_400, 1000), 1)
	for range 20 {
		s.withFields(0, 250<<10, 500)
		s.clients[len(s.clients)-1].request.Resumed = true
	}
	s.awaitClients()
	measured(t, "the worst wait is %v", longestWait(s.clients))
	s.expect(s.lateStreams() == nil, "want under 5 s")
	s.finish()
}

// floodOfBatch offers batch work until its extras fill the stages, and then a priority request like it every 0.5 s.
func (s *script) floodOfBatch(count, urgent int, request func() owner.Request) (priority []*client) {
	send := func(tier wire.Tier, delay time.Duration) *client {
		r := request()
		r.Tier = tier
		return s.send(delay, r)
	}
	for i := range count {
		send(wire.Batch, time.Duration(i)*10*time.Millisecond)
	}
	s.runFor(time.Duration(count)*10*time.Millisecond + 4*time.Second)
	s.expect(s.clients[count-1].refused, "batch work has not filled the stages")
	for range urgent {
		priority = append(priority, send(wire.Priority, 0))
		s.runFor(100 * time.Millisecond)
	}
	for _, c := range priority {
		s.expect(c.refusals == 0, "a priority request was refused: %v", c.refusal)
	}
	return priority
}

func TestTheNotesOfBatchWorkMakeWayForHigherTiers(t *testing.T) {
	t.Parallel()
	for _, inexact := range []bool{false, true} {
		s := costly(t, func(s *setup) {
			s.notes, s.inexact, s.stateBytes, s.memory, s.cost, s.stepDelay = true, inexact, 64, 8<<20, 20*time.Microsecond, 10*time.Millisecond
		})
		sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 400))}
		priority := s.floodOfBatch(40, 6, func() owner.Request {
			return owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 1000, Sampling: sampling}
		})
		s.runFor(5 * time.Second)
		s.kill(s.at(priority[0], s.stages-1))
		s.awaitClients()
		for _, c := range s.clients {
			s.expect(c.err == nil || c.refused, "client %d ended with: %v", c.number, c.err)
		}
		for _, c := range priority {
			s.expect(c.preemptions == 0 && c.longestWait < 2*time.Second, "a priority stream waited %v, with %d preemptions", c.longestWait, c.preemptions)
		}
	}
}

func TestTheFieldsOfBatchWorkMakeWayForHigherTiers(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(2), func(s *setup) {
		s.stages, s.stepDelay, s.cost, s.memory, s.maxGenerations = 1, time.Second, 20*time.Microsecond, 4<<30, 2000
		s.latency = 100 * time.Millisecond
	})
	sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 250<<10))}
	priority := s.floodOfBatch(200, 50, func() owner.Request {
		return owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 30, Sampling: sampling}
	})
	s.runFor(4 * time.Second)
	s.kill(s.at(priority[0], 0))
	s.awaitClients()
	for _, c := range priority {
		s.expect(c.err == nil && c.longestWait < 5*time.Second, "a priority stream waited %v, and ended with: %v", c.longestWait, c.err)
	}
}
