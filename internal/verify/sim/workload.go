package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// seconds is a time in a workload file, counted from the start of traffic.
type seconds float64

func (s seconds) duration() time.Duration { return times(time.Second, float64(s)) }

func milliseconds(ms float64) time.Duration { return times(time.Millisecond, ms) }

// workload is a file of bench/workloads, without what a simulation cannot judge, such as real memory.
type workload struct {
	Name     string         `json:"name"`
	Seed     uint64         `json:"seed"`
	Duration seconds        `json:"duration_s"`
	Cluster  clusterShape   `json:"cluster"`
	Traffic  []trafficClass `json:"traffic"`
	Faults   []faultPlan    `json:"faults"`
	Goals    goals          `json:"goals"`
	// regroups is as in setup. Most tests leave it off, so that their streams cross machines.
	regroups bool
}

type clusterShape struct {
	Replicas        int           `json:"replicas"`
	Stages          int           `json:"stages"`
	Gateways        int           `json:"gateways"`
	Work            int           `json:"work"`
	StateBytes      int           `json:"state_bytes"`
	ActivationBytes int           `json:"activation_bytes"`
	StepDelayMS     float64       `json:"step_delay_ms"`
	CallCostMS      float64       `json:"call_cost_ms"`
	ExportCostMS    float64       `json:"export_cost_ms"`
	MemoryMiB       int           `json:"memory_mib"`
	Proxies         int           `json:"proxies"`
	Machines        *machineShape `json:"machines"` // without it, all share one machine
}

// tokenTime is the wait between two tokens when nothing is queued and nothing fails.
func (c *clusterShape) tokenTime() time.Duration {
	return milliseconds(float64(c.Stages) * (c.StepDelayMS + c.CallCostMS))
}

type machineShape struct {
	Count           int    `json:"count"`
	Cores           int    `json:"cores"`
	Layout          string `json:"layout"` // packed: whole replicas; spread: on neighbours; auto: a stage takes the first free name
	Zones           int    `json:"zones"`  // the machines of each role are dealt round so many
	GatewayMachines int    `json:"gateway_machines"`
	GatewayCores    int    `json:"gateway_cores"`
	Mbit            int    `json:"mbit"` // what a stage machine can send, and receive, each second; 0 is no limit
	// LossPercent of every machine's packets are lost, throughout.
	LossPercent float64 `json:"loss_percent"`
	// Slowness is dealt round the stage machines, whose engines take so many times as long. The referee has no such field.
	Slowness []int `json:"slowness"`
}

// zoneOf is the zone of a role's machine with some index.
func (m *machineShape) zoneOf(index int) string {
	if m.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone-", index%m.Zones)
}

type trafficClass struct {
	Streams         int     `json:"streams"`    // closed loop
	Rate            float64 `json:"rate_per_s"` // open loop
	Start           seconds `json:"start_s"`
	Ramp            seconds `json:"ramp_s"`
	Stop            seconds `json:"stop_s"`
	Prompt          lengths `json:"prompt_tokens"`
	Output          lengths `json:"output_tokens"`
	GatewayZipf     float64 `json:"gateway_zipf"`
	SamePromptShare float64 `json:"same_prompt_share"`
	CancelShare     float64 `json:"cancel_share"`
	Chat            *chat   `json:"chat"`
	Batch           bool    `json:"batch"` // sets Tier, in a file
	// Key, Weight and Tier are those of the class's API key. Only tests set them.
	Key    string    `json:"-"`
	Weight float64   `json:"-"`
	Tier   wire.Tier `json:"-"`
}

// chat makes each prompt of a closed-loop client the last prompt, its answer and a new message.
type chat struct {
	SystemTokens int     `json:"system_tokens"`
	Turns        lengths `json:"turns"`
	Message      lengths `json:"message_tokens"`
	ThinkMS      lengths `json:"think_ms"`
	SameGateway  bool    `json:"same_gateway"` // for all turns of a conversation
}

// lengths is a log-normal distribution clipped to 1..Max.
type lengths struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    int     `json:"max"`
}

func (l lengths) draw(r *rand.Rand) int {
	return max(min(int(l.Median*math.Exp(l.Sigma*r.NormFloat64())), l.Max), 1)
}

type faultPlan struct {
	At           seconds `json:"at_s"`
	Every        seconds `json:"every_s"`
	Until        seconds `json:"until_s"`
	Do           string  `json:"do"`
	Target       string  `json:"target"`
	Stage        *int    `json:"stage"`
	Count        int     `json:"count"`
	For          seconds `json:"for_s"`
	RestartAfter seconds `json:"restart_after_s"`
	Duty         float64 `json:"duty"` // the share of time that throttle leaves, or that squeeze takes
	From         string  `json:"from"`
	OneWay       bool    `json:"one_way"`
	Percent      float64 `json:"percent"`
	Delay        seconds `json:"-"` // of a lag, each way
	GoalExtraMS  float64 `json:"goal_extra_ms"`
	GoalFirstMS  float64 `json:"goal_first_ms"`
}

// waitGoals are for a whole run or for a phase. Zero means none.
type waitGoals struct {
	P99ExtraMS   float64 `json:"p99_extra_ms"`
	WorstExtraMS float64 `json:"worst_extra_ms"`
	P99FirstMS   float64 `json:"p99_first_token_ms"`
	NoRefusals   bool    `json:"no_refusals"`
}

type goals struct {
	waitGoals
	StepsPerS float64 `json:"steps_per_s"`
	Phases    []phase `json:"phases"`
}

// phase is a stretch of a run. Its steps a second must be at least Share of those of the phase named Of.
type phase struct {
	waitGoals
	Name  string  `json:"name"`
	From  seconds `json:"from_s"`
	To    seconds `json:"to_s"`
	Share float64 `json:"steps_share"`
	Of    string  `json:"of"`
}

func loadWorkload(path string) (*workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w := workload{regroups: true}
	if err = json.Unmarshal(text, &w); err == nil {
		err = w.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range w.Traffic {
		if w.Traffic[i].Batch {
			w.Traffic[i].Tier = wire.Batch
		}
	}
	return &w, nil
}

func (w *workload) validate() error {
	c := &w.Cluster
	switch m := c.Machines; {
	case min(c.Replicas, c.Stages, c.Gateways) < 1:
		return errors.New("the cluster needs replicas, stages and gateways")
	case w.steadyFrom() >= w.Duration:
		return errors.New("the ramp must end before the run does")
	case m != nil && (min(m.Count, m.Cores, m.GatewayMachines, m.GatewayCores) < 1 || c.Replicas%m.Count != 0):
		return errors.New("machines need cores, gateway_machines, gateway_cores and a count that divides the replicas")
	}
	for i := range w.Faults {
		plan := &w.Faults[i]
		switch {
		case actions[plan.Do] == nil:
			return fmt.Errorf("the simulator has no fault %q", plan.Do)
		case plan.Do != "join" && !slices.Contains(targets, plan.Target):
			return fmt.Errorf("the simulator has no target %q", plan.Target)
		case (plan.Do == "term" || plan.Do == "move") && (plan.aimsAtGateways() || plan.Target == "whole-zone"):
			return errors.New("the simulator cannot drain a gateway")
		case plan.aimsAtMachines() && c.Machines == nil:
			return fmt.Errorf("the target %q needs machines in the cluster", plan.Target)
		case plan.aimsAtZone() && c.Machines.Zones == 0:
			return fmt.Errorf("the target %q needs zones in the machines", plan.Target)
		case plan.aimsAtDirectory() && plan.Do != "kill" && plan.Do != "pause":
			return errors.New("the simulator can only kill or pause the directory's members")
		case !slices.Contains([]string{"", "all", "stages", "gateways", "directory"}, plan.From):
			return fmt.Errorf("a cut cannot be from %q", plan.From)
		}
	}
	return nil
}

// steadyFrom is when the traffic that starts at zero has finished ramping up.
func (w *workload) steadyFrom() (from seconds) {
	for _, class := range w.Traffic {
		if class.Start == 0 {
			from = max(from, class.Ramp)
		}
	}
	return from
}

// calmUntil is when the first fault comes.
func (w *workload) calmUntil() seconds {
	until := w.Duration
	for _, plan := range w.Faults {
		until = min(until, plan.At)
	}
	return until
}
