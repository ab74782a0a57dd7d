package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"fernhollow.example/baton/internal/operate/status"
)

// Room says how much more load fits, and whether a zone can be lost. Either sentence is empty if that is not known.
// Both rest on what gateways say that each stage needs, and take its processes for equals.
type Room struct {
	Load string `json:"load"`
	Loss string `json:"loss"`
	// Short means that some stage has fewer processes than it needs, and Exposed that a loss would be too much.
	Short   bool `json:"short"`
	Exposed bool `json:"exposed"`
}

// roomOf takes the share of their time for which the gateways work.
func roomOf(report status.Report, model string, gatewaysBusy float64) (room Room) {
	if report.NoDirectory != nil { // which is where the needs are
		return room
	}
	isOut := func(p status.Process) bool { return p.ModelName != model || p.State != status.Serving }
	report.Gateways, report.Endpoints = slices.DeleteFunc(slices.Clone(report.Gateways), isOut), slices.DeleteFunc(slices.Clone(report.Endpoints), isOut)
	report.Needs = slices.DeleteFunc(slices.Clone(report.Needs), func(n status.Need) bool { return n.ModelName != model })
	slices.SortStableFunc(report.Needs, func(a, b status.Need) int { return cmp.Compare(b.Load, a.Load) }) // of equal needs, the fullest is named
	room.Load, room.Short = moreLoad(report, gatewaysBusy)
	room.Loss, room.Exposed = worstLoss(report)
	return room
}

// moreLoad says "at least", since neither a need nor a gateway's work grows as fast as the load.
func moreLoad(report status.Report, gatewaysBusy float64) (sentence string, short bool) {
	if len(report.Needs) == 0 {
		return "", false
	}
	least, lacking, why := full/gatewaysBusy, "gateways", fmt.Sprintf("the gateways are busy %s of the time", percent(gatewaysBusy))
	for _, need := range report.Needs {
		serving := report.Serving(need)
		if fits := float64(serving) / need.Needed; fits < least {
			least, lacking = fits, "processes"
			why = fmt.Sprintf("stage %d has %d, and needs %.1f with the room for bursts and a loss", need.Stage, serving, need.Needed)
		}
	}
	switch {
	case least < 1:
		return fmt.Sprintf("Add %s before more load: %s", lacking, why), true
	case least >= 2:
		return fmt.Sprintf("At least %.0f times this load fits: %s", math.Floor(least), why), false
	}
	return fmt.Sprintf("At least %s more load fits: %s", percent(least-1), why), false
}

// worstLoss tries the loss of each zone or, with only one, of each machine.
func worstLoss(report status.Report) (sentence string, exposed bool) {
	kind, placeOf := "zone", func(p status.Process) string { return p.Zone }
	if len(groupBy(report.Nodes(), placeOf)) < 2 {
		kind, placeOf = "machine", func(p status.Process) string { return p.Host }
	}
	places := groupBy(report.Nodes(), placeOf)
	if len(places) < 2 {
		return "", false
	}
	type job struct {
		model string
		stage int
	}
	jobOf := func(p status.Process) job { return job{p.Model, p.Stage} }
	serving, stagesAt, gatewaysAt := groupBy(report.Endpoints, jobOf), groupBy(report.Endpoints, placeOf), groupBy(report.Gateways, placeOf)
	fullest, worst := 0.0, ""
	for _, place := range slices.Sorted(maps.Keys(places)) {
		lost := groupBy(stagesAt[place], jobOf)
		if len(gatewaysAt[place]) == len(report.Gateways) {
			return fmt.Sprintf("The loss of %s %s would leave no gateway", kind, place), true
		}
		for _, p := range stagesAt[place] {
			if len(lost[jobOf(p)]) == len(serving[jobOf(p)]) {
				return fmt.Sprintf("The loss of %s %s would leave no process for stage %d", kind, place, p.Stage), true
			}
		}
		for _, need := range report.Needs {
			its := job{need.Model, need.Stage}
			if use := need.Load / float64(max(len(serving[its])-len(lost[its]), 1)); use > fullest {
				fullest, worst = use, fmt.Sprintf("without %s, this load is %s of what stage %d can do in full batches", place, percent(use), need.Stage)
			}
		}
	}
	switch {
	case fullest > 1:
		return fmt.Sprintf("A %s cannot be lost at this load: %s", kind, worst), true
	case worst == "":
		return fmt.Sprintf("Any one %s can be lost", kind), false
	}
	return fmt.Sprintf("Any one %s can be lost: %s", kind, worst), false
}
