package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const ms = time.Millisecond

// bounds are the buckets' upper ends. They include the promised 5 s, and the 30 s of a stall.
var bounds = [...]time.Duration{
	5 * ms, 10 * ms, 25 * ms, 35 * ms, 50 * ms, 75 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms, 10000 * ms, 30000 * ms,
}

// Waits are the waits for a gateway's tokens. Every token adds one, so they are plain counters
// under the gateway's lock: read them within Gateway.BetweenHooks.
type Waits struct{ First, Between Histogram }

// Observe is a gateway's OnToken hook.
func (w *Waits) Observe(wait time.Duration, first bool) {
	h := &w.Between
	if first {
		h = &w.First
	}
	bucket := 0
	for bucket < len(bounds) && wait > bounds[bucket] {
		bucket++
	}
	h.buckets[bucket]++
	h.Count++
	h.nanos += float64(wait)
	h.Longest = max(h.Longest, wait)
}

// Histogram counts waits.
type Histogram struct {
	Count uint64
	// Longest is the longest wait since the live page last zeroed it.
	Longest time.Duration

	buckets [len(bounds) + 1]uint64
	nanos   float64 // a Duration would overflow in five days of 20,000 streams
}

// Seconds returns the sum of the waits.
func (h *Histogram) Seconds() float64 { return h.nanos / float64(time.Second) }

func (s scrape) histogram(name, help string, h *Histogram) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		within += h.buckets[i]
		buckets[bound.Seconds()] = within
	}
	desc, _ := s.describe(name, help, nil)
	s.out <- prometheus.MustNewConstHistogram(desc, h.Count, h.Seconds(), buckets)
}
