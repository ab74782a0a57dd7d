package opinion

import (
	"cmp"
	"strconv"

	"fernhollow.example/baton/internal/gateway/steer"
)

// Verdicts say which stage processes a gateway can use. They never change, and nil has none.
type Verdicts struct {
	objections map[string]string // by Key; empty for a usable process
	foreign    map[string]bool   // by Key
	usable     map[int]bool      // by stage
}

// Key names a process for [Verdicts.Objection].
func Key(name string, epoch uint64) string { return name + " " + strconv.FormatUint(epoch, 10) }

// takesWork lists the good states, so that a new reason to keep a stage out needs no change here.
func takesWork(state string) bool { return state == "serving" || state == "slow" }

// Verdicts sums up the views of the last look. A process is usable from the first look that finds it
// so, until a lasting opinion says otherwise.
func (s *Settler) Verdicts(views []steer.HolderView) *Verdicts {
	v := &Verdicts{objections: make(map[string]string, len(views)), foreign: map[string]bool{}, usable: map[int]bool{}}
	for _, view := range views {
		j, key := s.judgements[process{view.Name, view.Epoch}], Key(view.Name, view.Epoch)
		if view.Foreign {
			v.foreign[key] = true
		}
		if state := j.opinion.State; state != "" && !takesWork(state) {
			v.objections[key] = cmp.Or(j.opinion.Reason, "it is "+state)
		} else if j.served {
			v.objections[key], v.usable[view.Stage] = "", true
		}
	}
	return v
}

// Objection returns why the gateway cannot use a process, or "". tried is false while it cannot tell.
func (v *Verdicts) Objection(key string) (objection string, tried bool) {
	if v != nil {
		objection, tried = v.objections[key]
	}
	return objection, tried
}

// IsForeign reports whether the gateway lists a process only for state that it may have.
func (v *Verdicts) IsForeign(key string) bool { return v != nil && v.foreign[key] }

// MissingStage returns the first of a pipeline's stages that has no usable process.
func (v *Verdicts) MissingStage(stages int) (stage int, missing bool) {
	for stage < stages && v.usable[stage] {
		stage++
	}
	return stage, stage < stages
}
