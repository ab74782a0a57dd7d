// Package clock is the local clock that leases and permits are timed by.
//
// It keeps counting while the machine is suspended, and no time daemon can change its rate.
// Go's own monotonic clock has neither property.
// Readings of different machines cannot be compared.
package clock

import (
	"math"
	"time"
)

// Time is a reading of one machine's clock: the time since some start of its own.
type Time = time.Duration

// Never is later than any reading.
const Never Time = math.MaxInt64

// MaxDrift is the margin for clocks: two of them may differ in rate by one part in this many.
const MaxDrift = 256

// Shorten returns a span that ends no later on another clock than d does on this one.
func Shorten(d time.Duration) time.Duration { return d - d.Abs()/MaxDrift }
