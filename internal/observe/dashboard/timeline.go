package dashboard

import (
	"context"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/observe/metrics"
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

func (t *timeline) follow(ctx context.Context, gateway *baton.Gateway, waits *metrics.Waits) {
	var last metrics.Waits
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var now metrics.Waits
		gateway.BetweenHooks(func() {
			now = *waits
			waits.First.Longest, waits.Between.Longest = 0, 0
		})
		later := now.Between.Count - last.Between.Count
		latest := second{
			At: time.Now().UnixMilli(), Tokens: now.First.Count - last.First.Count + later,
			Mean: (now.Between.Seconds() - last.Between.Seconds()) / float64(max(later, 1)),
			// A stall must show while it lasts, and not only once its token has come.
			Longest:      max(now.Between.Longest, gateway.LongestWait()).Seconds(),
			LongestFirst: now.First.Longest.Seconds(),
		}
		last = now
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
