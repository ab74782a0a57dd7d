package audit

import (
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

// readTogether returns the closest of a few readings of both clocks. A pause between the two would
// shift the process's whole record against other machines', which reads as a broken promise.
func readTogether(now func() clock.Time, wallNow func() time.Time) (at clock.Time, wall time.Time) {
	var closest time.Duration
	for try := range 5 {
		before, reading := now(), wallNow()
		if gap := now() - before; try == 0 || gap < closest {
			at, wall, closest = before, reading, gap
		}
	}
	return at, wall
}
