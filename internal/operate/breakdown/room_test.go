package breakdown

import (
	"slices"
	"testing"

	"fernhollow.example/baton/internal/operate/status"
)

func TestTheRoomIsThatOfTheShortestStageAndTheWorstLoss(t *testing.T) {
	need := func(r *status.Report, load, needed float64) {
		r.Needs = []status.Need{{ModelName: "m", Stage: 0, Load: 1, Needed: 2}, {ModelName: "m", Stage: 2, Load: load, Needed: needed}, {ModelName: "other", Load: 99, Needed: 99}}
	}
	const reserve = " with the room for bursts and a loss"
	for want, change := range map[Room]func(*status.Report){
		{Loss: "Any one zone can be lost"}: func(*status.Report) {},
		{
			Load: "At least 50% more load fits: stage 2 has 6, and needs 4.0" + reserve,
			Loss: "Any one zone can be lost: without z0, this load is 50% of what stage 2 can do in full batches",
		}: func(r *status.Report) { need(r, 2, 4) },
		{
			Load: "Add processes before more load: stage 2 has 6, and needs 10.5" + reserve, Short: true,
			Loss: "A zone cannot be lost at this load: without z0, this load is 125% of what stage 2 can do in full batches", Exposed: true,
		}: func(r *status.Report) { need(r, 5, 10.5) },
		{
			Load: "At least 7 times this load fits: the gateways are busy 10% of the time",
			Loss: "Any one zone can be lost: without z0, this load is 5% of what stage 0 can do in full batches",
		}: func(r *status.Report) { r.Needs = []status.Need{{ModelName: "m", Load: 0.2, Needed: 0.5}} },
		{
			Load: "At least 3 times this load fits: stage 2 has 6, and needs 2.0" + reserve,
			Loss: "Any one zone can be lost: without z0, this load is 30% of what stage 2 can do in full batches",
		}: func(r *status.Report) { need(r, 1.2, 2) },
		{Loss: "The loss of zone z0 would leave no gateway", Exposed: true}: func(r *status.Report) { r.Gateways = r.Gateways[:1] },
		{Loss: "The loss of zone z1 would leave no process for stage 3", Exposed: true}: func(r *status.Report) {
			r.Endpoints = slices.DeleteFunc(r.Endpoints, func(p status.Process) bool { return p.Stage == 3 && p.Zone != "z1" })
		},
		{Loss: "Any one machine can be lost"}: func(r *status.Report) {
			for _, rows := range [][]status.Process{r.Gateways, r.Endpoints} {
				for i := range rows {
					rows[i].Zone = ""
				}
			}
		},
		{}: func(r *status.Report) { r.NoDirectory = &status.NoDirectory{} },
	} {
		report := madeUp(6)
		if change(&report); roomOf(report, "m", 0.1) != want {
			t.Errorf("got %+v, want %+v", roomOf(report, "m", 0.1), want)
		}
	}
}
