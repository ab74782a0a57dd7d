package member

import (
	"testing"
	"time"
)

func TestANamesakeIsMissedOnlyBesideALeaderAndSinceItWasHeard(t *testing.T) {
	t.Parallel()
	var known namesake
	now := time.Now()
	expectAfter := func(seconds int, led bool, want time.Duration) {
		t.Helper()
		for range seconds + 1 {
			now = now.Add(time.Second)
			known.miss(led, now)
		}
		if known.missed != want {
			t.Fatalf("it has been missed for %v, want %v", known.missed, want)
		}
	}
	expectAfter(50, true, 50*time.Second)
	known.hear("there", now)
	expectAfter(5, true, 5*time.Second)
	expectAfter(63, false, 5*time.Second)
	expectAfter(55, true, namesakeTime)
}
