package sim

import (
	"testing"
	"time"
)

// A machine that keeps a twentieth of its CPU takes a tenth of a second for each answer. Its streams must leave in a few of
// those, so none may stop to wait for a copy from it. Just after a ramp, many of their standbys have little.
func TestACrowdOfStreamsLeavesAStarvedMachineWithoutWaitingForItsCopies(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2}
	var mean time.Duration
	for _, seed := range seeds {
		file, err := loadWorkload(workloadPath("slow-machine"))
		if err != nil {
			t.Fatal(err)
		}
		file.Seed, file.Duration, file.Traffic[0].Ramp = seed, 7, 3
		file.Faults = []faultPlan{{At: 5, Do: "squeeze", Target: "machine", Duty: 0.95, For: 2}}
		r := newReplay(file, replayOptions{trace: tracer()})
		r.run()
		worst := r.fired[0].worstExtra
		measured(t, "seed %d: the worst extra wait was %.0f ms; moves %v", seed, ms(worst), r.waits.moves)
		if mean += worst / time.Duration(len(seeds)); r.waits.moves["it is slow"] == 0 {
			t.Error("no stage left the slow machine")
		}
	}
	if mean > 750*time.Millisecond {
		t.Errorf("the mean of the worst waits is %v, want at most 750 ms", mean)
	}
}

// A slow holder's answers are often late, and each false alarm has its standbys loaded with whatever they have.
func TestNoStreamStopsToWaitForASlowHoldersExports(t *testing.T) {
	t.Parallel()
	s := costly(t, oneStage, standbys, func(s *setup) { s.cost, s.keepTurns, s.device.exportPace = 200*time.Microsecond, 0, time.Millisecond })
	s.request(200, 2000) // so that the peer has a speed to compare
	c := s.request(3000, 2000)
	s.awaitTokens(c, 2)
	slow := s.at(c, 0)
	s.freezeFor(slow, betweenTurns, s.permit)
	s.await("a loaded standby", func() bool { return c.stream.generation.Spare(0).Loaded() })
	s.expect(c.stream.generation.Spare(0).Has() < 1500, "the standby has most of the state already")
	s.runFor(s.permit)
	s.starve(slow)
	var longest time.Duration
	s.await("a token from the peer", func() bool {
		longest = max(longest, s.now-c.tokenAt)
		return s.at(c, 0) != slow && !c.stream.generation.Current(0).Unproven()
	})
	measured(t, "the longest wait was %v", longest)
	s.expect(longest < 400*time.Millisecond, "the stream waited for its copy")
}

// A slow machine's links are slow too. An heir that could compute what it lacks in a moment would wait long for the inputs.
func TestNoStreamStopsWhileItsHeirReadsFromASlowStage(t *testing.T) {
	t.Parallel()
	s := costly(t, standbys, func(s *setup) {
		s.cost, s.keepTurns, s.activationBytes, s.device.exportPace = 20*time.Microsecond, 0, 1024, 2*time.Millisecond
		s.window, s.latency = 16<<10, 2*time.Millisecond // so the inputs take many round trips
	})
	s.request(200, 2000) // so that the peers have a speed to compare
	c := s.request(3000, 2000)
	s.awaitTokens(c, 2)
	first, last := s.at(c, 0), s.at(c, 1)
	s.freezeFor(last, betweenTurns, s.permit)
	s.await("a loaded standby", func() bool { return c.stream.generation.Spare(1).Loaded() })
	s.runFor(s.permit)
	s.starve(first)
	s.starve(last)
	s.expect(s.at(c, 0) == first && c.stream.generation.Current(1).Has() < 1500, "the standbys have most of the state already")
	var longest time.Duration
	s.await("a token from the peers", func() bool {
		longest = max(longest, s.now-c.tokenAt)
		return s.at(c, 0) != first && s.at(c, 1) != last && s.now == c.tokenAt
	})
	measured(t, "the longest wait was %v", longest)
	s.expect(longest < 250*time.Millisecond, "the stream waited for its heir's inputs")
}
