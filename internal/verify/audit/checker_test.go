package audit

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// scene writes the record of one generation through two stages, with a prompt of one token.
// Binding n lives in process n, under the name "n". The owner is process 0, with pid 100.
type scene struct {
	*Checker
	now        clock.Time
	generation uint64
	procs      []*Process
}

var first = directory.Epoch{Incarnation: 7, Number: 1}

func newScene(options Options) *scene {
	s := &scene{Checker: NewChecker(options), now: time.Hour, generation: 0xabc}
	for i := range 5 {
		s.procs = append(s.procs, s.Process(nameOf(i), 100+i))
		s.do(i, record.Event{Kind: record.Claimed, Until: s.now, Name: nameOf(i), Epoch: first, Value: uint64(i)})
	}
	s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2})
	s.bind(0, 1, 0)
	s.bind(1, 2, 0)
	return s
}

func nameOf(process int) string { return string(rune('0' + process)) }

func (s *scene) do(process int, e record.Event) {
	s.now += time.Millisecond
	e.At, e.Generation = s.now, s.generation
	s.procs[process].Record(e)
}

// claimAfterWipe gives the name "1" to a process, whose number is its instance.
func (s *scene) claimAfterWipe(process int, number uint64) {
	epoch := directory.Epoch{Incarnation: 3, Number: number}
	s.do(process, record.Event{Kind: record.Claimed, Until: s.now, Name: "1", Epoch: epoch, Value: uint64(process)})
}

func (s *scene) bind(stage, binding, resume int) {
	s.do(0, record.Event{Kind: record.Placed, Stage: stage, Binding: uint64(binding), Name: nameOf(binding), Epoch: first, Value: uint64(binding)})
	s.do(0, record.Event{Kind: record.Current, Stage: stage, Binding: uint64(binding), From: resume})
}

func (s *scene) lose(stage, binding int) { s.loseFor(record.Gone, stage, binding) }

func (s *scene) loseFor(cause record.Cause, stage, binding int) {
	s.do(0, record.Event{Kind: record.Lost, Stage: stage, Binding: uint64(binding), Value: uint64(cause)})
}

func (s *scene) accept(stage, binding, source, position int) {
	s.do(binding, record.Event{
		Kind: record.Accepted, Stage: stage, Binding: uint64(binding), Source: uint64(source),
		From: position, Count: 1, Value: uint64(position), Name: nameOf(source), Epoch: first,
	})
}

func (s *scene) run(kind record.Kind, stage, binding, position int) {
	s.do(binding, record.Event{Kind: kind, Stage: stage, Binding: uint64(binding), From: position, Count: 1})
	s.do(binding, record.Event{Kind: record.Produced, Stage: stage, Binding: uint64(binding), From: position, Count: 1, Value: uint64(position)})
}

// step is what a binding does for one position: accept its input, and run it.
func (s *scene) step(kind record.Kind, stage, binding, source, position int) {
	s.accept(stage, binding, source, position)
	s.run(kind, stage, binding, position)
}

// token takes a position around the ring, through binding a and binding 2.
func (s *scene) token(a, position int) {
	s.step(record.Stepped, 0, a, 0, position)
	s.step(record.Stepped, 1, 2, a, position)
	s.accept(2, 0, 2, position)
	s.do(0, record.Event{Kind: record.Emitted, From: position + 1})
}

func (s *scene) end(ending record.Ending) {
	s.do(0, record.Event{Kind: record.Ended, Value: uint64(ending)})
}

// kill tells of the death of binding 1's holder.
func (s *scene) kill(covered bool) {
	s.AddFault(Fault{Name: "1", At: time.Unix(0, int64(s.now)), Covered: covered})
}

// failOver replaces binding 1 with binding 3, after one token.
func (s *scene) failOver() {
	s.lose(0, 1)
	s.bind(0, 3, 1)
	s.step(record.Rebuilt, 0, 3, 0, 0)
}

func TestVerdicts(t *testing.T) {
	tests := []struct {
		name string
		play func(s *scene) // after the first token
		want Promise
	}{
		{"a clean run", func(s *scene) { s.token(1, 1) }, ""},
		{"a lost step is redone", func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.failOver()
			s.token(3, 1)
		}, ""},
		{"a delivered step is redone", func(s *scene) {
			s.lose(0, 1)
			s.bind(0, 3, 0)
			s.step(record.Stepped, 0, 3, 0, 0)
		}, StepOnce},
		{"a drain redoes a step", func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.bind(0, 3, 1)
			s.step(record.Rebuilt, 0, 3, 0, 0)
			s.token(3, 1)
		}, StepOnce},
		{"one binding runs a step twice", func(s *scene) { s.run(record.Stepped, 0, 1, 0) }, StepOnce},
		{"a zombie steps", func(s *scene) { s.failOver(); s.step(record.Stepped, 0, 1, 0, 1) }, StepOnce},
		{"a spare steps", func(s *scene) { s.step(record.Stepped, 0, 3, 0, 0) }, StepOnce},
		{"a step is called a rebuild", func(s *scene) { s.failOver(); s.step(record.Rebuilt, 0, 3, 0, 1) }, StepOnce},
		{"a replaced binding's frame is accepted", func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.failOver()
			s.accept(1, 2, 1, 1)
		}, NoOldEpoch},
		{"a lost reader is no consumer", func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.lose(1, 2)
			s.failOver()
			s.accept(1, 2, 1, 1)
		}, ""},
		{"an old epoch's frame is accepted", func(s *scene) {
			s.do(4, record.Event{Kind: record.Claimed, Until: s.now, Name: "1", Epoch: directory.Epoch{Incarnation: 7, Number: 2}})
			s.token(1, 1)
		}, NoOldEpoch},
		{"a wiped directory's frame is accepted", func(s *scene) {
			s.do(4, record.Event{Kind: record.Claimed, Until: s.now, Name: "1", Epoch: directory.Epoch{Incarnation: 3, Number: 1}})
			s.token(1, 1)
		}, NoOldEpoch},
		{"its holder has claimed the name again", func(s *scene) { s.claimAfterWipe(1, 1); s.token(1, 1) }, ""},
		{"and another has then claimed it", func(s *scene) { s.claimAfterWipe(1, 1); s.claimAfterWipe(4, 2); s.token(1, 1) }, NoOldEpoch},
		{"a binding reaches the wrong process", func(s *scene) {
			s.bind(0, 3, 1)
			s.do(4, record.Event{Kind: record.Dropped, Binding: 3})
		}, NoOldEpoch},
		{"a position is accepted twice", func(s *scene) { s.accept(1, 2, 1, 0) }, SameTokens},
		{"a position is skipped", func(s *scene) { s.accept(1, 2, 1, 2) }, SameTokens},
		{"a divergent log is spliced on", func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.do(2, record.Event{Kind: record.Accepted, Stage: 1, Binding: 2, Source: 1, From: 1, Count: 1, Value: 99, Name: "1", Epoch: first})
			s.run(record.Stepped, 1, 2, 1)
		}, SameTokens},
		{"a token is emitted again", func(s *scene) { s.do(0, record.Event{Kind: record.Emitted, From: 1}) }, TokensStay},
		{"it ends twice", func(s *scene) { s.end(record.Failed) }, NothingHangs},
		{"it stalls for 29 s", func(s *scene) { s.now += 29 * time.Second }, ""},
		{"it stalls for 31 s", func(s *scene) { s.now += 31 * time.Second }, NothingHangs},
		{"its owner is frozen for 31 s", func(s *scene) {
			s.AddFault(Fault{PID: 100, At: time.Unix(0, int64(s.now)), Until: time.Unix(31, int64(s.now))})
			s.now += 31 * time.Second
		}, ""},
		{"a failover takes 4 s", func(s *scene) { s.kill(true); s.now += 4 * time.Second; s.failOver(); s.token(3, 1) }, ""},
		{"a failover takes 6 s", func(s *scene) { s.kill(true); s.now += 6 * time.Second; s.failOver(); s.token(3, 1) }, NextToken},
		{"a failover takes 6 s with no peer", func(s *scene) { s.kill(false); s.now += 6 * time.Second; s.failOver() }, ""},
		{"it fails though a peer is left", func(s *scene) { s.kill(true); s.end(record.Failed) }, NextToken},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newScene(Options{})
			s.token(1, 0)
			test.play(s)
			if test.want != NextToken || s.generations[0xabc].endings == 0 {
				s.end(record.Completed)
			}
			r := s.Finish(s.now)
			if test.want == "" && !r.OK() || test.want != "" && (len(r.Violations) != 1 || r.Violations[0].Promise != test.want) {
				t.Errorf("want only %q broken, got:\n%v", test.want, r)
			}
		})
	}
}

func TestReusedStateExcusesOnlyWhatItSupplied(t *testing.T) {
	for _, fromReuse := range []bool{true, false} {
		s := newScene(Options{})
		s.do(2, record.Event{Kind: record.Reused, Stage: 1, Binding: 2, Count: 1})
		s.step(record.Stepped, 0, 1, 0, 0)
		last := 2
		if !fromReuse { // the reused state is lost unread, and its heir works from stage 0's step
			last = 4
			s.lose(1, 2)
			s.bind(1, last, 0)
			s.step(record.Stepped, 1, last, 1, 0)
		}
		s.accept(2, 0, last, 0)
		s.lose(1, last)
		s.lose(0, 1)
		s.bind(0, 3, 0)
		s.step(record.Stepped, 0, 3, 0, 0)
		s.end(record.Cancelled)
		if r := s.Finish(s.now); r.OK() != fromReuse || !fromReuse && r.Broken[StepOnce] != 1 {
			t.Errorf("from reused state = %v:\n%v", fromReuse, r)
		}
	}
}

func TestToleranceExcusesOnlyThatMuch(t *testing.T) {
	for late, ok := range map[time.Duration]bool{40 * time.Millisecond: true, 60 * time.Millisecond: false} {
		s := newScene(Options{Tolerance: 50 * time.Millisecond})
		s.token(1, 0)
		s.failOver()
		s.now += late
		s.step(record.Stepped, 0, 1, 0, 1)
		if r := s.Finish(s.now); r.OK() != ok {
			t.Errorf("a step %v late:\n%v", late, r)
		}
	}
}

func TestOwnersLostTailBlamesNobody(t *testing.T) {
	for _, whole := range []bool{false, true} {
		s := newScene(Options{})
		s.token(1, 0)
		s.procs[0].End(s.now, whole)
		s.step(record.Stepped, 0, 3, 0, 0) // a binding that the owner's record knows nothing of
		if r := s.Finish(s.now + time.Minute); r.OK() == whole || r.Unfinished != 1 {
			t.Errorf("whole record = %v:\n%v", whole, r)
		}
	}
}

func TestPromptLosesAtMostFiveSeconds(t *testing.T) {
	for frozen, ok := range map[time.Duration]bool{4 * time.Second: true, 6 * time.Second: false} {
		s := newScene(Options{})
		s.AddFault(Fault{Name: "1", At: time.Unix(0, int64(s.now)), Until: time.Unix(0, int64(s.now+frozen)), Covered: true})
		s.now += 10 * time.Second // a long prompt may well take that long
		s.token(1, 0)
		if r := s.Finish(s.now); r.OK() != ok {
			t.Errorf("a stage that was frozen for %v and never replaced:\n%v", frozen, r)
		}
	}
}

func TestTokensCountThoughTheirBindingIsLostMuchLater(t *testing.T) {
	for gap, ok := range map[time.Duration]bool{time.Second: true, 6 * time.Second: false} {
		s := newScene(Options{})
		s.AddFault(Fault{Name: "1", At: time.Unix(0, int64(s.now)), Until: time.Unix(0, int64(s.now+time.Second)), Covered: true})
		for position := range 8 {
			s.token(1, position)
			s.now += gap
		}
		s.lose(0, 1)
		s.end(record.Cancelled)
		if r := s.Finish(s.now); r.OK() != ok {
			t.Errorf("with %v between tokens:\n%v", gap, r)
		}
	}
}

func TestFigures(t *testing.T) {
	for _, killed := range []bool{true, false} {
		s := newScene(Options{})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		want := Figures{
			Generations: 1, Completed: 1, Tokens: 2, Steps: 5, RedoneSteps: 1, LostPositions: 2,
			RebuiltPositions: 1, FencedFrames: 1, FencedHops: 1, MostWastedHops: 1, Failovers: 1, HealthyFailovers: 1,
		}
		if killed {
			s.kill(false)
			want.HealthyFailovers = 0
		}
		s.failOver()
		s.do(2, record.Event{Kind: record.Fenced, Stage: 1, Binding: 2, Source: 1, From: 1, Count: 1})
		s.token(3, 1)
		s.end(record.Completed)
		got := s.Finish(s.now).Figures
		if got.Records, got.Events = 0, 0; got != want {
			t.Errorf("got  %+v\nwant %+v", got, want)
		}
	}
}

func TestStoryTellsTheZombie(t *testing.T) {
	s := newScene(Options{})
	s.token(1, 0)
	s.token(1, 1)
	s.lose(0, 1)
	s.bind(0, 3, 2)
	s.step(record.Stepped, 0, 1, 0, 2)
	text := s.Finish(s.now).String()
	for _, want := range []string{"generation abc: s0#1 stepped position 2, 2ms after s0#3 took its place",
		"s1#2 accepted positions 0-1 from s0#1", "s0#1 was given up as lost", "promises BROKEN"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestEndedGenerationsAreForgotten(t *testing.T) {
	s := newScene(Options{})
	s.token(1, 0)
	s.end(record.Completed)
	s.do(1, record.Event{Kind: record.Dropped, Stage: 0, Binding: 1})
	if s.sweep(s.now + time.Minute); len(s.generations) != 1 {
		t.Fatal("forgot a generation that a holder might still step")
	}
	s.do(2, record.Event{Kind: record.Dropped, Stage: 1, Binding: 2})
	if s.sweep(s.now + time.Minute); len(s.generations) != 0 {
		t.Fatal("kept a generation that is over")
	}
}

func TestAnInexactModelExcusesOnlyTheLastStagesHeir(t *testing.T) {
	for name, play := range map[string]func(*scene){
		"the first binding of the last stage": func(s *scene) {
			s.step(record.Stepped, 0, 1, 0, 1)
			s.step(record.Stepped, 1, 2, 1, 1)
			s.do(0, record.Event{Kind: record.Accepted, Stage: 2, Source: 2, From: 1, Count: 1, Value: 99, Name: nameOf(2), Epoch: first})
		},
		"the heir of an earlier stage": func(s *scene) {
			s.failOver()
			s.step(record.Stepped, 0, 3, 0, 1)
			s.do(2, record.Event{Kind: record.Accepted, Stage: 1, Binding: 2, Source: 3, From: 1, Count: 1, Value: 99, Name: nameOf(3), Epoch: first})
			s.run(record.Stepped, 1, 2, 1)
		},
	} {
		s := newScene(Options{})
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Name: record.Inexact})
		s.bind(0, 1, 0)
		s.bind(1, 2, 0)
		s.token(1, 0)
		play(s)
		s.end(record.Completed)
		if r := s.Finish(s.now); r.Broken[SameTokens] != 1 {
			t.Errorf("%s: got\n%v", name, r)
		}
	}
}

func TestOnlyAnInexactModelMayRebuildOtherTokens(t *testing.T) {
	for _, model := range []string{"", record.Inexact} {
		s := newScene(Options{})
		s.generation++
		s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Name: model})
		s.bind(0, 1, 0)
		s.bind(1, 2, 0)
		s.token(1, 0)
		s.lose(1, 2)
		s.bind(1, 3, 1)
		s.step(record.Rebuilt, 1, 3, 1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.step(record.Stepped, 1, 3, 1, 1)
		s.do(0, record.Event{Kind: record.Accepted, Stage: 2, Source: 3, From: 1, Count: 1, Value: 99, Name: nameOf(3), Epoch: first})
		s.end(record.Completed)
		if r := s.Finish(s.now); r.OK() != (model == record.Inexact) {
			t.Errorf("model %q: got\n%v", model, r)
		}
	}
}

// Binding 3 rebuilds position 0 with the checksum 0, and then takes over an earlier generation's, with the checksum 7.
func TestAReaderIsHeldToTheLogThatItsSourceTookOver(t *testing.T) {
	for _, read := range []uint64{0, 7} {
		s := newScene(Options{})
		s.token(1, 0)
		s.lose(1, 2)
		s.failOver()
		s.do(3, record.Event{Kind: record.Reused, Binding: 3, Count: 1, Value: 1})
		s.do(3, record.Event{Kind: record.Produced, Binding: 3, Count: 1, Value: 7})
		s.bind(1, 4, 1)
		s.do(4, record.Event{Kind: record.Accepted, Stage: 1, Binding: 4, Source: 3, Count: 1, Value: read, Name: nameOf(3), Epoch: first})
		s.run(record.Rebuilt, 1, 4, 0)
		s.step(record.Stepped, 0, 3, 0, 1)
		s.step(record.Stepped, 1, 4, 3, 1)
		s.end(record.Cancelled)
		if r := s.Finish(s.now); r.OK() != (read == 7) {
			t.Errorf("having read %d, got\n%v", read, r)
		}
	}
}
