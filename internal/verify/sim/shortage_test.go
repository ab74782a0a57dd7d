package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// What a cluster sends when everything is late. If that grows, it keeps a cluster that is short of CPU so for ever.

func TestControlTrafficDoesNotGrowWithLatenessOrTheFleet(t *testing.T) {
	t.Parallel()
	for _, size := range []int{20, 60} {
		s := newScript(t, replicas(size), func(s *setup) { s.gateways, s.cost, s.stepDelay = 12, 20*time.Microsecond, 200*time.Millisecond })
		for range 24 {
			s.newClient(0, 10, 30)
		}
		s.runFor(3 * time.Second)
		rate := func(seconds int) int {
			before := s.network.sent
			s.runFor(time.Duration(seconds) * time.Second)
			return (s.network.sent - before) / seconds
		}
		usual := rate(2)
		heal := raise(&s.network.lag, 1200*time.Millisecond)
		late := rate(10)
		heal()
		s.verdict()
		measured(t, "%d replicas: %d frames a second, and %d while all are late", size, usual, late)
		s.expect(late < 2*usual, "want under twice as many")
		for _, c := range s.clients {
			s.expect(c.err == nil, "client %d ended with: %v", c.number, c.err)
		}
	}
}

// No new request uses the link meanwhile, so only the stage that reads can mend it.
func TestStreamsGoOnSoonAfterALongCutBetweenStages(t *testing.T) {
	for _, mend := range []string{"heals", "gets a replica beside it"} {
		s := newScript(t, replicas(1))
		c := s.streaming(10)
		source, reader := s.at(c, 0), s.at(c, 1)
		heal := s.network.partition(&cut{blocks: func(from, to *process) bool {
			return from == source && to == reader || from == reader && to == source
		}})
		s.runFor(17 * time.Second)
		if mend == "heals" {
			heal()
		} else {
			s.join(1)
		}
		mendedAt := s.now
		s.await("a token", func() bool { return c.done || s.now-mendedAt > 5*time.Second })
		s.expect(len(c.request.Seen) > 20, "the link %s, and 5 s later the stream has %d tokens", mend, len(c.request.Seen))
		heal()
		s.finish()
	}
}

func TestASlowNetworkEverywhereCostsNoFailover(t *testing.T) {
	t.Parallel()
	file := nineMachines(3, faultPlan{Do: "lag", Target: "all-machines", Delay: 0.4, For: 5})
	file.Duration = zoneFaultAt + 8
	r := play(t, file, replayOptions{})
	if r.waits.between(0, file.Duration).endings[failed] > 0 {
		t.Errorf("requests failed: %v", r.waits.causes)
	}
	if failovers := r.sampleAt(file.Duration).failovers; failovers > 0 {
		t.Errorf("measured: %d failovers", failovers)
	}
	for _, p := range r.processes {
		if p.links.Stats.Reconnects > 0 {
			t.Fatalf("measured: %v gave up %d connections that were only slow", p, p.links.Stats.Reconnects)
		}
	}
}

func TestSuddenLagEverywhereEvictsNoStage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSeededScript(t, seed+1, replicas(20), func(s *setup) { s.gateways, s.cost, s.stepDelay = 12, 20*time.Microsecond, 200*time.Millisecond })
		for range 24 {
			s.newClient(0, 10, 30)
		}
		s.runFor(5 * time.Second)
		s.after(10*time.Second, raise(&s.network.lag, 1200*time.Millisecond))
		s.finish()
		var evictions uint64
		for _, p := range s.processes {
			if p.owner != nil {
				evictions += p.owner.Counts().Evictions
			}
		}
		s.expect(evictions == 0, "measured: seed %d: %d evictions", seed+1, evictions)
	}
}

func TestLateWitnessesStartFewRebuilds(t *testing.T) {
	t.Parallel()
	rebuilt := 0
	for seed := range uint64(4) {
		s := withJuries(t, seed, 3, replicas(16), func(s *setup) { s.cost, s.stepDelay = 20*time.Microsecond, 100*time.Millisecond })
		for range 48 {
			s.newClient(0, 10, 30)
		}
		s.runFor(2 * time.Second)
		s.after(4*time.Second, raise(&s.network.lag, 200*time.Millisecond))
		s.finish()
		for _, e := range s.record {
			if e.Kind == record.Rebuilt {
				rebuilt += e.Count
			}
		}
	}
	if measured(t, "%d positions were rebuilt", rebuilt); rebuilt > 600 {
		t.Error("want at most 600")
	}
}

func TestASlowHeartbeatCarriesTheAcknowledgementOfItsPermit(t *testing.T) {
	s := newScript(t, replicas(1), oneStage, func(s *setup) { s.permit, s.stepDelay = time.Second, 4*time.Second })
	s.request(10, 3)
	s.runFor(time.Second)
	before := s.network.sent
	s.runFor(10 * time.Second)
	measured(t, "40 heartbeats took %d frames", s.network.sent-before)
	s.expect(s.network.sent-before < 110, "want under 110")
}
