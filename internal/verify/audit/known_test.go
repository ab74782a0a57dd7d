package audit

import (
	"errors"
	"testing"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// A healthy holder drops a result, and its owner records the loss. An heir's repeat is a violation, so a resume's should be.
func TestKnownAResumeHidesALossWithNoFault(t *testing.T) {
	passes := func(repeat func(*scene)) bool {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.loseFor(record.Gone, 0, 1)
		repeat(s)
		s.end(record.Completed)
		r := s.Finish(s.now)
		if r.RedoneSteps != 1 || r.HealthyFailovers != 1 {
			t.Errorf("want one redone step and one unexplained failover; got\n%v", r)
		}
		return r.Broken[StepOnce] == 0
	}
	if passes((*scene).redo) {
		t.Error("an heir's repeat passes")
	}
	var verdict error
	if passes(func(s *scene) { s.resume(record.HandedOff, 0, 3); s.recompute(3) }) {
		verdict = errors.New("a resume's repeat passes")
	}
	known.Fails(t, "audit-misses-loss-before-resume", verdict)
}
