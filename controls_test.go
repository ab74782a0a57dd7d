package baton_test

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/model/fake"
	"fernhollow.example/baton/transport/tcp"
)

func (c *cluster) setCordons(places ...control.Place) {
	c.t.Helper()
	store, _ := c.node.Directory.(directory.ControlStore)
	must(c.t, control.Update(c.t.Context(), store, func(controls *control.Controls) error {
		controls.Cordons = places
		return nil
	}))
}

func TestACordonMovesStreamsAndRedoesNoStep(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 2, Work: 5, StateBytes: 64, ActivationBytes: 64, StepDelay: 10 * time.Millisecond})
	must(t, err)
	c := newClusterOf(t, m, 0)
	for _, c.node.Host = range []string{"a", "b", "c"} {
		c.stages = append(c.stages, []*baton.Stage{
			c.startStage(baton.StageConfig{Stage: 0, Replica: baton.AnyFree}), c.startStage(baton.StageConfig{Stage: 1, Replica: baton.AnyFree}),
		})
	}
	// A long permit, so that a starved test machine causes no failover, which may redo a step.
	gateway := c.startGateway(baton.GatewayConfig{Permit: 2 * time.Second, Standby: baton.StandbyAlways})
	place := control.Place{Host: "a"}
	want := c.runThrough(gateway, func() {
		c.setCordons(place)
		eventually(t, 10*time.Second, "the host has no work", func() bool {
			progress, err := control.AskGateways(t.Context(), c.node.Directory, tcp.New(tcp.Config{}), place)
			return err == nil && progress.Done()
		})
	})
	if got := c.total(func(s baton.StageStats) uint64 { return s.Steps }); got != want || gateway.Stats().Handovers == 0 {
		t.Errorf("%d steps ran, want %d; %d handovers", got, want, gateway.Stats().Handovers)
	}

	c.node.Host = "a"
	if err := c.startGateway(baton.GatewayConfig{}).Ready(); !errors.Is(err, baton.ErrDraining) {
		t.Errorf("a gateway that starts on the cordoned host says %v", err)
	}
	newcomer := c.startStage(baton.StageConfig{Stage: 0, Replica: baton.AnyFree})
	c.stages[1][0].Close()
	c.stages[2][0].Close()
	eventually(t, 10*time.Second, "new requests are refused", func() bool { return errors.Is(gateway.Ready(), baton.ErrNoLiveStage) })
	c.stages[0][0].Close()
	c.setCordons()
	eventually(t, 10*time.Second, "they are taken again", func() bool { return gateway.Ready() == nil })
	c.runThrough(gateway, func() {})
	if newcomer.Stats().Steps == 0 {
		t.Error("the stage that started under the cordon never got work")
	}
}
