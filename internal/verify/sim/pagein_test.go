package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// The last stage's heir reads a log that is on a slow disk. Its source may give up the state when only that log is back.
func TestAReaderGetsTheLogOfAPageInThatIsGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.disks, s.stateBytes, s.memory = 2, true, 256, 204000
			s.readTime, s.cost = 200*time.Millisecond, 300*time.Microsecond
		})
		for range 3 {
			s.overbook(5, 330)
		}
		s.runUntil(time.Minute, func() bool { return len(s.clients[0].request.Seen) > 265 })
		s.runFor(s.upTo(time.Second))
		restart := s.crash(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 }), betweenTurns, false, false)
		restart()
		s.verdict()
		for _, c := range s.clients {
			s.expect(c.err == nil || c.refused, "seed %d: client %d ended with %v", seed, c.number, c.err)
		}
	}
}

// Each stage has memory for one of the two streams, and takes over a second to read one back.
func TestTurnsOverASlowDiskGiveManyTokensEach(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.disks, s.stateBytes, s.memory, s.readTime, s.cost, s.latency = true, 256, 200<<10, 210*time.Millisecond, 3*time.Millisecond, 4*time.Millisecond
	})
	for range 2 {
		s.overbook(1, 390)
	}
	done := func() bool { return s.clients[0].done && s.clients[1].done }
	s.expect(s.runUntil(3*time.Minute, done), "after three minutes they have %d and %d tokens", len(s.clients[0].request.Seen), len(s.clients[1].request.Seen))
	s.finish()
}

// twoInTurns starts two streams on stages that have memory for one of them.
func twoInTurns(t *testing.T, change func(*setup)) *script {
	t.Helper()
	s := newScript(t, replicas(1), change, func(s *setup) {
		s.stateBytes, s.memory, s.cost, s.latency, s.stepDelay = 256, 200<<10, 4*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond
	})
	s.request(5, 400)
	s.overbook(5, 400)
	return s
}

func TestTurnsOverASlowDiskTakeAboutAsLongAsWithNone(t *testing.T) {
	t.Parallel()
	for stages := 1; stages <= 3; stages++ {
		took := func(readTime time.Duration) time.Duration {
			s := twoInTurns(t, func(s *setup) { s.stages, s.disks, s.readTime = stages, readTime > 0, readTime })
			s.finish()
			return max(s.clients[0].endedAt, s.clients[1].endedAt)
		}
		none := took(0)
		for _, readTime := range []time.Duration{200 * time.Millisecond, 650 * time.Millisecond} {
			if slow := took(readTime); slow > none*3/2 {
				t.Errorf("%d stages take %v with reads of %v, and %v with no disk", stages, slow, readTime, none)
			}
		}
	}
}

func TestTurnsGoBackToADiskThatHasRecovered(t *testing.T) {
	s := twoInTurns(t, func(s *setup) { s.stages, s.disks, s.readTime = 1, true, 650*time.Millisecond })
	s.await("a rebuild", func() bool { return s.firstStage().holder.Stats().Rebuilt > 0 })
	s.eachDisk(func(d *disk) { d.readTime = 0 })
	s.awaitClients()
	bound := s.count(record.Bound, s.firstStage())
	for range 2 {
		s.newClient(0, 5, 400).request.Resumed = true // so it is not refused
	}
	s.finish()
	s.expect(s.count(record.Bound, s.firstStage()) == bound+2, "later turns were rebuilt too")
}
