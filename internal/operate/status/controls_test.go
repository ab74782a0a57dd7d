package status

import (
	"testing"

	"fernhollow.example/baton/internal/operate/control"
)

func TestACordonedHostMayHaveTheLastReplica(t *testing.T) {
	place := control.Place{Host: "a"}
	for peer, want := range map[State]int{Serving: 0, Unreachable: 1} {
		report := Report{Endpoints: []Process{{Host: "a", State: Serving}, {Host: "b", State: peer}}}
		report.Obey(control.Controls{Cordons: []control.Place{place}})
		if got := report.OnlyAt(place); len(got) != want {
			t.Errorf("with a peer that is %s, it has the last of %v", peer, got)
		}
	}
}
