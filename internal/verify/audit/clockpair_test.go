package audit

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

func TestAPauseBetweenTheClocksShiftsNoRecord(t *testing.T) {
	for paused := range 5 {
		var now clock.Time
		readings := 0
		at, wall := readTogether(func() clock.Time { return now }, func() time.Time {
			if readings == paused {
				now += 480 * time.Microsecond
			}
			readings++
			return time.Unix(0, int64(now))
		})
		if shift := clock.Time(wall.UnixNano()) - at; shift != 0 {
			t.Errorf("a pause in reading %d shifts the record by %v", paused, shift)
		}
	}
}
