package baton_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// cluster is stages and gateways in the test's own process, over loopback TCP.
type cluster struct {
	t      testing.TB
	node   baton.Node
	model  baton.Model
	stages [][]*baton.Stage // by replica
}

func newCluster(t *testing.T, replicas int) *cluster {
	t.Helper()
	m, err := fake.New(fake.Config{Stages: 3, Work: 5, StateBytes: 64, ActivationBytes: 64, StepDelay: time.Millisecond})
	must(t, err)
	return newClusterOf(t, m, replicas)
}

func newClusterOf(t testing.TB, m baton.Model, replicas int) *cluster {
	t.Helper()
	c := &cluster{t: t, model: m, node: baton.Node{Directory: memory.New(2 * time.Second), Logger: slog.New(slog.DiscardHandler)}}
	for replica := range replicas {
		c.stages = append(c.stages, nil)
		for stage := range m.Spec().Stages {
			c.stages[replica] = append(c.stages[replica], c.startStage(baton.StageConfig{Stage: stage, Replica: baton.AnyFree}))
		}
	}
	return c
}

func (c *cluster) startStage(config baton.StageConfig) *baton.Stage {
	c.t.Helper()
	config.Node, config.Model = c.node, c.model
	stage, err := baton.StartStage(c.t.Context(), config)
	must(c.t, err)
	c.t.Cleanup(stage.Close)
	return stage
}

func (c *cluster) startGateway(config baton.GatewayConfig) *baton.Gateway {
	c.t.Helper()
	config.Node, config.Model, config.Index = c.node, c.model, baton.AnyFree
	gateway, err := baton.StartGateway(c.t.Context(), config)
	must(c.t, err)
	c.t.Cleanup(gateway.Close)
	return gateway
}

// total adds up one figure over all the stages that the cluster began with.
func (c *cluster) total(figure func(baton.StageStats) uint64) (sum uint64) {
	for _, stage := range slices.Concat(c.stages...) {
		sum += figure(stage.Stats())
	}
	return sum
}

func (c *cluster) want(request baton.Request) []baton.Token {
	c.t.Helper()
	want, err := model.Run(c.model, request.Prompt, request.MaxTokens, request.Sampling)
	must(c.t, err)
	return want
}

// runThrough streams generations, calls fault once each has a third of its tokens, and compares
// each with a failure-free run. It returns the number of steps that such a run takes.
func (c *cluster) runThrough(gateway *baton.Gateway, fault func()) (steps uint64) {
	const streams, tokens = 12, 120
	var underWay, finished sync.WaitGroup
	underWay.Add(streams)
	for i := range streams {
		request := baton.Request{Prompt: prompt(i, 1+i*i*10), MaxTokens: tokens}
		steps += uint64((len(request.Prompt) + tokens - 1) * c.model.Spec().Stages)
		want := c.want(request)
		stream, err := gateway.Generate(c.t.Context(), request)
		must(c.t, err)
		finished.Go(func() {
			arrived := sync.OnceFunc(underWay.Done)
			defer arrived()
			var got []baton.Token
			for token, err := range stream.Tokens() {
				if err != nil {
					c.t.Errorf("stream %d failed: %v", i, err)
				}
				if got = append(got, token); len(got) == tokens/3 {
					arrived()
				}
			}
			if !slices.Equal(got, want) {
				c.t.Errorf("stream %d: got %v, want %v", i, got, want)
			}
		})
	}
	underWay.Wait()
	fault()
	finished.Wait()
	return steps
}

func prompt(seed, length int) []baton.Token {
	tokens := make([]baton.Token, length)
	for i := range tokens {
		tokens[i] = baton.Token(seed*31+i*7) % 256
	}
	return tokens
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	for !holds() {
		if ctx.Err() != nil {
			t.Fatalf("never: %s", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func TestKillOfAWholeReplica(t *testing.T) {
	for _, standby := range []baton.Standby{baton.StandbyByBudget, baton.StandbyAlways, baton.StandbyNever} {
		t.Run(standby.String(), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			gateway := c.startGateway(baton.GatewayConfig{Standby: standby})
			c.runThrough(gateway, func() {
				for _, stage := range c.stages[0] {
					stage.Close()
				}
			})
			if gateway.Stats().Failovers == 0 {
				t.Error("nothing failed over, so the kill hit no generation")
			}
			eventually(t, 10*time.Second, "every stage frees its state", func() bool {
				return c.total(func(s baton.StageStats) uint64 { return uint64(s.ReservedBytes) }) == 0
			})
		})
	}
}

func TestDrainsDoNotWaitForAClientThatHasStoppedReading(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 400}
	unread, err := gateway.Generate(t.Context(), request)
	must(t, err)
	c.startStage(baton.StageConfig{Stage: 1, Replica: 0, Replace: true})
	c.stages[0][2].Drain() // it has no peer, so it has to finish the generation
	gateway.Drain()
	must(t, errors.Join(c.stages[0][1].Wait(), c.stages[0][2].Wait(), gateway.Wait()))
	if got, err := unread.Take(); !errors.Is(err, io.EOF) || !slices.Equal(got, c.want(request)) {
		t.Errorf("the client finds %d tokens, and then %v", len(got), err)
	}
}

func TestDrainAndMoveRedoNoStep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	// A long permit, so that a starved test machine causes no failover, which may redo a step.
	gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second})
	var newcomer *baton.Stage
	want := c.runThrough(gateway, func() {
		c.stages[1][2].Drain()
		newcomer = c.startStage(baton.StageConfig{Stage: 1, Replica: 0, Replace: true})
		must(t, c.stages[0][1].Wait())
		must(t, c.stages[1][2].Wait())
	})
	if got := c.total(func(s baton.StageStats) uint64 { return s.Steps }) + newcomer.Stats().Steps; got != want {
		t.Errorf("%d steps ran, want %d", got, want)
	}
	if name := newcomer.Name(); name != "fake/r0/s1" {
		t.Errorf("the newcomer is %s, want fake/r0/s1", name)
	}
}

func TestRunStageDrainsWhenItsContextEnds(t *testing.T) {
	// The environment wins over RunStage's settings, which would otherwise outlast this test.
	t.Setenv("GOMAXPROCS", "2")
	t.Setenv("GOGC", "100")
	c := newCluster(t, 1)
	gateway := c.startGateway(baton.GatewayConfig{})
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	stopped := make(chan error)
	go func() {
		stopped <- baton.RunStage(ctx, baton.StageConfig{Node: c.node, Model: c.model, Stage: 1, Replica: 1})
	}()
	eventually(t, 15*time.Second, "the gateway sees the stage", func() bool { return len(gateway.Holders()) == 4 })
	drain()
	must(t, <-stopped)
	if _, err := c.node.Directory.Lookup(t.Context(), "fake/r1/s1"); !errors.Is(err, directory.ErrNotFound) {
		t.Errorf("after the drain, looking the name up gives %v", err)
	}
}
