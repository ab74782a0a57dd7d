package sim

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/model"
)

// A machine that has come back gets no copy until its probation is over.
func TestADrainWaitsForAPeerOnProbation(t *testing.T) {
	for _, ofStandby := range []bool{true, false} {
		s := costly(t, replicas(3), func(s *setup) { s.stages, s.hosts = 1, 3 })
		c := s.request(longHistory, 1500)
		s.awaitTokens(c, 50)
		leaving, standby := s.at(c, 0), s.standbyOf(0)
		third := s.pick(func(p *process) bool { return p.runsStage() && p != leaving && p != standby })
		if ofStandby {
			leaving = standby
		}
		restart := s.crash(third, betweenTurns, false, false)
		s.runFor(10 * time.Second)
		restart()
		s.runFor(300 * time.Millisecond)
		stop := s.judgeExposure()
		leaving.drain()
		s.await("the drain's end", func() bool { return leaving.dead })
		s.awaitTokens(c, 2)
		stop()
		s.finishAfterKill(c)
	}
}

// At their longest, the notes of one request would take a quarter of a stage. They are a tenth as long.
func TestTwoReplicasTakeTheNotesThatOneCanHold(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.notes, s.stateBytes, s.memory, s.cost, s.stepDelay = 1, true, 64, 4<<20, 20*time.Microsecond, 10*time.Millisecond
	})
	sampling := model.Sampling{Seed: 4, Fields: model.Fields(strings.Repeat(" ", 80))}
	for i := range 40 {
		s.send(time.Duration(i)*100*time.Millisecond, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 1000, Sampling: sampling, NoteBytes: 1024})
	}
	s.runFor(6 * time.Second)
	running := s.gateway().owner.Live()
	s.expect(running >= 12 && running <= 24, "%d run, and about 20 fit half of a stage", running)
	s.kill(s.at(s.clients[0], 0))
	s.awaitClients()
	s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
	for _, c := range s.clients {
		s.expect(c.err == nil || c.refused, "client %d ended with: %v", c.number, c.err)
	}
}
