package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// turnLong has admission expect short answers, and accept long ones. Two do not fit a stage, and a rebuild takes 10 s.
func turnLong(t *testing.T, replicaCount, streams int, change ...func(*setup)) (*script, []*client) {
	t.Helper()
	s := costly(t, append([]func(*setup){replicas(replicaCount), func(s *setup) {
		s.stages, s.memory, s.stepDelay = 1, 40<<20, 10*time.Millisecond
	}}, change...)...)
	for range 100 {
		s.awaitTokens(s.request(10, 2), 2)
	}
	s.runFor(30 * time.Second)
	var long []*client
	for i := range streams {
		long = append(long, s.newClient(time.Duration(i)*8*time.Second, 7000, 4000))
	}
	return s, long
}

func preemptions(clients []*client) (n int) {
	for _, c := range clients {
		n += c.preemptions
	}
	return n
}

func TestLongAnswersThatOutgrowAStageWaitUnderFiveSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		replicas, streams int
		kill              bool
		change            func(*setup)
	}{
		"one replica":          {1, 2, false, func(*setup) {}},
		"two replicas":         {2, 2, false, func(*setup) {}},
		"a loss among three":   {3, 3, true, func(*setup) {}},
		"no cached prefixes":   {1, 2, false, func(s *setup) { s.keepTurns = 0 }},
		"two stages":           {1, 2, false, func(s *setup) { s.stages = 2 }},
		"state follows a seed": {1, 2, false, func(s *setup) { s.stateIgnoresSampling = false }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, long := turnLong(t, c.replicas, c.streams, c.change)
			if s.runFor(45 * time.Second); c.kill {
				s.kill(s.at(long[0], 0))
			}
			s.finish()
			measured(t, "%s: the worst wait is %v, with %d preemptions", name, longestWait(long), preemptions(long))
			s.expect(s.lateStreams() == nil && preemptions(long) > 0, "want under 5 s, and some")
		})
	}
}

// A preemption ends the stream's standby, so its saved state is on one machine only.
func TestKnownALossJustAfterAPreemptionCostsARebuild(t *testing.T) {
	t.Parallel()
	s, long := turnLong(t, 2, 2)
	s.await("a preemption", func() bool { return preemptions(long) > 0 })
	s.runFor(time.Second)
	s.crash(s.at(long[1], 0), betweenTurns, false, false)
	s.finish()
	known.Fails(t, "loss-after-preemption-rebuilds", s.lateStreams())
}

// Two of the four fit. Each stage rebuilds one in about half a second, and the stages do so one after another.
func TestKnownRebuildsOfALongPipelineAddUp(t *testing.T) {
	t.Parallel()
	var verdict error
	for _, seed := range []uint64{2, 3, 12} {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.disks, s.stateBytes, s.activationBytes, s.memory = 16, true, 512, 64, 520<<10
			s.cost, s.stepDelay, s.latency, s.eventLimit = 4*time.Millisecond, 0, 200*time.Microsecond, 10*maxEvents
		})
		for range 4 {
			s.unrefused(s.upTo(time.Second), 130, 200)
		}
		s.expect(s.finish().RedoneSteps == 0, "seed %d: steps were redone", seed)
		if err := s.lateStreams(); err != nil {
			verdict = errors.Join(verdict, fmt.Errorf("seed %d: %w", seed, err))
		}
	}
	known.Fails(t, "preempted-stream-waits", verdict)
}

// Each stage chooses its victims alone, so a stream can lose one stage's memory while it waits for another's.
func TestKnownStagesDisagreeAboutAReturningStream(t *testing.T) {
	t.Parallel()
	s := costly(t, replicas(1), func(s *setup) {
		s.stages, s.memory, s.activationBytes, s.stepDelay = 3, 41_817_600, 64, 3*time.Millisecond
	})
	s.unrefused(0, 7000, 4000)
	s.unrefused(8*time.Second, 7000, 4000)
	s.finish()
	known.Fails(t, "preempted-stream-waits", s.lateStreams())
}
