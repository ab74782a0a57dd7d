package link

import (
	"time"

	"fernhollow.example/baton/internal/clock"
)

const (
	maxRoundTrip    = time.Second
	roundTripMemory = 15 * time.Second
	// hiccup is how far apart two slow round trips must be to have separate causes.
	hiccup = time.Second
)

// roundTrips remembers a session's slowest recent round trips.
type roundTrips struct {
	peak     time.Duration
	repeated time.Duration // reached again, at least a hiccup after peak had been that high
	// The peak as it was one to two hiccups ago, and at shiftedAt.
	older, newer time.Duration
	shiftedAt    clock.Time
}

func (r *roundTrips) add(sample time.Duration, now clock.Time) {
	if now-r.shiftedAt >= hiccup {
		r.older, r.newer, r.shiftedAt = min(r.newer, r.peak), r.peak, now
	}
	sample = min(sample, maxRoundTrip)
	r.peak, r.repeated = max(r.peak, sample), max(r.repeated, min(sample, r.older))
}

func (r *roundTrips) fade(elapsed time.Duration) {
	share := 1024 * min(elapsed, roundTripMemory/2) / roundTripMemory
	r.peak -= r.peak / 1024 * share
	r.repeated -= r.repeated / 1024 * share
}
