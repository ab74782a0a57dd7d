package baton

import (
	"fmt"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// Preemption is a stage taking a generation's memory for an older generation. The stream pauses until
// there is room again, and its state has been rebuilt.
type Preemption struct {
	At    time.Time `json:"at"`
	Stage int       `json:"stage"`
	By    Placement `json:"by"`
	// Position counts the tokens of the prompt and of the output so far.
	Position int `json:"position"`
}

func (k *sink) Preempted(p owner.Preemption) {
	k.story.preemptions = k.story.preemptions[max(len(k.story.preemptions)+1-maxMoves, 0):]
	k.story.preemptions = append(k.story.preemptions, Preemption{At: time.Now(), Stage: p.Stage, By: placementOf(p.By), Position: p.Position})
}

// preemptionCause explains a wait, or returns "". A stage gives its victim a second for one more token.
func (s *story) preemptionCause(wait span) string {
	for _, p := range s.preemptions {
		if at := s.beganAt + p.At.Sub(s.began); wait.overlaps(span{at, at + time.Second}) {
			return fmt.Sprintf("it was preempted, since %s was out of memory", publicName(p.By.Name))
		}
	}
	return ""
}
