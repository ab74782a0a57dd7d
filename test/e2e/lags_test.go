package e2e

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"testing"
	"time"
)

const (
	// soundLag is the longest that a gateway may keep tokens waiting without losing streams to a peer.
	soundLag = 25 * time.Millisecond
	// lagMemory is how long after such a lag a stream that left for it may get its next token.
	lagMemory = 2 * time.Second
)

// lags reads gateways' pulses beside the clients. A busy host can starve a gateway at any moment,
// and its streams are then right to leave. This tells those from streams that were dropped.
type lags struct {
	last sync.Map // by URL, when the gateway last said that it lags
}

func watchLags(t *testing.T, urls []string) *lags {
	var l lags
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait) // t.Context has ended by then
	for _, url := range urls {
		readers.Go(func() {
			for t.Context().Err() == nil {
				l.readPulse(t.Context(), url)
				time.Sleep(50 * time.Millisecond) // the gateway may be restarting
			}
		})
	}
	return &l
}

func (l *lags) readPulse(ctx context.Context, url string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/pulse", http.NoBody)
	if err != nil {
		return
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	for lines := json.NewDecoder(reply.Body); ; {
		var line struct {
			Lag int64 `json:"lag"`
		}
		if lines.Decode(&line) != nil {
			return
		}
		if time.Duration(line.Lag)*time.Millisecond > soundLag {
			l.last.Store(url, time.Now())
		}
	}
}

// lagged reports whether a gateway has just said that it lags.
func (l *lags) lagged(url string) bool {
	last, _ := l.last.Load(url)
	at, ok := last.(time.Time)
	return ok && time.Since(at) < lagMemory
}
