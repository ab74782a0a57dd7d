package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

// smallWorkload has three machines of one replica each, and a closed loop that keeps them a little busy.
func smallWorkload(faults ...faultPlan) *workload {
	return &workload{
		Name: "small", Seed: 1, Duration: 9, Faults: faults,
		Cluster: clusterShape{
			Replicas: 3, Stages: 2, Gateways: 2, Work: 600, StateBytes: 32, ActivationBytes: 32, StepDelayMS: 40,
			Machines: &machineShape{Count: 3, Cores: 1, Layout: "packed", GatewayMachines: 2, GatewayCores: 2},
		},
		Traffic: []trafficClass{{Streams: 40, Ramp: 1, Prompt: lengths{60, 0.5, 500}, Output: lengths{30, 0.5, 100}, CancelShare: 0.1}},
	}
}

func play(t *testing.T, file *workload, options replayOptions) *replay {
	t.Helper()
	if err := file.validate(); err != nil {
		t.Fatal(err)
	}
	options.trace = tracer()
	r := newReplay(file, options)
	r.run()
	for _, problem := range r.problems {
		t.Error(problem)
	}
	return r
}

func TestReplaySurvivesEachFault(t *testing.T) {
	t.Parallel()
	// least is what the fault must cost some stream, to show that it struck.
	for _, c := range []struct {
		plan  faultPlan
		least time.Duration
		ends  int // processes
	}{
		{plan: faultPlan{Do: "term", Target: "machine"}, ends: 2},
		{plan: faultPlan{Do: "move", Target: "busiest-stage"}, ends: 1},
		{plan: faultPlan{Do: "kill", Target: "whole-replica", RestartAfter: 1}, ends: 2},
		{plan: faultPlan{Do: "kill", Target: "busiest-gateway", RestartAfter: 1}, ends: 1},
		{plan: faultPlan{Do: "power-loss", Target: "machine", RestartAfter: 3}, ends: 2, least: 40 * time.Millisecond},
		{plan: faultPlan{Do: "pause", Target: "random-stage", For: 1}, least: 40 * time.Millisecond},
		{plan: faultPlan{Do: "pause", Target: "gateway-machine", For: 3}, least: 2 * time.Second},
		{plan: faultPlan{Do: "throttle", Target: "machine", For: 1, Duty: 0.1}, least: 30 * time.Millisecond},
		{plan: faultPlan{Do: "cut", Target: "machine", For: 3}, least: 40 * time.Millisecond},
		{plan: faultPlan{Do: "cut", Target: "machine", For: 1, OneWay: true}, least: 40 * time.Millisecond},
		{plan: faultPlan{Do: "loss", Target: "machine", For: 2, Percent: 30}, least: 40 * time.Millisecond},
		{plan: faultPlan{Do: "squeeze", Target: "all-machines", For: 2, Duty: 0.97}, least: 40 * time.Millisecond},
	} {
		c.plan.At = 3
		t.Run(c.plan.title(), func(t *testing.T) {
			r := play(t, smallWorkload(c.plan), replayOptions{check: true})
			if worst := r.fired[0].worstExtra; worst < c.least || worst > 5*time.Second {
				t.Errorf("the worst extra wait was %v, want %v to 5 s", worst, c.least)
			}
			if ended := len(r.processes) - len(r.alive(func(*process) bool { return true })); ended != c.ends {
				t.Errorf("%d processes ended, want %d", ended, c.ends)
			}
			if seen := r.waits.between(0, 60); seen.endings[failed] > 0 || seen.endings[completed] < 40 {
				t.Errorf("%d requests failed and %d completed: %v", seen.endings[failed], seen.endings[completed], r.waits.causes)
			}
		})
	}
}

func TestReplayHitsWholeZones(t *testing.T) {
	for _, c := range []struct {
		plans   []faultPlan
		victims int // of the last
	}{
		{[]faultPlan{{At: 3, Do: "power-loss", Target: "zone", RestartAfter: 3}}, 4},
		{[]faultPlan{{At: 3, Do: "pause", Target: "directory-leader", For: 3}, {At: 3, Do: "kill", Target: "whole-zone"}}, 5},
		{[]faultPlan{{At: 3, Do: "pause", Target: "zone", For: 1}, {At: 5, Do: "pause", Target: "same", For: 1}}, 4},
	} {
		file := smallWorkload(c.plans...)
		file.Cluster.Replicas, file.Cluster.Gateways = 6, 3
		file.Cluster.Machines = &machineShape{Count: 6, Cores: 1, Zones: 3, Layout: "auto", GatewayMachines: 3, GatewayCores: 2}
		r := play(t, file, replayOptions{check: true})
		last := r.fired[len(r.fired)-1]
		elsewhere := func(p *process) bool { return p.info.Zone == "" || p.info.Zone != last.victims[0].info.Zone }
		if len(last.victims) != c.victims || slices.ContainsFunc(last.victims, elsewhere) {
			t.Errorf("%s hit %v, want %d processes of one zone", last.plan.title(), last.victims, c.victims)
		}
		if seen := r.waits.between(0, 60); seen.endings[failed] > 0 || last.worstExtra > 5*time.Second {
			t.Errorf("%s failed %d requests, and cost %v", last.plan.title(), seen.endings[failed], last.worstExtra)
		}
	}
}

func TestReplayIsDeterministic(t *testing.T) {
	report := func(seed uint64) string {
		file := smallWorkload(faultPlan{At: 2, Do: "loss", Target: "machine", For: 2, Percent: 10}, faultPlan{At: 4, Do: "kill", Target: "busiest-gateway"})
		file.Cluster.Machines.Layout = "auto"
		file.Traffic[0].Chat = &chat{SystemTokens: 20, Turns: lengths{3, 0, 3}, Message: lengths{5, 0, 5}, ThinkMS: lengths{100, 0, 100}}
		var text strings.Builder
		r := play(t, file, replayOptions{seed: seed})
		r.printTimeline(&text)
		return text.String()
	}
	if first := report(1); first != report(1) || first == report(2) {
		t.Error("a seed does not decide the run")
	}
}

func TestScaleKeepsMachinesAsBusy(t *testing.T) {
	busy := func(options replayOptions) float64 {
		file := smallWorkload()
		file.Traffic[0].Streams = 240
		r := play(t, file, options)
		mean, _ := r.busy(r.stageHosts, 2, 9)
		return mean
	}
	full, scaled, light := busy(replayOptions{}), busy(replayOptions{scale: 0.5}), busy(replayOptions{load: 0.5})
	if scaled < 0.85*full || scaled > 1.15*full || light > 0.7*full {
		t.Errorf("machines were %.0f%% busy, %.0f%% at half the scale, and %.0f%% at half the load", full, scaled, light)
	}
}

func TestSummaryNamesMissedGoals(t *testing.T) {
	file := smallWorkload(faultPlan{At: 3, Do: "pause", Target: "machine", For: 1, GoalExtraMS: 1, GoalFirstMS: 10_000}, faultPlan{At: 5, Do: "join"})
	r := play(t, file, replayOptions{})
	if missed := r.summarize(io.Discard); len(missed) != 1 || !strings.HasPrefix(missed[0], "3s pause machine: extra") {
		t.Errorf("it missed %q, want only the pause's extra wait", missed)
	}
	if _, most := r.busy(r.fired[1].hosts, 6, 9); most < 1 {
		t.Errorf("the machine that joined was %.1f%% busy", most)
	}
}

func TestWorkloadFilesLoad(t *testing.T) {
	for _, name := range []string{
		"machines-planned", "machines-lost", "machines-gray", "machines-wire", "overload", "saturated", "device", "chat", "dense", "gateway-loss", "herd",
		"zone-loss", "whole-zone", "rolling-losses", "large-stages", "agents", "real-bytes", "no-directory",
	} {
		if file, err := loadWorkload(workloadPath(name)); err != nil || file.Name != name {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := loadWorkload(workloadPath("control-faults")); err == nil || !strings.Contains(err.Error(), "the simulator has no target") {
		t.Errorf("a workload with faults of directory members gave %v", err)
	}
}

func TestHistogramIsRightToThreePercent(t *testing.T) {
	var h histogram
	for i := range 10_001 {
		h.add(time.Duration(i) * time.Millisecond)
	}
	for _, q := range []float64{0, 0.001, 0.5, 0.99, 1} {
		want := times(10*time.Second, q)
		expectNear(t, "a quantile", h.quantile(q), want, want>>precisionBits)
	}
}
