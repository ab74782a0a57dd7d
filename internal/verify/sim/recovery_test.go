package sim

import (
	"testing"
	"time"
)

// A zone loses power, and soon every answer takes 100 ms longer to reach a gateway. So does every token.
func TestLateWitnessesStillBringAVerdict(t *testing.T) {
	for _, c := range []struct {
		name, target string
		lateAt       seconds
		limit        time.Duration
	}{
		{"before the verdict", "zone", 5.01, 800 * time.Millisecond},
		{"as the resumes come", "whole-zone", 5.17, 900 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			file := zonedWorkload(9, faultPlan{Do: "power-loss", Target: c.target})
			file.Cluster.Proxies, file.Cluster.Gateways, file.Cluster.Machines.GatewayMachines = 1, 3, 3
			file.Faults = append(file.Faults, faultPlan{At: c.lateAt, Do: "lag", Target: "gateway-machine", Count: 3, Delay: 0.05, For: 2.5})
			loss := playAll(t, file).fired[0]
			if measured(t, "the worst stream waited %v: %q", loss.worstExtra, loss.worstStory); loss.worstExtra > c.limit {
				t.Errorf("that is over %v", c.limit)
			}
		})
	}
}

// Its witnesses' answers take over three permits. If it judged the zone anew for that, the last resume would wait 3 s.
func TestAVeryLateGatewayWaitsForItsWitnessesOnlyOnce(t *testing.T) {
	t.Parallel()
	const eachWay = 200 * time.Millisecond
	for seed := range uint64(3) {
		file := zonedWorkload(9, faultPlan{Do: "power-loss", Target: "whole-zone"})
		file.Seed, file.Cluster.Proxies, file.Cluster.Gateways, file.Cluster.Machines.GatewayMachines = file.Seed+seed, 1, 3, 3
		file.Faults = append(file.Faults, faultPlan{At: 5.17, Do: "lag", Target: "gateway-machine", Count: 3, Delay: seconds(eachWay.Seconds()), For: 4})
		r := newReplay(file, replayOptions{lease: longLease, trace: tracer()})
		r.run()
		loss := r.fired[0]
		if measured(t, "seed %d: the worst stream waited %v: %q", seed, loss.worstExtra, loss.worstStory); loss.worstExtra > 10*eachWay {
			t.Error("that is over five round trips")
		}
	}
}

func TestASilentZonesIdleHoldersAreJudgedBeforeAnyResumeComes(t *testing.T) {
	file := zonedWorkload(30, faultPlan{Do: "power-loss", Target: "zone"})
	file.Cluster.Gateways, file.Cluster.Machines.Layout, file.Traffic[0].Streams = 1, "packed", 6
	r := newReplay(file, replayOptions{trace: tracer()})
	r.at(5.35, func() {
		lost, given := 0, map[string]bool{}
		for _, h := range r.fronts[0].process.owner.Holders() {
			given[h.Name] = h.State == "unreachable"
		}
		for _, p := range r.fired[0].victims {
			if lost++; !given[p.name] {
				t.Errorf("measured: %s has not been given up", p.name)
			}
		}
		if failovers, _ := r.fronts[0].process.moves(); failovers == 0 || failovers > lost/2 {
			t.Errorf("%d of %d lost stages had work", failovers, lost)
		}
	})
	r.run()
}

func TestStreamsGoOnBeforeTheirStandbysAreMadeAgain(t *testing.T) {
	file := zonedWorkload(6, faultPlan{Do: "power-loss", Target: "whole-zone"})
	file.Cluster.Proxies, file.Cluster.Gateways, file.Cluster.Machines.GatewayMachines, file.Cluster.Work = 1, 3, 3, 600
	file.Traffic[0].Streams, file.Traffic[0].Prompt = 150, lengths{200, 0.3, 1000}
	r := newReplay(file, replayOptions{trace: tracer()})
	copied := map[seconds]int{}
	for _, at := range []seconds{5, 5.25, 6} {
		r.at(at, func() { copied[at] = r.counts.copied })
	}
	r.run()
	early, all := copied[5.25]-copied[5], copied[6]-copied[5]
	if all < 50_000 || early > all/10 {
		t.Errorf("measured: %d positions were copied while streams waited, and %d within a second", early, all)
	}
}

// Each gateway has too few streams to count as recovering by those that have stopped.
func TestNoGatewayMakesStandbysAgainWhileAZonesStreamsResume(t *testing.T) {
	file := zonedWorkload(6, faultPlan{Do: "power-loss", Target: "whole-zone"})
	file.Cluster.Proxies, file.Cluster.Gateways, file.Cluster.Machines.GatewayMachines, file.Cluster.Work = 1, 9, 9, 600
	file.Traffic[0].Streams, file.Traffic[0].Prompt = 90, lengths{200, 0.3, 1000}
	r := newReplay(file, replayOptions{trace: tracer()})
	copied := map[seconds]int{}
	for _, at := range []seconds{5, 5.6, 6.5} {
		r.at(at, func() { copied[at] = r.counts.copied })
	}
	r.run()
	early, all := copied[5.6]-copied[5], copied[6.5]-copied[5]
	if all < 30_000 || early > all/5 {
		t.Errorf("measured: %d positions were copied while streams resumed, and %d in all", early, all)
	}
}
