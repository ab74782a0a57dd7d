package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// overbook is request for a generation that admission has no room for, such as one that a lost gateway leaves.
func (s *script) overbook(prompt, tokens int) *client {
	s.t.Helper()
	c := s.unrefused(0, prompt, tokens)
	s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
	return c
}

func TestAFullFleetAbsorbsItsLargestLoss(t *testing.T) {
	for name, c := range map[string]struct {
		machines, zones int
		target          string
		shape           func(*workload)
	}{
		"a zone's memory":       {6, 3, "zone", func(*workload) {}},
		"one of two machines":   {2, 0, "machine", func(*workload) {}},
		"one of three machines": {3, 0, "machine", func(*workload) {}},
		"a zone's engines": {6, 3, "zone", func(w *workload) {
			w.Cluster.Work, w.Cluster.MemoryMiB, w.Traffic[0].Prompt = 12_000, 0, lengths{4, 0, 4}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := memoryOverload()
			file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Machines.Zones = c.machines, c.machines, c.zones
			file.Traffic[0].Rate, file.Traffic[0].Output = 100, lengths{200, 0.3, 400}
			file.Faults = []faultPlan{{At: 11, Do: "kill", Target: c.target}}
			c.shape(file)
			r := play(t, file, replayOptions{})
			all, after := r.waits.between(0, 60), r.waits.between(13, 16)
			worst, usual := r.fired[0].worstExtra, after.extras.quantile(0.5)
			measured(t, "%d streams ran; worst extra wait %.0f ms, and usually %.0f ms afterwards", r.sampleAt(10).streams, ms(worst), ms(usual))
			if all.endings[refused] == 0 || all.endings[failed] > 0 || worst > 500*time.Millisecond || usual > 30*time.Millisecond {
				t.Errorf("want refusals, no failure, no extra wait over 500 ms, and most within 30 ms: %v", r.waits.causes)
			}
		})
	}
}

// Twelve of these answers fill what one of the two holders has.
func TestAdmissionForeseesLongAnswers(t *testing.T) {
	t.Parallel()
	accepted := func(shortAnswers int, apart time.Duration) int {
		s := costly(t, replicas(2), func(s *setup) {
			s.stages, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, 40<<20, 20*time.Microsecond, 10*time.Millisecond, 0
		})
		for range shortAnswers {
			s.awaitTokens(s.request(10, 2), 2)
		}
		for i := range 40 {
			s.newClient(time.Duration(i)*apart, 10, 1500).refusals = maxRefusals
		}
		s.runFor(14 * time.Second)
		return len(slices.DeleteFunc(s.clients[shortAnswers:], func(c *client) bool { return c.refused }))
	}
	atFirst, amongShort, turningLong := accepted(0, time.Millisecond), accepted(100, time.Millisecond), accepted(100, 340*time.Millisecond)
	measured(t, "%d were accepted before any answer had ended, %d after short ones, and %d as they turned long", atFirst, amongShort, turningLong)
	if atFirst != 12 || amongShort != 40 || turningLong > 30 {
		t.Error("want 12, 40 and at most 30")
	}
}

// At their limits, the 40 would need five times the memory that may be used.
func TestANewGatewayFearsNoGrowthOfOthersStreams(t *testing.T) {
	s := costly(t, replicas(2), func(s *setup) {
		s.stages, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, 40<<20, 20*time.Microsecond, 50*time.Millisecond, 0
	})
	for range 100 {
		s.awaitTokens(s.request(10, 2), 2)
	}
	for range 40 {
		s.request(10, 2500)
	}
	newcomer := s.startGateway(1)
	for i := range 3 {
		s.runFor(500 * time.Millisecond)
		request := owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 2500}
		newcomer.turn(func(now clock.Time) {
			_, err := newcomer.owner.Generate(&request, new(deafSink), now)
			s.expect(err == nil, "its request %d got %v", i, err)
		})
	}
}

// beyondSurvivors gives each gateway a burst at one moment, and returns how many more requests were accepted than two of three holders hold.
func beyondSurvivors(t *testing.T, gateways, each int) int {
	t.Helper()
	s := costly(t, replicas(3), func(s *setup) {
		s.stages, s.gateways, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, gateways, 24<<20, time.Microsecond, time.Second, 0
	})
	prompt := int(float64(s.memory*15/16)/(float64(each)+0.7)) / int(wire.PositionBytes(s.spec, 0))
	accepted := 0
	for range 20 {
		for _, p := range s.processes[3:] {
			for range each {
				request := owner.Request{Prompt: randomPrompt(s.random, prompt-20), MaxTokens: 10}
				p.turn(func(now clock.Time) {
					if _, err := p.owner.Generate(&request, new(deafSink), now); err == nil {
						accepted++
					}
				})
			}
		}
		s.runFor(30 * time.Millisecond)
	}
	measured(t, "%d gateways accepted %d, where %d fit", gateways, accepted, 2*each)
	return accepted - 2*each
}

func TestGatewaysShareTheRoomInABurst(t *testing.T) {
	for _, gateways := range []int{1, 2, 4} {
		for _, each := range []int{2, 5, 30} {
			// At one moment, each gateway may give the last place away.
			if beyond := beyondSurvivors(t, gateways, each); beyond >= gateways || beyond < -each/2 {
				t.Errorf("%d gateways accepted %d beyond the %d that fit", gateways, beyond, 2*each)
			}
		}
	}
}
