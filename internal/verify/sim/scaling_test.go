package sim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// neededAt returns the sum of the gateways' figures, under a steady load that is short of memory first.
func neededAt(at seconds, zones int, faults ...faultPlan) (needed float64) {
	file := memoryOverload()
	file.Duration, file.Traffic[0].Rate, file.Faults = at+1, 30, faults
	file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Machines.Zones = 6, 6, zones
	r := newReplay(file, replayOptions{})
	r.at(at, func() {
		for _, f := range r.fronts {
			needed += f.process.owner.Stats().ReplicasNeeded
		}
	})
	r.run()
	return needed
}

func TestAnOutageLeavesTheReplicasNeeded(t *testing.T) {
	t.Parallel()
	want := neededAt(45, 3)
	for _, plan := range []faultPlan{
		{At: 20, Do: "pause", Target: "directory-majority", For: 26},
		{At: 20, Do: "kill", Target: "machine", Count: 6},
		{At: 20, Do: "pause", Target: "machine", Count: 6, For: 15},
		{At: 20, Do: "kill", Target: "zone"},
	} {
		needed := neededAt(45, 3, plan)
		measured(t, "%s: %.2f, and %.2f with no fault", plan.title(), needed, want)
		if want < 3 || math.Abs(needed/want-1) > 0.1 {
			t.Errorf("%s: want over 3 replicas, and as many within a tenth", plan.title())
		}
	}
}

func TestReplicasNeededIncludeTheRoomForALoss(t *testing.T) {
	inZones, onMachines := neededAt(15, 3), neededAt(15, 0)
	if math.Abs(inZones*2/3-(onMachines-1)) > 0.1 {
		t.Errorf("%.2f are needed in three zones and %.2f in one, want two thirds of the first to be one less than the second", inZones, onMachines)
	}
}

func TestAKeyHasItsShareFromItsFirstRequest(t *testing.T) {
	for limit, change := range map[string]func(*setup){
		"generations": func(s *setup) { s.maxGenerations = 40 },
		"memory":      func(s *setup) { s.memory = 1 << 20 },
	} {
		s := newScript(t, replicas(2), change, func(s *setup) { s.stages, s.cost = 1, 20*time.Microsecond })
		ask := func(key string) *client {
			c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 500, Sampling: model.Sampling{Seed: 1}, Client: key, Contested: true})
			s.runFor(20 * time.Millisecond)
			return c
		}
		for full := false; !full; {
			full = ask("flood").refusals > 0
		}
		measured(t, "the limit on %s stopped the flood at %d", limit, s.gateway().owner.Live())
		s.expect(ask("new").refusals == 0, "at the limit on %s, a new key's request was refused", limit)
	}
}

func (s *script) replicasNeeded() (needed float64) {
	for _, gateway := range s.liveGateways() {
		needed += gateway.owner.Stats().ReplicasNeeded
	}
	return needed
}

func TestALightLoadNeedsAReplicaAndItsPeer(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		for busy := 1; busy <= 3; busy++ {
			s := newScript(t, oneStage, threeGateways, replicas(replicaCount), func(s *setup) { s.cost = 10 * time.Microsecond })
			for i := range 40 {
				s.newClient(time.Duration(i)*500*time.Millisecond, 10, 200).via = s.liveGateways()[i%busy]
			}
			s.runFor(18 * time.Second)
			s.expect(math.Ceil(s.replicasNeeded()) == 2, "%d replicas, %d busy gateways: the figure is %.2f", replicaCount, busy, s.replicasNeeded())
		}
	}
}

func TestReplicasNeededCountMemoryAsAdmissionDoes(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(6), func(s *setup) { s.memory, s.stateBytes, s.cost = 256<<10, 256, 10*time.Microsecond })
	for i := range 110 { // four at a time, of which no two fit one holder
		s.newClient(time.Duration(i)*300*time.Millisecond, 400, 100)
	}
	s.runFor(30 * time.Second)
	s.expect(s.replicasNeeded() > 5.5, "the figure is %.2f", s.replicasNeeded())
}

func TestARequestThatKeepsComingKeepsAskingForAReplica(t *testing.T) {
	s := newScript(t, oneStage, replicas(1))
	s.crash(s.firstStage(), betweenTurns, false, false)
	s.runFor(3 * time.Second)
	prompt := randomPrompt(s.random, 10)
	for try := range 60 {
		refusal := s.offer(prompt)
		if s.runFor(time.Second); refusal == nil || s.replicasNeeded() < 1 {
			t.Fatalf("try %d got %v, and the figure is %g", try, refusal, s.replicasNeeded())
		}
	}
}

// endSink is for a request of which only the end matters.
type endSink struct {
	deafSink
	ended func()
}

func (k *endSink) End(error, bool) { k.ended() }

// neededByClients returns the figure for 48 clients that each have one request at a time, where about 20 fit.
func neededByClients(t *testing.T, newPrompt bool, pause func(retryAfter time.Duration) time.Duration) float64 {
	t.Helper()
	s := newScript(t, oneStage, replicas(3), func(s *setup) { s.memory, s.stateBytes, s.cost = 512<<10, 256, 10*time.Microsecond })
	s.requested[0] = true
	var ask func(prompt []model.Token)
	askAnew := func() { ask(randomPrompt(s.random, 50)) }
	ask = func(prompt []model.Token) {
		request, gateway := owner.Request{Prompt: prompt, MaxTokens: 100}, s.gateway()
		owner.NameRequest(&request, s.spec, true)
		gateway.turn(func(now clock.Time) {
			_, err := gateway.owner.Generate(&request, &endSink{ended: func() { s.after(s.upTo(20*time.Millisecond), askAnew) }}, now)
			if refusal, ok := errors.AsType[*placement.OverloadedError](err); ok && newPrompt {
				s.after(pause(refusal.RetryAfter), askAnew)
			} else if ok {
				s.after(pause(refusal.RetryAfter), func() { ask(prompt) })
			}
		})
	}
	for range 48 {
		s.after(s.upTo(time.Second), askAnew)
	}
	s.runFor(time.Minute)
	return s.replicasNeeded()
}

func TestTheSameClientsNeedAsMuchHoweverTheyRetry(t *testing.T) {
	t.Parallel()
	obey := func(retryAfter time.Duration) time.Duration { return retryAfter }
	hurry := func(time.Duration) time.Duration { return 50 * time.Millisecond }
	figures := []float64{neededByClients(t, false, obey), neededByClients(t, true, obey), neededByClients(t, false, hurry), neededByClients(t, true, hurry)}
	measured(t, "obeying Retry-After with the same prompt and a new one, and then not: %.1f", figures)
	if slices.Min(figures) < 5 || slices.Max(figures) > 1.2*slices.Min(figures) {
		t.Error("want over 5 replicas, and as many within a fifth")
	}
}
