package chronicle

import (
	"testing"
	"time"
)

func TestAnIncidentIsKeptForAWeek(t *testing.T) {
	const week = 7 * 24 * time.Hour
	began := time.Unix(1_800_000_000, 0)
	for age, want := range map[time.Duration]int{week - time.Minute: 2, week + time.Minute: 1} {
		c := New()
		for _, at := range []time.Time{began, began.Add(age)} {
			c.Merge(Excerpt{Events: []Event{{Gateway: "gateway/0", Kind: Pause, Began: at.UnixMilli(), Ended: at.UnixMilli()}}}, at)
		}
		if got := len(c.Incidents()); got != want {
			t.Errorf("%d incidents after %v, want %d", got, age, want)
		}
	}
}
