package baton_test

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
)

// upgraded returns the same cluster, for processes with other model settings.
func (c *cluster) upgraded() *cluster {
	other, err := fake.New(fake.Config{Stages: 3, Work: 6, StateBytes: 64, ActivationBytes: 64, StepDelay: time.Millisecond})
	must(c.t, err)
	return &cluster{t: c.t, node: c.node, model: other}
}

func awaitReady(t *testing.T, stages ...*baton.Stage) {
	t.Helper()
	for _, stage := range stages {
		eventually(t, 15*time.Second, stage.Name()+" is ready", func() bool { return stage.Ready() == nil })
	}
}

// awaitUnready waits for a reason, and fails if the stage is ready at any time before.
func awaitUnready(t *testing.T, stage *baton.Stage, reason string) {
	t.Helper()
	eventually(t, 15*time.Second, stage.Name()+" says: "+reason, func() bool {
		err := stage.Ready()
		if err == nil {
			t.Fatalf("%s is ready, want: %s", stage.Name(), reason)
		}
		return strings.Contains(err.Error(), reason)
	})
}

func TestAClusterBecomesReadyInAnyOrder(t *testing.T) {
	t.Parallel()
	for gatewayAt := range 4 {
		c := newCluster(t, 0)
		for stage := range 3 {
			if stage == gatewayAt {
				c.startGateway(baton.GatewayConfig{})
			}
			awaitReady(t, c.startStage(baton.StageConfig{Stage: stage}))
		}
	}
}

func TestANewVersionIsReadyOnlyOnceItCanServe(t *testing.T) {
	t.Parallel()
	old := newCluster(t, 1)
	oldGateway, next := old.startGateway(baton.GatewayConfig{}), old.upgraded()
	first := next.startStage(baton.StageConfig{Replica: 1})
	awaitUnready(t, first, "no gateway has the stage's model settings")

	oldGateway.Drain()
	must(t, oldGateway.Wait())
	awaitUnready(t, first, "no gateway has the stage's model settings")
	old.startGateway(baton.GatewayConfig{})

	next.startGateway(baton.GatewayConfig{})
	awaitUnready(t, first, "no usable stage 1")
	second, third := next.startStage(baton.StageConfig{Replica: 1, Stage: 1}), next.startStage(baton.StageConfig{Replica: 1, Stage: 2})
	awaitReady(t, first, second, third)
	awaitReady(t, old.stages[0]...)
}

func TestAStageThatGatewaysCannotReachIsNotReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.startGateway(baton.GatewayConfig{})
	peer, err := c.node.Directory.Lookup(t.Context(), "fake/r0/s0")
	must(t, err)
	c.node.Advertise = peer.Address
	awaitUnready(t, c.startStage(baton.StageConfig{Replica: 1}), "gateway/0 cannot use the stage")
}

func TestAGatewaysCrashLeavesStagesReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	stage := c.stages[0][0]
	must(t, stage.Ready())
	c.startGateway(baton.GatewayConfig{}).Close() // its record stays for the rest of its lease
	must(t, stage.Ready())
}
