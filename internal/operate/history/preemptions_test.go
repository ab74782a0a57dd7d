package history

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
)

func TestPreemptionsAreToldAmongMovesInOrder(t *testing.T) {
	began := time.Unix(1000, 0)
	first, second := baton.Placement{Name: "m/r0/s1", Epoch: 1}, baton.Placement{Name: "m/r1/s1", Epoch: 2}
	got := Text([]baton.Trace{{
		Began: began,
		Moves: []baton.Move{{At: began.Add(2 * time.Second), Stage: 1, From: first, To: second, Position: 64, Reason: "it had no room"}},
		Preemptions: []baton.Preemption{
			{At: began.Add(time.Second), Stage: 1, By: first, Position: 64}, {At: began.Add(3 * time.Second), Stage: 1, By: second, Position: 90},
		},
	}}, time.UTC)
	want := `
     +1.000 s  preempted at position 64: stage 1 on m/r0/s1 (epoch 1) was out of memory
     +2.000 s  stage 1 left m/r0/s1 (epoch 1) for m/r1/s1 (epoch 2) at position 64: it had no room
     +3.000 s  preempted at position 90: stage 1 on m/r1/s1 (epoch 2) was out of memory
`
	if !strings.Contains(got, want) {
		t.Errorf("got\n%s\nwant it to have%s", got, want)
	}
}
