package main

import (
	"crypto/sha256"

	"fernhollow.example/baton/model"
)

// hashModel is the benchmark's work as a baton model.
type hashModel run

func (m hashModel) Spec() model.Spec {
	return model.Spec{
		Name: "hash", Stages: stages, ActivationBytes: m.Bytes, StateBytes: sha256.Size,
		MaxPositions: 1 + generationTokens, Vocabulary: vocabulary, StepDelay: m.Delay,
	}
}

func (m hashModel) Load(stage int) (model.Engine, error) {
	return &hashEngine{stage: stage, padding: padding(m.Bytes)}, nil
}

type hashEngine struct {
	stage   int
	padding []byte
	free    []*hashState
}

// hashState keeps the chain at every position, so that baton can copy it to a standby.
type hashState struct {
	engine  *hashEngine
	latest  chain
	history []byte
}

func (e *hashEngine) NewState(model.Sampling) model.State {
	if last := len(e.free) - 1; last >= 0 {
		s := e.free[last]
		e.free = e.free[:last]
		return s
	}
	return &hashState{engine: e, history: make([]byte, 0, generationTokens*sha256.Size)}
}

func (e *hashEngine) Run(batch []model.Step) error {
	for i := range batch {
		step := &batch[i]
		s, _ := step.State.(*hashState) // baton passes only what NewState made
		for p := range step.Count {
			in := step.Input(p)
			s.latest.advance(in)
			s.history = append(s.history, s.latest[:]...)
			switch e.stage {
			case stages - 1:
				step.SetToken(p, s.latest.token(in))
				continue
			case 0:
				in = e.padding
			}
			out := step.Output(p)
			copy(out[copy(out, s.latest[:]):], in[sha256.Size:])
		}
	}
	return nil
}

func (s *hashState) Export(dst []byte, from, _ int) { copy(dst, s.history[from*sha256.Size:]) }

func (s *hashState) Import(src []byte, count int) error {
	if count > 0 {
		s.history = append(s.history, src...)
		s.latest = chain(src[len(src)-sha256.Size:])
	}
	return nil
}

func (s *hashState) Close() {
	s.latest, s.history = chain{}, s.history[:0]
	s.engine.free = append(s.engine.free, s)
}
