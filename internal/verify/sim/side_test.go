package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/stage/holder"
)

// The mechanisms that move copies at the network's rate, and beside an engine's calls.

func overlapping(s *setup) { s.device.overlaps = true }

// farDevice has one stage with calls of 100 ms, and a round trip of about 3 ms.
func farDevice(s *setup) {
	largeModel(s)
	s.stages, s.stateBytes, s.cost, s.latency, s.keepTurns = 1, 8<<10, time.Microsecond, 1500*time.Microsecond, 0
}

// timeToProtect kills the holder of a stream with 130 MB of state. It returns how long its heir then had state with
// no copy, and the longest wait for a token meanwhile.
func timeToProtect(t *testing.T, change ...func(*setup)) (took, gap time.Duration) {
	t.Helper()
	s := newScript(t, append(change, replicas(3), farDevice, standbys)...)
	c := s.request(16_000, 100)
	s.awaitTokens(c, 20)
	first := s.at(c, 0)
	s.kill(first)
	s.awaitTokens(c, 1)
	heir, began := s.at(c, 0), s.now
	s.expect(heir.holder.Stats().UncopiedBytes > 100<<20, "the heir's gauge shows %d bytes with no copy", heir.holder.Stats().UncopiedBytes)
	for heir.holder.Stats().UncopiedBytes > 10<<20 {
		before := s.now
		s.awaitTokens(c, 1)
		gap = max(gap, s.now-before)
	}
	took = s.now - began
	measured(t, "the copy took %v, and a token waited for up to %v", took, gap)
	s.finish()
	return took, gap
}

func TestACopyIsRemadeBesideTheCallsAtTheNetworksRate(t *testing.T) {
	t.Parallel()
	if took, gap := timeToProtect(t, overlapping); took > 550*time.Millisecond || gap > 110*time.Millisecond {
		t.Error("want at most 550 ms, and 110 ms")
	}
}

func TestACopyIsRemadeBetweenTheCallsOfAnEngineThatCannotOverlap(t *testing.T) {
	t.Parallel()
	if took, gap := timeToProtect(t); took > 1200*time.Millisecond || gap > 140*time.Millisecond {
		t.Error("want at most 1.2 s, and 140 ms")
	}
}

func TestTheGaugeShowsAMissingSecondCopy(t *testing.T) {
	s := costly(t, replicas(3))
	c := s.request(4000, 400)
	s.awaitTokens(c, 1)
	stats := func() holder.Stats { return s.at(c, 1).holder.Stats() }
	const much = 4 << 20
	s.expect(stats().UncopiedBytes < much && stats().SecondUncopiedBytes > much, "at the first token, got %+v", stats())
	s.await("the second copy", func() bool { return stats().SecondUncopiedBytes < much })
	s.expect(len(c.stream.generation.Copies(1)) == 2, "the gauge has fallen with no second copy")
	s.finish()
}

// The export fails while the step after it is in the engine.
func TestAnExportThatFailsBesideACallRedoesNoStep(t *testing.T) {
	for _, position := range []int{100, 210} {
		s := newScript(t, standbys, overlapping, func(s *setup) { s.stages, s.stepDelay, s.device.callCost = 1, 0, 20*time.Millisecond })
		c := s.request(200, 100)
		bad := s.poison(c, 0, position, panics)
		bad.task = exporting
		s.awaitClients()
		measured(t, "%d exports failed, and the client got %d tokens", bad.strikes, len(c.request.Seen))
		s.expect(bad.strikes > 0, "no export failed")
		s.expectEachStepOnce(c)
	}
}

func TestAStageWhoseExportHangsBesideItsCallsStops(t *testing.T) {
	s := newScript(t, standbys, overlapping, func(s *setup) { s.longestCall = 2 * time.Second })
	c := s.request(200, 400)
	s.poison(c, 1, 100, hangs).task = exporting
	s.await("a hung export", func() bool { return slices.ContainsFunc(s.processes, (*process).hung) })
	stuck := s.processes[slices.IndexFunc(s.processes, (*process).hung)]
	s.expect(s.runUntil(3*time.Second, func() bool { return stuck.dead }), "the stage still runs")
}

// Behind a large log, the first stage's standby follows the second's.
func TestTheHeirsOfADeviceComputeNothingAgain(t *testing.T) {
	t.Parallel()
	for stage := range 2 {
		s := newScript(t, replicas(3), farDevice, overlapping, standbys, func(s *setup) { s.stages = 2 })
		c := s.request(1000, 40)
		s.awaitTokens(c, 10)
		s.runFor(50 * time.Millisecond)
		s.kill(s.at(c, stage))
		s.awaitTokens(c, 2)
		rebuilt := s.at(c, stage).holder.Stats().Rebuilt
		s.expect(rebuilt == 0, "measured: the heir of stage %d computed %d positions again", stage, rebuilt)
		s.finish()
	}
}

// A request that shares a running prompt has that saved, which needs the engine alone. So the save waits for a call.
func TestAStateThatACallSpoilsIsNotExportedAfterIt(t *testing.T) {
	const call = 20 * time.Millisecond
	for after := time.Duration(0); after < 4*call; after += call / 4 {
		s := newScript(t, replicas(1), overlapping, func(s *setup) {
			s.stages, s.stepDelay, s.device.callCost, s.keepTurns, s.stateIgnoresSampling, s.disks = 1, 0, call, time.Minute, true, true
		})
		c := s.request(200, 20)
		s.poison(c, 0, 205, panics)
		s.awaitTokens(c, 4)
		s.runFor(after)
		s.askAbout(c, 192, 2)
		s.awaitClients()
		s.expect(len(s.problems) == 0, "measured: %q", s.problems)
	}
}
