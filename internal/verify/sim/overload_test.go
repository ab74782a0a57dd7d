package sim

import (
	"testing"
	"time"
)

// sweptTokenTime is the time between two tokens when the swept cluster is idle.
const sweptTokenTime = 50 * time.Millisecond

// bottleneck is a cluster and a kind of request that runs short of one thing first.
type bottleneck struct {
	name string
	// capacity is about the requests a second at which it begins to refuse some.
	capacity float64
	shape    func(*workload)
}

var bottlenecks = []bottleneck{
	{"prompts", 20, func(w *workload) { w.Traffic[0].Prompt.Median = 400 }},
	{"tokens", 20, func(w *workload) { w.Cluster.Work, w.Traffic[0].Prompt.Median = 12_000, 4 }},
	{"memory", 12, func(w *workload) { w.Cluster.Work, w.Cluster.StateBytes, w.Cluster.MemoryMiB = 200, 512, 4 }},
}

// offer returns what callers saw once a load had lasted for some time.
func (b *bottleneck) offer(t *testing.T, load float64, run uint64) (seen period) {
	t.Helper()
	const settled, end = 7, 15
	file := &workload{
		Name: b.name, Seed: max(*workloadSeed, 1) + run, Duration: end,
		Cluster: clusterShape{
			Replicas: 2, Stages: 2, Gateways: 2, Work: 1200, StateBytes: 16, ActivationBytes: 16, StepDelayMS: ms(sweptTokenTime) / 2,
			Machines: &machineShape{Count: 2, Cores: 1, Layout: "packed", GatewayMachines: 1, GatewayCores: 2},
		},
		Traffic: []trafficClass{{Rate: b.capacity * load, Prompt: lengths{100, 0.5, 2000}, Output: lengths{40, 0.3, 100}}},
	}
	b.shape(file)
	r := play(t, file, replayOptions{})
	if failures := r.waits.between(0, 60).endings[failed]; failures > 0 {
		t.Errorf("at %g times capacity, %d accepted requests failed: %v", load, failures, r.waits.causes)
	}
	return r.waits.between(settled, end)
}

func TestOverloadKeepsGoodputAndSpeed(t *testing.T) {
	t.Parallel()
	for _, b := range bottlenecks {
		t.Run(b.name, func(t *testing.T) {
			var best int
			var gapAtCapacity time.Duration
			for _, load := range []float64{0.5, 0.8, 1, 2, 5, 10} {
				seen := b.offer(t, load, 0)
				served, refusals := seen.endings[completed], seen.endings[refused]
				const runs = 4 // one run's goodput varies by a tenth
				for run := range uint64(runs - 1) {
					served += b.offer(t, load, run+1).endings[completed]
				}
				served /= runs
				gap, first := sweptTokenTime+seen.extras.quantile(0.99), quantile(seen.firsts, 0.99)
				measured(t, "%s at %gx: %d completed, %d refused, p99 between tokens %.0f ms (worst %.0f), p99 first token %.0f ms",
					b.name, load, served, refusals, ms(gap), ms(sweptTokenTime+seen.extras.worst), ms(first))
				if best = max(best, served); load <= 1 {
					gapAtCapacity = gap
				}
				switch {
				case load < 1 && refusals > 0:
					t.Errorf("at %gx, it refused work", load)
				case load > 1 && refusals == 0:
					t.Errorf("at %gx, it refused nothing", load)
				}
				if served < best*9/10 {
					t.Errorf("at %gx, goodput fell from %d", load, best)
				}
				if gap > gapAtCapacity*3/2 || gap > 3*sweptTokenTime || first > 4*time.Second {
					t.Errorf("at %gx, accepted requests were slow", load)
				}
			}
		})
	}
}
