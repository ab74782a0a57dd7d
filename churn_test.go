package baton_test

import (
	"runtime"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
)

// Not parallel, because it counts the process's goroutines.
func TestChurnLeavesNothingBehind(t *testing.T) {
	before := runtime.NumGoroutine()
	c := newCluster(t, 0)
	c.node.Directory = memory.New(time.Second)
	var changing [3]*baton.Stage
	var staying []*baton.Stage
	for stage := range changing {
		changing[stage] = c.startStage(baton.StageConfig{Stage: stage, Replica: 0})
		staying = append(staying, c.startStage(baton.StageConfig{Stage: stage, Replica: 1}))
	}
	gateway := c.startGateway(baton.GatewayConfig{Standby: baton.StandbyAlways})
	for round := range 9 {
		stage := round % 3
		c.runThrough(gateway, func() {
			switch round / 3 {
			case 0:
				changing[stage].Close()
			case 1:
				changing[stage].Drain()
				must(t, changing[stage].Wait())
			}
			changing[stage] = c.startStage(baton.StageConfig{Stage: stage, Replica: 0, Replace: round/3 == 2})
		})
	}
	for _, stage := range changing {
		stage.Close()
	}
	eventually(t, 40*time.Second, "links to departed stages are gone", func() bool {
		sessions := gateway.Stats().Node.Sessions
		for _, stage := range staying {
			sessions += stage.Stats().Node.Sessions
		}
		return len(gateway.Holders()) == 3 && sessions <= 2*(3+2) // both ends of the links within one route
	})
	gateway.Close()
	for _, stage := range staying {
		stage.Close()
	}
	eventually(t, 40*time.Second, "every goroutine has ended", func() bool { return runtime.NumGoroutine() <= before })
}
