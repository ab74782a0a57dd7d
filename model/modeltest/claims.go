package modeltest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fernhollow.example/baton/model"
)

// The largest call that is tried, however high an engine's limits are.
const (
	mostSteps     = 256
	mostPositions = 4096
)

// checkLimits makes the longest call and the widest call that an engine says it can take.
func (c checker) checkLimits(stage int) error {
	s, err := c.load(stage, nil)
	if err != nil || s.stated.Steps == 0 && s.stated.Positions == 0 {
		return err
	}
	total := min(s.most.Positions, mostPositions)
	if s.stated.Positions == 0 {
		total = min(s.most.Steps, mostSteps)
	}
	total = min(total, cmp.Or(s.stated.Capacity, total))
	widest := min(s.most.Steps, mostSteps, total)
	fewest := min(widest, (total+c.spec.MaxPositions-1)/c.spec.MaxPositions)
	for _, steps := range []int{fewest, widest} {
		if err := c.runCall(stage, steps, total); err != nil {
			return fmt.Errorf("a call of %d steps and up to %d positions is within the limits %+v, but: %w", steps, total, s.stated, err)
		}
	}
	return nil
}

// runCall spreads a total of positions over new generations, and runs them in one call.
func (c checker) runCall(stage, steps, total int) error {
	s, err := c.load(stage, make([]model.Sampling, steps))
	if err != nil {
		return err
	}
	defer s.close()
	inputs := bytes.Repeat(c.want[stage][0], total/c.length+1)
	batch := make([]model.Step, steps)
	for i := range batch {
		count := min((total+i)/steps, c.spec.MaxPositions)
		batch[i] = s.step(i, 0, s.slice(inputs, 0, count))
	}
	return s.engine.Run(batch)
}

// checkStepError puts a bad token in a batch. An engine may do anything with it, but if it blames
// one step, it must be that one, and the others must be done.
func (c checker) checkStepError() error {
	s, err := c.load(0, c.samplings)
	if err != nil {
		return err
	}
	defer s.close()
	batch := make([]model.Step, min(len(c.samplings), s.most.Steps, s.most.Positions))
	for i := range batch {
		batch[i] = s.step(i, 0, s.slice(c.want[0][i], 0, 1))
	}
	bad := (len(batch) - 1) / 2
	binary.LittleEndian.PutUint32(batch[bad].In, model.Token(c.spec.Vocabulary))
	blame := blameFor(s.engine, batch)
	if blame == nil {
		return nil
	}
	if blame.Index != bad {
		return fmt.Errorf("stage 0: a step error blames step %d, but step %d was the bad one", blame.Index, bad)
	}
	for i, step := range batch {
		if i == bad {
			continue
		}
		next := s.step(i, 1, s.slice(c.want[0][i], 1, 1))
		if err := s.engine.Run([]model.Step{next}); err != nil {
			return fmt.Errorf("stage 0: a step error left step %d undone: %w", i, err)
		}
		if !c.spec.Inexact && !bytes.HasPrefix(c.want[1][i], slices.Concat(step.Out, next.Out)) {
			return fmt.Errorf("stage 0: a step error left step %d undone: its output differs", i)
		}
	}
	return nil
}

// blameFor runs a batch, and returns its step error if it has one.
func blameFor(engine model.Engine, batch []model.Step) *model.StepError {
	defer func() { _ = recover() }() // a panic blames no step
	blame, _ := errors.AsType[*model.StepError](new(model.Caller).Run(engine, batch))
	return blame
}

// maxSpeltTokens is above any real vocabulary.
const maxSpeltTokens = 1 << 20

// checkTokenizer demands tokens that the model can take, and the same ones each time, because a
// client that resumes has its prompt encoded again.
func (c checker) checkTokenizer() error {
	tokenizer, ok := c.model.(model.Tokenizer)
	if !ok {
		return nil
	}
	for token := range min(c.spec.Vocabulary, maxSpeltTokens) {
		tokenizer.AppendText(nil, model.Token(token)) // a bias can bring any id, even one that only pads the vocabulary
	}
	const text = "Grüße, 世界 🌿\n"
	encodeText := func(m model.Model) ([]model.Token, error) { return model.Encode(m.(model.Tokenizer), text) }
	encodeChat := func(m model.Model) ([]model.Token, error) {
		return model.EncodeChat(m.(model.Tokenizer), []model.Message{{Role: "user", Content: text}})
	}
	for _, encode := range []encoder{encodeText, encodeChat} {
		if _, err := c.encodeTwice(encode); err != nil {
			return fmt.Errorf("%q: %w", text, err)
		}
	}
	return nil
}

type encoder func(model.Model) ([]model.Token, error)

// encodeTwice asks the second engine too, as a resume asks another gateway's.
func (c checker) encodeTwice(encode encoder) ([]model.Token, error) {
	first, err := encode(c.model)
	if err != nil {
		return nil, err
	}
	again, err := encode(c.peer)
	if err != nil {
		return nil, err
	}
	if len(first) == 0 || !slices.Equal(first, again) {
		return nil, fmt.Errorf("it gave the tokens %v, and then %v", first, again)
	}
	if err := c.checkVocabulary(first); err != nil {
		return nil, fmt.Errorf("it gave %w", err)
	}
	return first, nil
}
