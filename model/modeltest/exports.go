package modeltest

import (
	"bytes"
	"fmt"

	"fernhollow.example/baton/model"
)

// compared is how many positions a fleet's checks give an engine.
const compared = 8

// checkExports compares exported bytes as a fleet does: after the same calls, on engines that have done different work.
func (c checker) checkExports(stage int) error {
	if c.spec.Inexact || c.spec.NoExport {
		return nil
	}
	for i, sampling := range plainSamplings {
		var want []byte
		for round, each := range []model.Model{c.model, c.model, c.peer} {
			on := c
			on.model = each
			got, err := on.exportBeside(stage, i, (i+1+round%2)%len(plainSamplings))
			if err != nil {
				return err
			}
			if round > 0 && !bytes.Equal(got, want) {
				return fmt.Errorf("the exported state differs for the same input, with sampling %+v; clear any bytes that nothing reads", sampling)
			}
			want = got
		}
	}
	return nil
}

// exportBeside returns the state of one generation's first positions, after the engine has run and exported another.
func (c checker) exportBeside(stage, generation, other int) (state []byte, err error) {
	s, err := c.load(stage, c.samplings)
	if err != nil {
		return nil, err
	}
	defer s.close()
	for _, run := range []struct{ generation, length int }{{other, c.length}, {generation, min(compared, c.length)}} {
		for position := 0; position < run.length; {
			count := min(s.most.Positions, run.length-position)
			step := s.step(run.generation, position, s.slice(c.want[stage][run.generation], position, count))
			if err := s.run([]model.Step{step}, false); err != nil {
				return nil, err
			}
			position += count
		}
		state = make([]byte, run.length*c.spec.StateBytes)
		s.states[run.generation].Export(state, 0, run.length)
	}
	return state, nil
}
