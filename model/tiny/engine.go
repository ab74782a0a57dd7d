package tiny

import (
	"fmt"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

// engine runs one stage's layers.
type engine struct {
	embedding  matrix // nil but at the first stage
	layers     []layer
	head       *head // nil but at the last stage
	caches     *blocks.Pool
	stateBytes int
}

func (e *engine) NewState(sampling model.Sampling) model.State {
	return &state{sampling: sampling, cache: e.caches.NewArray(), stateBytes: e.stateBytes}
}

func (e *engine) Run(batch []model.Step) error {
	var blame error
	for i := range batch {
		step := &batch[i]
		s, ok := step.State.(*state)
		if !ok {
			return fmt.Errorf("a %T is not this model's state", step.State)
		}
		err := e.runStep(s, step)
		switch {
		case err == nil:
		case blame == nil:
			blame = &model.StepError{Index: i, Err: err}
		default:
			return err // a step error would say that all the others are done
		}
	}
	return blame
}

func (e *engine) runStep(s *state, step *model.Step) error {
	for offset := range step.Count {
		if err := e.advance(s, step, offset); err != nil {
			return err
		}
	}
	return nil
}

// advance computes one position.
func (e *engine) advance(s *state, step *model.Step, offset int) error {
	var x vector
	if e.embedding == nil {
		for i := range x {
			x[i] = floatAt(step.Input(offset), i)
		}
	} else if token := step.Token(offset); token < vocabulary {
		x = vector(e.embedding[token*width:])
	} else {
		return fmt.Errorf("token %d is outside the vocabulary of %d", token, vocabulary)
	}

	record, _ := s.cache.Space(1)
	clear(record) // a stage with fewer layers than others leaves the end unused
	s.cache.Commit(1)
	for i := range e.layers {
		e.layers[i].forward(&x, &s.cache, i*entryBytes)
	}

	switch position := step.Position + offset; {
	case e.head == nil:
		putFloats(step.Output(offset), x[:])
	case position >= step.PromptLength-1:
		logits := e.head.logits(x)
		step.SetToken(offset, sample(logits[:], s.sampling, position))
	}
	return nil
}

// state is one generation's key-value cache. A position's record has each layer's key and value.
type state struct {
	sampling   model.Sampling
	cache      blocks.Array
	stateBytes int
}

func (s *state) Export(dst []byte, from, count int) { s.cache.CopyTo(dst, from, count) }

func (s *state) Import(src []byte, count int) error {
	if len(src) != count*s.stateBytes {
		return fmt.Errorf("%d positions of state take %d bytes, got %d", count, count*s.stateBytes, len(src))
	}
	s.cache.Append(src, count)
	return nil
}

func (s *state) Close() { s.cache.Free() }
