package link

import (
	"testing"
	"time"
)

func TestLongerPathSoonStopsLookingLikeAQueue(t *testing.T) {
	var q queueing
	q.add(50*time.Millisecond, time.Second)
	if q.time() != 0 {
		t.Errorf("the first round trip queued for %v", q.time())
	}
	q.add(350*time.Millisecond, 2*time.Second)
	if q.time() != 300*time.Millisecond {
		t.Errorf("a round trip 300 ms longer queued for %v", q.time())
	}
	for now := 3 * time.Second; now <= 12*time.Second; now += time.Second {
		q.add(350*time.Millisecond, now)
	}
	if q.time() != 0 {
		t.Errorf("10 s later it still queued for %v", q.time())
	}
}
