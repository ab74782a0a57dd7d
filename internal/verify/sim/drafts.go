package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernhollow.example/baton/model"
)

// allowDrafts makes most tokens of a reply the same, and calls so dear that drafts repay.
func allowDrafts(s *setup, random *rand.Rand) {
	s.surprise, s.device.drafts = oneOf[uint32](random, 3, 6, 16), oneOf(random, 1, 4, 4, model.MaxDrafts)
	s.whimsy, s.inexact, s.notes = 0, false, s.notes && random.IntN(4) == 0
	s.cost = min(s.cost, time.Millisecond)
	s.device.callCost = s.cost * time.Duration(oneOf(random, 4, 20))
}

// repeating turns a hash into a token. One in setup.surprise follows from the hash, and so shows a wrong state.
func (s *setup) repeating(hash, seed uint32) model.Token {
	if s.surprise == 0 || hash/vocabulary%s.surprise == 0 {
		return hash % vocabulary
	}
	return mix(seed, 2) % vocabulary
}

// MostDrafts implements model.Drafting.
func (e *engine) MostDrafts() int { return e.drafts }

// Truncate implements model.Drafting.
func (e *engine) Truncate(of model.State, length int) {
	s, _ := of.(*state)
	if s.engine == nil || s.spoilt || length >= len(s.words) || length < s.firstDraft {
		e.process.world.problem("%v truncated a state of %d positions to %d, with drafts from %d, or it is closed or spoilt", e.process, len(s.words), length, s.firstDraft)
		return
	}
	s.truncated, s.truncatedAt = slices.Clone(s.words[length:]), length
	s.words, s.last = s.words[:length], s.words[length-1]
}

// noteDrafts is for a step that has been computed. Apart from any record, it notices a draft that was right and is thrown away.
// Only a stage that has since become a guest must do that, for it may deliver nothing of its old epoch.
func (s *state) noteDrafts(step *model.Step) {
	w, guest := s.engine.process.world, s.engine.process.guest
	leftEpoch := guest != nil && guest != s.draftedAs
	if !leftEpoch && len(s.truncated) > 0 && s.truncatedAt == step.Position && s.truncated[0] == s.words[step.Position] {
		w.problem("%v ran a right draft again, at position %d", s.engine.process, step.Position)
	}
	s.truncated, s.firstDraft, s.draftedAs = nil, len(s.words)-step.Drafts, guest
}

func (w *world) keptDrafts() (count int) {
	for _, p := range w.processes {
		if p.holder != nil {
			count += int(p.holder.Stats().DraftsKept)
		}
	}
	return count
}
