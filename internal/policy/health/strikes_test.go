package health

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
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
