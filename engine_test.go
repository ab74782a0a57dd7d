package baton_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model"
)

func TestAStageClaimsItsNameOnlyOnceItsEngineIsWarm(t *testing.T) {
	t.Parallel()
	compiling, compiled := make(chan struct{}), make(chan struct{})
	compile := sync.OnceFunc(func() {
		close(compiling)
		<-compiled
	})
	c := newClusterOf(t, checked{scripted{1, func(_ int, step *model.Step) {
		if step.Count > 32 {
			compile()
		}
	}}}, 0)
	started := make(chan struct{})
	go func() {
		defer close(started)
		c.startStage(baton.StageConfig{})
	}()
	select {
	case <-compiling:
	case <-started:
		t.Fatal("the stage started with a cold engine")
	}
	if names, err := c.node.Directory.List(t.Context(), ""); err != nil || len(names) > 0 {
		t.Errorf("while the engine compiles, the directory has %v, %v", names, err)
	}
	close(compiled)
	<-started
}

func TestAStageCanBeStoppedWhileItsEngineWarmsUp(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	c := newClusterOf(t, checked{scripted{1, func(int, *model.Step) {
		cancel()
		<-t.Context().Done()
	}}}, 0)
	if _, err := baton.StartStage(ctx, baton.StageConfig{Node: c.node, Model: c.model}); !errors.Is(err, context.Canceled) {
		t.Errorf("StartStage gives %v", err)
	}
}

func TestOnlyALostEngineFailsAWarmUp(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, checked{scripted{1, func(int, *model.Step) { panic("this input makes no sense") }}}, 0)
	c.startStage(baton.StageConfig{})
	lost := checked{scripted{1, func(int, *model.Step) { panic(model.ErrEngineLost) }}}
	if _, err := baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: lost, Replica: 1}); !errors.Is(err, model.ErrEngineLost) {
		t.Errorf("StartStage gives %v", err)
	}
}

func withWeights(weights byte) checked {
	return checked{scripted{2, func(_ int, step *model.Step) { step.Out[0] = weights }}}
}

func TestAnotherBuildWithNoSettingsIsRefused(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, withWeights(1), 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	record, err := c.node.Directory.Lookup(ctx, c.stages[0][0].Name())
	must(t, err)
	info, _ := roster.Decode(record)
	info.Program, info.Replica = "another", 1
	record.Name, record.Meta = roster.StageName("scripted", 1, 0), info.Encode()
	lease, err := c.node.Directory.Claim(ctx, record)
	must(t, err)
	defer lease.Abandon()
	_, err = baton.StartStage(ctx, baton.StageConfig{Node: c.node, Model: c.model, Replica: 2})
	if err == nil || !strings.Contains(err.Error(), "another build") {
		t.Errorf("StartStage gives %v", err)
	}
}

// firstBurst offers a new cluster many prompts at once, and returns how many it accepts.
func firstBurst(t *testing.T, c *cluster, count, length int) int {
	gateway := c.startGateway(baton.GatewayConfig{})
	var accepted atomic.Int32
	var offers sync.WaitGroup
	for i := range count {
		offers.Go(func() {
			if _, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(i, length), MaxTokens: 2}); err == nil {
				accepted.Add(1)
			} else if !errors.Is(err, baton.ErrOverloaded) {
				t.Error(err)
			}
		})
	}
	offers.Wait()
	return int(accepted.Load())
}

func TestAFirstBurstIsJudgedByTheWarmUp(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, checked{scripted{1, func(_ int, step *model.Step) {
		if step.PromptLength == 100 { // so nothing but the warm-up is ever measured
			<-t.Context().Done()
		} else if step.Count > 2 {
			time.Sleep(time.Duration(step.Count) * 30 * time.Millisecond)
		}
	}}}, 0)
	c.startStage(baton.StageConfig{})
	if accepted := firstBurst(t, c, 20, 100); accepted != 1 {
		t.Errorf("%d prompts of 3 s each are accepted", accepted)
	}
}

func TestAFirstBurstWaitsForAFastEngineToShowItsSpeed(t *testing.T) {
	c := newClusterOf(t, scripted{2, func(int, *model.Step) {}}, 1)
	if accepted := firstBurst(t, c, 20, 200); accepted != 20 {
		t.Errorf("%d of 20 short prompts are accepted", accepted)
	}
}
