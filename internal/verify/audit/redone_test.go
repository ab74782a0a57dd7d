package audit

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// redo has binding 3 take the place of binding 1, and run position 1.
func (s *scene) redo() {
	s.bind(0, 3, 1)
	s.step(record.Rebuilt, 0, 3, 0, 0)
	s.step(record.Stepped, 0, 3, 0, 1)
}

// resume ends the generation, and begins one that goes on from it, with its first stage in some process.
func (s *scene) resume(ending record.Ending, requeued, process int) {
	s.end(ending)
	s.generation++
	s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1, From: requeued})
	s.bind(0, process, 0)
}

// secondBinding gives process 1 another binding of the first stage.
func (s *scene) secondBinding() {
	s.do(0, record.Event{Kind: record.Placed, Binding: 5, Name: nameOf(1), Epoch: first})
	s.do(1, record.Event{Kind: record.Bound, Binding: 5})
}

// adoptStandby resumes with a first stage that is lost at once. Binding 4 takes its place, with a copy of position 1.
func (s *scene) adoptStandby() {
	s.resume(record.HandedOff, 0, 1)
	s.lose(0, 1)
	s.bind(0, 4, 1)
	s.do(4, record.Event{Kind: record.Reused, Binding: 4, Count: 1, Value: 2})
	s.do(4, record.Event{Kind: record.Produced, Binding: 4, Count: 2})
}

func (s *scene) recompute(process int) {
	s.step(record.Stepped, 0, process, 0, 0)
	s.step(record.Stepped, 0, process, 0, 1)
}

func TestAStepIsRedoneOnlyForACause(t *testing.T) {
	free := func(s *scene) { s.do(1, record.Event{Kind: record.Freed, Binding: 1}) }
	tests := []struct {
		name   string
		play   func(s *scene) // once binding 1 has stepped position 1
		redone int
		broken bool
	}{
		{"its holder is gone", func(s *scene) { s.loseFor(record.Gone, 0, 1); s.redo() }, 1, false},
		{"its holder reaches no neighbour", func(s *scene) { s.loseFor(record.CutOff, 0, 1); s.redo() }, 1, true},
		{"its call fails", func(s *scene) { s.loseFor(record.CallFailed, 0, 1); s.redo() }, 1, false},
		{"its holder gives it up", func(s *scene) { s.loseFor(record.GivenUp, 0, 1); s.redo() }, 1, true},
		{"its log is gone, and nobody needs it", func(s *scene) { s.loseFor(record.LogGone, 0, 1); s.redo() }, 1, true},
		{"a later stage's heir needs its log", func(s *scene) {
			s.lose(1, 2)
			s.bind(1, 4, 1)
			s.loseFor(record.LogGone, 0, 1)
			s.redo()
		}, 1, true},
		{"its holder is gone only after it was replaced", func(s *scene) { s.redo(); s.loseFor(record.Gone, 0, 1) }, 1, true},
		{"its holder is gone only after it was replaced, in the same turn of the owner", func(s *scene) {
			s.bind(0, 3, 1)
			s.procs[0].Record(record.Event{Kind: record.Lost, At: s.now, Generation: s.generation, Binding: 1, Value: uint64(record.Gone)})
			s.step(record.Rebuilt, 0, 3, 0, 0)
			s.step(record.Stepped, 0, 3, 0, 1)
		}, 1, true},
		{"its holder gives it up, and then is gone", func(s *scene) { s.loseFor(record.GivenUp, 0, 1); s.loseFor(record.Gone, 0, 1); s.redo() }, 1, true},
		{"its holder gives it up, and the next one is gone", func(s *scene) {
			s.loseFor(record.GivenUp, 0, 1)
			s.bind(0, 4, 1)
			s.loseFor(record.Gone, 0, 4)
			s.redo()
		}, 1, true},
		{"a resume takes it over", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Reused, Binding: 1, Count: 1, Value: 2})
			s.do(1, record.Event{Kind: record.Produced, Binding: 1, Count: 2})
			s.accept(0, 1, 0, 1)
			s.step(record.Stepped, 0, 1, 0, 2)
		}, 0, false},
		{"an heir repeats what a resume took over", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Reused, Binding: 1, Count: 1, Value: 2})
			s.do(1, record.Event{Kind: record.Produced, Binding: 1, Count: 2})
			s.redo()
		}, 1, true},
		{"a resume's standby has no room for its copy of a lost step", func(s *scene) {
			s.adoptStandby()
			s.loseFor(record.GivenUp, 0, 4)
			s.redo()
		}, 1, false},
		{"a resume's standby keeps its copy of a lost step to itself", func(s *scene) { s.adoptStandby(); s.redo() }, 1, true},
		{"a resume repeats it beside its result", func(s *scene) { s.resume(record.HandedOff, 0, 1); s.recompute(1) }, 1, true},
		{"a resume comes too late", func(s *scene) { free(s); s.resume(record.HandedOff, 0, 1); s.recompute(1) }, 1, false},
		{"a resume comes too late, in the same turn of its holder", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.procs[1].Record(record.Event{Kind: record.Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 1})
			s.recompute(1)
		}, 1, false},
		{"its state goes just after a resume has passed it over", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.accept(0, 1, 0, 0)
			s.procs[1].Record(record.Event{Kind: record.Freed, At: s.now, Generation: s.generation - 1, Binding: 1})
			s.run(record.Stepped, 0, 1, 0)
			s.step(record.Stepped, 0, 1, 0, 1)
		}, 1, true},
		{"its state goes while a resume that passed it over waits for input", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Bound, Binding: 1})
			s.procs[1].Record(record.Event{Kind: record.Freed, At: s.now, Generation: s.generation - 1, Binding: 1})
			s.recompute(1)
		}, 1, true},
		{"a resume repeats it beside its result and a later spare", func(s *scene) {
			s.secondBinding()
			s.resume(record.HandedOff, 0, 1)
			s.recompute(1)
		}, 1, true},
		{"a resume repeats it where it was lost and bound again", func(s *scene) {
			s.lose(0, 1)
			s.secondBinding()
			s.resume(record.HandedOff, 0, 1)
			s.recompute(1)
		}, 1, true},
		{"a spare beside a resume goes on for the earlier generation", func(s *scene) {
			s.lose(0, 1)
			free(s)
			s.secondBinding()
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Bound, Binding: 1})
			s.generation--
			s.do(0, record.Event{Kind: record.Current, Binding: 5, From: 1})
			s.do(1, record.Event{Kind: record.Accepted, Binding: 5, Count: 2})
			s.do(1, record.Event{Kind: record.Rebuilt, Binding: 5, Count: 1})
			s.do(1, record.Event{Kind: record.Stepped, Binding: 5, From: 1, Count: 1})
			s.generation++
			s.recompute(1)
		}, 2, false},
		{"a resume passes over a binding that has yet to step, and both do", func(s *scene) {
			free(s)
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Bound, Binding: 1})
			s.resume(record.HandedOff, 0, 1)
			s.do(1, record.Event{Kind: record.Bound, Binding: 1})
			s.generation--
			s.recompute(1)
			s.generation++
			s.recompute(1)
		}, 3, true},
		{"a resume takes it over, and repeats it", func(s *scene) {
			s.resume(record.HandedOff, 0, 1)
			s.procs[1].Record(record.Event{Kind: record.Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 1, Value: 1, Source: 1})
			s.recompute(1)
		}, 1, true},
		{"a resume goes elsewhere, and loses its binding before a step", func(s *scene) {
			s.resume(record.HandedOff, 0, 3)
			s.lose(0, 3)
			s.bind(0, 4, 0)
			s.recompute(4)
		}, 1, false},
		{"a resume goes elsewhere", func(s *scene) { s.resume(record.HandedOff, 0, 3); s.recompute(3) }, 1, false},
		{"a client hangs up and asks again", func(s *scene) { s.resume(record.Cancelled, 0, 3); s.recompute(3) }, 1, false},
		{"a client resumes twice from one cursor", func(s *scene) {
			s.do(1, record.Event{Kind: record.Freed, Binding: 1, Value: 1})
			s.resume(record.HandedOff, 0, 1)
			s.recompute(1)
		}, 1, false},
		{"it is preempted", func(s *scene) { free(s); s.resume(record.Cancelled, 1, 3); s.recompute(3) }, 1, true},
		{"it is preempted once its holder is gone", func(s *scene) { s.lose(0, 1); s.resume(record.Cancelled, 1, 3); s.recompute(3) }, 1, false},
		{"it is preempted once another stage is gone", func(s *scene) { s.lose(1, 2); s.resume(record.Cancelled, 1, 3); s.recompute(3) }, 1, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScene(Options{})
			s.token(1, 0)
			s.step(record.Stepped, 0, 1, 0, 1)
			test.play(s)
			s.end(record.Completed)
			r := s.Finish(s.now)
			if r.RedoneSteps != test.redone || (r.Broken[StepOnce] > 0) != test.broken || r.OK() == test.broken {
				t.Errorf("want %d redone, and broken to be %v; got\n%v", test.redone, test.broken, r)
			}
		})
	}
}

// Binding 1 hands over to binding 3, which rebuilds some positions. A resume takes that over, and steps position 1.
func TestAResumeIsExcusedOnlyWhatAnHeirHadYetToRebuild(t *testing.T) {
	for _, test := range []struct{ resume, rebuilt, redone int }{{2, 0, 0}, {2, 1, 0}, {2, 2, 1}, {3, 2, 1}} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		for position := 1; position < test.resume; position++ {
			s.step(record.Stepped, 0, 1, 0, position)
		}
		s.bind(0, 3, test.resume)
		for position := range test.rebuilt {
			s.step(record.Rebuilt, 0, 3, 0, position)
		}
		s.resume(record.HandedOff, 0, 3)
		s.procs[3].Record(record.Event{Kind: record.Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 3, Value: 1, Source: 3})
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.RedoneSteps != test.redone || r.OK() != (test.redone == 0) {
			t.Errorf("%+v: got\n%v", test, r)
		}
	}
}

// The first generation has had the results of two positions, and has stepped a third. Its resume begins with no token.
func TestATranscriptExcusesOnlyThePositionsBeforeATokenThatWasMade(t *testing.T) {
	for name, test := range map[string]struct {
		followed, stepped, emitted int
		broken                     Promise
	}{
		"it rebuilds what is before the last token":    {followed: 3, stepped: 2, emitted: 2},
		"it has no transcript":                         {stepped: 2, broken: StepOnce},
		"it runs the step that was in flight":          {followed: 3, stepped: 3, broken: StepOnce},
		"it does so, and claims to know its token":     {followed: 4, stepped: 3, broken: StepOnce},
		"it emits a token that no generation had made": {followed: 4, emitted: 3, broken: SameTokens},
	} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.token(1, 1)
		s.step(record.Stepped, 0, 1, 0, 2)
		s.end(record.HandedOff)
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Source: s.generation - 1})
		s.bind(0, 3, 0)
		s.do(0, record.Event{Kind: record.Followed, Count: test.followed})
		for place := range test.emitted {
			s.do(0, record.Event{Kind: record.Emitted, From: 1 + place})
		}
		for position := range test.stepped {
			s.step(record.Stepped, 0, 3, 0, position)
		}
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != (test.broken == "") || !r.OK() && r.Broken[test.broken] == 0 {
			t.Errorf("if %s, want %q broken; got\n%v", name, test.broken, r)
		}
	}
}

func TestAStreamIsAtRestOnlyIfNoOutputIsBetweenStages(t *testing.T) {
	for _, inStep := range []bool{false, true} {
		s := newScene(Options{})
		s.token(1, 0)
		if inStep {
			s.step(record.Stepped, 0, 1, 0, 1)
		}
		s.do(0, record.Event{Kind: record.Ended, Value: uint64(record.Cancelled), Count: 1, From: 1, Stage: 2})
		if r := s.Finish(s.now); r.OK() == inStep {
			t.Errorf("in a step: %v; got\n%v", inStep, r)
		}
	}
}

// The record was written before losses had causes. It has one failover, which redoes a step.
func TestARecordWithoutCausesStillOpens(t *testing.T) {
	r, err := Check([]string{"testdata/no-causes"}, Options{})
	if err != nil || !r.OK() || r.Completed != 1 || r.RedoneSteps != 1 {
		t.Errorf("got %v\n%v", err, r)
	}
}

// A holder frees a result a little over 5 s after it has dropped the binding, when the generation may have been judged.
func TestAResumeIsJudgedByAStateThatWentLate(t *testing.T) {
	for _, freed := range []bool{true, false} {
		s := newScene(Options{})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.end(record.Cancelled)
		s.do(1, record.Event{Kind: record.Dropped, Binding: 1})
		s.do(2, record.Event{Kind: record.Dropped, Stage: 1, Binding: 2})
		s.now += linger + 10*time.Millisecond
		s.sweep(s.now)
		if freed {
			s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		}
		s.now += 2 * linger
		s.sweep(s.now)
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1})
		s.bind(0, 1, 0)
		s.recompute(1)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != freed || r.RedoneSteps != 1 {
			t.Errorf("with the state freed: %v, got\n%v", freed, r)
		}
	}
}
