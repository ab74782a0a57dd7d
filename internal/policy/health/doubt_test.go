package health

import (
	"testing"
	"time"
)

func TestTimeoutGrowsWithTheShareOfTroubledMachines(t *testing.T) {
	for name, test := range map[string]struct {
		troubled int // the holder's own machine is the first
		want     time.Duration
		trusted  bool
	}{
		"its machine alone": {1, 120 * time.Millisecond, true},
		"one more":          {2, 122 * time.Millisecond, true},
		"a third":           {4, 165 * time.Millisecond, true},
		"half of the rest":  {7, 480 * time.Millisecond, false},
		"all":               {machineCount, 2338 * time.Millisecond, false},
	} {
		d, holders := newFleet()
		d.troubleMachines(test.troubled)
		if got := d.stretch(holders[0], 120*time.Millisecond).Round(time.Millisecond); got != test.want || d.Trusted() != test.trusted {
			t.Errorf("%s: the timeout is %v, and the gateway trusts itself: %v", name, got, d.Trusted())
		}
	}
}
