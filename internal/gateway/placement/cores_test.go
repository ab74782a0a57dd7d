package placement_test

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
)

// Each prompt takes 0.5 s at each of two stages, so 24 replicas with cores of their own take five each.
func TestABurstIsAdmittedAsFarAsTheCoresCanServeIt(t *testing.T) {
	for name, c := range map[string]struct {
		change      func(number int, h *placement.Holder)
		least, most int
	}{
		"shared cores":  {func(int, *placement.Holder) {}, 6, 12},
		"pinned stages": {func(i int, h *placement.Holder) { h.Report.CPU.FirstCore = uint8(3 * i) }, 120, 120},
		"devices":       {func(_ int, h *placement.Holder) { h.Report.CPU.EnginePercent = 2 }, 120, 120},
		"mostly new engines": {func(i int, h *placement.Holder) {
			if i >= stages {
				h.Report.Pace, h.Report.CPU.EnginePercent = 0, 0
			}
		}, 6, 12},
	} {
		fleet, holders := newFleet(24, 0, 1, oneHost)
		for i, h := range holders {
			h.Report.Cores, h.Report.CPU.EnginePercent = 3, 100
			c.change(i, h)
		}
		request, route, accepted := placement.Request{Known: 5000, Expected: 5010, Positions: 5010}, make([]*placement.Holder, stages), 0
		for ; accepted < 1000; accepted++ {
			if _, err := fleet.Route(route, &request, now); err != nil {
				break
			}
			for _, h := range route {
				fleet.ChargeRequest(h, &request, request.Known)
				run(h, 1)
			}
		}
		if accepted < c.least || accepted > c.most {
			t.Errorf("with %s, %d were accepted, want %d to %d", name, accepted, c.least, c.most)
		}
	}
}

// Every holder is asked in turn, and refuses for its cores.
func BenchmarkARefusalOnSharedCores(b *testing.B) {
	fleet, holders := newFleet(200, 0, 1, oneHost)
	for _, h := range holders {
		h.Report.Cores, h.Report.CPU.EnginePercent, h.Report.Backlog = 3, 100, time.Second
		run(h, 1)
	}
	request, route := placement.Request{Known: 5000, Expected: 5010, Positions: 5010}, make([]*placement.Holder, stages)
	for b.Loop() {
		if _, err := fleet.Route(route, &request, now); err == nil {
			b.Fatal("it was accepted")
		}
	}
}
