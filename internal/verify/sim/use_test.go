package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// devicesWithPrompts has three zones of one device each, which can compute about 19 of its prompts a second in all.
func devicesWithPrompts(rate, batchRate float64, lossAt seconds) *workload {
	prompts := func(rate float64, tier wire.Tier) trafficClass {
		return trafficClass{Rate: rate, Tier: tier, Prompt: lengths{1500, 0.3, 4000}, Output: lengths{3, 0, 3}}
	}
	return &workload{
		Name: "devices", Seed: 1, Duration: lossAt + 10, regroups: true,
		Cluster: clusterShape{
			Replicas: 3, Stages: 1, Gateways: 2, StateBytes: 32, ActivationBytes: 32, CallCostMS: 200,
			Machines: &machineShape{Count: 3, Cores: 1, Zones: 3, Layout: "packed", GatewayMachines: 2, GatewayCores: 2},
		},
		Traffic: []trafficClass{prompts(rate, wire.Standard), prompts(batchRate, wire.Batch)},
		Faults:  []faultPlan{{At: lossAt, Do: "power-loss", Target: "zone"}},
	}
}

// fullness is the share of the devices' positions that were computed.
func (r *replay) fullness(from, to seconds) float64 {
	return float64(r.sampleAt(to).computed-r.sampleAt(from).computed) / float64(to-from) / (3 * 2048 * 5)
}

func TestPromptsLeaveTheEnginesTimeForAZonesLoss(t *testing.T) {
	t.Parallel()
	r := play(t, devicesWithPrompts(25, 0, 60), replayOptions{})
	full := r.fullness(35, 60)
	measured(t, "an overload filled %.0f%% of the devices", 100*full)
	if full < 0.55 || full > 0.72 {
		t.Errorf("want about two thirds: %v", r.waits.causes)
	}
}

func TestBatchWorkFillsTheEnginesAndYieldsThemToAZonesLoss(t *testing.T) {
	t.Parallel()
	r := play(t, devicesWithPrompts(10, 12, 30), replayOptions{})
	full, all, worst := r.fullness(5, 30), r.waits.between(0, 60), r.fired[0].worstExtra
	measured(t, "the devices were %.0f%% full; the loss cost %.0f ms, and %d refusals", 100*full, ms(worst), all.endings[refused])
	if full < 0.9 || all.endings[refused]+all.endings[failed] > 0 || worst > 1500*time.Millisecond {
		t.Errorf("want 90%%, 1.5 s and none: %v", r.waits.causes)
	}
}
