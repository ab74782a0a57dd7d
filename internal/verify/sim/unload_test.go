package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// Standbys whose memory is needed.

// The stream's length decides how much of its last chunk is in the engine, and a slow export how many copies come meanwhile.
func TestAnIdleHolderKeepsAStandbyWhenMemoryRunsOut(t *testing.T) {
	t.Parallel()
	for phase := range 6 {
		s, c := crowdedPeer(t)
		s.runFor(time.Duration(phase) * 700 * time.Millisecond)
		peer := s.standbyOf(0)
		peer.engine.exportCost = time.Duration(phase) * 3 * time.Millisecond
		stop := s.judgeExposure()
		other := s.overbook(longHistory, 2)
		s.expect(s.at(other, 0) == peer, "phase %d: the standby is not in the way", phase)
		s.await("the other request", func() bool { return other.done })
		stop()
		s.expect(s.count(record.Lost, s.gateway()) == 0, "phase %d: the standby was dropped", phase)
		peer.engine.exportCost = 0
		s.finishAfterKill(c)
	}
}

// standbyOnItsWayOut returns a stream whose standby is leaving the engine for another request's long prompt.
func standbyOnItsWayOut(t *testing.T) (s *script, c, other *client) {
	t.Helper()
	s, c = crowdedPeer(t)
	peer := s.standbyOf(0)
	peer.engine.exportCost = 10 * time.Millisecond
	other = s.overbook(longHistory, 2)
	s.runFor(200 * time.Millisecond)
	s.expect(other.stream.generation.Delivered() == 0, "the other request did not have to wait")
	peer.engine.exportCost = 0
	return s, c, other
}

func TestAStandbyThatIsLeavingTheEngineCanTakeOver(t *testing.T) {
	s, c, other := standbyOnItsWayOut(t)
	s.after(time.Second, other.cancel)
	s.finishAfterKill(c)
}

// Here the other request stays. It does not fit beside the stream, and its prefill takes 12 s.
func TestAPreemptedStreamDoesNotWaitForALongPrefill(t *testing.T) {
	s, c, other := standbyOnItsWayOut(t)
	late := s.lateAfterKill(c)
	measured(t, "the stream waited %v", c.longestWait)
	s.expect(late == nil, "want under 5 s")
	s.expect(other.preemptions > 0 && other.found == 0, "the prompt was preempted %d times, and %d of its tokens count as cached", other.preemptions, other.found)
	s.finish()
}

// Both answers are far longer than expected, and end up needing over half of a stage each.
func TestStandbysOutlastAnswersThatOutgrowTheirEstimate(t *testing.T) {
	s := costly(t, func(s *setup) { s.stages, s.keepTurns, s.memory, s.stepDelay = 1, 0, 48<<20, time.Millisecond })
	first := s.request(7000, 6000)
	s.runFor(500 * time.Millisecond)
	second := s.overbook(7000, 6000)
	s.expect(s.at(first, 0) != s.at(second, 0), "both are on one holder")
	stop := s.judgeExposure()
	s.awaitTokens(first, 5800)
	stop()
	s.expect(s.count(record.Lost, s.gateway()) == 0, "a standby was dropped")
	s.finishSmoothly()
}

func disklessCrowdedPeer(t *testing.T) (*script, *client) {
	t.Helper()
	s := costly(t, func(s *setup) { s.stages, s.disks, s.keepTurns, s.memory = 1, false, 0, 40<<20 })
	c := s.request(longHistory, 1000)
	s.awaitTokens(c, 50)
	return s, c
}

func TestAnIdleHolderWithNoDiskRefusesWhatWouldDisplaceALongStandby(t *testing.T) {
	s, c := disklessCrowdedPeer(t)
	stop := s.judgeExposure()
	s.newClient(0, longHistory, 2)
	s.runFor(5 * time.Second)
	stop()
	s.finishAfterKill(c)
	s.awaitTokens(s.request(longHistory, 2), 1) // now there is room
}

// Two streams of 25 MB leave two stages of 42 MB no room for a whole standby, and an accepted stream comes first.
func TestAStandbyThatAResumeDisplacedIsReportedAndRemade(t *testing.T) {
	s, c := disklessCrowdedPeer(t)
	resume := s.newClient(0, longHistory, 2)
	resume.request.Resumed = true
	s.runFor(time.Second)
	known.Fails(t, "full-memory-drops-standby", s.exposed(c))
	s.expect(s.exposed(c) == nil || s.gateway().owner.Stats().Exposed > 0, "the stream does not count as exposed")
	s.await("the resume's end", func() bool { return resume.done })
	freed := s.now
	s.await("a new standby", func() bool { return s.exposed(c) == nil })
	measured(t, "the stream was safe again after %v", s.now-freed)
	s.expect(s.now-freed < 5*time.Second, "want under 5 s")
	s.finishAfterKill(c)
}

func TestAResumeGoesWhereItDisplacesNoStandby(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, 4} {
		s := newSeededScript(t, seed, func(s *setup) {
			s.stages, s.standby, s.stateBytes, s.maxPositions, s.memory = 1, placement.ByBudget, 2048, 1<<16, 40<<20
			s.stepDelay = 30 * time.Millisecond
		})
		c := s.request(longHistory, 200)
		s.awaitTokens(c, 50)
		resume := s.newClient(0, longHistory, 2)
		resume.request.Resumed = true
		s.runFor(time.Second)
		if err := s.exposed(c); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Copies keep coming while the standbys go to the disk.
func TestALoweredMemoryLimitDropsNoStandby(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, standbys, func(s *setup) { s.stateBytes, s.stepDelay, s.cost = 256, 20*time.Millisecond, 200*time.Microsecond })
	for range 20 {
		s.awaitTokens(s.request(3000, 900), 1)
	}
	s.eachDisk(func(d *disk) { d.slowness = 5 * time.Millisecond })
	standbys := map[*client]*owner.Binding{}
	for _, c := range s.clients {
		standbys[c] = c.stream.generation.Spare(0)
	}
	s.crowdOutStandbys()
	for c, standby := range standbys {
		s.expect(standby != nil && c.stream.generation.Spare(0) == standby, "client %d has lost its standby", c.number)
	}
}
