package resume

import (
	"net/http"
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
