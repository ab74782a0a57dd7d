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

// The machine is needed as an heir just as its host begins to withhold most of its CPU. Its streams then have no standby
// that is whole, and must not all wait for one peer to catch up.
func TestStreamsLeaveASlowHeirAtThePaceOfItsPeers(t *testing.T) {
	t.Parallel()
	file := zonedWorkload(12, faultPlan{Do: "cut", Target: "zone", For: 5})
	file.Cluster.Stages, file.Cluster.Gateways, file.Cluster.Work, file.Cluster.StepDelayMS = 4, 6, 200, 20
	file.Cluster.StateBytes, file.Cluster.Machines.Layout = 256, "spread"
	file.Traffic[0] = trafficClass{Streams: 2400, Ramp: 8, Prompt: lengths{800, 0.85, 16000}, Output: lengths{300, 0.8, 2000}}
	file.Faults[0].At, file.Duration = 12, 15
	r := newReplay(file, replayOptions{scale: 0.2, trace: tracer()})
	r.at(12.5, func() {
		survivor := r.stageHosts[0]
		if survivor.zone == r.fired[0].hosts[0].zone {
			survivor = r.stageHosts[1]
		}
		r.withhold(survivor, 0.6, 8*time.Millisecond)
	})
	r.run()
	worst, moved := r.fired[0].worstExtra, r.waits.moves["it is slow"]
	if measured(t, "the worst extra wait was %.0f ms, and %d stages left it", ms(worst), moved); worst > 900*time.Millisecond || moved == 0 {
		t.Error("want at most 900 ms, and some")
	}
}
