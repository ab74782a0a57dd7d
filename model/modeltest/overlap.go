package modeltest

import (
	"bytes"
	"errors"
	"fmt"

	"fernhollow.example/baton/internal/base/guard"
	"fernhollow.example/baton/model"
)

// overlappedCalls is how many calls a generation takes while its state is being copied.
const overlappedCalls = 4

// checkOverlap copies a state while it grows, as baton does with a [model.Overlapping] engine.
// Run it with the race detector, which finds most of what can go wrong.
func (c checker) checkOverlap(stage int) error {
	s, err := c.load(stage, []model.Sampling{c.samplings[0], c.samplings[0]})
	if err != nil {
		return err
	}
	defer s.close()
	if overlapping, ok := s.engine.(model.Overlapping); !ok || !overlapping.Overlaps() || c.spec.NoExport {
		return nil
	}
	original, standby := s.states[0], s.states[1]
	export := func(from, count int) []byte {
		state := make([]byte, count*c.spec.StateBytes)
		original.Export(state, from, count)
		return state
	}
	var copied []byte
	most := min(s.most.Positions, max(c.length/overlappedCalls, 1))
	from, length := 0, 0 // of the positions that the last call added
	for length < c.length {
		count, done := min(most, c.length-length), make(chan error, 1)
		step := s.step(0, length, s.slice(c.want[stage][0], length, count))
		go func() { done <- guard.Call(func() error { return s.run([]model.Step{step}, false) }) }()
		err := guard.Call(func() error {
			if from == length {
				return nil
			}
			state := export(from, length-from)
			copied = append(copied, state...)
			return standby.Import(state, length-from)
		})
		if err := errors.Join(err, <-done); err != nil {
			return fmt.Errorf("with an export and an import beside a call: %w", err)
		}
		from, length = length, length+count
	}
	if from > 0 && !bytes.Equal(copied, export(0, from)) {
		return errors.New("an export beside a call wrote other bytes than one after it")
	}
	return nil
}
