// Package budget rations events by a clock that the caller reads, as protocol and policy must.
//
// Whatever a node sends because something is late takes from a budget that does not grow with the fleet:
// polls, questions to witnesses, new connections, early reports and repeated asks. In a fleet that is
// short of CPU everything is late, and without budgets that traffic would keep the shortage going.
package budget

import (
	"time"

	"golang.org/x/time/rate"
)

// Budget allows a burst of events, and then one in each interval.
type Budget struct{ limiter *rate.Limiter }

// New returns a full budget.
func New(burst int, every time.Duration) Budget {
	return Budget{rate.NewLimiter(rate.Every(every), burst)}
}

// Take reports whether one more event is allowed, and if so counts it.
func (b Budget) Take(now time.Duration) bool { return b.TakeAll(1, now) }

// TakeAll is Take for some events together.
func (b Budget) TakeAll(count int, now time.Duration) bool {
	return b.limiter.AllowN(time.Unix(0, int64(now)), count)
}
