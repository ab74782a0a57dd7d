package placement_test

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/gateway/placement"
)

func TestAStageWithMoreHoldersUsesThemAllAlike(t *testing.T) {
	const streams, wide = 64, 8
	fleet, holders := newFleet(wide, 0, 1, oneHost)
	holders = slices.DeleteFunc(holders, func(h *placement.Holder) bool { return h.Stage == 0 && h.Replica >= 2 })
	fleet.Set(holders, false, 0, 1)
	for range streams {
		route, err := place(fleet)
		if err != nil {
			t.Fatal(err)
		}
		run(route[0], 1)
		run(route[1], 1)
	}
	var loads []int
	for _, h := range fleet.Column(1) {
		loads = append(loads, placement.Live(h))
	}
	if slices.Max(loads) > streams/wide+2 {
		t.Errorf("the holders run %v", loads)
	}
}
