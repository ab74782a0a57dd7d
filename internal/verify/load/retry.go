package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"fernhollow.example/baton/client"
)

const maxRetries = 100

// The pauses of OpenAI's SDKs.
const (
	firstBackoff   = 500 * time.Millisecond
	longestBackoff = 8 * time.Second
	// longestRetryAfter is the most that they wait when asked to. Beyond it they back off as if not asked.
	longestRetryAfter = time.Minute
)

// streamWithRetries sends a request again while it is refused. The last refusal stands once the
// retries or the run's time are used up.
func (r *run) streamWithRetries(ctx context.Context, q request) (response, error) {
	for retries := 0; ; retries++ {
		got, err := r.stream(ctx, q)
		refusal := refusalIn(err)
		if refusal == nil || retries == r.Retries {
			return got, err
		}
		q.due = time.Now().Add(retryPause(refusal.RetryAfter, retries))
		if !r.await(ctx, q.due.Sub(r.began)) {
			return got, err
		}
		r.retries.Add(1)
	}
}

// refusalIn returns the refusal of a request that was never accepted, or nil.
func refusalIn(err error) *client.Refusal {
	if errors.Is(err, client.ErrLost) {
		return nil
	}
	refusal, _ := errors.AsType[*client.Refusal](err)
	return refusal
}

func retryPause(retryAfter time.Duration, retriesSoFar int) time.Duration {
	if retryAfter > 0 && retryAfter <= longestRetryAfter {
		return retryAfter
	}
	backoff := firstBackoff
	for range retriesSoFar {
		backoff = min(2*backoff, longestBackoff)
	}
	return backoff - rand.N(backoff/4)
}
