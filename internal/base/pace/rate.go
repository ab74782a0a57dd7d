// Package pace turns delay into an amount of work that may start.
//
// Work that a stream waits for is never held back. Copies go at a [Rate], which falls while their
// round trips queue and rises while they do not. So they take what tokens leave of the network and
// the cores, and no event has to start a timer.
package pace

import (
	"cmp"
	"math"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// The rate is judged once in each interval.
	interval = 50 * time.Millisecond
	// Round trips may queue for between minTarget and maxTarget, which is well within a permit.
	minTarget, maxTarget = 3 * time.Millisecond, 20 * time.Millisecond
	// Single round trips often wait for a core. A queue counts only if more than three in four of them meet it.
	quorum = 4
	// A round trip that meets no queue raises a rate that holds copies back by climb. That takes it from
	// restingRate to 10 Gbit/s in 22 such trips. Two count in the time of one, so it cannot double unseen.
	climb, climbsPerTrip = 1.25, 2
	// A wait below noWait holds nothing back, since the process takes as long to come to its next piece.
	noWait = 50 * time.Microsecond
	// A rate that a queue has halved is near what the path carries. For fullMemory it grows only by the interval.
	fullMemory = 500 * time.Millisecond
	// MuchExposed is the cost of a crash from which copies go before other work.
	MuchExposed = time.Second
	// These are in bytes a second. A rate that is not used goes back to restingRate, most of the way in restTime.
	minRate, restingRate = 2 << 20, 8 << 20
	restTime             = 32 * interval
)

// IsLong reports whether a round trip has queued for longer than any copy is worth.
func IsLong(queueing time.Duration) bool { return queueing > maxTarget }

// Lane is one use of the rate. Each gets all of it, so that none can starve another.
type Lane int

// The lanes.
const (
	Sending Lane = iota
	Receiving
	Loading // from the store into the engine
	lanes
)

// Rate is how fast a process moves state that no stream waits for. The processes of a machine see the
// same queues, so they need not agree on anything. The zero value is ready.
type Rate struct {
	bytesPerSecond float64
	freeAt         [lanes]clock.Time
	observedAt     clock.Time
	climbsAt       clock.Time // the earliest for the next climb
	holdsBack      bool       // some piece has had to wait since the last

	// These are of the present interval.
	since         clock.Time
	spent         [lanes]int
	samples, late int
}

// BytesPerSecond is the present rate.
func (r *Rate) BytesPerSecond() float64 { return max(cmp.Or(r.bytesPerSecond, restingRate), minRate) }

// Trip is what one round trip of a copy has shown.
type Trip struct {
	// Quickest is the path's round trip with no queue, and Queueing is how much longer this one took.
	Quickest, Queueing time.Duration
	// Exposed is the rebuild time that a crash of either end would cause. The more of that a copy
	// can save, the longer a queue it is worth.
	Exposed time.Duration
	// Crowded says that the machine has no core to spare. The kernel runs a process that wakes ahead of
	// those that compute, so its round trips show little of that. It counts as a short queue.
	Crowded bool
}

// BytesIn is what the rate allows in some time.
func (r *Rate) BytesIn(d time.Duration) int { return int(r.BytesPerSecond() * d.Seconds()) }

// Observe takes one round trip.
//
// Copies that arrive together count once. At a low rate an interval has only one such batch, and
// if that could halve the rate, a machine with a little jitter would never get off the floor.
//
// Several peers can fill a cable before an interval has ended, and a dropped packet costs a stream 200 ms.
// So a queue beyond any target gets time to shrink at once. That neither marks the rate nor lowers its floor.
func (r *Rate) Observe(trip Trip, now clock.Time) {
	if trip.Crowded {
		trip.Queueing += minTarget + time.Millisecond
	}
	if IsLong(trip.Queueing) && r.BytesPerSecond() > minRate {
		shrunkAt := now + min(trip.Queueing-maxTarget, interval)
		r.freeAt[Sending], r.freeAt[Receiving] = max(r.freeAt[Sending], shrunkAt), max(r.freeAt[Receiving], shrunkAt)
	}
	if now-r.observedAt < time.Millisecond {
		return
	}
	r.observedAt = now
	r.adjust(now)
	r.samples++
	if trip.Queueing > min(minTarget+trip.Exposed/64, maxTarget) {
		r.late++
	}
	if trip.Queueing <= minTarget && r.holdsBack && now >= r.climbsAt {
		r.bytesPerSecond, r.climbsAt, r.holdsBack = r.BytesPerSecond()*climb, now+trip.Quickest/climbsPerTrip, false
	}
}

// adjust ends an interval.
func (r *Rate) adjust(now clock.Time) {
	elapsed, rate := now-r.since, r.BytesPerSecond()
	if elapsed < interval {
		return
	}
	used := float64(max(r.spent[Sending], r.spent[Receiving], r.spent[Loading])) / elapsed.Seconds()
	switch {
	case r.samples >= quorum && r.late*quorum > r.samples*(quorum-1):
		rate, r.climbsAt = rate/2, now+fullMemory
	case r.samples > 0 && r.late == r.samples: // too few to tell
	case used > rate*3/4:
		rate *= 1.1
	default: // calm says nothing of a rate that was not used, so a burst has to earn its own
		rate = restingRate + (rate-restingRate)*math.Exp(-float64(elapsed)/float64(restTime))
	}
	r.bytesPerSecond, r.since, r.spent = rate, now, [lanes]int{}
	if r.samples >= quorum || now-r.observedAt > time.Second { // saves bring no samples that would outvote old ones
		r.samples, r.late = 0, 0
	}
}

// FreeAt is when a lane's next piece may start.
func (r *Rate) FreeAt(lane Lane) clock.Time { return r.freeAt[lane] }

// Spend accounts for a piece of some bytes, which must not be followed by another for at least some time.
// A lane that has been idle may make up for a quarter of an interval of that.
func (r *Rate) Spend(lane Lane, bytes int, least time.Duration, now clock.Time) {
	r.adjust(now)
	r.spent[lane] += bytes
	rest := time.Duration(float64(bytes) / r.BytesPerSecond() * float64(time.Second))
	paidAt := max(r.freeAt[lane], now-interval/4) + rest
	r.freeAt[lane], r.holdsBack = max(paidAt, now+least), r.holdsBack || paidAt > now+least+noWait
}
