package link

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/runtime/clock"
)

const (
	maxRoundTrip    = time.Second
	roundTripMemory = 15 * time.Second
	// hiccup is how far apart two slow round trips must be to have separate causes.
	hiccup          = time.Second
	maxHiccupMargin = 600 * time.Millisecond
	// quickestFor is short, so that a path that has become longer is not taken for a queue.
	quickestFor = 5 * time.Second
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

// margin counts one hiccup for less than delays that recur, or every freeze or healed cut would
// make the next failover slow.
func (r *roundTrips) margin() time.Duration {
	return max(min(2*r.peak, maxHiccupMargin), 4*r.repeated)
}

func (r *roundTrips) fade(elapsed time.Duration) {
	left := 1 - min(float64(elapsed)/float64(roundTripMemory), 0.5)
	r.peak, r.repeated = time.Duration(float64(r.peak)*left), time.Duration(float64(r.repeated)*left)
}

// queueing tracks how much longer the latest round trip took than the quickest recent one.
type queueing struct {
	latest, quickest, quickestBefore time.Duration
	shiftAt                          clock.Time
}

func (q *queueing) add(sample time.Duration, now clock.Time) {
	if now >= q.shiftAt {
		q.quickestBefore, q.quickest, q.shiftAt = cmp.Or(q.quickest, sample), sample, now+quickestFor
	}
	q.latest, q.quickest = sample, min(q.quickest, sample)
}

func (q *queueing) least() time.Duration { return min(q.quickest, q.quickestBefore) }
func (q *queueing) time() time.Duration  { return q.latest - q.least() }
