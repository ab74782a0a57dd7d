// Package histogram counts durations in constant memory, cheaply enough to count every token.
package histogram

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"time"
)

// Durations are counted in units of about 8 µs. Each doubling has 8 buckets, up to about nine minutes.
const (
	unitBits    = 13
	perDoubling = 8
	buckets     = 24 * perDoubling
)

// Durations is a histogram. What it gives back is within 7%, or 4 µs. The zero value is empty.
type Durations [buckets]uint64

func bucketOf(d time.Duration) int {
	units := uint64(max(d, 0)) >> unitBits
	shift := max(bits.Len64(units)-bits.Len64(perDoubling), 0)
	return min(shift*perDoubling+int(units>>shift), buckets-1)
}

func middleOf(bucket int) time.Duration {
	shift := max(bucket/perDoubling-1, 0)
	return time.Duration(2*(bucket-shift*perDoubling)+1) << (shift + unitBits - 1)
}

// Add counts a duration some number of times.
func (h *Durations) Add(d time.Duration, times int) { h[bucketOf(d)] += uint64(times) }

// Merge adds another histogram's counts.
func (h *Durations) Merge(other *Durations) {
	for i, count := range other {
		h[i] += count
	}
}

// Since returns what has been counted after an earlier copy was made.
func (h *Durations) Since(earlier *Durations) (added Durations) {
	for i, count := range h {
		added[i] = count - min(earlier[i], count)
	}
	return added
}

// All yields each duration that has a count, shortest first.
func (h *Durations) All() iter.Seq2[time.Duration, uint64] {
	return func(yield func(time.Duration, uint64) bool) {
		for i, count := range h {
			if count > 0 && !yield(middleOf(i), count) {
				return
			}
		}
	}
}

// Count is the number of durations.
func (h *Durations) Count() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// Mean is 0 if there are none.
func (h *Durations) Mean() time.Duration {
	sum := 0.0
	for d, count := range h.All() {
		sum += float64(d) * float64(count)
	}
	return time.Duration(sum / float64(max(h.Count(), 1)))
}

// Quantile is the duration that some share of them do not exceed. It is 0 if there are none.
func (h *Durations) Quantile(share float64) time.Duration {
	rank, seen := uint64(math.Ceil(share*float64(h.Count()))), uint64(0)
	for d, count := range h.All() {
		if seen += count; seen >= rank {
			return d
		}
	}
	return 0
}

// MarshalJSON writes the buckets that are in use, each as its number and its count.
func (h Durations) MarshalJSON() ([]byte, error) {
	used := [][2]uint64{}
	for i, count := range h {
		if count > 0 {
			used = append(used, [2]uint64{uint64(i), count})
		}
	}
	return json.Marshal(used)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (h *Durations) UnmarshalJSON(encoded []byte) error {
	var used [][2]uint64
	err := json.Unmarshal(encoded, &used)
	*h = Durations{}
	for _, bucket := range used {
		if bucket[0] >= buckets {
			return fmt.Errorf("a histogram has no bucket %d", bucket[0])
		}
		h[bucket[0]] = bucket[1]
	}
	return err
}
