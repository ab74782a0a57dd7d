package status_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
)

// zonedFleet has 30 hosts of two stages each, in three zones.
func zonedFleet() (report status.Report) {
	for i := range 60 {
		report.Endpoints = append(report.Endpoints, status.Process{
			Name: fmt.Sprintf("m/r%d/s%d", i/2, i%2), Replica: i / 2, Stage: i % 2, State: status.Serving, Live: 1,
			Host: fmt.Sprint("h", i/2), Zone: fmt.Sprint("z", i/2%3), Release: fmt.Sprint("v", i/58), ModelName: "m", Model: "abc",
		})
	}
	return report
}

func TestALargeFleetIsSummedByZoneAndHost(t *testing.T) {
	report := zonedFleet()
	report.Obey(control.Controls{Cordons: []control.Place{{Host: "h29"}}})
	text := report.Text(status.Layout{Width: 100})
	for _, want := range []string{`BATON\nz2 +18/20 +20 +0/0 +v0,v1\nz0 +20/20`, `ZONE\nh29 +0/2 +2 +0/0 +v1 +z2\nh0 `, `and 6 more hosts`} {
		if !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("no %s in:\n%s", want, text)
		}
	}
}

func TestTheLastReplicaIsTheLastThatServesOutsideCordons(t *testing.T) {
	report, last := zonedFleet(), control.Place{Zone: "z0"}
	cordons := control.Controls{Cordons: []control.Place{{Zone: "z1"}}}
	if got := report.LastAt(last, cordons); len(got) > 0 {
		t.Errorf("z2 is left, but z0 has the last %v", got)
	}
	for i, p := range report.Endpoints {
		if p.Zone == "z2" && p.Stage == 1 {
			report.Endpoints[i].State = status.Broken
		}
	}
	if got := report.LastAt(last, cordons); !slices.Equal(got, []string{"replica of stage 1 of m (version abc)"}) {
		t.Errorf("got %v", got)
	}
}
