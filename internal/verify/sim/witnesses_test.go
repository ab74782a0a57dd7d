package sim

import (
	"fmt"
	"testing"
	"time"
)

// What witnesses tell a gateway that silence alone could not.

// silentLoss is 195 ms to notice, 40 for the step that is redone, and 30 for each of two tries at a replacement that was lost too.
const silentLoss = 295 * time.Millisecond

// zonedWorkload has machines in three zones, with CPU to spare, so that a wait is mostly the time to notice.
func zonedWorkload(machines int, fault faultPlan) *workload {
	fault.At = 5
	return &workload{
		Name: "zoned", Seed: max(*workloadSeed, 1), Duration: 8, Faults: []faultPlan{fault},
		Cluster: clusterShape{
			Replicas: machines, Stages: 2, Gateways: 2, Work: 20, StateBytes: 32, ActivationBytes: 32, StepDelayMS: 40,
			Machines: &machineShape{Count: machines, Cores: 2, Zones: 3, Layout: "auto", GatewayMachines: 2, GatewayCores: 2},
		},
		Traffic: []trafficClass{{Streams: 5 * machines, Ramp: 2, Prompt: lengths{100, 0.6, 1000}, Output: lengths{100, 0.5, 400}}},
	}
}

func TestLosingAThirdOfTheMachinesCostsWhatLosingOneDoes(t *testing.T) {
	for _, machines := range []int{7, 60} {
		for _, do := range []string{"power-loss", "pause", "cut"} {
			t.Run(fmt.Sprint(do, " among ", machines), func(t *testing.T) {
				t.Parallel()
				for _, target := range []string{"machine", "zone"} {
					file := zonedWorkload(machines, faultPlan{Do: do, Target: target, For: 2.5})
					if expectHarm(t, file, harm{extra: silentLoss}).failovers == 0 {
						t.Errorf("the %s had no work", target)
					}
				}
			})
		}
	}
}

// An idle machine that was lost too looks well until it is asked, and without zones nothing marks it.
func TestARebuildLeavesAMachineThatWasLostToo(t *testing.T) {
	t.Parallel()
	const runs = 8
	var mean time.Duration
	for run := range uint64(runs) {
		file := zonedWorkload(18, faultPlan{Do: "power-loss", Target: "machine", Count: 6})
		file.Seed, file.Cluster.Machines.Zones = file.Seed+run, 0
		mean += expectHarm(t, file, harm{extra: 2 * silentLoss}).extra / runs
	}
	measured(t, "mean of the worst waits %.0f ms", ms(mean))
	if mean > silentLoss {
		t.Errorf("want at most %v", silentLoss)
	}
}

// Thirty-two stages to a core make permits of 256 ms.
func TestLongPermitIsNotWaitedForTwice(t *testing.T) {
	t.Parallel()
	file := zonedWorkload(6, faultPlan{Do: "power-loss", Target: "machine"})
	file.Cluster.Replicas, file.Cluster.Gateways, file.Cluster.Machines.Cores, file.Traffic[0].Streams = 96, 1, 1, 100
	file.Cluster.Machines.Layout = "packed"
	expectHarm(t, file, harm{extra: 360 * time.Millisecond})
}

// Each new link sends its first megabyte in flights, which shows nothing about the machine's network.
func TestMachineThatIsLostWhileItTriesNewLinksIsGivenUpAsFast(t *testing.T) {
	t.Parallel()
	file := zonedWorkload(12, faultPlan{Do: "power-loss", Target: "zone"})
	file.Cluster.ActivationBytes, file.Cluster.StateBytes, file.Cluster.Machines.Mbit = 512, 1024, 1500
	file.Traffic[0].Output = lengths{10, 0.5, 40}
	expectHarm(t, file, harm{extra: silentLoss})
}

func TestMachineThatOnlyGatewaysCannotReachLosesItsWorkWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"machine", "zone"} {
		expectHarm(t, zonedWorkload(9, faultPlan{Do: "cut", Target: target, From: "gateways", For: 4}), harm{extra: 2 * time.Second})
		short := zonedWorkload(9, faultPlan{Do: "cut", Target: target, From: "gateways", For: 1.2})
		if failovers := expectHarm(t, short, harm{}).failovers; failovers > 0 {
			t.Errorf("a short cut of a %s caused %d failovers", target, failovers)
		}
	}
}

// Its few streams leave the gateway without news of most machines.
func TestNearlyIdleGatewayFindsWitnessesAmongTheSurvivors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, replicas(30), standbys, func(s *setup) { s.ownHosts, s.cost = true, 20*time.Microsecond })
		c := s.streaming(10)
		lostAt, zone := s.now, s.zoneOf(s.at(c, 0))
		for _, p := range zone {
			s.crash(p, betweenTurns, true, true)
		}
		s.await("an eviction", func() bool { return s.gateway().owner.Stats().Evictions > 0 })
		measured(t, "seed %d: given up after %.0f ms", seed, ms(s.now-lostAt))
		s.expect(s.now-lostAt < 300*time.Millisecond, "want under 300")
		s.finish()
	}
}

func TestGatewaysKeepTheirStreamsWhileAllStagesAreAway(t *testing.T) {
	t.Parallel()
	for _, lose := range []namedFault{{"killed", kill}, {"without power", powerCut}, {"frozen", pause}} {
		s := newScript(t, func(s *setup) { s.gateways, s.hosts = 2, 3 })
		clients := s.crowd(8, 200)
		s.after(3*time.Second, forAll(s.stagesWhere(anyStage), func(p *process) func() { return lose.do(s.world, p) }))
		s.verdict()
		sentAway := 0
		for _, c := range clients {
			s.expect(c.err == nil, "client %d ended with: %v", c.number, c.err)
			if c.sentAway {
				sentAway++
			}
		}
		measured(t, "with all stages %s, %d clients were sent away", lose.name, sentAway)
		s.expect(sentAway == 0, "want none")
	}
}

func TestSeededLossesOfAZoneKeepEveryPromise(t *testing.T) {
	t.Parallel()
	zones := mode{name: "zones", faults: []namedFault{zoneLoss}, maxFaults: 1, covered: true, replicas: 7, stagesOnly: true}
	for seed := range uint64(300) {
		if r := runMode(&zones, seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// The stage misses the witnesses' dial, and TCP brings its connection back a little after the others.
func TestAHiccupAtTheEndOfAGatewaysCutCostsNoWork(t *testing.T) {
	for seed := range uint64(5) {
		s := withJuries(t, seed, 1, oneStage)
		stage, gateway := s.at(s.crowd(6, 200)[0], 0), s.gateway()
		s.after(980*time.Millisecond, s.block(stage, gateway))
		heal := s.network.partition(&cut{blocks: around(gateway)})
		s.runFor(830 * time.Millisecond)
		s.freezeFor(stage, betweenTurns, 110*time.Millisecond)
		heal()
		s.finish()
		s.expect(gateway.owner.Counts().Evictions == 0, "measured: seed %d: the stage lost its work", seed)
	}
}
