package audit

import (
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
)

func TestWithNoFaultsAVerdictNeedsTheHoldersOwnAccount(t *testing.T) {
	tell := func(s *scene, process int, why record.Lapse, gateway uint64, lasted time.Duration) {
		s.procs[process].Record(record.Lapsed(why, gateway, lasted, s.now))
	}
	for name, test := range map[string]struct {
		play   func(s *scene) // a second after the step
		broken bool
	}{
		"no account":                 {func(*scene) {}, true},
		"an older record":            {func(s *scene) { s.procs[1].Accounts = false }, false},
		"a pause":                    {func(s *scene) { tell(s, 1, record.Paused, 0, time.Second) }, false},
		"a short pause":              {func(s *scene) { tell(s, 1, record.Paused, 0, permit/2) }, true},
		"another's pause":            {func(s *scene) { tell(s, 2, record.Paused, 0, time.Second) }, true},
		"a cut":                      {func(s *scene) { tell(s, 1, record.Unanswered, 0, time.Second) }, false},
		"a cut from another gateway": {func(s *scene) { tell(s, 1, record.Unanswered, 4, time.Second) }, true},
		"the session's end":          {func(s *scene) { tell(s, 1, record.Disconnected, 0, 0) }, false},
		"a brief cut": {func(s *scene) {
			tell(s, 1, record.Unanswered, 0, permit/2)
			tell(s, 1, record.Answered, 0, 0)
		}, true},
		"the gateway's pause": {func(s *scene) {
			tell(s, 1, record.Unanswered, 0, time.Second)
			tell(s, 1, record.Answered, 0, 0)
			tell(s, 0, record.Paused, 0, time.Second)
		}, true},
	} {
		s := inFlight()
		s.options, s.procs[1].Accounts = Options{Accounts: true, Permit: permit}, true
		s.now += time.Second
		test.play(s)
		s.lose(0, 1)
		s.redo()
		s.wantBroken(t, name, StepOnce, test.broken)
	}
}

func TestAGuestsResultBelongsToTheEpochInWhichItWasComputed(t *testing.T) {
	guest := claim{name: jury.GuestName("1", 7, 1), epoch: directory.Epoch{Incarnation: 9}}
	later := directory.Epoch{Incarnation: 7, Number: 3}
	for _, sender := range []claim{guest, {name: jury.GuestName("1", 7, 2), epoch: later}, {name: "1", epoch: later}} {
		for _, replaced := range []bool{false, true} {
			for _, computedAsGuest := range []bool{false, true} {
				s := newScene(Options{})
				if !computedAsGuest {
					s.step(record.Stepped, 0, 1, 0, 0)
				}
				if replaced {
					s.do(3, record.Event{Kind: record.Claimed, Until: s.now, Name: "1", Epoch: directory.Epoch{Incarnation: 7, Number: 2}, Value: 3})
				}
				s.do(1, record.Event{Kind: record.Claimed, Until: s.now, Name: guest.name, Epoch: guest.epoch, Value: 1})
				if computedAsGuest {
					s.step(record.Stepped, 0, 1, 0, 0)
				}
				if sender != guest {
					s.do(1, record.Event{Kind: record.Claimed, Until: s.now, Name: sender.name, Epoch: sender.epoch, Value: 1})
				}
				s.do(2, record.Event{Kind: record.Accepted, Stage: 1, Binding: 2, Source: 1, Count: 1, Name: sender.name, Epoch: sender.epoch})
				s.wantBroken(t, sender.name, NoOldEpoch, replaced && !computedAsGuest)
			}
		}
	}
}

// The resume takes over the result for position 1, gives another token than the one it came from, and so loses it.
func TestAForkOfTheOnlyHistoryExcusesNoRepeat(t *testing.T) {
	for spoiled, broken := range []bool{true, false} {
		s := newScene(Options{AllFaults: true, Permit: permit})
		s.end(record.Completed)
		begin := func(earlier uint64, binding int) {
			s.generation++
			s.do(0, record.Event{Kind: record.Began, Count: 1, Value: 2, Source: earlier, Binding: 5, Name: record.Inexact})
			s.bind(0, binding, 0)
			s.bind(1, 2, 0)
		}
		begin(0, 1)
		s.token(1, 0)
		s.step(record.Stepped, 0, 1, 0, 1)
		s.end(record.Cancelled)
		s.do(1, record.Event{Kind: record.Freed, Binding: 1, Value: 1, Source: 3})
		begin(s.generation, 3)
		s.do(3, record.Event{Kind: record.Reused, Binding: 3, Value: 2})
		s.do(3, record.Event{Kind: record.Produced, Binding: 3, Count: 2})
		s.do(0, record.Event{Kind: record.Emitted, From: 1})
		s.do(3, record.Event{Kind: record.Freed, Binding: 3, Count: spoiled})
		s.loseFor(record.CallFailed, 0, 3)
		s.bind(0, 4, 1)
		s.step(record.Rebuilt, 0, 4, 0, 0)
		s.step(record.Stepped, 0, 4, 0, 1)
		s.wantBroken(t, "a fork", StepOnce, broken)
	}
}
