package modeltest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"fernhollow.example/baton/model"
)

// schedule is one way to get through the generations.
type schedule struct {
	name       string
	chunk      int  // positions to a step
	together   bool // one batch holds a step of each generation
	uneven     bool // those differ in position, in count, in the prompt's length and in their order
	nextTurn   bool // until it first moves, a state has a prompt of 1
	migrate    bool // states move to a fresh engine a third of the way, and again at two thirds
	ahead      bool // it has gone further by then, and only its beginning moves
	borrow     bool // until it first moves, a state has another generation's sampling
	chat       bool // until it first moves, a state is in its prompt, and has a chat's fields
	churn      bool // other generations start and close between its steps
	filler     byte // what Out holds before a step, and In after it
	prompt     int  // the length of the prompt, if it is more than 1
	firstToken int  // the last stage's outputs before this position may be anything
}

func (c checker) schedules() []schedule {
	half := c.length / 2
	plans := []schedule{
		{name: "run again", chunk: 1},
		{name: "given buffers with other contents", chunk: 1, filler: 0xa5},
		{name: "run in chunks", chunk: 37},
		{name: "batched with other generations", chunk: 3, together: true},
		{name: "run beside generations that close", chunk: 2, together: true, churn: true},
		{name: "exported and imported", chunk: 1, together: true, migrate: true},
		{name: "exported after later positions", chunk: 1, migrate: true, ahead: true},
		{name: "given a longer prompt", chunk: 7, prompt: half, firstToken: half - 1},
		{name: "batched with unlike steps", chunk: 5, together: true, uneven: true, prompt: half, firstToken: half - 1},
		{name: "imported into a next turn, whose prompt has the reply", chunk: 1, migrate: true, nextTurn: true, prompt: half, firstToken: half - 1},
	}
	if c.spec.StateIgnoresSampling {
		plans = append(plans, schedule{
			name:  "started with other sampling, which the spec says that state ignores",
			chunk: 1, migrate: true, borrow: true, firstToken: c.length / 3,
		})
	}
	if c.spec.StateIgnoresSampling && c.chatFields != "" {
		plans = append(plans, schedule{
			name:  fmt.Sprintf("started with the fields %s, which are not among the spec's state fields", c.chatFields),
			chunk: 1, migrate: true, chat: true, firstToken: c.length / 3,
		})
	}
	return slices.DeleteFunc(plans, func(plan schedule) bool { return plan.migrate && c.spec.NoExport })
}

func (c checker) run(plan schedule) (trace, error) {
	all := trace{c.prompts()}
	notes := make([][]byte, len(c.samplings))
	for stage := range c.spec.Stages {
		outputs, err := c.runStage(stage, all[stage], plan, notes)
		if err != nil {
			return nil, fmt.Errorf("stage %d: %w", stage, err)
		}
		all = append(all, outputs)
	}
	return append(all, notes), nil
}

func (c checker) runStage(stage int, inputs [][]byte, plan schedule, notes [][]byte) ([][]byte, error) {
	first := c.samplings
	if plan.borrow {
		first = slices.Concat(c.samplings[1:], c.samplings[:1])
	}
	if plan.chat {
		first = slices.Repeat([]model.Sampling{{Fields: c.chatFields}}, len(first))
	}
	s, err := c.load(stage, first)
	if err != nil {
		return nil, err
	}
	defer s.close()
	var others passersBy
	defer others.close()
	outputs := make([][]byte, len(inputs))
	positions := make([]int, len(inputs))
	for round := 0; slices.Min(positions) < c.length; round++ {
		if plan.migrate && (positions[0] == c.length/3 || positions[0] == 2*c.length/3) {
			if plan.ahead {
				batch, _ := c.nextBatch(s, schedule{chunk: c.length / 3}, round, inputs, positions)
				if err := s.run(batch, false); err != nil {
					return nil, err
				}
			}
			c.model, c.peer = c.peer, c.model
			if err := c.migrate(s, positions[0]); err != nil {
				return nil, err
			}
		}
		if plan.churn {
			if err := others.turn(s, round, inputs[0]); err != nil {
				return nil, err
			}
		}
		batch, generations := c.nextBatch(s, plan, round, inputs, positions)
		if err := s.run(batch, plan.together); err != nil {
			return nil, err
		}
		for at, step := range batch {
			i := generations[at]
			if !bytes.Equal(step.In, s.slice(inputs[i], step.Position, step.Count)) {
				return nil, fmt.Errorf("the engine changed its input at position %d", step.Position)
			}
			if stage == c.spec.Stages-1 {
				notes[i], err = c.appendNotes(notes[i], &step, c.samplings[i].Fields, plan.firstToken)
			}
			if err != nil {
				return nil, err
			}
			outputs[i], positions[i] = append(outputs[i], step.Out...), step.Position+step.Count
			fill(step.In, plan.filler)
			fill(step.Out, plan.filler)
		}
	}
	return outputs, nil
}

// nextBatch returns a step for each generation that has positions left, and whose each step is.
func (c checker) nextBatch(s *loadedStage, plan schedule, round int, inputs [][]byte, positions []int) (batch []model.Step, generations []int) {
	for i := range inputs {
		count, prompt := plan.chunk, plan.prompt
		if plan.uneven {
			i = (i + round) % len(inputs)
			count = 1 + i*(round+1)%plan.chunk
		}
		if plan.uneven && i < len(plainSamplings) { // their tokens do not depend on it
			prompt /= i + 1
		}
		if plan.nextTurn && positions[i] < c.length/3 {
			prompt = 1
		}
		if plan.chat && positions[i] < c.length/3 { // random tokens might be no reply in that format
			prompt = c.length / 2
		}
		if count = min(count, s.most.Positions, c.length-positions[i]); count > 0 {
			step := s.step(i, positions[i], s.slice(inputs[i], positions[i], count))
			step.PromptLength = max(prompt, 1)
			fill(step.Out, plan.filler)
			batch, generations = append(batch, step), append(generations, i)
		}
	}
	return batch, generations
}

// appendNotes checks the notes of a step from a position on, and appends a checksum of each.
func (c checker) appendNotes(sums []byte, step *model.Step, fields model.Fields, from int) ([]byte, error) {
	notes := append(slices.Clip(step.Notes), make([]string, step.Count)...)
	for i, token := range tokensOf(step.Out) {
		sums = binary.LittleEndian.AppendUint32(sums, crc32.ChecksumIEEE([]byte(notes[i])))
		if step.Position+i < from {
			continue
		}
		if err := c.checkLogprobs(fields, token, notes[i]); err != nil {
			return nil, fmt.Errorf("at position %d: %w", step.Position+i, err)
		}
	}
	return sums, nil
}

// migrate copies states to a fresh engine in pieces, as a standby copy is made, and puts that
// engine in the old one's place.
func (c checker) migrate(s *loadedStage, length int) error {
	const piece = 16
	fresh, err := c.load(s.index, c.samplings)
	if err != nil {
		return err
	}
	old := *s
	defer old.close()
	*s = *fresh
	for i, state := range s.states {
		for from := 0; from < length; from += piece {
			count := min(piece, length-from)
			data := make([]byte, count*c.spec.StateBytes)
			old.states[i].Export(data, from, count)
			if err := state.Import(data, count); err != nil {
				return fmt.Errorf("import: %w", err)
			}
			clear(data)
		}
	}
	return nil
}

func fill(data []byte, filler byte) {
	for i := range data {
		data[i] = filler
	}
}
