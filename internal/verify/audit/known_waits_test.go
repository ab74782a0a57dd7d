package audit

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// missedWait kills a stage, and later the gateway. The client resumes at once, and waits again.
// It returns an error if the audit passes that.
func missedWait(t *testing.T, streams bool, before, after time.Duration) error {
	t.Helper()
	s := newScene(Options{AllFaults: true})
	length := 1
	if streams {
		s.token(1, 0)
		length++
	}
	s.kill(true)
	s.now += before
	s.do(0, record.Event{Kind: record.Lost, Binding: 1, Value: uint64(record.Gone)})
	s.procs[0].End(s.now, false)
	s.procs[0] = s.procs[4]
	s.generation++
	s.do(0, record.Event{Kind: record.Began, Count: length, Value: 2, Source: s.generation - 1})
	s.bind(0, 3, length-1)
	s.bind(1, 2, length-1)
	s.now += after
	if streams {
		s.step(record.Rebuilt, 0, 3, 0, 0)
		s.step(record.Rebuilt, 1, 2, 3, 0)
	}
	s.token(3, length-1)
	s.end(record.Completed)
	r := s.Finish(s.now)
	if r.Broken[NextToken] > 0 {
		return nil
	}
	if len(r.Violations) > 0 {
		t.Fatalf("the scene breaks another promise:\n%v", r)
	}
	return fmt.Errorf("the audit passes a wait of %v", before+after)
}

func TestKnownTheAuditLosesPartsOfAWaitAtAResume(t *testing.T) {
	if err := missedWait(t, true, 0, 8*time.Second); err != nil {
		t.Errorf("if all of it follows the resume of a stream, %v", err)
	}
	known.Fails(t, "audit-splits-resumed-wait", missedWait(t, true, 4*time.Second, 4*time.Second))
	known.Fails(t, "audit-splits-resumed-wait", missedWait(t, false, 0, 8*time.Second))
}

// Both stages tell of a second with no answer from the gateway, which was cut off from them.
func TestKnownWithNoFaultsAGatewaysOwnCutExcusesARepeat(t *testing.T) {
	play := func(options Options) error {
		s := inFlight()
		s.options = options
		if options.AllFaults {
			s.AddFault(Fault{Name: "0", At: s.time(), Until: s.time().Add(time.Second), Cut: true})
		}
		s.now += time.Second
		for _, stage := range s.procs[1:3] {
			stage.Accounts = true
			stage.Record(record.Lapsed(record.Unanswered, 0, time.Second, s.now))
		}
		s.lose(0, 1)
		s.redo()
		return s.missedRepeat(t)
	}
	if err := play(Options{AllFaults: true, Permit: permit}); err != nil {
		t.Errorf("with the list of faults, %v", err)
	}
	known.Fails(t, "audit-excuses-gateways-cut", play(Options{Accounts: true, Permit: permit}))
}
