package audit

import (
	"testing"

	"fernhollow.example/baton/internal/record"
)

func TestAnAcceptedDraftIsAStep(t *testing.T) {
	// pass takes position 1 round the ring, with a draft of position 2 at some stages.
	pass := func(s *scene, stages int, accepted bool) {
		s.token(1, 1)
		for stage := range stages {
			s.do(stage+1, record.Event{Kind: record.Drafted, Stage: stage, Binding: uint64(stage + 1), From: 2, Count: 1})
		}
		if accepted {
			s.do(0, record.Event{Kind: record.Foreseen, Stage: 2, Source: 2, From: 2, Count: 1, Name: nameOf(2), Epoch: first})
			s.do(0, record.Event{Kind: record.Emitted, From: 3})
		}
	}
	heir := func(s *scene, resume int, kind record.Kind) {
		s.lose(0, 1)
		s.bind(0, 3, resume)
		s.step(record.Rebuilt, 0, 3, 0, 0)
		s.step(record.Rebuilt, 0, 3, 0, 1)
		s.step(kind, 0, 3, 0, 2)
	}
	for name, test := range map[string]struct {
		play func(s *scene)
		want Promise
	}{
		"it is kept":               {func(s *scene) { pass(s, 2, true); s.step(record.Kept, 0, 1, 0, 2) }, ""},
		"it is stepped":            {func(s *scene) { pass(s, 2, true); s.step(record.Stepped, 0, 1, 0, 2) }, StepOnce},
		"a wrong one is stepped":   {func(s *scene) { pass(s, 2, false); s.token(1, 2) }, ""},
		"an heir rebuilds it":      {func(s *scene) { pass(s, 2, true); heir(s, 3, record.Rebuilt) }, ""},
		"an heir steps it":         {func(s *scene) { pass(s, 2, true); heir(s, 2, record.Stepped) }, StepOnce},
		"it is kept with no input": {func(s *scene) { pass(s, 2, true); s.run(record.Kept, 0, 1, 2) }, SameTokens},
		"a stage has not run it":   {func(s *scene) { pass(s, 1, true) }, SameTokens},
	} {
		s := newScene(Options{})
		s.token(1, 0)
		test.play(s)
		s.end(record.Completed)
		if r := s.Finish(s.now); test.want == "" && !r.OK() || test.want != "" && (len(r.Violations) != 1 || r.Violations[0].Promise != test.want) {
			t.Errorf("when %s, want only %q broken, got:\n%v", name, test.want, r)
		}
	}
}
