package holder

import (
	"slices"

	"fernhollow.example/baton/model"
)

// This file spreads the closing of states over jobs. A gateway's loss frees hundreds at once, and other streams must not wait for all.

// closesPerJob is how many more states a job closes than it makes.
const closesPerJob = 8

// unclosed is the states that count as free, though the engine still has them.
type unclosed struct {
	states []unclosedState
	bytes  int64
}

type unclosedState struct {
	model.State
	bytes int64
}

func (h *Holder) closeState(b *binding) {
	b.drafts = nil
	if u := &h.unclosed; b.state != nil {
		bytes := int64(max(b.log.Len()-b.baseLength(), 0)) * int64(h.config.Spec.StateBytes)
		u.states, u.bytes, b.state = append(u.states, unclosedState{b.state, bytes}), u.bytes+bytes, nil
	}
}

// addCloses gives a filled job its share of them, and all whose memory has been claimed again.
func (h *Holder) addCloses(job *Job) {
	u := &h.unclosed
	if len(u.states) == 0 {
		return
	}
	share := closesPerJob + len(job.transfers)
	for _, b := range job.bindings {
		if b.state == nil {
			share++
		}
	}
	for _, state := range u.states {
		if len(job.closing) >= share && u.bytes <= h.free() {
			break
		}
		job.closing, u.bytes = append(job.closing, state.State), u.bytes-state.bytes
	}
	u.states = slices.Delete(u.states, 0, len(job.closing))
}
