package baton_test

import (
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model/fake"
)

// With the race detector, this checks the side job's goroutine against the main one's.
func TestCopiesBesideADevicesCallsCarryStreamsThroughALoss(t *testing.T) {
	device, err := fake.New(fake.Config{Stages: 2, StateBytes: 1024, ActivationBytes: 2048, CallCost: 2 * time.Millisecond})
	must(t, err)
	c := newClusterOf(t, device, 3)
	c.runThrough(c.startGateway(baton.GatewayConfig{Standby: baton.StandbyAlways}), func() {
		for _, stage := range c.stages[0] {
			stage.Close()
		}
	})
	if c.total(func(s baton.StageStats) uint64 { return s.Copied }) == 0 {
		t.Error("nothing was copied")
	}
}
