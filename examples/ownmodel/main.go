// Ownmodel serves its own model as 2 replicas of 2 stages, and crashes a stage mid-generation.
package main

import (
	"context"
	"fmt"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/model"
)

type adder struct{}              // each stage puts out the sum of its inputs so far, modulo 256
type state struct{ sums []byte } // 0, then one sum for each position

func (adder) Spec() model.Spec { // activations have a token's size, so all stages are alike
	return model.Spec{Name: "adder", Stages: 2, ActivationBytes: 4, StateBytes: 1, MaxPositions: 99, Vocabulary: 256, StepDelay: time.Second / 20}
}
func (a adder) Load(int) (model.Engine, error)    { return a, nil }
func (adder) NewState(model.Sampling) model.State { return &state{[]byte{0}} }
func (s *state) Export(dst []byte, from, _ int)   { copy(dst, s.sums[1+from:]) }
func (s *state) Import(src []byte, _ int) error   { s.sums = append(s.sums, src...); return nil }
func (s *state) Close()                           {}

func (adder) Run(batch []model.Step) error {
	for _, step := range batch {
		s := step.State.(*state)
		for i := range step.Count {
			s.sums = append(s.sums, s.sums[step.Position+i]+byte(step.Token(i)))
			step.SetToken(i, model.Token(s.sums[len(s.sums)-1]))
		}
	}
	return nil
}

func main() {
	ctx, node, stages := context.Background(), baton.Node{Directory: memory.New(0)}, map[string]*baton.Stage{}
	for i := range 4 {
		stage := must(baton.StartStage(ctx, baton.StageConfig{Node: node, Model: adder{}, Replica: i / 2, Stage: i % 2}))
		stages[stage.Name()] = stage
	}
	gateway := must(baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: adder{}}))
	stream := must(gateway.Generate(ctx, baton.Request{Prompt: []baton.Token{1, 2}, MaxTokens: 10}))
	seen := 0
	for token, err := range stream.Tokens() {
		fmt.Println(must(token, err), "through", stream.Route())
		if seen++; seen == 3 {
			stages[stream.Route()[1]].Close() // like a crash
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
