package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// referenceChunk is how many prompt positions [Run] computes at a time, which bounds its buffers.
const referenceChunk = 64

// Run computes one generation in this process, with no network and no failures. It is what a
// cluster's answer must equal. It returns maxTokens tokens, or those before an end-of-text token.
func Run(m Model, prompt []Token, maxTokens int, sampling Sampling) ([]Token, error) {
	spec := m.Spec()
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if len(prompt) == 0 {
		return nil, errors.New("the prompt is empty")
	}
	if len(prompt)+maxTokens > spec.MaxPositions {
		return nil, fmt.Errorf("prompt and output need %d positions, and the model has %d", len(prompt)+maxTokens, spec.MaxPositions)
	}
	stages := make([]localStage, spec.Stages)
	chunkLength := referenceChunk
	for i := range stages {
		engine, err := m.Load(i)
		if err != nil {
			return nil, fmt.Errorf("load stage %d: %w", i, err)
		}
		if limited, ok := engine.(Limited); ok && limited.Limits().Positions > 0 {
			chunkLength = min(chunkLength, limited.Limits().Positions)
		}
		state := engine.NewState(sampling)
		defer state.Close()
		stages[i] = localStage{engine, new(Caller), spec.OutBytes(i), []Step{{State: state, PromptLength: len(prompt)}}}
	}

	history := slices.Clone(prompt)
	for position := 0; len(history) < len(prompt)+maxTokens; {
		chunk := history[position:min(position+chunkLength, len(history))]
		next, err := runStages(stages, chunk)
		if err != nil {
			return nil, err
		}
		if position += len(chunk); position < len(history) {
			continue
		}
		if slices.Contains(spec.EndOfText, next) {
			break
		}
		history = append(history, next)
	}
	return history[len(prompt):], nil
}

type localStage struct {
	engine   Engine
	caller   *Caller
	outBytes int
	batch    []Step // the generation's latest step
}

// runStages passes the next tokens through every stage, and returns the token that follows them.
func runStages(stages []localStage, tokens []Token) (Token, error) {
	data := make([]byte, 0, len(tokens)*TokenBytes)
	for _, token := range tokens {
		data = binary.LittleEndian.AppendUint32(data, token)
	}
	for i, stage := range stages {
		step, size := &stage.batch[0], len(tokens)*stage.outBytes
		step.Position, step.Count = step.Position+step.Count, len(tokens)
		step.In, step.Out, step.Notes = data, slices.Grow(step.Out[:0], size)[:size], nil
		if err := stage.caller.Run(stage.engine, stage.batch); err != nil {
			return 0, fmt.Errorf("stage %d: %w", i, err)
		}
		data = step.Out
	}
	return binary.LittleEndian.Uint32(data[len(data)-TokenBytes:]), nil
}
