package load

import (
	"fmt"
	"math"
	"sync"
	"time"
)

// Each bucket of a histogram is 1% wider than the last, from a microsecond to several hours.
const (
	bucketsPerE = 100
	buckets     = 24 * bucketsPerE
)

// histogram counts waits in constant memory. It is safe for concurrent use.
type histogram struct {
	mu     sync.Mutex
	counts [buckets]int64
	total  int64
	worst  time.Duration
}

// Waits is a distribution of waits in milliseconds. Percentiles are at most 1% too high; Max is exact.
type Waits struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p99_9"`
	Max   float64 `json:"max"`
}

func (w Waits) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms", w.P50, w.P99, w.P999, w.Max)
}

// Milliseconds is the unit of every wait in a report.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (h *histogram) add(wait time.Duration) {
	bucket := min(int(math.Log(float64(max(wait.Microseconds(), 1)))*bucketsPerE), buckets-1)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts[bucket]++
	h.total++
	h.worst = max(h.worst, wait)
}

func (h *histogram) summary() Waits {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Waits{Count: h.total, P50: h.quantile(0.5), P99: h.quantile(0.99), P999: h.quantile(0.999), Max: Milliseconds(h.worst)}
}

func (h *histogram) quantile(q float64) float64 {
	bucket := 0
	for rank := int64(math.Ceil(q * float64(h.total))); rank > 0; bucket++ {
		rank -= h.counts[bucket]
	}
	top := time.Duration(math.Exp(float64(bucket)/bucketsPerE)) * time.Microsecond
	return Milliseconds(min(top, h.worst))
}
