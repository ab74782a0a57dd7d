package model_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fernhollow.example/baton/model"
)

// reverser notes each step's position, and blames what it has made the first.
type reverser struct{ model.Engine }

func (reverser) Run(batch []model.Step) error {
	slices.Reverse(batch)
	for i := range batch {
		batch[i].SetNote(0, fmt.Append(nil, batch[i].Position))
	}
	return fmt.Errorf("wrapped: %w", &model.StepError{Index: 0, Err: errors.ErrUnsupported})
}

func TestNotesAndBlameFollowARearrangedStep(t *testing.T) {
	batch := []model.Step{{Position: 5, Count: 1}, {Position: 6, Count: 1}, {Position: 7, Count: 1}}
	err := new(model.Caller).Run(reverser{}, batch)
	if blamed, ok := errors.AsType[*model.StepError](err); !ok || blamed.Index != 2 || !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("got %v", err)
	}
	for i, step := range batch {
		if step.Position != 5+i || !slices.Equal(step.Notes, []string{fmt.Sprint(5 + i)}) {
			t.Errorf("step %d is %+v", i, step)
		}
	}
}
