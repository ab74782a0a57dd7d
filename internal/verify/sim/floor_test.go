package sim

import (
	"testing"
	"time"
)

// A verdict comes as soon as the promise allows: a permit after the first heartbeat that a pause holds up.

// stageShapes have heartbeats that are cheap, and so frequent, or that come from many stages of a machine.
var stageShapes = map[string]func(*workload){
	"one stage a machine": func(file *workload) { file.Cluster.Stages = 1 },
	"sixteen": func(file *workload) {
		file.Cluster.Replicas, file.Cluster.Gateways, file.Cluster.Machines.Layout = 48, 1, "packed"
		file.Traffic[0].Streams = 400
	},
}

func TestASilentMachineIsGivenUpLittleOverAPermitLater(t *testing.T) {
	for name, shape := range stageShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				file := zonedWorkload(6, faultPlan{Do: "pause", Target: "machine", For: 1})
				shape(file)
				file.Seed, file.Duration = file.Seed+seed, 6
				r, early := newReplay(file, replayOptions{trace: tracer()}), 0.0
				r.at(5.165, func() { early = r.evictions() })
				if r.run(); early == 0 || early < r.evictions() {
					t.Errorf("measured: seed %d: after 165 ms, %v of %v stages had lost their work", seed, early, r.evictions())
				}
			}
		})
	}
}

func TestAMachinesFirstPauseWithinAPermitCostsItNoWork(t *testing.T) {
	for name, shape := range stageShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				file := zonedWorkload(6, faultPlan{})
				shape(file)
				file.Faults, file.Seed, file.Duration = nil, file.Seed+seed, 6
				r := newReplay(file, replayOptions{trace: tracer()})
				for i, h := range r.stageHosts {
					r.at(3+seconds(i)*0.411, func() { r.stopHost(h, r.world.permit-time.Millisecond) })
				}
				if r.run(); r.evictions() > 0 {
					t.Errorf("measured: seed %d: %v stages lost their work", seed, r.evictions())
				}
			}
		})
	}
}

// Just after a loss, standbys are far from whole. The streams of a machine that turns slow then must not all wait for one peer to catch up.
func TestStreamsLeaveASlowMachineAtThePaceOfItsPeers(t *testing.T) {
	t.Parallel()
	file := zonedWorkload(3, faultPlan{Do: "kill", Target: "machine"})
	file.Faults = append(file.Faults, faultPlan{At: 5.05, Do: "throttle", Target: "machine", Duty: 0.4, For: 3})
	file.Cluster.Work, file.Cluster.StateBytes = *cores, *shrink
	file.Traffic[0] = trafficClass{Streams: 150, Ramp: 4, Prompt: lengths{800, 0.5, 4000}, Output: lengths{300, 0.5, 2000}}
	if got := expectHarm(t, file, harm{extra: 400 * time.Millisecond}); got.moves < 50 {
		t.Errorf("only %d stages left it", got.moves)
	}
}
