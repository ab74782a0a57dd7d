package warmup_test

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/stage/warmup"
	"fernhollow.example/baton/model"
)

// pagedEngine keeps a byte for each position, and outputs their sum.
type pagedEngine struct {
	block                   int
	misplaces, wipesOnClose bool
}

type pagedState struct {
	engine *pagedEngine
	bytes  []byte
}

func (e *pagedEngine) NewState(model.Sampling) model.State { return &pagedState{engine: e} }
func (e *pagedEngine) ForkBlock() int                      { return e.block }

func (e *pagedEngine) Fork(source model.State, count int, _ model.Sampling) (model.State, error) {
	from, _ := source.(*pagedState)
	if e.misplaces {
		return &pagedState{e, from.bytes[:count+1][1:]}, nil
	}
	return &pagedState{e, from.bytes[:count:count]}, nil
}

func (e *pagedEngine) Run(batch []model.Step) error {
	for _, step := range batch {
		s, _ := step.State.(*pagedState)
		for i := range step.Count {
			s.bytes = append(s.bytes, step.Input(i)[0])
			step.Output(i)[0] = 0
			for position, b := range s.bytes {
				step.Output(i)[0] += b * byte(2*position+1)
			}
		}
	}
	return nil
}

func (s *pagedState) Export(dst []byte, from, count int) { copy(dst, s.bytes[from:from+count]) }

func (s *pagedState) Import(src []byte, _ int) error {
	s.bytes = append(s.bytes, src...)
	return nil
}

func (s *pagedState) Close() {
	if s.engine.wipesOnClose {
		clear(s.bytes)
	}
}

func TestAForkMustGiveWhatAnImportDoes(t *testing.T) {
	spec := model.Spec{Name: "paged", Stages: 2, ActivationBytes: 1, StateBytes: 1, MaxPositions: 100, Vocabulary: 16}
	for name, c := range map[string]struct {
		engine  pagedEngine
		differs bool
	}{
		"sound":                         {pagedEngine{block: 16}, false},
		"no forks":                      {pagedEngine{wipesOnClose: true}, false},
		"a fork has the wrong part":     {pagedEngine{block: 16, misplaces: true}, true},
		"a closed source spoils a fork": {pagedEngine{block: 16, wipesOnClose: true}, true},
	} {
		if err := warmup.CheckForks(&c.engine, spec, 0); errors.Is(err, warmup.ErrForkDiffers) != c.differs || (err != nil) != c.differs {
			t.Errorf("%s: %v", name, err)
		}
	}
	if warmup.CheckForks(&pagedEngine{block: 48}, spec, 0) == nil {
		t.Error("a block that is no power of two passed")
	}
}
