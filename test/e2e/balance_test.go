package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// burst sends requests all at once, as a client that never retries would, and expects every one to complete.
func burst(t *testing.T, url string, count int) {
	t.Helper()
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			body := fmt.Sprintf(`{"model": "fake", "prompt": "burst %d", "max_tokens": 10}`, i)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/completions", strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				t.Errorf("request %d to %s got %s", i, url, reply.Status)
			}
		})
	}
	all.Wait()
}

func TestABurstWaitsForRoomAndIsServed(t *testing.T) {
	r := newRig(t, shape{replicas: 1, gatewayFlags: []string{"--max-generations=4", "--queue-time=1m"}})
	direct := r.cluster.URLs()[0]
	proxy := background(t, "proxy", "--http=127.0.0.1:0", "--log-level=debug", direct)
	proxy.awaitOutput("a gateway answers")
	burst(t, direct, 24)
	burst(t, regexp.MustCompile(`base_url=(\S+)/v1`).FindStringSubmatch(proxy.output())[1], 24)
	_, metrics := get(t, direct+"/metrics", "")
	if !regexp.MustCompile(`(?m)^baton_gateway_queued_total [1-9]`).MatchString(metrics) ||
		!strings.Contains(metrics, "\nbaton_gateway_refused_total{reason=\"overloaded\"} 0\n") {
		t.Errorf("want some requests queued, and none refused:\n%s", metrics)
	}
}
