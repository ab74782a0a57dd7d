package baton_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// These models have no Settings and their stages no WarmUp, so their engines may rely on real input.

// counting adds 1 and a slip to its input at each of two stages. It fails the test on input that is not from countUp.
func counting(t *testing.T, slip func(stage int) uint32) scripted {
	return scripted{2, func(stage int, step *model.Step) {
		time.Sleep(200 * time.Microsecond)
		if first := step.Token(0); step.Position == 0 && (first < 100 || first > 120) {
			t.Errorf("stage %d got the made-up input %d", stage, first)
		}
		for i := range step.Count {
			step.Output(i)[0] = step.Input(i)[0] + 1 + byte(slip(stage))
		}
	}}
}

// countUp runs some requests at once, and returns how many completed with right tokens, and with wrong ones.
func countUp(t *testing.T, gateway *baton.Gateway, requests, length int) (right, wrong int) {
	var lock sync.Mutex
	var running sync.WaitGroup
	for range requests {
		running.Go(func() {
			stream, err := generateWhenAdmitted(t, gateway, baton.Request{Prompt: []baton.Token{100, 100, 100}, MaxTokens: length})
			if err != nil {
				t.Error(err)
				return
			}
			want, outcome := baton.Token(100), &right
			for token, err := range stream.Tokens() {
				if err != nil {
					if !errors.Is(err, baton.ErrDiverged) {
						t.Error(err)
					}
					return
				}
				if want = (want + 2) % 256; token != want {
					outcome = &wrong
				}
			}
			lock.Lock()
			defer lock.Unlock()
			*outcome++
		})
	}
	running.Wait()
	return right, wrong
}

func (c *cluster) startMachine(t *testing.T, replica int, slip func(stage int) uint32) (stages [2]*baton.Stage) {
	c.model, c.node.Host = counting(t, slip), fmt.Sprint("host", replica)
	for stage := range stages {
		stages[stage] = c.startStage(baton.StageConfig{Stage: stage, Replica: replica})
	}
	return stages
}

func never(int) uint32 { return 0 }

func slipsAt(flawed int, when *atomic.Bool) func(int) uint32 {
	return func(stage int) uint32 {
		if stage == flawed && when.Load() {
			return 1
		}
		return 0
	}
}

func TestAWrongMachineIsFoundWithNoMadeUpInput(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"joins", "starts with its peers", "goes wrong"} {
		for flawed := range 2 {
			t.Run(fmt.Sprint("stage ", flawed, " ", when), func(t *testing.T) {
				t.Parallel()
				findWrongMachine(t, flawed, when)
			})
		}
	}
}

func findWrongMachine(t *testing.T, flawed int, when string) {
	t.Helper()
	c := newClusterOf(t, counting(t, never), 0)
	c.startMachine(t, 0, never)
	c.startMachine(t, 1, never)
	gateway := c.startGateway(baton.GatewayConfig{})
	if when == "joins" {
		countUp(t, gateway, 1, 2)
	}
	var slips atomic.Bool
	slips.Store(when != "goes wrong")
	bad := c.startMachine(t, 2, slipsAt(flawed, &slips))
	eventually(t, 10*time.Second, "the machine's sound stage is ready", func() bool { return bad[1-flawed].Ready() == nil })
	right, wrong := countUp(t, gateway, 60, 100)
	if wrong > 0 || right < 60 && when != "starts with its peers" {
		t.Errorf("of 60 answers, %d are right and %d wrong", right, wrong)
	}
	slips.Store(true)
	eventually(t, 15*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(bad[flawed]) })
	if hosts := miscomputing(gateway); !slices.Equal(hosts, []string{"host2"}) {
		t.Errorf("the gateway names %q", hosts)
	}
	if right, _ := countUp(t, gateway, 60, 3); right != 60 {
		t.Errorf("%d of 60 later answers are right", right)
	}
}

func TestALoneMachineThatChangesItsAnswerToRealInputStops(t *testing.T) {
	t.Parallel()
	var slips atomic.Bool
	c := newClusterOf(t, counting(t, never), 0)
	stages := c.startMachine(t, 0, slipsAt(1, &slips))
	countUp(t, c.startGateway(baton.GatewayConfig{}), 1, 2)
	eventually(t, 10*time.Second, "the stage has been checked", func() bool { return stages[1].Stats().Checks > 1 })
	slips.Store(true)
	eventually(t, 15*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(stages[1]) })
}

func TestEnginesThatNeverRepeatThemselvesServeOnlyBesideTheirLike(t *testing.T) {
	t.Parallel()
	noisy := func(stage int) uint32 { return uint32(stage) * rand.Uint32() }
	for name, incumbent := range map[string]func(int) uint32{"noisy": noisy, "sound": never} {
		c := newClusterOf(t, counting(t, never), 0)
		first := c.startMachine(t, 0, incumbent)[1]
		countUp(t, c.startGateway(baton.GatewayConfig{}), 1, 2)
		newcomer := c.startMachine(t, 1, noisy)[1]
		eventually(t, 10*time.Second, "the newcomer is judged beside a "+name+" peer", func() bool {
			return name == "noisy" && newcomer.Ready() == nil || name == "sound" && knowsItIsOut(newcomer)
		})
		eventually(t, 10*time.Second, "that peer is ready", func() bool { return first.Ready() == nil })
	}
}

// The last stage has served no request, and its sampler fails on the first.
func TestARequestThatFailsBringsNoInputThatHasNotWorked(t *testing.T) {
	t.Parallel()
	const prompt = 100
	sound := counting(t, never)
	c := newClusterOf(t, scripted{2, func(stage int, step *model.Step) {
		sound.run(stage, step)
		if stage == 1 && step.Position+step.Count >= step.PromptLength {
			if step.PromptLength != 1 && step.PromptLength != prompt {
				t.Errorf("the sampler got a prompt of %d", step.PromptLength)
			}
			panic("a bad grammar")
		}
	}}, 0)
	c.startStage(baton.StageConfig{})
	last := c.startStage(baton.StageConfig{Stage: 1})
	gateway := c.startGateway(baton.GatewayConfig{})
	for _, length := range []int{1, prompt} {
		stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: slices.Repeat([]baton.Token{100}, length), MaxTokens: 2})
		must(t, err)
		for _, err := range stream.Tokens() {
			if err == nil || errors.Is(err, baton.ErrStalled) {
				t.Fatalf("a prompt of %d got %v", length, err)
			}
		}
	}
	eventually(t, 10*time.Second, "the stage is ready", func() bool { return last.Ready() == nil })
}

// generateWhenAdmitted is for tests that are not about admission. A starved machine is rightly taken for a full one.
func generateWhenAdmitted(t *testing.T, gateway *baton.Gateway, request baton.Request) (*baton.Stream, error) {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		stream, err := gateway.Generate(t.Context(), request)
		if !errors.Is(err, baton.ErrOverloaded) || time.Now().After(deadline) {
			return stream, err
		}
	}
}
