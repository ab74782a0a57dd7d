package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

func TestATurnIsRecomputedIfThatIsQuickerThanItsDisk(t *testing.T) {
	s := newScript(t, storing, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.cost = 2, 16<<10, 200*time.Microsecond })
	first := s.request(4000, 2)
	stage := s.at(first, 0)
	s.awaitClients()
	s.runFor(5 * time.Second)
	stage.disk.slowness = 200 * time.Millisecond // so it never stops answering for long
	began := s.now
	s.awaitTokens(s.repeat(first), 1)
	s.expect(s.now-began < 2*time.Second, "the first token took %v", s.now-began)
	s.finish()
}

// killOverDisks returns lateAfterKill for standbys on the disk, which the engine would take 7 s to compute again.
func killOverDisks(t *testing.T, slow func(*disk)) error {
	t.Helper()
	s := newScript(t, replicas(2), standbys, func(s *setup) {
		s.stages, s.disks, s.stateBytes, s.memory, s.maxPositions = 1, true, 64, 40<<20, 4000
		s.cost, s.stepDelay = 60*time.Microsecond, 400*time.Millisecond
	})
	for range 80 {
		s.awaitTokens(s.request(3000, 150), 1)
	}
	s.runFor(2 * time.Second)
	s.eachDisk(slow)
	return s.lateAfterKill(s.clients[0])
}

func TestAKillCostsUnderFiveSecondsWithStandbysOnASlowDisk(t *testing.T) {
	for name, slow := range map[string]func(*disk){
		"takes 15 ms for reads that overlap": func(d *disk) { d.slowness = 15 * time.Millisecond },
		"takes 1 ms for each in turn":        func(d *disk) { d.readTime = time.Millisecond },
		"takes 3 ms for each in turn":        func(d *disk) { d.readTime = 3 * time.Millisecond },
		"pauses for 600 ms":                  func(d *disk) { d.readsEndAt = d.process.world.now + 600*time.Millisecond },
	} {
		if err := killOverDisks(t, slow); err != nil {
			t.Errorf("with a disk that %s, %v", name, err)
		}
	}
}

func TestAKillCostsUnderFiveSecondsWithStandbysOnADiskThatIsSlowerThanTheEngine(t *testing.T) {
	known.Fails(t, "slow-disk-delays-failover", killOverDisks(t, func(d *disk) { d.readTime = 15 * time.Millisecond }))
}

func TestHungReadsKeepNoMemoryFromARequest(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.stages, s.memory, s.cost, s.keepTurns = 1, 32<<20, 20*time.Microsecond, time.Minute })
	for range 28 {
		s.awaitTokens(s.request(520, 2), 2)
	}
	s.runFor(2 * time.Second)
	s.firstStage().disk.readTime = time.Hour
	for _, first := range s.clients {
		s.repeat(first)
	}
	s.awaitClients()
	large := s.request(14_000, 5)
	s.runFor(5 * time.Second)
	s.expect(large.done && large.err == nil, "a request that fits the stage has %d tokens, and the error %v", len(large.request.Seen), large.err)
}
