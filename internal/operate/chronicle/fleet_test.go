package chronicle

import (
	"encoding/json"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/roster"
)

// afterZoneLoss returns a gateway of one of 12 cells, once a third of 2,000 stages is lost. It has moved 56 streams.
func afterZoneLoss(index int) gateway {
	g := newGateway(index)
	var claims, losses []directory.Change
	var own []baton.HolderView
	for i := range 12 * 56 {
		name := roster.StageName("m", i/4, i%4)
		claims, losses = append(claims, claim(name, 10, false)), append(losses, gone(name))
		if i%12 == index%12 {
			own = append(own, baton.HolderView{Name: name, Epoch: 10, State: "serving"})
		}
	}
	g.sees(0, claims...)
	g.SetDivided(true)
	g.Watch(own, at(100))
	for _, holder := range own {
		g.Move(holder.Name, "it stopped answering", at(100))
	}
	g.sees(102, losses...)
	g.second(103, 0, 0)
	return g
}

func TestALostZoneOfALargeFleetIsOneWholeIncident(t *testing.T) {
	const gateways = 84
	viewer, bytes := afterZoneLoss(0), 0
	viewer.Merge(Excerpt{Events: []Event{{Gateway: viewer.name, Kind: Pause, Began: at(1).UnixMilli(), Ended: at(2).UnixMilli()}}}, origin)
	for index := 1; index < gateways; index++ {
		other := afterZoneLoss(index)
		other.hears(viewer)
		news := other.SeenBy(other.name, 0)
		encoded, _ := json.Marshal(news)
		bytes += len(encoded)
		viewer.Merge(news, origin)
	}
	began := time.Now()
	incidents := viewer.Incidents()
	t.Logf("the news took %d kB, and grouping it %v", bytes/1000, time.Since(began))
	if len(incidents) != 2 || len(incidents[0].Names) != 12*56 || incidents[0].Cost.Moves != gateways*56 {
		t.Errorf("there are %d incidents, and the latest has %d names and the cost %+v", len(incidents), len(incidents[0].Names), incidents[0].Cost)
	}
	if bytes > 1<<20 {
		t.Error("want at most 1 MiB")
	}
}
