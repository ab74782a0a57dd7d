package audit

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// missedRepeat ends a scene in which a step ran twice, and returns an error if the audit passes it.
func (s *scene) missedRepeat(t *testing.T) error {
	t.Helper()
	s.end(record.Completed)
	r := s.Finish(s.now)
	if r.Broken[StepOnce] > 0 {
		return nil
	}
	if len(r.Violations) > 0 {
		t.Fatalf("the scene breaks another promise:\n%v", r)
	}
	return errors.New("the audit finds no violation")
}

// A stage checks its permit, pauses for 3 s, and then calls its engine for a step that its heir has run.
func TestAStepMayNotStartAfterAPause(t *testing.T) {
	const pause = 3 * time.Second
	play := func(checksBefore bool) error {
		s := newScene(Options{AllFaults: true, Permit: permit})
		s.token(1, 0)
		s.accept(0, 1, 0, 1)
		stepped := record.Event{Kind: record.Stepped, Binding: 1, From: 1, Count: 1}
		if checksBefore {
			s.do(1, stepped)
		}
		wakes := s.now + pause
		s.AddFault(Fault{Name: "1", At: s.time(), Until: s.time().Add(pause)})
		s.now += 2 * permit
		s.failOver()
		s.token(3, 1)
		s.now = wakes
		s.procs[1].Record(record.Lapsed(record.Paused, 0, pause, s.now))
		if !checksBefore {
			s.do(1, stepped)
		}
		s.do(1, record.Event{Kind: record.Produced, Binding: 1, From: 1, Count: 1, Value: 1})
		return s.missedRepeat(t)
	}
	if err := play(false); err != nil {
		t.Errorf("if the permit's check also comes after the pause, %v", err)
	}
	known.Fails(t, "audit-misses-late-step", play(true))
}

// A gateway dies halfway through a request, and a balancer sends that to another, which uses the same stages.
func TestABalancerMayNotRepeatARequest(t *testing.T) {
	play := func(completions ...uint64) error {
		s := newScene(Options{AllFaults: true, Permit: permit})
		s.end(record.Cancelled)
		for try, completion := range completions {
			if try > 0 {
				s.AddFault(Fault{Name: "0", At: s.time()})
				s.procs[0].End(s.now, false)
				s.procs[0] = s.procs[4]
			}
			s.generation++
			s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Binding: completion})
			s.bind(0, 1, 0)
			s.bind(1, 2, 0)
			s.token(1, 0)
		}
		return s.missedRepeat(t)
	}
	if err := play(7, 7); err != nil {
		t.Errorf("if both tries have one ticket, %v", err)
	}
	known.Fails(t, "audit-misses-repeated-request", play(7, 8))
}
