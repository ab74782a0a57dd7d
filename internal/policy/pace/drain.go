package pace

import (
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

// A drain is given timePerMove for each of the holder's generations, and at most maxDrainTime.
const (
	timePerMove  = 40 * time.Millisecond
	maxDrainTime = 6 * time.Second
)

// Drain spreads the moves off a leaving holder evenly over a few seconds. Most of a move's cost is
// fresh pages and packets on other machines, which a [Budget] feels only once streams have.
// The zero value has not begun, and holds nothing back.
type Drain struct {
	began  clock.Time
	length time.Duration
}

// Begin starts the drain of a holder that runs some generations, unless it has begun.
func (d *Drain) Begin(generations int, now clock.Time) {
	if d.began == 0 {
		d.began, d.length = now, min(time.Duration(generations)*timePerMove, maxDrainTime)
	}
}

// Due reports whether a generation's turn has come. It comes at the same point of every drain, so
// that the stages of a generation leave a machine together.
func (d *Drain) Due(generation uint64, now clock.Time) bool {
	const goldenRatio = 0x9e3779b97f4a7c15 // spreads any run of numbers evenly
	turn := float64(generation*goldenRatio) / (1 << 64)
	return now-d.began >= time.Duration(turn*float64(d.length))
}

// Overdue reports whether a drain has been held back for so long that it has to go on whatever the load.
func (d *Drain) Overdue(now clock.Time) bool { return d.began > 0 && now-d.began > 2*maxDrainTime }
