package load

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

func TestRetryPauses(t *testing.T) {
	for _, c := range []struct {
		asked       time.Duration
		retries     int
		least, most time.Duration
	}{
		{3 * time.Second, 5, 3 * time.Second, 3 * time.Second},
		{0, 0, 375 * time.Millisecond, 500 * time.Millisecond},
		{61 * time.Second, 1, 750 * time.Millisecond, time.Second},
		{0, maxRetries, 6 * time.Second, 8 * time.Second},
	} {
		if got := retryPause(c.asked, c.retries); got < c.least || got > c.most {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestARefusedRequestIsSentAgain(t *testing.T) {
	// Of the three prompts, the longest is always refused, the shortest once, and the third fails.
	var refusedShortest atomic.Bool
	config := configWithPrompts(t, testKey, func(w http.ResponseWriter, prompt, tokens []model.Token) {
		switch {
		case len(prompt) == 700, len(prompt) == 1 && !refusedShortest.Swap(true):
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		case len(prompt) == 1:
			honest(w, tokens)
		default:
			writeTokens(w, tokens[:9])
			fmt.Fprint(w, "data: {\"error\":{\"code\":\"stalled\"}}\n\n")
		}
	})
	config.Retries = 1
	r := mustRun(t, config)
	if r.Outcomes != (Outcomes{Completed: 1, Refused: 1, Failed: 1}) || r.Retries != 2 || r.FirstTokenWithRetries.Max < 1000 {
		t.Errorf("got %+v", r)
	}
	if r.RefusedShare != 1.0/3 || r.RefusedPromptShare != 700.0/721 || r.Goodput != r.TokensPerSecond/2 {
		t.Errorf("got %+v", r)
	}
}
