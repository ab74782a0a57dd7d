package e2e

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// soundLag is the longest that a gateway may keep tokens waiting without losing streams to a peer.
	soundLag = 25 * time.Millisecond
	// soundBeat is likewise the longest between two lines of its pulse.
	soundBeat = 100 * time.Millisecond
	// lagMemory is how long after that a stream that left for it may get its next token. Clients remember for 30 s.
	lagMemory = 32 * time.Second
)

// lags reads gateways' pulses beside the clients. A busy host can starve a gateway at any moment,
// and its streams are then right to leave. This tells those from streams that left for no reason.
type lags struct {
	last sync.Map // by URL, when the gateway last lagged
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
	for lines, heard := json.NewDecoder(reply.Body), time.Now(); ; heard = time.Now() {
		var line struct {
			Lag int64 `json:"lag"`
		}
		if lines.Decode(&line) != nil {
			return
		}
		if time.Duration(line.Lag)*time.Millisecond > soundLag || time.Since(heard) > soundBeat {
			l.last.Store(url, time.Now())
		}
	}
}

// lagged reports whether a gateway has lately lagged.
func (l *lags) lagged(url string) bool {
	last, _ := l.last.Load(url)
	at, ok := last.(time.Time)
	return ok && time.Since(at) < lagMemory
}

// departures tells the connections that the client left for their gateway's lag from those that were dropped.
// It counts them for each request whose context has a counter under this type.
type departures struct{ *http.Transport }

func (d departures) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := d.Transport.RoundTrip(r)
	if count, ok := r.Context().Value(departures{}).(*atomic.Int32); ok && err == nil {
		reply.Body = departingBody{reply.Body, r.Context(), count}
	}
	return reply, err
}

type departingBody struct {
	io.ReadCloser
	ctx   context.Context
	count *atomic.Int32
}

// Close comes before the client ends the context for any later reason.
func (b departingBody) Close() error {
	if cause := context.Cause(b.ctx); cause != nil && strings.Contains(cause.Error(), "lags behind") {
		b.count.Add(1)
	}
	return b.ReadCloser.Close()
}
