package baton_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/key"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

// pausable is one process's client of the directory. A pause ends its lease and holds up its claims.
type pausable struct {
	directory.Directory
	mu    sync.Mutex
	lease directory.Lease
}

func (p *pausable) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lease, err := p.Directory.Claim(ctx, record)
	if err == nil {
		p.lease = lease
	}
	return lease, err
}

func (p *pausable) pause(meanwhile func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lease.Abandon()
	<-p.lease.Lost()
	meanwhile()
}

// withPausable returns an empty cluster with short leases, and a view of it through a pausable client.
func withPausable(t *testing.T) (others, paused *cluster, client *pausable) {
	others = newCluster(t, 0)
	others.node.Directory = memory.New(500 * time.Millisecond)
	client = &pausable{Directory: others.node.Directory}
	paused = &cluster{t: t, model: others.model, node: others.node}
	paused.node.Directory = client
	return others, paused, client
}

func TestAPausedProcessTakesAnotherFreeName(t *testing.T) {
	t.Parallel()
	others, paused, client := withPausable(t)
	stage := paused.startStage(baton.StageConfig{Replica: baton.AnyFree})
	client.pause(func() { others.startStage(baton.StageConfig{Replica: 0}) })
	eventually(t, 10*time.Second, "the stage is replica 1", func() bool { return stage.Name() == "fake/r1/s0" })

	gateway := paused.startGateway(baton.GatewayConfig{})
	client.pause(func() {
		eventually(t, 10*time.Second, "the name is free", func() bool {
			_, err := others.node.Directory.Lookup(t.Context(), "gateway/0")
			return err != nil
		})
		others.startGateway(baton.GatewayConfig{})
	})
	eventually(t, 10*time.Second, "the gateway is number 1", func() bool { return gateway.Name() == "gateway/1" })

	others.startStage(baton.StageConfig{Stage: 1, Replica: 1})
	others.startStage(baton.StageConfig{Stage: 2, Replica: 1})
	eventually(t, 10*time.Second, "the gateway is ready", func() bool { return gateway.Ready() == nil })
	others.runThrough(gateway, func() {})
}

func TestADrainingStageLeavesAPausedPeerItsName(t *testing.T) {
	t.Parallel()
	others, paused, client := withPausable(t)
	for stage := range 3 {
		if stage != 1 {
			others.startStage(baton.StageConfig{Stage: stage, Replica: 1})
		}
	}
	drainer := paused.startStage(baton.StageConfig{Stage: 1, Replica: 1})
	gateway := others.startGateway(baton.GatewayConfig{})
	eventually(t, 10*time.Second, "the gateway is ready", func() bool { return gateway.Ready() == nil })
	stream, err := gateway.Generate(t.Context(), baton.Request{Prompt: prompt(0, 5), MaxTokens: 30_000})
	must(t, err)
	defer stream.Close()
	<-stream.Ready()
	drainer.Drain()
	client.pause(func() { // replica 0 is free, as if its holder were paused too
		eventually(t, 10*time.Second, "the name is taken", func() bool {
			lease, err := others.node.Directory.Claim(t.Context(), directory.Record{Name: "fake/r1/s1"})
			if err == nil {
				t.Cleanup(lease.Abandon)
			}
			return err == nil
		})
	})
	eventually(t, 10*time.Second, "the stage has another name", func() bool { return drainer.Name() != "fake/r1/s1" })
	if drainer.Name() == "fake/r0/s1" {
		t.Error("the stage has taken a name that its holder will want back")
	}
}

func TestAPausedStageThatLostItsOwnNameFailsIfItShould(t *testing.T) {
	t.Parallel()
	for _, shouldFail := range []bool{false, true} {
		others, paused, client := withPausable(t)
		paused.node.FailIfNameTaken = shouldFail
		stage := paused.startStage(baton.StageConfig{Replica: 0})
		client.pause(func() { others.startStage(baton.StageConfig{Replica: 0}) })
		err := stage.Wait()
		if !shouldFail {
			must(t, err)
		} else if err == nil || !strings.Contains(err.Error(), "another process took the name fake/r0/s0") {
			t.Errorf("Wait gives %v", err)
		}
	}
}

func TestAPausedStageThatWasMovedEndsWell(t *testing.T) {
	t.Parallel()
	for _, replica := range []int{0, baton.AnyFree} {
		others, paused, client := withPausable(t)
		paused.node.FailIfNameTaken = true
		stage := paused.startStage(baton.StageConfig{Replica: replica})
		client.pause(func() { others.startStage(baton.StageConfig{Replica: 0, Replace: true}) })
		must(t, stage.Wait())
	}
}

func TestAStageWithOtherSettingsCannotReplace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	other, err := fake.New(fake.Config{Stages: 3, Work: 6, StateBytes: 64, ActivationBytes: 64, StepDelay: time.Millisecond})
	must(t, err)
	_, err = baton.StartStage(t.Context(), baton.StageConfig{Node: c.node, Model: other, Replace: true})
	if err == nil || !strings.Contains(err.Error(), "other model settings") {
		t.Errorf("StartStage gives %v", err)
	}
	withKey := c.node
	withKey.Transport = tcp.New(tcp.Config{Key: key.Generate(), Logger: c.node.Logger})
	_, err = baton.StartStage(t.Context(), baton.StageConfig{Node: withKey, Model: c.model, Replace: true})
	if err == nil || !strings.Contains(err.Error(), "no cluster key") {
		t.Errorf("with a key, StartStage gives %v", err)
	}
	must(t, c.stages[0][0].Ready())
	c.runThrough(c.startGateway(baton.GatewayConfig{}), func() {})
}

// beforeClaims is a directory that tells of each claim first.
type beforeClaims struct {
	directory.Directory
	do func(name string)
}

func (d beforeClaims) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	d.do(record.Name)
	return d.Directory.Claim(ctx, record)
}

func TestANewcomerThatIsDrainedEvictsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	old, newcomer := c.stages[0][0], c.node
	drain := sync.OnceFunc(func() {
		incoming, err := c.node.Directory.Lookup(t.Context(), old.Name()+"/incoming")
		must(t, err)
		_, err = node.Ask(t.Context(), tcp.New(tcp.Config{Logger: c.node.Logger}), incoming, node.TopicDrain, "")
		must(t, err)
	})
	newcomer.Directory = beforeClaims{c.node.Directory, func(name string) {
		if name == old.Name() {
			drain()
		}
	}}
	if _, err := baton.StartStage(t.Context(), baton.StageConfig{Node: newcomer, Model: c.model, Replace: true}); err == nil {
		t.Error("a stage that was drained has started")
	}
	must(t, old.Ready())
}
