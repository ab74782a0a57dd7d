package placement_test

import (
	"fmt"
	"math"
	"testing"

	"fernhollow.example/baton/internal/gateway/placement"
)

func TestEachFlawOfAPlaceOutweighsAllLesserOnes(t *testing.T) {
	const sameZone, sameMachine = 1, 2
	bestFirst := []placement.Site{
		{},
		{Cold: true},
		{Full: true},
		{Full: true, Cold: true},
		{Troubled: true},
		{Troubled: true, Full: true, Cold: true},
		{Risk: sameZone},
		{Risk: sameZone, Troubled: true, Full: true, Cold: true},
		{Risk: sameMachine},
		{Risk: sameMachine, Troubled: true, Full: true, Cold: true},
		{Doomed: true},
	}
	for i, worse := range bestFirst[1:] {
		if better := bestFirst[i]; better.Rank() >= worse.Rank() {
			t.Errorf("%+v ranks no better than %+v", better, worse)
		}
	}
}

// Each replica but the first has one stage in the first one's zone, so no partner is safe as a whole.
func TestCopiesSpreadOverOtherZonesThoughReplicasSpanZones(t *testing.T) {
	fleet, holders := newFleet(7, 0, 1, func(replica int) string { return fmt.Sprint("host", replica) })
	for _, h := range holders[stages:] {
		if h.Replica%stages == h.Stage {
			h.Zone = "other"
		}
	}
	fleet.Set(holders, true, 0, 1)
	from := holders[0]
	site := func(h *placement.Holder) placement.Site { return placement.Site{Risk: fleet.Risk(from, h)} }
	used := map[*placement.Holder]bool{}
	for generation := range uint64(100) {
		h := fleet.Place(needOf(from), site, math.MaxInt, generation, now)
		if h.Zone == from.Zone {
			t.Fatalf("the copy is in its holder's zone, at replica %d", h.Replica)
		}
		used[h] = true
	}
	if len(used) != 3 {
		t.Errorf("%d of the 3 holders in the other zone have copies", len(used))
	}
	if h := fleet.Place(needOf(from), site, 0, 1, now); h != nil {
		t.Errorf("replica %d passes for better than the best", h.Replica)
	}
}
