package timesheet

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// probeEvery is the mean time between two probes.
	probeEvery = 50 * time.Millisecond
	// probeSlack is how late one may be in a process that gets a core whenever it wants one.
	probeSlack = 4 * time.Millisecond
)

// Stalls estimates for how long the process could not run. The kernel's counts miss a quota and a hypervisor, and say
// nothing once clients have left a slow gateway. So it tries to wake at random moments, and counts those that it misses.
// A regular timer would fall into step with a quota's period.
type Stalls struct{ missed atomic.Int64 }

// Watch probes until ctx ends.
func (s *Stalls) Watch(ctx context.Context) {
	for due := time.Now(); ctx.Err() == nil; {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(probeEvery)))
		if time.Sleep(time.Until(due)); time.Since(due) > probeSlack {
			s.missed.Add(1)
		}
	}
}

// Total is the estimate so far.
func (s *Stalls) Total() time.Duration { return time.Duration(s.missed.Load()) * probeEvery }
