// Package pace turns delay into an amount of work that may start.
//
// Work that a stream waits for is never held back. Copies go at a [Rate], which falls while their
// round trips queue and rises while they do not. So they take what tokens leave of the network and
// the cores, and no event has to start a timer.
package pace

import (
	"cmp"
	"time"

	"fernhollow.example/baton/internal/sys/clock"
)

const (
	// The rate changes once in each interval.
	interval = 50 * time.Millisecond
	// Round trips may queue for between minTarget and maxTarget, which is well within a permit.
	minTarget, maxTarget = 3 * time.Millisecond, 20 * time.Millisecond
	// Single round trips often wait for a core. A queue counts only if more than three in four of them meet it.
	quorum = 4
	// MuchExposed is the cost of a crash beyond which only queues limit the rate.
	MuchExposed = time.Second
	// These are in bytes a second. A rate that is not used goes back to restingRate.
	minRate, restingRate = 2 << 20, 8 << 20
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
	// Produced is the bytes a second that the engine could compute.
	Produced float64

	bytesPerSecond float64
	freeAt         [lanes]clock.Time
	observedAt     clock.Time
	uncappedUntil  clock.Time

	// These are of the present interval.
	since         clock.Time
	spent         [lanes]int
	samples, late int
}

// BytesPerSecond is the present rate.
func (r *Rate) BytesPerSecond() float64 { return max(cmp.Or(r.bytesPerSecond, restingRate), minRate) }

// Observe takes how long one round trip of a copy has queued. exposed is the rebuild time that a crash
// of either end would cause: the more of that a copy can save, the longer a queue it is worth.
//
// Copies that arrive together count once. At a low rate an interval has only one such batch, and
// if that could halve the rate, a machine with a little jitter would never get off the floor.
//
// Several peers can fill a cable before an interval has ended, and a dropped packet costs a stream 200 ms.
// So a queue beyond any target gets time to shrink at once. That neither marks the rate nor lowers its floor.
func (r *Rate) Observe(queueing, exposed time.Duration, now clock.Time) {
	if IsLong(queueing) && r.BytesPerSecond() > minRate {
		shrunkAt := now + min(queueing-maxTarget, interval)
		r.freeAt[Sending], r.freeAt[Receiving] = max(r.freeAt[Sending], shrunkAt), max(r.freeAt[Receiving], shrunkAt)
	}
	r.Expose(exposed, now)
	if now-r.observedAt < time.Millisecond {
		return
	}
	r.observedAt = now
	r.adjust(now)
	r.samples++
	if queueing > min(minTarget+exposed/64, maxTarget) {
		r.late++
	}
}

// Expose takes the wait that a crash would cause, for lack of the transfers that are still to be made.
func (r *Rate) Expose(exposed time.Duration, now clock.Time) {
	if exposed > MuchExposed {
		r.uncappedUntil = now + 4*interval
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
		rate /= 2
	case r.samples > 0 && r.late == r.samples: // too few to tell
	case used > rate*3/4:
		rate *= 1.1
	default: // calm says nothing of a rate that was not used, so a burst has to earn its own
		rate += (restingRate - rate) / 32
	}
	// Twice what the engine produces keeps up with a prompt and catches up as well, so more is worth no delay.
	// But state that comes from the store, or whose standby was lost, is there all at once.
	if now >= r.uncappedUntil {
		rate = min(rate, 2*r.Produced)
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
	r.freeAt[lane] = max(max(r.freeAt[lane], now-interval/4)+rest, now+least)
}
