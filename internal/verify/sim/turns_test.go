package sim

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/model"
)

// Paging takes all the engine's time that it can get.
func TestStreamsThatCameInAFailoverGetTheirTurnsInMemory(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.standby, s.memory, s.cost, s.stepDelay = 1, placement.Never, 24<<20, 200*time.Microsecond, 50*time.Millisecond
	})
	for i := range 60 {
		s.newClient(time.Duration(i)*20*time.Millisecond, 20, 500)
	}
	s.runFor(17 * time.Second)
	s.kill(s.at(s.clients[0], 0))
	for period := range 3 {
		had := map[*client]int{}
		for _, c := range s.clients {
			had[c] = len(c.request.Seen)
		}
		s.runFor(5 * time.Second)
		for _, c := range s.clients {
			s.expect(len(c.request.Seen) > had[c] || c.done && c.err == nil || c.refused, "client %d had no token in period %d", c.number, period)
		}
	}
	s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
}

// Their text stays in memory while a generation is paged out.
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
	paged := s.firstStage().holder.Stats().Preemptions
	s.expect(paged == 0, "%d streams were accepted, and the survivor had to decode fields again %d times", live, paged)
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

// A reserve's copy keeps the second turn from being saved. The third comes just before that is given up.
func TestATurnKeepsTheSaveThatItStartsFrom(t *testing.T) {
	s := costly(t, replicas(1), oneStage, func(s *setup) { s.device.importCost = 10 * time.Millisecond })
	first := s.request(longHistory, 2)
	holder := s.at(first, 0)
	s.awaitClients()
	s.runFor(8 * time.Second)
	s.awaitTokens(s.request(2*longHistory, 1500), 1)
	s.startStage(1, 0, "", false)
	s.runFor(10 * time.Second)
	s.startStage(2, 0, "", false)
	second := s.ask(first, 100)
	s.awaitTokens(second, 60)
	holder.engine.exportPace = 300 * time.Microsecond
	s.pick(func(p *process) bool { return p.holder != nil && p.info.Replica == 1 }).drain()
	s.await("the second turn", func() bool { return second.done })
	s.runFor(4900 * time.Millisecond)
	third := s.ask(second, 2)
	s.await("the third turn", func() bool { return third.done })
	holder.engine.exportPace = 0
	s.finishSmoothly()
}
