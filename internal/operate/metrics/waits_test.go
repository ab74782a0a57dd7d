package metrics

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
)

func TestWaitsFallInTheirBuckets(t *testing.T) {
	var waits Waits
	for _, wait := range []time.Duration{0, 5 * time.Second, 5*time.Second + 1, time.Minute} {
		waits.Observe(wait, false, baton.Standard)
	}
	waits.Observe(time.Hour, true, baton.Standard)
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
		waits.Observe(time.Duration(32+i&7)*time.Millisecond, false, baton.Standard)
	}
}

func TestBatchWaitsStayOutOfThePromisedOnes(t *testing.T) {
	var waits Waits
	for _, first := range []bool{true, false} {
		waits.Observe(time.Minute, first, baton.Batch)
		waits.Observe(time.Second, first, baton.Priority)
	}
	reply := httptest.NewRecorder()
	handler(nil, func(s scrape) { s.waits(&waits) }).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/", nil))
	got := regexp.MustCompile(`baton_gateway_(batch_)?token_wait_seconds_sum.*`).FindAllString(reply.Body.String(), -1)
	if !slices.Equal(got, []string{
		`baton_gateway_batch_token_wait_seconds_sum{tier="batch"} 60`,
		`baton_gateway_token_wait_seconds_sum{tier="priority"} 1`,
		`baton_gateway_token_wait_seconds_sum{tier="standard"} 0`,
	}) {
		t.Errorf("got %q", got)
	}
	if now, next := waits.TakePromised().Between, waits.TakePromised().Between; now.Longest != time.Second || next.Longest != 0 {
		t.Errorf("the longest promised wait was %v, and then %v", now.Longest, next.Longest)
	}
}
