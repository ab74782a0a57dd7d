package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernhollow.example/baton"
)

const ms = time.Millisecond

// bounds are the buckets' upper ends. They include the promised 5 s, and the 30 s of a stall.
var bounds = [...]time.Duration{
	5 * ms, 10 * ms, 25 * ms, 35 * ms, 50 * ms, 75 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms, 10000 * ms, 30000 * ms,
}

// Waits are the waits for a gateway's tokens. Every token adds one, so they are plain counters
// under the gateway's lock: read them within Gateway.BetweenHooks.
type Waits struct {
	// TierWaits are those of the standard tier.
	TierWaits
	Priority, Batch TierWaits
}

// TierWaits are the waits of one tier.
type TierWaits struct{ First, Between Histogram }

func (w *Waits) of(tier baton.Tier) *TierWaits {
	switch tier {
	case baton.Priority:
		return &w.Priority
	case baton.Batch:
		return &w.Batch
	default:
		return &w.TierWaits
	}
}

// TakePromised returns the waits of the tiers above batch, and zeroes their Longest.
func (w *Waits) TakePromised() (sum TierWaits) {
	for _, tier := range []*TierWaits{&w.TierWaits, &w.Priority} {
		sum.First.take(&tier.First)
		sum.Between.take(&tier.Between)
	}
	return sum
}

func (h *Histogram) take(part *Histogram) {
	h.Count, h.nanos, h.Longest = h.Count+part.Count, h.nanos+part.nanos, max(h.Longest, part.Longest)
	part.Longest = 0
}

// Observe is a gateway's OnTieredToken hook.
func (w *Waits) Observe(wait time.Duration, first bool, tier baton.Tier) {
	h := &w.of(tier).Between
	if first {
		h = &w.of(tier).First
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

// waits gives batch work names of its own, so that no query about the others' promises needs a filter.
func (s scrape) waits(w *Waits) {
	for tier, prefix := range map[baton.Tier]string{baton.Standard: "gateway_", baton.Priority: "gateway_", baton.Batch: "gateway_batch_"} {
		if of := w.of(tier); tier == baton.Standard || of.First.Count > 0 { // an unused tier's quantiles would be NaN
			s.histogram(prefix+"first_token_wait_seconds", "The wait from acceptance to the first token.", &of.First, "tier", tier.String())
			s.histogram(prefix+"token_wait_seconds", "The wait from one token to the next.", &of.Between, "tier", tier.String())
		}
	}
}

func (s scrape) histogram(name, help string, h *Histogram, labels ...string) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		within += h.buckets[i]
		buckets[bound.Seconds()] = within
	}
	desc, values := s.describe(name, help, labels)
	s.out <- prometheus.MustNewConstHistogram(desc, h.Count, h.Seconds(), buckets, values...)
}
