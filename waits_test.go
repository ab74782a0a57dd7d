package baton

import (
	"testing"
	"time"
)

func TestASlowModelsUsualGapsDoNotStandOut(t *testing.T) {
	const pace = time.Second
	k := &sink{tokens: make([]Token, 11)}
	for gap, want := range map[time.Duration]bool{pace: false, pace + notableWait/2: false, 2 * pace: true} {
		if got := k.standsOut(span{10 * pace, 10*pace + gap}); got != want {
			t.Errorf("a gap of %v stands out: %v", gap, got)
		}
	}
}
