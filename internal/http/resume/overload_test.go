package resume

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// flood sends 1,000 requests of a key in about a second, and returns how many were refused.
func flood(t *testing.T, p *Pool, key string) (refusals int) {
	t.Helper()
	for range 1000 {
		began := time.Now()
		s, err := p.Open(t.Context(), Generation{Path: "/v1/completions", Header: http.Header{"Authorization": {key}}, Body: []byte(`{"model":"fake"}`)})
		if err == nil {
			s.Close()
		} else if classify(err) == refused {
			refusals++
		}
		time.Sleep(time.Millisecond - time.Since(began))
	}
	return refusals
}

func TestAFloodIsRefusedHereWhileEveryGatewayIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFake()
		a.beat.Ready = false
		a.refuse(http.StatusTooManyRequests, "overloaded")
		p := newPool(t, direct(a))
		if refusals, posts := flood(t, p, "greedy"), a.postCount(); refusals != 1000 || posts > 50 {
			t.Errorf("%d requests were refused, and the gateway got %d", refusals, posts)
		}
		a.with(func() {
			if all := a.posts + a.refusedFor; all < 940 || all > 1000 {
				t.Errorf("the gateway knows of %d requests", all)
			}
		})
		a.refuse(0, "") // it is still full, but has room for a key that has had less than its share
		if refusals := flood(t, p, "modest"); refusals > 0 {
			t.Errorf("%d requests of another key were refused", refusals)
		}
	})
}

func TestNothingIsRefusedHereOnceAGatewayHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFake()
		a.refuse(http.StatusTooManyRequests, "overloaded") // as for prompts that are too long for the room that it has
		if flood(t, newPool(t, direct(a)), "key"); a.postCount() < 1000 {
			t.Errorf("the gateway got %d requests", a.postCount())
		}
	})
}

func TestARequestWaitsForRoomAtOneGatewayOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var headers []string
		full := func() func(*http.Request) *fake {
			f := newFake()
			f.refuse(http.StatusTooManyRequests, "overloaded")
			return func(r *http.Request) *fake {
				if r.Method == http.MethodPost {
					headers = append(headers, r.Header.Get(NoQueueHeader))
				}
				return f
			}
		}
		_, err := newPool(t, routes{"a": full(), "b": full()}).Open(t.Context(), Generation{Path: "/v1/completions", Header: http.Header{}, Body: []byte("{}")})
		if classify(err) != refused || !slices.Equal(headers, []string{"", "1"}) {
			t.Errorf("got %v after tries with %s of %q, want it on the second only", err, NoQueueHeader, headers)
		}
	})
}
