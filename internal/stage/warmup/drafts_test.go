package warmup_test

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/model"
)

// draftingEngine may let a draft change the position before it.
type draftingEngine struct {
	pagedEngine
	smears bool
}

func (*draftingEngine) MostDrafts() int { return 4 }

func (e *draftingEngine) Truncate(state model.State, length int) {
	s, _ := state.(*pagedState)
	if e.smears {
		s.bytes[length-1] ^= s.bytes[length] | 1
	}
	s.bytes = s.bytes[:length]
}

func TestDraftsMustLeaveNoTrace(t *testing.T) {
	spec := model.Spec{Name: "paged", Stages: 2, ActivationBytes: 1, StateBytes: 1, MaxPositions: 100, Vocabulary: 16}
	if err := warmup.CheckDrafts(&draftingEngine{}, spec, 1); err != nil {
		t.Errorf("a sound engine got %v", err)
	}
	if err := warmup.CheckDrafts(&draftingEngine{smears: true}, spec, 1); !errors.Is(err, warmup.ErrDraftsDiffer) {
		t.Errorf("an engine whose drafts leave a trace got %v", err)
	}
}
