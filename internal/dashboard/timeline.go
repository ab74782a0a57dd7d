package dashboard

import (
	"context"
	"sync"
	"time"

	"fernhollow.example/baton/internal/metrics"
)

// timelineSeconds is how far back the chart of waits goes.
const timelineSeconds = 120

// second sums up the tokens that came in one second. Waits are in seconds, and 0 if there were none.
type second struct {
	At           int64   `json:"at"`
	Tokens       uint64  `json:"tokens"`
	Mean         float64 `json:"mean"`
	Longest      float64 `json:"longest"`
	LongestFirst float64 `json:"longestFirst"`
}

// timeline is the recent past, kept here so that a page that opens after an incident still shows it.
type timeline struct {
	mu      sync.Mutex
	seconds []second
}

func (t *timeline) follow(ctx context.Context, waits *metrics.Waits) {
	var lastFirsts, lastCount uint64
	var lastSum float64
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		firsts, _ := waits.First.Totals()
		count, sum := waits.Between.Totals()
		latest := second{
			At: time.Now().UnixMilli(), Tokens: count - lastCount + firsts - lastFirsts,
			Longest: waits.Between.TakeLongest().Seconds(), LongestFirst: waits.First.TakeLongest().Seconds(),
		}
		if count > lastCount {
			latest.Mean = (sum - lastSum) / float64(count-lastCount)
		}
		lastFirsts, lastCount, lastSum = firsts, count, sum
		t.mu.Lock()
		t.seconds = append(t.seconds[max(len(t.seconds)+1-timelineSeconds, 0):], latest)
		t.mu.Unlock()
	}
}

func (t *timeline) recent() []second {
	t.mu.Lock()
	defer t.mu.Unlock()
	return append([]second{}, t.seconds...)
}
