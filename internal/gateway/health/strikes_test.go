package health

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

func TestSlowCallThatFailsIsOneStrike(t *testing.T) {
	slow := Record{}.With(wire.Strike{Instance: 1, Stuck: true}, nil, time.Second)
	failed := slow.With(wire.Strike{Instance: 1, Call: 1}, nil, 3*time.Second)
	for _, r := range []Record{failed, slow.Merge(failed), failed.Merge(slow)} {
		if len(r) != 1 || r[0].Call != 1 {
			t.Errorf("got %+v, want only the failed call", r.Strikes())
		}
	}
}

// A gateway whose client has just left sees only the exit, and the resume's gateway the error.
func TestErrorAndExitOfOneEngineAreOneStrike(t *testing.T) {
	failed := Record{}.With(wire.Strike{Instance: 1, Call: 1}, nil, time.Second)
	if r := failed.With(wire.Strike{Instance: 1, Left: true}, nil, 2*time.Second); len(r) != 1 {
		t.Errorf("got %+v, want only the failed call", r.Strikes())
	}
}

// A holder that ends just as the client leaves may have been at any position, but not at two.
func TestOnlyStrikesAtOnePositionAddUp(t *testing.T) {
	for _, test := range []struct {
		spans []wire.Span
		spent bool
	}{
		{[]wire.Span{{From: 78, To: 92}, {To: 4}, {To: 14}, {}}, false},
		{[]wire.Span{{To: 10}, {From: 10, To: 20}, {From: 20, To: 30}, {To: 80}}, false},
		{[]wire.Span{{From: 3, To: 92}, {To: 4}, {To: 14}, {}}, true},
		{[]wire.Span{{}, {}, {}, {}}, true},
	} {
		var r Record
		for i, span := range test.spans {
			r = r.With(wire.Strike{Instance: uint64(i), Positions: span, Alone: true}, nil, time.Second)
		}
		if r.Spent(0) != test.spent {
			t.Errorf("failures at %v: spent is %v", test.spans, !test.spent)
		}
	}
}
