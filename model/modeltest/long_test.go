package modeltest_test

import (
	"slices"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/modeltest"
)

// respecified is an adder with another spec.
type respecified struct {
	adder
	change func(*model.Spec)
}

func (r respecified) Spec() model.Spec {
	spec := r.adder.Spec()
	r.change(&spec)
	return spec
}

func TestAKernelForLongChunksIsFound(t *testing.T) {
	for _, rows := range []int{64, 512} {
		flaw := func(_ []model.Step, step *model.Step, _ int) byte { return byte(step.Count / rows) }
		wantFlaw(t, respecified{adder{flaw: flaw}, func(s *model.Spec) { s.MaxPositions = 4096 }}, "longest chunks")
	}
}

func TestAKernelForLongPromptsIsFound(t *testing.T) {
	wantFlaw(t, adder{flaw: func(_ []model.Step, step *model.Step, _ int) byte {
		return byte(min(step.Count, step.PromptLength) / 64)
	}}, "long prompt")
}

func TestAModelWithNoExportIsNotAskedForOne(t *testing.T) {
	modeltest.Run(t, respecified{adder{dropsState: true}, func(s *model.Spec) { s.NoExport = true }})
}

// celled is an adder that puts each position in the first free cell, and goes wrong if a state's cells are out of order.
type celled struct {
	adder
	cells []*celledState // nil where free
}

type celledState struct {
	*sums
	engine *celled
	last   int
}

func (c *celled) Load(int) (model.Engine, error) { return &celled{}, nil }

func (c *celled) NewState(sampling model.Sampling) model.State {
	return &celledState{sums: c.adder.NewState(sampling).(*sums), engine: c}
}

func (c *celled) Run(batch []model.Step) error {
	for _, step := range batch {
		s := step.State.(*celledState)
		for range step.Count {
			c.cells = append(c.cells, nil)
			cell := slices.Index(c.cells, nil)
			if cell < s.last {
				s.values[len(s.values)-1]++
			}
			c.cells[cell], s.last = s, cell
		}
		step.State = s.sums
		c.advance(batch, &step)
	}
	return nil
}

func (s *celledState) Close() {
	for cell, owner := range s.engine.cells {
		if owner == s {
			s.engine.cells[cell] = nil
		}
	}
}

func TestAnOrderThatDependsOnHolesInTheCacheIsFound(t *testing.T) {
	wantFlaw(t, &celled{}, "generations that close")
}
