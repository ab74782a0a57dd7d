package audit

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestARedoneStepNeedsARealFault(t *testing.T) {
	const owner, holder, other = 0, 1, 2
	tests := []struct {
		name    string
		process int
		lasts   time.Duration
		cut     bool
		broken  bool
	}{
		{"its holder paused for a permit", holder, 120 * time.Millisecond, false, false},
		{"its holder paused for less", holder, 90 * time.Millisecond, false, true},
		{"its holder was cut off for a permit", holder, 120 * time.Millisecond, true, false},
		{"its holder was cut off for less", holder, 90 * time.Millisecond, true, true},
		{"its owner paused", owner, time.Second, false, true},
		{"its owner paused for long", owner, 9 * time.Second, false, true},
		{"its owner was cut off", owner, time.Second, true, true},
		{"another holder paused", other, time.Second, false, true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScene(Options{AllFaults: true, Permit: 120 * time.Millisecond})
			s.token(1, 0)
			s.step(record.Stepped, 0, 1, 0, 1)
			at := time.Unix(0, int64(s.now))
			s.AddFault(Fault{PID: s.procs[test.process].pid, At: at, Until: at.Add(test.lasts), Cut: test.cut})
			s.now += test.lasts
			s.loseFor(record.Gone, 0, 1)
			s.redo()
			s.end(record.Completed)
			if r := s.Finish(s.now); (r.Broken[StepOnce] > 0) != test.broken {
				t.Errorf("want broken to be %v; got\n%v", test.broken, r)
			}
		})
	}
}

func TestADeadLinkBetweenStagesExcusesNoRepeat(t *testing.T) {
	for cause, beside := range map[record.Cause]bool{record.Gone: true, record.CutOff: false} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.AddFault(Fault{PID: s.procs[1].pid, At: time.Unix(0, int64(s.now)), Cut: true, Beside: beside})
		s.loseFor(cause, 0, 1)
		s.redo()
		s.end(record.Completed)
		if r := s.Finish(s.now); r.Broken[StepOnce] == 0 {
			t.Errorf("cause %d: got\n%v", cause, r)
		}
	}
}

func TestAResumeMayNotPassOverAHealthyHolder(t *testing.T) {
	for _, freed := range []bool{false, true} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		if freed {
			s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		}
		s.resume(record.Cancelled, 0, 3)
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != freed || r.RedoneSteps != 1 {
			t.Errorf("with the state freed: %v, got\n%v", freed, r)
		}
	}
}

func TestAHolderMayNotFreeAResultWhileItsOwnerIsPaused(t *testing.T) {
	for _, holderPaused := range []bool{false, true} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		pause := Fault{PID: s.procs[0].pid, At: time.Unix(0, int64(s.now)), Until: time.Unix(7, int64(s.now))}
		s.AddFault(pause)
		if holderPaused {
			pause.PID = s.procs[1].pid
			s.AddFault(pause)
		}
		s.now += 7 * time.Second
		s.do(1, record.Event{Kind: record.Dropped, Binding: 1})
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.end(record.Cancelled)
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1, Stage: 1})
		s.bind(0, 1, 0)
		s.recompute(1)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != holderPaused {
			t.Errorf("with the holder paused too: %v, got\n%v", holderPaused, r)
		}
	}
}

// The owner paused before the old holder heard that it was replaced, and the heir has been freed, having run no step.
func TestAnOwnerNeedNotGoBackToAHolderThatHandedOver(t *testing.T) {
	s := newScene(Options{AllFaults: true})
	s.token(1, 0)
	s.step(record.Stepped, 0, 1, 0, 1)
	s.accept(1, 2, 1, 1)
	s.bind(0, 3, 2)
	s.end(record.Cancelled)
	s.generation++
	s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1, Stage: 1})
	s.bind(0, 3, 0)
	s.recompute(3)
	s.end(record.Completed)
	if r := s.Finish(s.now); !r.OK() {
		t.Error(r)
	}
}

func TestAResumesHeirMayNotPassOverAHealthyHolder(t *testing.T) {
	s := newScene(Options{AllFaults: true})
	s.token(1, 0)
	s.step(record.Stepped, 0, 1, 0, 1)
	s.resume(record.HandedOff, 0, 3)
	s.do(3, record.Event{Kind: record.Bound, Binding: 3})
	s.loseFor(record.GivenUp, 0, 3)
	s.bind(0, 4, 0)
	s.recompute(4)
	s.end(record.Completed)
	if r := s.Finish(s.now); r.Broken[StepOnce] == 0 || r.RedoneSteps != 1 {
		t.Errorf("got\n%v", r)
	}
}

// A drain that ran out of time, or an engine's failure, excuses a step. A drain that chose its time does not.
func TestADrainedHolderMayNotLeaveWithAResult(t *testing.T) {
	redo := map[string]func(*scene){
		"its owner is there": func(s *scene) {
			s.procs[1].End(s.now, true)
			s.loseFor(record.Gone, 0, 1)
			s.redo()
		},
		"its owner is paused": func(s *scene) {
			s.AddFault(Fault{PID: s.procs[0].pid, At: time.Unix(0, int64(s.now)), Until: time.Unix(12, int64(s.now))})
			s.now += 7 * time.Second
			s.do(1, record.Event{Kind: record.Dropped, Binding: 1})
			s.now += 5 * time.Second
			s.do(1, record.Event{Kind: record.Freed, Binding: 1})
			s.procs[1].End(s.now, true)
			s.end(record.Cancelled)
			s.generation++
			s.do(0, record.Event{Kind: record.Began, Count: 2, Stage: 1, Value: 2, Source: s.generation - 1})
			s.bind(0, 3, 0)
			s.recompute(3)
		},
	}
	for name, play := range redo {
		for _, drained := range []bool{false, true} {
			s := newScene(Options{AllFaults: true})
			s.token(1, 0)
			s.step(record.Stepped, 0, 1, 0, 1)
			s.procs[1].Drained = drained
			play(s)
			s.end(record.Completed)
			if r := s.Finish(s.now); r.OK() == drained || r.RedoneSteps != 1 || r.AbandonedSteps != 0 {
				t.Errorf("%s, drained: %v; got\n%v", name, drained, r)
			}
		}
	}
}

func TestARecordSaysWhetherItsProcessDrained(t *testing.T) {
	for broken, end := range []func(*File) error{(*File).Close, (*File).CloseDrained} {
		dir, now := t.TempDir(), clock.Now()
		step := func(binding uint64, at clock.Time) []record.Event {
			return []record.Event{
				{Kind: record.Accepted, At: at, Generation: 1, Binding: binding, Count: 1},
				{Kind: record.Stepped, At: at, Generation: 1, Binding: binding, Count: 1},
			}
		}
		left := end(write(t, dir, step(1, now)))
		later := clock.Now()
		owner := write(t, dir, []record.Event{
			{Kind: record.Began, At: now, Generation: 1, Count: 1, Value: 1},
			{Kind: record.Current, At: now, Generation: 1, Binding: 1},
			{Kind: record.Lost, At: later, Generation: 1, Binding: 1, Value: uint64(record.Gone)},
			{Kind: record.Current, At: later, Generation: 1, Binding: 2},
			{Kind: record.Ended, At: later, Generation: 1},
		})
		if err := errors.Join(left, owner.Close(), write(t, dir, step(2, later)).Close()); err != nil {
			t.Fatal(err)
		}
		if r, err := Check([]string{dir}, Options{AllFaults: true}); err != nil || r.Broken[StepOnce] != broken {
			t.Errorf("want %d violations; got %v, error %v", broken, r, err)
		}
	}
}

// A resume asks for the result after it has bound, and gets its first input once it has stopped waiting for the answer.
func TestAResumeMayPassOverAHolderThatWasCutOffAsItAsked(t *testing.T) {
	for _, asking := range []bool{true, false} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.resume(record.HandedOff, 0, 3)
		s.do(3, record.Event{Kind: record.Bound, Binding: 3})
		if !asking {
			s.accept(0, 3, 0, 0)
		}
		s.AddFault(Fault{PID: s.procs[1].pid, At: time.Unix(0, int64(s.now+time.Microsecond)), Cut: true})
		s.now += 300 * time.Millisecond
		if asking {
			s.accept(0, 3, 0, 0)
		}
		s.run(record.Stepped, 0, 3, 0)
		s.step(record.Stepped, 0, 3, 0, 1)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != asking || r.RedoneSteps != 1 {
			t.Errorf("with the cut as it asked: %v, got\n%v", asking, r)
		}
	}
}

// The second stage's first input comes when the first has computed it, which is after the search.
func TestACutAfterTheSearchExcusesNoLaterStage(t *testing.T) {
	for _, asking := range []bool{true, false} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.step(record.Stepped, 1, 2, 1, 1)
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.resume(record.HandedOff, 0, 3)
		s.bind(1, 4, 0)
		s.do(4, record.Event{Kind: record.Bound, Stage: 1, Binding: 4})
		if !asking {
			s.accept(0, 3, 0, 0)
		}
		s.AddFault(Fault{PID: s.procs[2].pid, At: time.Unix(0, int64(s.now+time.Microsecond)), Cut: true})
		s.now += 300 * time.Millisecond
		if asking {
			s.accept(0, 3, 0, 0)
		}
		s.run(record.Stepped, 0, 3, 0)
		s.step(record.Stepped, 0, 3, 0, 1)
		s.step(record.Stepped, 1, 4, 3, 0)
		s.step(record.Stepped, 1, 4, 3, 1)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != asking {
			t.Errorf("with the cut as it asked: %v, got\n%v", asking, r)
		}
	}
}

// The stage's holder is lost once its result has been read. A standby has that position too, and an empty heir must compute it anyway.
func TestAResumeRedoesAStepThatAnHeirHadACopyOf(t *testing.T) {
	for copied := range 2 {
		s := newScene(Options{})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.accept(1, 2, 1, 1)
		if copied > 0 {
			s.do(3, record.Event{Kind: record.Copied, Binding: 3, Source: 1, Count: 2, Value: 1, Name: nameOf(1), Epoch: first})
		}
		s.lose(0, 1)
		s.bind(0, 3, 2)
		s.resume(record.Cancelled, 0, 4)
		s.recompute(4)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.RedoneSteps != copied {
			t.Errorf("want %d redone; got\n%v", copied, r)
		}
	}
}

// The gateway hears of a hang-up in both cases, as a frozen one does when it wakes.
func TestAStepIsAbandonedOnlyIfItsHolderLetTheResultGo(t *testing.T) {
	for abandoned, fate := range []func(*scene){
		func(s *scene) { s.procs[1].End(s.now, false) },
		func(s *scene) { s.do(1, record.Event{Kind: record.Freed, Binding: 1}) },
	} {
		s := newScene(Options{})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		fate(s)
		s.resume(record.Cancelled, 0, 3)
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); !r.OK() || r.RedoneSteps != 1 || r.AbandonedSteps != abandoned {
			t.Errorf("want %d after a hang-up; got\n%v", abandoned, r)
		}
	}
}

func TestAGatewaysCutExcusesNothing(t *testing.T) {
	for _, healedFor := range []time.Duration{0, time.Second} {
		s := newScene(Options{AllFaults: true, Permit: 120 * time.Millisecond})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.AddFault(Fault{PID: s.procs[0].pid, At: time.Unix(0, int64(s.now)), Until: time.Unix(3, int64(s.now)), Cut: true})
		s.now += 3*time.Second + healedFor
		s.resume(record.Failed, 0, 3)
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.Broken[StepOnce] == 0 {
			t.Errorf("%v after the cut, got\n%v", healedFor, r)
		}
	}
}

func TestWithNoListOfFaultsAResumeNeedsItsGatewaysWord(t *testing.T) {
	for name, test := range map[string]struct {
		verdicts            []record.Kind
		older, idle, broken bool
	}{
		"it never gave the holder up":   {broken: true},
		"it had given the holder up":    {verdicts: []record.Kind{record.GaveUp}},
		"it had long heard it again":    {verdicts: []record.Kind{record.GaveUp, record.Regained}, broken: true},
		"the holder never worked again": {idle: true},
		"its record does not say":       {older: true},
	} {
		s := newScene(Options{})
		s.procs[0].Verdicts = !test.older
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		for _, kind := range test.verdicts {
			s.do(0, record.Event{Kind: kind, Value: 1})
		}
		s.now += 6 * time.Second
		s.resume(record.Cancelled, 0, 3)
		s.recompute(3)
		s.end(record.Completed)
		if s.generation++; !test.idle {
			s.step(record.Stepped, 0, 1, 0, 0)
		}
		if r := s.Finish(s.now); (r.Broken[StepOnce] > 0) != test.broken {
			t.Errorf("%s: want broken to be %v; got\n%v", name, test.broken, r)
		}
	}
}

func TestAHangUpExcusesOnlyAResumeThatComesLate(t *testing.T) {
	for delay, broken := range map[time.Duration]bool{4 * time.Second: true, 35 * time.Second: true, 38 * time.Second: false} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.do(0, record.Event{Kind: record.Ended, Value: uint64(record.Cancelled), Count: 1})
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.now += delay
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1})
		s.bind(0, 3, 0)
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); (r.Broken[StepOnce] > 0) != broken {
			t.Errorf("after %v, want broken to be %v; got\n%v", delay, broken, r)
		}
	}
}

// Its owner has ended the generation, and so records no loss.
func TestAHolderMayFreeAResultEarlyOnlyIfItWasSpoiled(t *testing.T) {
	for spoiled := range 2 {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.do(0, record.Event{Kind: record.Ended, Value: uint64(record.Cancelled), Count: 1})
		s.do(1, record.Event{Kind: record.Freed, Binding: 1, Count: spoiled})
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1})
		s.bind(0, 3, 0)
		s.recompute(3)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != (spoiled == 1) || r.RedoneSteps != 1 {
			t.Errorf("with a count of %d, got\n%v", spoiled, r)
		}
	}
}

// A holder drops a result, and its owner records the loss.
func TestALossNeedsACauseWhoeverRepeatsTheStep(t *testing.T) {
	resume := func(s *scene) { s.resume(record.HandedOff, 0, 3); s.recompute(3) }
	for name, repeat := range map[string]func(*scene){
		"an heir":                             (*scene).redo,
		"a resume":                            resume,
		"a resume, before the heir has begun": func(s *scene) { s.bind(0, 4, 1); resume(s) },
	} {
		for _, cut := range []bool{false, true} {
			s := newScene(Options{AllFaults: true})
			s.token(1, 0)
			s.step(record.Stepped, 0, 1, 0, 1)
			if cut {
				s.AddFault(Fault{PID: s.procs[1].pid, At: time.Unix(0, int64(s.now)), Cut: true})
			}
			s.do(1, record.Event{Kind: record.Freed, Binding: 1})
			s.loseFor(record.Gone, 0, 1)
			repeat(s)
			s.end(record.Completed)
			if r := s.Finish(s.now); (r.Broken[StepOnce] == 0) != cut || r.RedoneSteps != 1 {
				t.Errorf("%s, with a cut: %v; got\n%v", name, cut, r)
			}
		}
	}
}

// A stage whose drain has timed out says goodbye a moment before it exits. The client then resumes without the last token.
func TestALaterExitExcusesNoResultThatWasGivenUp(t *testing.T) {
	for name, test := range map[string]struct{ undelivered, exitsLater, drained bool }{
		"it delivered the result and exited": {},
		"it never delivered the result":      {undelivered: true},
		"it exits only after the resume":     {exitsLater: true},
		"it chose when to exit":              {drained: true},
	} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		if test.undelivered {
			s.step(record.Stepped, 0, 1, 0, 1)
		} else {
			s.token(1, 1)
		}
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.lose(0, 1)
		exit := s.now + time.Millisecond
		s.resume(record.HandedOff, 0, 3)
		s.recompute(3)
		if test.exitsLater {
			exit = s.now
		}
		s.procs[1].End(exit, true)
		s.procs[1].Drained = test.drained
		s.end(record.Completed)
		if r := s.Finish(s.now); r.Broken[StepOnce] == 0 || r.RedoneSteps != 1 {
			t.Errorf("%s: got\n%v", name, r)
		}
	}
}
