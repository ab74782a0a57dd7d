package baton_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model/fake"
)

// withSlowModel is withPausable, with generations that outlast a lease.
func withSlowModel(t *testing.T) (others, paused *cluster, client *pausable) {
	others, paused, client = withPausable(t)
	slow, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64, StepDelay: 30 * time.Millisecond})
	must(t, err)
	others.model, paused.model = slow, slow
	return others, paused, client
}

func TestADrainingGatewayOutlivesItsLease(t *testing.T) {
	t.Parallel()
	for story, taken := range map[string]bool{"its name is free": false, "its name is taken": true} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			others, paused, client := withSlowModel(t)
			others.startStage(baton.StageConfig{})
			gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: paused.node, Model: paused.model})
			must(t, err)
			defer gateway.Close()
			others.runThrough(gateway, func() {
				gateway.Drain()
				client.pause(func() {
					if taken {
						successor, err := baton.StartGateway(t.Context(), baton.GatewayConfig{Node: others.node, Model: others.model})
						must(t, err)
						t.Cleanup(successor.Close)
					}
				})
			})
			must(t, gateway.Wait())
		})
	}
}

func TestADrainingStageWithNoPeerOutlivesItsLease(t *testing.T) {
	t.Parallel()
	others, paused, client := withSlowModel(t)
	stage := paused.startStage(baton.StageConfig{})
	others.runThrough(others.startGateway(baton.GatewayConfig{}), func() {
		stage.Drain()
		client.pause(func() {})
	})
	must(t, stage.Wait())
}

// refusing is a directory that fails the next claim when told to.
type refusing struct {
	directory.Directory
	next atomic.Bool
}

func (r *refusing) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	if r.next.Swap(false) {
		return nil, errors.New("no space")
	}
	return r.Directory.Claim(ctx, record)
}

func TestAFailedClaimDoesNotEndANodeThatHasServed(t *testing.T) {
	t.Parallel()
	others, paused, client := withSlowModel(t)
	flaky := &refusing{Directory: client.Directory}
	client.Directory = flaky
	others.startStage(baton.StageConfig{})
	others.runThrough(paused.startGateway(baton.GatewayConfig{}), func() {
		client.pause(func() { flaky.next.Store(true) })
	})
}

func TestDrainWaitsForAProcessThatHasLostItsLease(t *testing.T) {
	t.Parallel()
	others, paused, client := withSlowModel(t)
	others.startStage(baton.StageConfig{})
	gateway := paused.startGateway(baton.GatewayConfig{})
	others.runThrough(gateway, func() {
		drained := make(chan error)
		go func() { drained <- baton.Drain(t.Context(), others.node, "gateway/0") }()
		eventually(t, 10*time.Second, "the gateway drains", func() bool { return gateway.Pulse().Draining })
		client.pause(func() {})
		must(t, <-drained)
		if live := gateway.Pulse().Live; live > 0 {
			t.Errorf("Drain returned with %d generations running", live)
		}
	})
}

func TestADrainingGatewayWaitsForAClientThatHasNowhereElseToResume(t *testing.T) {
	t.Parallel()
	c, _, _ := withSlowModel(t)
	c.startStage(baton.StageConfig{})
	gateway := c.startGateway(baton.GatewayConfig{CursorSecret: []byte("secret")})
	request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 100, Resumable: true}
	stream, err := gateway.Generate(t.Context(), request)
	must(t, err)
	request.Cursor = string(stream.AppendCursor(nil, 0))
	gateway.Drain()
	stream.Close()
	time.Sleep(300 * time.Millisecond) // an idle gateway leaves sooner
	_, err = gateway.Generate(t.Context(), request)
	must(t, err)
	must(t, gateway.Wait())
}

func TestDrainSaysHowItEnded(t *testing.T) {
	t.Parallel()
	for ending, want := range map[string]string{"finish": "", "crash": "without finishing", "timeout": "timed out"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			if ending == "timeout" {
				c.node.DrainTimeout = 200 * time.Millisecond
			}
			gateway := c.startGateway(baton.GatewayConfig{})
			stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(1, 5), MaxTokens: 100_000})
			must(t, err)
			drained := make(chan error)
			go func() { drained <- baton.Drain(t.Context(), c.node, "gateway/0") }()
			eventually(t, 10*time.Second, "the gateway drains", func() bool { return gateway.Pulse().Draining })
			switch ending {
			case "finish":
				stream.Complete()
			case "crash":
				time.Sleep(100 * time.Millisecond) // for its answer to the question
				gateway.Close()
			}
			if err := <-drained; (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %q", err, want)
			}
			must(t, gateway.Wait())
		})
	}
}

// The time is up while its last steps wait out their delay.
func TestAStageWhoseDrainTimesOutRedoesNoStep(t *testing.T) {
	t.Parallel()
	slow, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64, StepDelay: time.Second})
	must(t, err)
	c := newClusterOf(t, slow, 0)
	var timedOut atomic.Bool
	c.node.DrainTimeout, c.node.OnDrainTimeout = time.Millisecond, func() { timedOut.Store(true) }
	leaving := c.startStage(baton.StageConfig{})
	gateway := c.startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 3}
	stream, err := gateway.Generate(t.Context(), request)
	must(t, err)
	heir := c.startStage(baton.StageConfig{Replica: 1})
	eventually(t, 10*time.Second, "a step has run", func() bool { return leaving.Stats().Steps > 0 })
	leaving.Drain()
	must(t, leaving.Wait())
	var got []baton.Token
	for token, err := range stream.Tokens() {
		must(t, err)
		got = append(got, token)
	}
	steps, want := leaving.Stats().Steps+heir.Stats().Steps, len(request.Prompt)+request.MaxTokens-1
	if steps != uint64(want) || !slices.Equal(got, c.want(request)) || !timedOut.Load() {
		t.Errorf("%d steps ran, want %d; the tokens are %v; timed out: %v", steps, want, got, timedOut.Load())
	}
}

// The stage leaves with a step's result, which another then computes again.
func TestTheAuditExcusesOnlyAStageThatDidNotDrain(t *testing.T) {
	t.Parallel()
	for broken, end := range []func(*baton.Stage){(*baton.Stage).Close, (*baton.Stage).Drain} {
		c := newCluster(t, 0)
		c.node.AuditDir = t.TempDir()
		step := func(file *audit.File, binding uint64) {
			for _, kind := range []record.Kind{record.Accepted, record.Stepped} {
				file.Record(record.Event{Kind: kind, At: clock.Now(), Generation: 1, Binding: binding, Count: 1})
			}
		}
		owner, err := audit.Create(c.node.AuditDir)
		must(t, err)
		heir, err := audit.Create(c.node.AuditDir)
		must(t, err)
		stage := c.startStage(baton.StageConfig{})
		owner.Record(record.Event{Kind: record.Began, At: clock.Now(), Generation: 1, Count: 1, Value: 1})
		owner.Record(record.Event{Kind: record.Current, At: clock.Now(), Generation: 1, Binding: 1})
		step(stage.AuditRecord(), 1)
		end(stage)
		must(t, stage.Wait())
		owner.Record(record.Event{Kind: record.Lost, At: clock.Now(), Generation: 1, Binding: 1, Value: uint64(record.Gone)})
		owner.Record(record.Event{Kind: record.Current, At: clock.Now(), Generation: 1, Binding: 2})
		step(heir, 2)
		owner.Record(record.Event{Kind: record.Ended, At: clock.Now(), Generation: 1})
		must(t, errors.Join(owner.Close(), heir.Close()))
		if r, err := audit.Check([]string{c.node.AuditDir}, audit.Options{AllFaults: true}); err != nil || r.Broken[audit.StepOnce] != broken {
			t.Errorf("want %d violations; got %v, error %v", broken, r, err)
		}
	}
}

func TestADrainingGatewayStaysForItsStreamsWhileNoSuccessorAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.listOlderGateway("frozen", func(info *roster.Info) { info.Protocol = wire.Protocol })
	gateway := c.startGateway(baton.GatewayConfig{CursorSecret: []byte("secret"), Permit: 2 * time.Second})
	request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 10_000, Resumable: true}
	stream, err := gateway.Generate(t.Context(), request)
	must(t, err)
	gateway.Drain()
	if request.Seen, err = readToEnd(stream); !errors.Is(err, baton.ErrHandedOff) {
		t.Fatalf("it ended with %v", err)
	}
	request.Cursor = string(stream.AppendCursor(nil, len(request.Seen)))
	time.Sleep(1500 * time.Millisecond) // as when it is passed on to the frozen one first
	_, err = gateway.Generate(t.Context(), request)
	must(t, err)
}

// The live page would save those as losses.
func TestAGatewayThatHasLeftCallsNoStageGone(t *testing.T) {
	t.Parallel()
	gateway := newCluster(t, 1).startGateway(baton.GatewayConfig{})
	eventually(t, time.Minute, "a route", func() bool { return gateway.Pulse().Ready })
	gateway.Drain()
	must(t, gateway.Wait())
	for _, holder := range gateway.Holders() {
		if holder.State == "gone" {
			t.Errorf("%s is gone, because %s", holder.Name, holder.Reason)
		}
	}
}
