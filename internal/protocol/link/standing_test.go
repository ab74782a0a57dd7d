package link

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// A gateway refuses new work while its round trips queue. On a full network the queue never
// empties, so it comes to count as the link's own delay, and the gateway accepts more again.
func TestAQueueThatStandsStillCounts(t *testing.T) {
	const queue = 200 * time.Millisecond
	var q queueing
	q.add(time.Millisecond, 0)
	for now := time.Second; now < time.Minute; now += time.Second {
		q.add(time.Millisecond+queue, now)
	}
	var verdict error
	if q.time() < queue {
		verdict = fmt.Errorf("a queue of %v counts as %v after a minute", queue, q.time())
	}
	known.Fails(t, "flooded-gateway", verdict)
}
