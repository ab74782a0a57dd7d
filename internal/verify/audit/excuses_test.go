package audit

import (
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// Each test here has a true excuse beside one that only looks like it.

const permit = 120 * time.Millisecond

// inFlight is a scene in which binding 1 has a result that nobody has read.
func inFlight() *scene {
	s := newScene(Options{AllFaults: true, Permit: permit})
	s.token(1, 0)
	s.step(record.Stepped, 0, 1, 0, 1)
	return s
}

func (s *scene) time() time.Time { return time.Unix(0, int64(s.now)) }

func (s *scene) wantBroken(t *testing.T, name string, promise Promise, want bool) {
	t.Helper()
	s.end(record.Completed)
	if r := s.Finish(s.now); (r.Broken[promise] > 0) != want {
		t.Errorf("%s: want broken to be %v; got\n%v", name, want, r)
	}
}

// follow begins a resume at a process, with binding 3 at its first stage.
func (s *scene) follow(owner int) {
	s.procs[0] = s.procs[owner]
	s.generation++
	s.do(0, record.Event{Kind: record.Began, Count: 2, Value: 2, Source: s.generation - 1})
	s.bind(0, 3, 0)
}

func TestAFaultExcusesNoStepThatBeganAfterIt(t *testing.T) {
	for healed, broken := range map[time.Duration]bool{0: false, 100 * time.Millisecond: true} {
		s := inFlight()
		s.AddFault(Fault{PID: s.procs[1].pid, At: s.time().Add(-time.Second), Until: s.time().Add(-healed), Cut: true})
		s.lose(0, 1)
		s.redo()
		s.wantBroken(t, healed.String(), StepOnce, broken)
	}
}

func TestAFaultOfEverythingExcusesNoRepeat(t *testing.T) {
	s := inFlight()
	s.AddFault(Fault{At: s.time(), Until: s.time().Add(time.Minute)})
	s.lose(0, 1)
	s.redo()
	s.wantBroken(t, "an outage", StepOnce, true)
}

func TestAHolderThatWorksForOthersGetsThreeSeconds(t *testing.T) {
	for lasts, broken := range map[time.Duration]bool{time.Second: true, 3 * time.Second: false} {
		s := inFlight()
		s.AddFault(Fault{Name: "1", At: s.time(), Until: s.time().Add(lasts), Cut: true})
		workUntil := func(end time.Duration) {
			for ; s.now < end; s.now += permit / 4 {
				s.procs[1].Record(record.Event{Kind: record.Stepped, At: s.now, Generation: 1, Binding: 1})
			}
		}
		workUntil(s.now + lasts)
		s.lose(0, 1)
		workUntil(s.now + permit)
		s.redo()
		s.wantBroken(t, lasts.String(), StepOnce, broken)
	}
}

func TestADrainMustLeaveADeadGatewaysResultsToAPeer(t *testing.T) {
	for name, peerDies := range map[string]bool{"the peers live": false, "a peer dies": true} {
		s := inFlight()
		s.procs[0].End(s.now, false)
		s.now += 12 * time.Second
		s.do(1, record.Event{Kind: record.Freed, Binding: 1})
		s.procs[1].End(s.now, true)
		s.procs[1].Drained = true
		if s.now += 3 * time.Second; peerDies {
			s.procs[4].End(s.now, false)
		}
		s.procs = append(s.procs, s.Process("5", 105))
		s.follow(5)
		s.recompute(3)
		s.wantBroken(t, name, StepOnce, !peerDies)
	}
}

func TestAHolderMayNotDeclineTheResumeOfItsResults(t *testing.T) {
	s := inFlight()
	s.resume(record.Cancelled, 0, 1)
	s.loseFor(record.GivenUp, 0, 1)
	s.bind(0, 3, 0)
	s.recompute(3)
	s.wantBroken(t, "declined", StepOnce, true)
}

func TestARequestThatStartsAfreshMayRepeatNoStep(t *testing.T) {
	for completion, broken := range map[uint64]bool{7: true, 8: false} {
		s := newScene(Options{AllFaults: true})
		s.end(record.Cancelled)
		for holder, completion := range []uint64{1: 7, 3: completion} {
			if completion != 0 {
				s.generation++
				s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Binding: completion})
				s.bind(0, holder, 0)
				s.step(record.Stepped, 0, holder, 0, 0)
			}
		}
		s.wantBroken(t, "no cursor", StepOnce, broken)
	}
}

func TestAWaitIsFollowedIntoItsResume(t *testing.T) {
	for name, test := range map[string]struct {
		client, resume time.Duration
		broken         bool
	}{
		"the resume is quick":        {4 * time.Second, 4 * time.Second, false},
		"the resume is slow":         {time.Second, 6 * time.Second, true},
		"the client came back later": {6 * time.Second, 6 * time.Second, false},
	} {
		s := newScene(Options{AllFaults: true})
		s.token(1, 0)
		s.kill(true)
		s.procs[0].End(s.now, false)
		s.now += test.client
		s.follow(4)
		s.bind(1, 2, 0)
		s.now += test.resume
		s.do(0, record.Event{Kind: record.Emitted, From: 2})
		s.wantBroken(t, name, NextToken, test.broken)
	}
}

func TestOnlyAKillExplainsARecordThatEndsBeforeItsWork(t *testing.T) {
	for _, killed := range []bool{false, true} {
		s := inFlight()
		s.procs[0].End(s.now, false)
		s.now += 10 * time.Second
		s.accept(0, 1, 0, 2)
		if killed {
			s.AddFault(Fault{Name: "0", At: s.time()})
		}
		s.Finish(s.now)
		if err := s.unchecked(0, s.now); (err == nil) != killed || !killed && !strings.Contains(err.Error(), "process 100 worked for 10s") {
			t.Errorf("killed: %v; got %v", killed, err)
		}
	}
}

func TestAStageThatGaveResultsMustHaveARecordUnlessItsClaimMayBeLost(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*scene)
		passes bool
	}{
		"no record is cut":           {func(*scene) {}, false},
		"one is empty, with no kill": {func(s *scene) { s.headless = true }, false},
		"one is empty after a kill":  {func(s *scene) { s.headless = true; s.AddFault(Fault{Name: "1", At: s.time()}) }, true},
		"one has just been cut":      {func(s *scene) { s.procs[1].End(s.now-time.Millisecond, false) }, true},
	} {
		s := inFlight()
		s.options.AllRecords = true
		c.before(s)
		s.do(2, record.Event{Kind: record.Accepted, Stage: 1, Binding: 2, Source: 1, From: 1, Count: 1, Value: 1, Name: "m/r9/s0", Epoch: first})
		s.Finish(s.now)
		if err := s.unchecked(0, s.now); (err == nil) != c.passes || err != nil && !strings.Contains(err.Error(), "m/r9/s0 gave results") {
			t.Errorf("if %s, got %v", name, err)
		}
	}
}
