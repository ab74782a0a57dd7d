package openai

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALapIsTheWaitOfTheLastInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits []time.Duration
		l := lap{report: func(wait time.Duration) { waits = append(waits, wait) }}
		for _, inLine := range []int{3, 9, 9, 1, 0, 0} {
			l.advance(inLine)
			time.Sleep(time.Second)
		}
		if want := []time.Duration{0, 3 * time.Second, time.Second, 0}; !slices.Equal(waits, want) {
			t.Errorf("got %v, want %v", waits, want)
		}
	})
}
