package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// How soon a fault is noticed, and what is not taken for one.

// slowVerdicts plays a workload, and counts for every 10 ms after its first fault the pairs of a gateway
// and a stage whose state is slow: among the fault's victims, and among the others.
func slowVerdicts(t *testing.T, file *workload) (r *replay, victims, others []int) {
	t.Helper()
	r = newReplay(file, replayOptions{trace: tracer()})
	for at := file.Faults[0].At + 0.01; at < file.Duration; at += 0.01 {
		r.at(at, func() {
			var hit, spared int
			for _, f := range r.fronts {
				for _, h := range f.process.owner.Holders() {
					switch {
					case h.State != "slow":
					case slices.ContainsFunc(r.fired[0].victims, func(p *process) bool { return p.name == h.Name }):
						hit++
					default:
						spared++
					}
				}
			}
			victims, others = append(victims, hit), append(others, spared)
		})
	}
	r.run()
	for _, problem := range r.problems {
		t.Error(problem)
	}
	return r, victims, others
}

func TestSickMachineIsLeftAtOnceAndUntilItIsWell(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("auto", faultPlan{Do: "squeeze", Target: "machine", Duty: 0.8, For: 5})
	file.Cluster.Machines.Cores, file.Cluster.Work, file.Duration = 4, 6000, 27
	r, victims, others := slowVerdicts(t, file)
	all := len(r.fired[0].victims) * len(r.fronts)
	leftAt := slices.Index(victims, all)
	measured(t, "left by all after %d ms; worst extra wait %.0f ms", 10*(leftAt+1), ms(r.fired[0].worstExtra))
	if leftAt < 0 || leftAt >= 25 || r.fired[0].worstExtra > 400*time.Millisecond {
		t.Fatal("want it left within 250 ms, at a cost of at most 400")
	}
	if least := slices.Min(victims[leftAt:500]); least < all {
		t.Errorf("while it was sick, %d of %d verdicts were lifted", all-least, all)
	}
	if victims[len(victims)-1] > 0 || slices.Max(others) > 0 {
		t.Errorf("%d verdicts outlasted the fault, and %d hit healthy stages", victims[len(victims)-1], slices.Max(others))
	}
}

func TestThrottledProcessIsLeft(t *testing.T) {
	r, victims, others := slowVerdicts(t, fleetWorkload("auto", faultPlan{Do: "throttle", Target: "busiest-stage", Duty: 0.2, For: 5}))
	leftAt := slices.Index(victims, len(r.fronts))
	measured(t, "left by all after %d ms; worst extra wait %.0f ms", 10*(leftAt+1), ms(r.fired[0].worstExtra))
	if leftAt < 0 || leftAt >= 100 || slices.Max(others) > 0 {
		t.Errorf("want it alone left within a second; %d verdicts hit others", slices.Max(others))
	}
}

// The survivors of a large loss are saturated, four processes to a core.
func TestMachineThatIsBusyWithItsOwnWorkKeepsIt(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("auto", faultPlan{Do: "power-loss", Target: "machine", Count: 2})
	file.Cluster.Work = 1800
	r, _, others := slowVerdicts(t, file)
	_, most := r.busy(r.stageHosts, 17, 19)
	measured(t, "survivors up to %.0f%% busy; %d slow verdicts; moves %v", most, slices.Max(others), r.waits.moves)
	if most < 90 || slices.Max(others)+r.waits.moves["it is slow"] > 0 {
		t.Error("want a saturated survivor, and no verdict")
	}
}

// onMachines has streams on eight machines, whose idle holders have all been heard.
func onMachines(t *testing.T, gateways int) *script {
	t.Helper()
	s, _ := busyScript(t, 40, replicas(8), func(s *setup) { s.hosts, s.gateways = 8, gateways })
	return s
}

func TestSilentMachineIsGivenUpOnePermitAfterAPoll(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 10 * time.Millisecond {
		s := onMachines(t, 1)
		s.runFor(delay)
		host := s.at(s.clients[0], 1).info.Host
		used := 0
		for _, p := range s.processes {
			if p.holder != nil && p.info.Host == host {
				used += min(p.live(), 1)
				s.freezeFor(p, betweenTurns, 2*time.Second)
			}
		}
		s.runFor(s.permit/2 + s.permit/8 + s.permit + 10*time.Millisecond) // a heartbeat is due, a poll follows, and its time is up
		evictions := int(s.gateway().owner.Stats().Evictions)
		s.expect(evictions == used, "%d of its %d stages had lost their work", evictions, used)
		s.finish()
	}
}

func TestProcessThatStallsBesideItsNeighboursKeepsItsWork(t *testing.T) {
	s := onMachines(t, 1)
	for i := range 12 {
		s.freezeFor(s.at(s.clients[i], 1), betweenTurns, 100*time.Millisecond)
		s.runFor(1205 * time.Millisecond)
	}
	f := s.finish()
	measured(t, "%d suspicions, %d failovers", s.gateway().owner.Stats().Suspicions, f.Failovers)
	s.expect(f.Failovers+int(s.gateway().owner.Stats().Handovers) == 0, "a healthy stage lost work")
}

func TestGatewayThatHearsNothingHandsItsStreamsOnQuickly(t *testing.T) {
	s := onMachines(t, 2)
	gateway := s.clients[0].stream.gateway
	s.network.partition(&cut{blocks: around(gateway)})
	cutAt := s.now
	s.await("its streams to go", func() bool { return gateway.owner.Live() == 0 })
	measured(t, "its last stream left after %.0f ms", ms(s.now-cutAt))
	s.expect(s.now-cutAt <= 650*time.Millisecond, "want at most 650 ms")
	s.expect(gateway.owner.Admits(gateway.clock()) != nil, "it still takes work")
	s.verdict()
	for _, c := range s.clients {
		s.expect(c.err == nil, "client %d ended with: %v", c.number, c.err)
	}
}

// Each gateway hears the stages just long enough to accept a resume, and no token ever gets through.
func TestGatewaysDoNotPassAClientRoundForEver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		passAClientRound(t, seed+1)
	}
}

func passAClientRound(t *testing.T, seed uint64) {
	t.Helper()
	s := newSeededScript(t, seed, func(s *setup) { s.gateways = 2 })
	c := s.streaming(10)
	keepTokens := func() bool { // one that the client mislaid would get through again
		c.resumedFrom = len(c.request.Seen)
		return false
	}
	s.network.partition(&cut{blocks: func(from, to *process) bool { return from.holder != nil && to.holder != nil }})
	for range 60 {
		heal := s.network.partition(&cut{blocks: func(_, to *process) bool { return to.owner != nil }})
		s.runUntil(900*time.Millisecond, keepTokens)
		heal()
		s.runUntil(600*time.Millisecond, keepTokens)
	}
	accepted := 0
	for _, p := range s.processes {
		if p.owner != nil {
			accepted += int(p.owner.Stats().Accepted)
		}
	}
	measured(t, "accepted %d times; ended with %v", accepted, c.err)
	s.expect(c.sentAway && c.done && accepted <= 4, "want it to end, having been sent away at most once by each gateway for each token")
}

// Another holder of its stage has been left already, which is all that a shortage of CPU would allow.
func TestAnEngineFarSlowerThanItsPeersIsLeftBesideAnother(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newSeededScript(t, seed, func(s *setup) { s.cost, s.device.callCost = 20*time.Microsecond, 15*time.Millisecond })
		for i := range 100 {
			s.newClient(time.Duration(i)*150*time.Millisecond, oneOf(s.random, 40, 40, 500), 60)
		}
		s.runFor(4 * time.Second)
		s.startStage(2, 0, "", true).engine.callCost = 400 * time.Millisecond
		s.runFor(2 * time.Second)
		s.startStage(1, 0, "", true).engine.callCost = 1200 * time.Millisecond
		s.finish()
		began, longest := map[uint64]time.Duration{}, time.Duration(0)
		for _, e := range s.record {
			if e.Kind == record.Emitted {
				longest = max(longest, e.At-began[e.Generation])
			}
			if e.Kind == record.Began || e.Kind == record.Emitted {
				began[e.Generation] = e.At
			}
		}
		measured(t, "seed %d: worst wait %v", seed, longest)
		s.expect(longest < 3*time.Second, "want no more than two of its calls")
	}
}
