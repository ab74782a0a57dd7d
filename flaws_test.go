package baton_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/book/keeper"
	"fernhollow.example/baton/model"
)

// counting adds 1 and a slip to its input at each of two stages.
func counting(slip func(stage int) uint32) checked {
	return checked{scripted{2, func(stage int, step *model.Step) {
		time.Sleep(200 * time.Microsecond)
		for i := range step.Count {
			step.Output(i)[0] = step.Input(i)[0] + 1 + byte(slip(stage))
		}
	}}}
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

func (c *cluster) startMachine(replica int, slip func(stage int) uint32) (stages [2]*baton.Stage) {
	c.model, c.node.Host = counting(slip), fmt.Sprint("host", replica)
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

func TestAWrongMachineOfAModelWithNoSettingsIsFound(t *testing.T) {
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
	c := newClusterOf(t, counting(never), 0)
	c.startMachine(0, never)
	c.startMachine(1, never)
	gateway := c.startGateway(baton.GatewayConfig{})
	if when == "joins" {
		countUp(t, gateway, 1, 2)
	}
	var slips atomic.Bool
	slips.Store(when != "goes wrong")
	bad := c.startMachine(2, slipsAt(flawed, &slips))
	eventually(t, 10*time.Second, "the machine's sound stage is ready", func() bool { return bad[1-flawed].Ready() == nil })
	right, wrong := countUp(t, gateway, 60, 100)
	if wrong > 0 || right < 60 {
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

func TestALoneMachineThatChangesItsAnswerStops(t *testing.T) {
	t.Parallel()
	var slips atomic.Bool
	c := newClusterOf(t, counting(never), 0)
	stages := c.startMachine(0, slipsAt(1, &slips))
	countUp(t, c.startGateway(baton.GatewayConfig{}), 1, 2)
	eventually(t, 10*time.Second, "the stage has been checked", func() bool { return stages[1].Stats().Checks > 1 })
	slips.Store(true)
	eventually(t, 15*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(stages[1]) })
}

func TestEnginesThatNeverRepeatThemselvesServeOnlyBesideTheirLike(t *testing.T) {
	t.Parallel()
	noisy := func(stage int) uint32 { return uint32(stage) * rand.Uint32() }
	for name, incumbent := range map[string]func(int) uint32{"noisy": noisy, "sound": never} {
		c := newClusterOf(t, counting(never), 0)
		first := c.startMachine(0, incumbent)[1]
		countUp(t, c.startGateway(baton.GatewayConfig{}), 1, 2)
		newcomer := c.startMachine(1, noisy)[1]
		eventually(t, 10*time.Second, "the newcomer is judged beside a "+name+" peer", func() bool {
			return name == "noisy" && newcomer.Ready() == nil || name == "sound" && knowsItIsOut(newcomer)
		})
		eventually(t, 10*time.Second, "that peer is ready", func() bool { return first.Ready() == nil })
	}
}

func TestAnEngineThatTakesOnlyRealInputGetsNoOther(t *testing.T) {
	t.Parallel()
	sound := counting(never)
	c := newClusterOf(t, scripted{2, func(stage int, step *model.Step) {
		if sound.run(stage, step); step.Position == 0 && step.Token(0) != 100+uint32(stage) {
			t.Errorf("stage %d got the made-up input %d", stage, step.Token(0))
		}
	}}, 2)
	if right, _ := countUp(t, c.startGateway(baton.GatewayConfig{}), 2, 100); right != 2 {
		t.Errorf("%d of 2 answers are right", right)
	}
}

// lateBooks is a directory that shows a gateway the stages well before their books.
type lateBooks struct {
	directory.Directory
	directory.BookStore
}

func (d lateBooks) Books(ctx context.Context, prefix string, known int64) (map[string]directory.StoredBook, error) {
	time.Sleep(300 * time.Millisecond)
	return d.BookStore.Books(ctx, prefix, known)
}

func TestTheBookOutlastsEveryProcessUntilItIsCleared(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, counting(never), 0)
	store, _ := c.node.Directory.(directory.BookStore)
	sound, gateway := c.startMachine(0, never), c.startGateway(baton.GatewayConfig{})
	version := gateway.ModelVersion()
	eventually(t, 30*time.Second, "the directory has the book", func() bool {
		stored, err := keeper.Stored(t.Context(), store, version, 1)
		return err == nil && len(stored.Pages) > 0
	})
	gateway.Drain()
	must(t, gateway.Wait())
	for _, stage := range sound {
		stage.Drain()
		must(t, stage.Wait())
	}
	other := c.startMachine(0, func(stage int) uint32 { return uint32(stage) })[1]
	c.node.Directory = lateBooks{c.node.Directory, store}
	c.startGateway(baton.GatewayConfig{})
	eventually(t, 30*time.Second, "the stage knows that it is out", func() bool { return knowsItIsOut(other) })
	must(t, keeper.Clear(t.Context(), store, version, 1, time.Now()))
	eventually(t, 30*time.Second, "the stage is ready", func() bool { return other.Ready() == nil })
}

// The last stage has served no request, and its sampler fails on the first.
func TestARequestThatFailsBringsNoInputThatHasNotWorked(t *testing.T) {
	t.Parallel()
	const prompt = 100
	sound := counting(never)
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
