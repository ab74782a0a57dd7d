// Package opinion picks, from a gateway's quickly changing view of the stages, what has lasted long
// enough to tell an operator.
package opinion

import (
	"strings"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/roster"
)

// settleLooks is how many looks in a row must disagree with an opinion to change it. Counting looks
// and not time means that a gateway's own pause settles nothing.
const settleLooks = 5

type process struct {
	name  string
	epoch uint64
}

type judgement struct {
	// opinion has no State while the process counts as usable.
	opinion roster.Opinion
	// against counts the latest looks that disagree with it.
	against int
	// served means that some look has found it fit for work.
	served bool
}

// Settler remembers earlier looks. The zero value is ready for use.
type Settler struct {
	looks      int
	judgements map[process]judgement
}

// Look takes the gateway's present view, and returns its lasting opinions in the same order.
// settled is false until there have been enough looks for an empty answer to mean that all is well.
func (s *Settler) Look(views []steer.HolderView) (opinions []roster.Opinion, settled bool) {
	next := map[process]judgement{}
	for _, view := range views {
		key := process{view.Name, view.Epoch}
		j := s.judgements[key].after(view)
		j.served = s.judgements[key].served || takesWork(view.State)
		next[key] = j
		// An opinion of an incoming process would be taken for one of the holder that it replaces.
		if j.opinion.State != "" && !strings.HasSuffix(view.Name, roster.Incoming("")) {
			opinions = append(opinions, j.opinion)
		}
	}
	s.looks, s.judgements = min(s.looks+1, settleLooks), next
	return opinions, s.looks == settleLooks
}

func (j judgement) after(view steer.HolderView) judgement {
	seen := roster.Opinion{Replica: view.Replica, Stage: view.Stage, Epoch: view.Epoch, State: view.State, Reason: view.Reason}
	switch view.State {
	case "serving", "draining":
		seen = roster.Opinion{}
	case "suspect":
		seen.State = "unreachable" // which it is, if this lasts
	}
	if seen.State == j.opinion.State {
		return judgement{opinion: j.opinion}
	}
	j.against++
	// A gateway calls an engine broken only on evidence, and the stage may exit soon after.
	if j.against == settleLooks || seen.State == "broken" {
		return judgement{opinion: seen}
	}
	return j
}
