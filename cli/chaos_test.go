package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/load"
	"fernhollow.example/baton/model"
)

func fakeSpec(t *testing.T, c *chaosCommand) (spec model.Spec, work int) {
	t.Helper()
	m, err := c.load()
	if err == nil {
		_, err = fmt.Sscanf(m.Spec().Settings, "work=%d", &work)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m.Spec(), work
}

func TestPresetYieldsToFlagsAndTheEnvironment(t *testing.T) {
	t.Setenv("BATON_GATEWAYS", "7")
	c := parse(t, "chaos", "--replicas=2", "--rate=5").Chaos
	_, work := fakeSpec(t, &c)
	if c.Replicas != 2 || c.Gateways != 7 || work != 100 || c.Streams != nil || c.Rate != 5 {
		t.Errorf("got %+v", c)
	}
}

func TestPeakPresetIsThePeakWorkload(t *testing.T) {
	type traffic struct {
		Streams     int          `json:"streams"`
		Ramp        float64      `json:"ramp_s"`
		Prompt      load.Lengths `json:"prompt_tokens"`
		Output      load.Lengths `json:"output_tokens"`
		CancelShare float64      `json:"cancel_share"`
		SlowShare   float64      `json:"slow_reader_share"`
	}
	type workload struct {
		Cluster map[string]int `json:"cluster"`
		Traffic []traffic      `json:"traffic"`
	}
	var want workload
	text, err := os.ReadFile("../bench/workloads/peak.json")
	if err == nil {
		err = json.Unmarshal(text, &want)
	}
	if err != nil {
		t.Fatal(err)
	}
	c := parse(t, "chaos", "--preset=peak").Chaos
	spec, work := fakeSpec(t, &c)
	got := workload{
		Cluster: map[string]int{
			"replicas": c.Replicas, "stages": c.Stages, "gateways": c.Gateways, "work": work, "state_bytes": spec.StateBytes,
			"activation_bytes": spec.ActivationBytes, "step_delay_ms": int(spec.StepDelay / time.Millisecond),
		},
		Traffic: []traffic{{*c.Streams, c.Ramp.Seconds(), load.Lengths(c.Prompt), load.Lengths(c.Output), c.CancelShare, c.SlowShare}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the preset is %+v, and the workload %+v", got, want)
	}
}
