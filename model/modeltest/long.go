package modeltest

import (
	"fmt"

	"fernhollow.example/baton/model"
)

// longPositions is past the sizes at which libraries change kernels, such as 64, 256 and 512 rows.
const longPositions = 600

// checkLong runs one long generation, since the others are too short for a long chunk.
func (c checker) checkLong() (err error) {
	if c.spec.MaxPositions <= c.length {
		return nil
	}
	sampling := plainSamplings[1]
	if c.spec.Inexact {
		sampling = plainSamplings[0]
	}
	// They show every bit of the last stage's result, which a token hides.
	sampling.Fields = c.samplings[len(c.samplings)-1].Fields.Only([]string{"logprobs", "top_logprobs"})
	c.length, c.samplings = min(longPositions, c.spec.MaxPositions), []model.Sampling{sampling}
	if c.want, err = c.run(schedule{chunk: 1}); err != nil {
		return fmt.Errorf("when run for %d positions: %w", c.length, err)
	}
	prompt := c.length * 3 / 4
	for _, plan := range []schedule{
		{name: "run in the longest chunks", chunk: c.length},
		{name: "given a long prompt in long chunks", chunk: 130, prompt: prompt, firstToken: prompt - 1},
		{name: "run for long beside generations that close", chunk: 11, churn: true},
	} {
		got, err := c.run(plan)
		if err == nil {
			err = c.compare(got, plan.firstToken)
		}
		if err != nil {
			return fmt.Errorf("when %s: %w", plan.name, err)
		}
	}
	return nil
}

// passersBy are generations that come and go. They leave holes in an engine's cache, before the
// positions of those that stay, and an engine that fills the holes may then add in another order.
type passersBy []model.State

// turn starts one, and in every third round closes all.
func (p *passersBy) turn(s *loadedStage, round int, inputs []byte) error {
	if round%3 == 2 {
		p.close()
		return nil
	}
	count := min(2+round%5, s.most.Positions, len(inputs)/s.inBytes)
	step := s.step(0, 0, s.slice(inputs, 0, count))
	step.State, step.PromptLength = s.engine.NewState(model.Sampling{}), count
	*p = append(*p, step.State)
	return s.run([]model.Step{step}, false)
}

func (p *passersBy) close() {
	for _, state := range *p {
		state.Close()
	}
	*p = nil
}
