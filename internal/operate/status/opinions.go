package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/roster"
)

// place is one stage of one replica.
type place struct{ replica, stage int }

// judge is a gateway, with its opinions of the stages.
type judge struct {
	name     string
	info     roster.Info
	opinions map[place]roster.Opinion
}

func newJudge(name string, info roster.Info) judge {
	j := judge{name, info, map[place]roster.Opinion{}}
	if info.Opinions != nil {
		for _, opinion := range info.Opinions.Unpack(info.Stages) {
			j.opinions[place{opinion.Replica, opinion.Stage}] = opinion
		}
	}
	return j
}

// judgeStage returns the state of a stage that the directory takes for serving, and the reason.
//
// A stage that only some gateways cannot use still serves, and the reason names them. But one word
// is enough for a broken engine, which only the gateways that gave it work can know of.
func judgeStage(stage Process, gateways []judge) (State, string) {
	var critics []string
	var worst roster.Opinion
	sameModel, users, cell := 0, 0, 0
	voters := map[int]int{} // by cell, since only its own gateways know a stage
	for _, gateway := range gateways {
		if gateway.info.Model != stage.Model {
			continue
		}
		sameModel++
		if gateway.info.Protocol != stage.Protocol {
			continue
		}
		users++
		if gateway.info.Opinions != nil {
			voters[gateway.info.Cell]++
		}
		if opinion, found := gateway.opinions[place{stage.Replica, stage.Stage}]; found && stage.Epoch <= opinion.Epoch {
			critics, cell = append(critics, gateway.name), gateway.info.Cell
			if rank(State(opinion.State)) >= rank(State(worst.State)) {
				worst = opinion
			}
		}
	}
	switch state := State(worst.State); {
	case len(gateways) > 0 && sameModel == 0:
		return Ignored, "no gateway has the same model settings" + differences(stage, gateways)
	case len(gateways) > 0 && users == 0:
		return Ignored, fmt.Sprintf("no gateway speaks protocol %d", stage.Protocol)
	case len(critics) == 0:
		return Serving, ""
	case state == Broken || state != slow && len(critics) >= voters[cell]:
		return state, cmp.Or(worst.Reason, "no gateway can use it")
	}
	if worst.Reason == "it is "+worst.State { // which would only repeat it
		worst.Reason = ""
	}
	return Serving, Explained(fmt.Sprintf("%s for %s", worst.State, Listed(critics)), worst.Reason)
}

// rank orders states from the best to the worst.
func rank(state State) int {
	return slices.Index([]State{Serving, slow, Cordoned, Draining, Joining, Starting, Ignored, Lapsed, Unreachable, Broken, Gone}, state)
}

// differences names the words in which a stage's settings differ from those of the first gateway of its model.
func differences(stage Process, gateways []judge) string {
	i := slices.IndexFunc(gateways, func(g judge) bool { return g.info.ModelName == stage.ModelName && g.info.Settings != "" })
	if i < 0 || stage.Settings == "" {
		return ""
	}
	words := func(settings string, stages int) []string {
		return append(strings.Fields(settings), fmt.Sprint("stages=", stages))
	}
	without := func(all, others []string) string {
		return strings.Join(slices.DeleteFunc(slices.Clone(all), func(word string) bool { return slices.Contains(others, word) }), " ")
	}
	own, other := words(stage.Settings, stage.Stages), words(gateways[i].info.Settings, gateways[i].info.Stages)
	has, lacks := without(own, other), without(other, own)
	if has == "" && lacks == "" {
		return ""
	}
	return fmt.Sprintf(": %s, where %s has %s", cmp.Or(has, "nothing"), gateways[i].name, cmp.Or(lacks, "nothing"))
}
