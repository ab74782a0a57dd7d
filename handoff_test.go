package baton

import (
	"testing"
	"time"
)

func TestAHandOffIsSpreadEvenlyAndEndsInTime(t *testing.T) {
	const gap = 10 * time.Millisecond
	for _, streams := range []int{1, 30, 450, 20_000} {
		left, most := streams, streams/int(handOffTime/gap)+2
		for whole := handOffTime; whole > 0 && left > 0; whole -= gap {
			due := dueShare(left, gap, whole)
			if due < 1 || due > min(most, left) {
				t.Fatalf("%d of %d streams were cut at once, with %d left", due, streams, left)
			}
			left -= due
		}
		if left > 0 {
			t.Errorf("%d of %d streams outlasted the hand-off", left, streams)
		}
	}
}
