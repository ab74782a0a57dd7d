package metrics

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const ms = time.Millisecond

// bounds are the buckets' upper ends. They include the promised 5 s, and the 30 s of a stall.
var bounds = [...]time.Duration{
	5 * ms, 10 * ms, 25 * ms, 35 * ms, 50 * ms, 75 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms, 10000 * ms, 30000 * ms,
}

// Waits are the waits for a gateway's tokens. The zero value is ready for use.
type Waits struct{ First, Between Histogram }

// Observe is a gateway's OnToken hook. Calls must not overlap, which the gateway's lock ensures.
func (w *Waits) Observe(wait time.Duration, first bool) {
	h := &w.Between
	if first {
		h = &w.First
	}
	bucket := 0
	for bucket < len(bounds) && wait > bounds[bucket] {
		bucket++
	}
	h.counts[bucket].Add(1)
	h.micros.Add(uint64(wait / time.Microsecond))
	if int64(wait) > h.longest.Load() {
		h.longest.Store(int64(wait))
	}
}

// Histogram counts waits. It may be read while it is written.
type Histogram struct {
	counts  [len(bounds) + 1]atomic.Uint64
	micros  atomic.Uint64 // in nanoseconds, the sum of 20,000 streams would overflow in 11 days
	longest atomic.Int64
}

// Totals returns the number of waits so far, and their sum in seconds.
func (h *Histogram) Totals() (count uint64, seconds float64) {
	for i := range h.counts {
		count += h.counts[i].Load()
	}
	return count, float64(h.micros.Load()) / 1e6
}

// TakeLongest returns the longest wait since its last call.
func (h *Histogram) TakeLongest() time.Duration { return time.Duration(h.longest.Swap(0)) }

func (s scrape) histogram(name, help string, h *Histogram) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		within += h.counts[i].Load()
		buckets[bound.Seconds()] = within
	}
	_, sum := h.Totals()
	desc, _ := s.describe(name, help, nil)
	// The count comes from the same readings as the buckets, or a scrape could show a wait over 30 s that never was.
	s.out <- prometheus.MustNewConstHistogram(desc, within+h.counts[len(bounds)].Load(), sum, buckets)
}
