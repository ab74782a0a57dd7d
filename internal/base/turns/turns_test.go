package turns

import (
	"testing"
	"time"
)

func TestATurnGivesEachQueueASliceOfThoseThatWaited(t *testing.T) {
	var line Line[string]
	for _, event := range []string{"a", "b", "c"} {
		line.Join(Crowd, event)
	}
	line.Join(Arrivals, "F")
	line.Join(Looks, "L")
	order, now := "", time.Hour
	for line.Begin() {
		now += time.Hour // a pause before the first event takes no queue's slice
		for event, ok := line.Next(now); ok; event, ok = line.Next(now) {
			if order, now = order+event, now+Slice/2; event == "a" {
				line.Join(Vital, "V")
			}
		}
		order += "."
	}
	if want := "LabF.cV."; order != want {
		t.Errorf("the order was %s, want %s", order, want)
	}
}
