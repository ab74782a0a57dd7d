package placement_test

import (
	"fmt"
	"testing"
	"time"
)

func TestHoldersOnOneMachineShareTheLimitOnExposure(t *testing.T) {
	for machines, want := range map[int]time.Duration{1: 12500 * time.Millisecond, 2: 2500 * time.Millisecond, 6: 12500 * time.Millisecond} {
		fleet, holders := newFleet(6, 0, 1, func(replica int) string { return fmt.Sprint(replica % machines) })
		for _, exposed := range []time.Duration{want, want + time.Millisecond} {
			holders[0].Report.Exposed = exposed
			if got := fleet.Bears(holders[0], 0); got != (exposed == want) {
				t.Errorf("with six replicas on %d machines, a holder bears %v: %v", machines, exposed, got)
			}
		}
	}
}
