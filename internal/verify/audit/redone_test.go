package audit

import (
	"testing"
	"time"
)

// redo has binding 3 take the place of binding 1, and run position 1.
func (s *scene) redo() {
	s.bind(0, 3, 1)
	s.step(Rebuilt, 0, 3, 0, 0)
	s.step(Stepped, 0, 3, 0, 1)
}

// resume ends the generation, and begins one that goes on from it, with its first stage in some process.
func (s *scene) resume(ending Ending, requeued, process int) {
	s.end(ending)
	s.generation++
	s.do(0, Event{Kind: Began, Count: 2, Value: 2, Source: s.generation - 1, From: requeued})
	s.bind(0, process, 0)
}

// secondBinding gives process 1 another binding of the first stage.
func (s *scene) secondBinding() {
	s.do(0, Event{Kind: Placed, Binding: 5, Name: nameOf(1), Epoch: first})
	s.do(1, Event{Kind: Bound, Binding: 5})
}

// adoptStandby resumes with a first stage that is lost at once. Binding 4 takes its place, with a copy of position 1.
func (s *scene) adoptStandby() {
	s.resume(HandedOff, 0, 1)
	s.lose(0, 1)
	s.bind(0, 4, 1)
	s.do(4, Event{Kind: Reused, Binding: 4, Count: 1, Value: 2})
	s.do(4, Event{Kind: Produced, Binding: 4, Count: 2})
}

func (s *scene) recompute(process int) {
	s.step(Stepped, 0, process, 0, 0)
	s.step(Stepped, 0, process, 0, 1)
}

func TestAStepIsRedoneOnlyForACause(t *testing.T) {
	free := func(s *scene) { s.do(1, Event{Kind: Freed, Binding: 1}) }
	tests := []struct {
		name   string
		play   func(s *scene) // once binding 1 has stepped position 1
		redone int
		broken bool
	}{
		{"its holder is gone", func(s *scene) { s.loseFor(Gone, 0, 1); s.redo() }, 1, false},
		{"its holder is cut off", func(s *scene) { s.loseFor(CutOff, 0, 1); s.redo() }, 1, false},
		{"its call fails", func(s *scene) { s.loseFor(CallFailed, 0, 1); s.redo() }, 1, false},
		{"its holder gives it up", func(s *scene) { s.loseFor(GivenUp, 0, 1); s.redo() }, 1, true},
		{"its log is gone, and nobody needs it", func(s *scene) { s.loseFor(LogGone, 0, 1); s.redo() }, 1, true},
		{"a later stage's heir needs its log", func(s *scene) {
			s.lose(1, 2)
			s.bind(1, 4, 1)
			s.loseFor(LogGone, 0, 1)
			s.redo()
		}, 1, true},
		{"its holder is gone only after it was replaced", func(s *scene) { s.redo(); s.loseFor(Gone, 0, 1) }, 1, true},
		{"its holder is gone only after it was replaced, in the same turn of the owner", func(s *scene) {
			s.bind(0, 3, 1)
			s.procs[0].Record(Event{Kind: Lost, At: s.now, Generation: s.generation, Binding: 1, Value: uint64(Gone)})
			s.step(Rebuilt, 0, 3, 0, 0)
			s.step(Stepped, 0, 3, 0, 1)
		}, 1, true},
		{"its holder gives it up, and then is gone", func(s *scene) { s.loseFor(GivenUp, 0, 1); s.loseFor(Gone, 0, 1); s.redo() }, 1, true},
		{"its holder gives it up, and the next one is gone", func(s *scene) {
			s.loseFor(GivenUp, 0, 1)
			s.bind(0, 4, 1)
			s.loseFor(Gone, 0, 4)
			s.redo()
		}, 1, true},
		{"a resume takes it over", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Reused, Binding: 1, Count: 1, Value: 2})
			s.do(1, Event{Kind: Produced, Binding: 1, Count: 2})
			s.accept(0, 1, 0, 1)
			s.step(Stepped, 0, 1, 0, 2)
		}, 0, false},
		{"an heir repeats what a resume took over", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Reused, Binding: 1, Count: 1, Value: 2})
			s.do(1, Event{Kind: Produced, Binding: 1, Count: 2})
			s.redo()
		}, 1, true},
		{"a resume's standby has no room for its copy of a lost step", func(s *scene) {
			s.adoptStandby()
			s.loseFor(GivenUp, 0, 4)
			s.redo()
		}, 1, false},
		{"a resume's standby keeps its copy of a lost step to itself", func(s *scene) { s.adoptStandby(); s.redo() }, 1, true},
		{"a resume repeats it beside its result", func(s *scene) { s.resume(HandedOff, 0, 1); s.recompute(1) }, 1, true},
		{"a resume comes too late", func(s *scene) { free(s); s.resume(HandedOff, 0, 1); s.recompute(1) }, 1, false},
		{"a resume comes too late, in the same turn of its holder", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.procs[1].Record(Event{Kind: Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 1})
			s.recompute(1)
		}, 1, false},
		{"its state goes just after a resume has passed it over", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.accept(0, 1, 0, 0)
			s.procs[1].Record(Event{Kind: Freed, At: s.now, Generation: s.generation - 1, Binding: 1})
			s.run(Stepped, 0, 1, 0)
			s.step(Stepped, 0, 1, 0, 1)
		}, 1, true},
		{"its state goes while a resume that passed it over waits for input", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Bound, Binding: 1})
			s.procs[1].Record(Event{Kind: Freed, At: s.now, Generation: s.generation - 1, Binding: 1})
			s.recompute(1)
		}, 1, true},
		{"a resume repeats it beside its result and a later spare", func(s *scene) {
			s.secondBinding()
			s.resume(HandedOff, 0, 1)
			s.recompute(1)
		}, 1, true},
		{"a resume repeats it where it was lost and bound again", func(s *scene) {
			s.lose(0, 1)
			s.secondBinding()
			s.resume(HandedOff, 0, 1)
			s.recompute(1)
		}, 1, true},
		{"a spare beside a resume goes on for the earlier generation", func(s *scene) {
			s.lose(0, 1)
			free(s)
			s.secondBinding()
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Bound, Binding: 1})
			s.generation--
			s.do(0, Event{Kind: Current, Binding: 5, From: 1})
			s.do(1, Event{Kind: Accepted, Binding: 5, Count: 2})
			s.do(1, Event{Kind: Rebuilt, Binding: 5, Count: 1})
			s.do(1, Event{Kind: Stepped, Binding: 5, From: 1, Count: 1})
			s.generation++
			s.recompute(1)
		}, 2, false},
		{"a resume passes over a binding that has yet to step, and both do", func(s *scene) {
			free(s)
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Bound, Binding: 1})
			s.resume(HandedOff, 0, 1)
			s.do(1, Event{Kind: Bound, Binding: 1})
			s.generation--
			s.recompute(1)
			s.generation++
			s.recompute(1)
		}, 3, true},
		{"a resume takes it over, and repeats it", func(s *scene) {
			s.resume(HandedOff, 0, 1)
			s.procs[1].Record(Event{Kind: Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 1, Value: 1, Source: 1})
			s.recompute(1)
		}, 1, true},
		{"a resume goes elsewhere, and loses its binding before a step", func(s *scene) {
			s.resume(HandedOff, 0, 3)
			s.lose(0, 3)
			s.bind(0, 4, 0)
			s.recompute(4)
		}, 1, false},
		{"a resume goes elsewhere", func(s *scene) { s.resume(HandedOff, 0, 3); s.recompute(3) }, 1, false},
		{"a client hangs up and asks again", func(s *scene) { s.resume(Cancelled, 0, 3); s.recompute(3) }, 1, false},
		{"a client resumes twice from one cursor", func(s *scene) {
			s.do(1, Event{Kind: Freed, Binding: 1, Value: 1})
			s.resume(HandedOff, 0, 1)
			s.recompute(1)
		}, 1, false},
		{"its turn in memory ends", func(s *scene) { free(s); s.resume(Cancelled, 1, 3); s.recompute(3) }, 1, true},
		{"its turn in memory ends once its holder is gone", func(s *scene) { s.lose(0, 1); s.resume(Cancelled, 1, 3); s.recompute(3) }, 1, false},
		{"its turn in memory ends once another stage is gone", func(s *scene) { s.lose(1, 2); s.resume(Cancelled, 1, 3); s.recompute(3) }, 1, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScene(Options{})
			s.token(1, 0)
			s.step(Stepped, 0, 1, 0, 1)
			test.play(s)
			s.end(Completed)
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
			s.step(Stepped, 0, 1, 0, position)
		}
		s.bind(0, 3, test.resume)
		for position := range test.rebuilt {
			s.step(Rebuilt, 0, 3, 0, position)
		}
		s.resume(HandedOff, 0, 3)
		s.procs[3].Record(Event{Kind: Freed, At: s.now + time.Millisecond, Generation: s.generation - 1, Binding: 3, Value: 1, Source: 3})
		s.recompute(3)
		s.end(Completed)
		if r := s.Finish(s.now); r.RedoneSteps != test.redone || r.OK() != (test.redone == 0) {
			t.Errorf("%+v: got\n%v", test, r)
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
		s.step(Stepped, 0, 1, 0, 1)
		s.end(Cancelled)
		s.do(1, Event{Kind: Dropped, Binding: 1})
		s.do(2, Event{Kind: Dropped, Stage: 1, Binding: 2})
		s.now += linger + 10*time.Millisecond
		s.sweep(s.now)
		if freed {
			s.do(1, Event{Kind: Freed, Binding: 1})
		}
		s.now += 2 * linger
		s.sweep(s.now)
		s.generation++
		s.do(0, Event{Kind: Began, Count: 2, Value: 2, Source: s.generation - 1})
		s.bind(0, 1, 0)
		s.recompute(1)
		s.end(Completed)
		if r := s.Finish(s.now); r.OK() != freed || r.RedoneSteps != 1 {
			t.Errorf("with the state freed: %v, got\n%v", freed, r)
		}
	}
}
