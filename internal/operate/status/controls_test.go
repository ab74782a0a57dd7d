package status

import (
	"testing"

	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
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

func TestACordonedStagesTroubleIsToldPlainly(t *testing.T) {
	critic := judge{"gateway/0", roster.Info{Opinions: &roster.Opinions{}}, map[place]roster.Opinion{{}: {State: "slow", Reason: "it is slow"}}}
	stage := Process{Name: "m/r0/s0", Host: "a"}
	stage.State, stage.Reason = judgeStage(stage, []judge{critic})
	report := Report{Endpoints: []Process{stage}}
	report.Obey(control.Controls{Cordons: []control.Place{{Host: "a"}}})
	if got, want := report.Faults(), "m/r0/s0 on a is cordoned, and slow for gateway/0"; len(got) != 1 || got[0] != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
