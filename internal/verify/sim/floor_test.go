package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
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
	const within = 165 * time.Millisecond
	for name, shape := range stageShapes {
		for _, target := range []string{"zone", "machine"} {
			t.Run(name+"/"+target, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					file := zonedWorkload(6, faultPlan{Do: "pause", Target: target, For: 1})
					shape(file)
					file.Seed, file.Duration = file.Seed+seed, 6
					r, early := newReplay(file, replayOptions{trace: tracer()}), 0.0
					r.at(5+seconds(within.Seconds()), func() { early = r.evictions() })
					if r.run(); early == 0 || early < r.evictions() {
						t.Errorf("measured: seed %d: after %v, %v of %v stages had lost their work", seed, within, early, r.evictions())
					}
				}
			})
		}
	}
}

func TestAMachinesFirstPauseOfOverAPermitCostsItNoWork(t *testing.T) {
	for name, shape := range stageShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				file := zonedWorkload(6, faultPlan{})
				shape(file)
				file.Faults, file.Seed, file.Duration = nil, file.Seed+seed, 6
				r := newReplay(file, replayOptions{trace: tracer()})
				for i, h := range r.stageHosts {
					r.at(3+seconds(i)*0.411, func() { r.stopHost(h, r.world.permit*5/4) })
				}
				if r.run(); r.evictions() > 0 {
					t.Errorf("measured: seed %d: %v stages lost their work", seed, r.evictions())
				}
			}
		})
	}
}

// A machine's host begins to withhold most of its CPU just as it takes over from a lost zone. Its streams then have
// no standby that is whole, and must not all wait for one peer to catch up.
func TestStreamsLeaveASlowHeirAtThePaceOfItsPeers(t *testing.T) {
	t.Parallel()
	moved := 0
	for seed := range uint64(3) {
		file := zonedWorkload(12, faultPlan{Do: "cut", Target: "zone", For: 5})
		file.Cluster.Stages, file.Cluster.Gateways, file.Cluster.Work, file.Cluster.StepDelayMS = 4, 6, 200, 20
		file.Cluster.StateBytes, file.Cluster.Machines.Layout = 256, "spread"
		file.Traffic[0] = trafficClass{Streams: 2400, Ramp: 8, Prompt: lengths{800, 0.85, 16000}, Output: lengths{300, 0.8, 2000}}
		file.Seed, file.Faults[0].At, file.Duration = file.Seed+seed, 12, 14
		r := newReplay(file, replayOptions{scale: 0.2, trace: tracer()})
		r.at(12.2, func() {
			survivor := slices.IndexFunc(r.stageHosts, func(h *host) bool { return !slices.Contains(r.fired[0].hosts, h) })
			r.withhold(r.stageHosts[survivor], 0.6, 8*time.Millisecond)
		})
		r.run()
		moved += r.waits.moves["it is slow"]
		worst := r.fired[0].worstExtra
		if measured(t, "seed %d: the worst extra wait was %.0f ms", seed, ms(worst)); worst > time.Second {
			t.Error("want at most a second")
		}
	}
	if moved == 0 {
		t.Error("no stage left the slow machine")
	}
}

// Such an account would end that of a cut, and an audit would then find no cause for the failover.
func TestFrequentHeartbeatsAreNotRecordedAsPauses(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.cores = 8 })
	s.streaming(100)
	s.runFor(200 * time.Millisecond) // a stage that was idle does count that as a pause
	before := len(s.record)
	s.runFor(time.Second)
	paused := slices.ContainsFunc(s.record[before:], func(e recorded) bool { return e.Kind == record.Account && record.Lapse(e.Stage) == record.Paused })
	s.expect(!paused, "measured: a stage says that it has paused")
	s.finish()
}
