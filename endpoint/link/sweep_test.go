package link

import (
	"testing"
	"time"
)

func TestPausesOnlyDelayTheEndOfAnAbandonedSession(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	b.Broken(b.conn, began)
	now, awake := began, time.Duration(0)
	for ; b.Sessions() > 0 && awake < time.Minute; awake += sweepEvery {
		if awake%time.Second == 0 {
			now += abandonAfter
			b.Tick(now)
		}
		now += sweepEvery
		b.Tick(now)
	}
	if awake < abandonAfter || awake > abandonAfter+time.Second {
		t.Errorf("the session was kept while its process ran for %v", awake)
	}
}
