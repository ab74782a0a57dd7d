package proxy

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

func TestForecastsAndBatchWorkLeaveRoomForOtherRequests(t *testing.T) {
	t.Parallel()
	const scored, flex = `"prompt":"Hi","logprobs":20,"max_tokens":100000`, `,"service_tier":"flex"`
	long := `"prompt":"` + strings.Repeat("x", 100_000) + `"`
	for name, c := range map[string]struct{ flood, other string }{
		"forecasts":       {scored, long},
		"batch forecasts": {scored + flex, scored},
		"batch bodies":    {long + flex, long},
	} {
		t.Run(name, func(t *testing.T) {
			release, statuses := make(chan struct{}), make(chan int, 64)
			server, proxy := start(t, scripted(t, func(w http.ResponseWriter, r *http.Request) {
				statuses <- http.StatusOK
				endsAt(release)(w, r)
			}))
			if name == "batch bodies" {
				server.bodies.Resize(1 << 20)
			}
			var all sync.WaitGroup
			send := func(members string) int {
				all.Go(func() { statuses <- post(t, proxy, `{"model":"fake",`+members+`}`).status })
				return <-statuses
			}
			for range 15 {
				send(c.flood)
			}
			if flood, other := send(c.flood), send(c.other); flood != http.StatusTooManyRequests || other != http.StatusOK {
				t.Errorf("the flood gets %d, and the other request %d", flood, other)
			}
			close(release)
			all.Wait()
		})
	}
}

func TestAnUnknownKeyReservesNoForecast(t *testing.T) {
	r := newRig(t, "good")
	r.server.forecasts.Resize(0) // so a request that gets as far as the pool has 429
	const scored = `{"model":"fake","prompt":"Hi","logprobs":20,"max_tokens":1000}`
	wantError(t, post(t, r.proxy, scored), http.StatusUnauthorized, "invalid_api_key")
	wantError(t, post(t, r.proxy, scored, "Authorization", "Bearer good"), http.StatusTooManyRequests, "overloaded")
}
