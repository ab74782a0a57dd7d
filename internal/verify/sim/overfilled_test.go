package sim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// overfilled draws a fleet of up to four stages, and more long streams than it holds. A rebuild takes about 10 s.
// By the seed modulo 4, it loses nothing, a stage, a stage or a gateway. No request may fail.
func overfilled(t *testing.T, seed uint64) *script {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 7))
	losesStage, losesGateway := seed%4 == 1 || seed%4 == 2, seed%4 == 3
	survivors, stages, activationBytes := 1+random.IntN(2), 1+random.IntN(4), []int{64, 64, 64, 512}[random.IntN(4)]
	replicaCount, streams, extra := survivors, survivors+1, random.IntN(2)
	if losesStage {
		replicaCount, streams = replicaCount+1, streams+extra
	}
	s := newSeededScript(t, seed, replicas(replicaCount), twoGateways, func(s *setup) {
		s.stages, s.standby, s.disks, s.keepTurns, s.stateIgnoresSampling = stages, placement.ByBudget, true, 5*time.Minute, true
		s.stateBytes, s.activationBytes, s.maxPositions, s.eventLimit = 256, activationBytes, 1<<16, 10*maxEvents
		s.cost, s.stepDelay, s.latency = 3*time.Millisecond, 20*time.Millisecond/time.Duration(stages), 200*time.Microsecond
		if s.memory = int64(6400 * (264 + activationBytes)); stages == 1 {
			s.memory = 6400 * 268
		}
	})
	for i := range streams {
		delay := time.Duration(4000*i+random.IntN(3000)) * time.Millisecond
		s.unrefused(delay, 2300+random.IntN(900), 1200+random.IntN(400)).request.Resumable = true
	}
	s.runFor(time.Duration(15000+random.IntN(25000)) * time.Millisecond)
	switch c := s.clients[random.IntN(streams)]; {
	case c.done:
	case losesStage:
		s.crash(s.at(c, random.IntN(stages)), betweenTurns, false, false)
	case losesGateway:
		s.crash(c.stream.gateway, betweenTurns, false, false)
	}
	s.expect(s.verdict().Failed == 0, "seed %d: a request failed", seed)
	measured(t, "seed %d: the worst wait is %v", seed, longestWait(s.clients))
	return s
}

func TestOverfilledFleetsKeepThePromise(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 10, 11, 22, 24, 25, 38, 39, 42, 50, 59, 61, 91, 101, 162, 193, 207, 273, 527, 1019, 1039} { // those from 22 on catch mutants
		if err := overfilled(t, seed).lateStreams(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In each, a stage is lost while a stream's standby is on the disk, and the heir has no room for it.
func TestAnHeirWithNoRoomKeepsItsStateAndItsPlace(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{122, 129, 130, 341} {
		s := overfilled(t, seed)
		again := -s.stages * len(s.clients)
		for _, e := range s.record {
			if (e.Kind == record.Stepped || e.Kind == record.Rebuilt) && e.From == 0 {
				again++
			}
		}
		s.expect(again == 0, "seed %d: %d states were computed again from their start", seed, again)
		if err := s.lateStreams(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// About one overfilled fleet in 15 that loses a stage shows this. There are several here, since a change of timing can mend any one.
// In the last run, a resume's stages wait for memory one after another.
func TestKnownALossInAnOverfilledFleetCanCostOverFiveSeconds(t *testing.T) {
	t.Parallel()
	var verdict error
	for _, seed := range []uint64{54, 137, 5022, 5101, 5189} {
		verdict = errors.Join(verdict, overfilled(t, seed).lateStreams())
	}
	s := resumingRivals(t, 83)
	s.verdict()
	verdict = errors.Join(verdict, s.lateStreams())
	known.Fails(t, "preempted-stream-waits", verdict)
}
