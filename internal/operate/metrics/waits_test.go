package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestWaitsFallInTheirBuckets(t *testing.T) {
	var waits Waits
	for _, wait := range []time.Duration{0, 5 * time.Second, 5*time.Second + 1, time.Minute} {
		waits.Observe(wait, false)
	}
	waits.Observe(time.Hour, true)
	reply := httptest.NewRecorder()
	handler(nil, func(s scrape) { s.histogram("wait", "Help.", &waits.Between) }).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, want := range []string{
		`bucket{le="0.005"} 1`, `bucket{le="2.5"} 1`, `bucket{le="5"} 2`, `bucket{le="30"} 3`, `bucket{le="+Inf"} 4`, "sum 70.000000001", "count 4",
	} {
		if !strings.Contains(reply.Body.String(), "baton_wait_"+want+"\n") {
			t.Errorf("no %s in:\n%.1500s", want, reply.Body)
		}
	}
	if waits.Between.Longest != time.Minute {
		t.Errorf("the longest wait was %v", waits.Between.Longest)
	}
}

func BenchmarkObserve(b *testing.B) {
	var waits Waits
	for i := 0; b.Loop(); i++ {
		waits.Observe(time.Duration(32+i&7)*time.Millisecond, false)
	}
}
