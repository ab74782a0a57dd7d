package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// The home looks well between its slow calls, long before its heir can have given a token.
func TestAStageGoesHomeOnlyAfterAToken(t *testing.T) {
	moves := 0
	// It is left only if the gateway looks between the end of the call and the next report.
	for stuck := 2 * time.Second; stuck < 2060*time.Millisecond; stuck += 10 * time.Millisecond {
		s := newScript(t, replicas(2), func(s *setup) { s.cost, s.stepDelay = 4*time.Millisecond, time.Second })
		c := s.request(200, 20)
		home := s.at(c, 0)
		for position := 0; position < 100; {
			position = s.next(record.Produced, 0).From
		}
		home.engine.stuckFor = stuck
		s.await("a move, or a token", func() bool { return len(c.request.Seen) > 0 || s.at(c, 0) != home })
		if heir := s.at(c, 0); heir != home {
			moves++
			s.await("the next move, or a token", func() bool { return len(c.request.Seen) > 0 || s.at(c, 0) != heir })
			s.expect(len(c.request.Seen) > 0, "the stage left its heir before that had given a token")
		}
		s.finishSmoothly()
	}
	if moves == 0 {
		t.Error("the stage never left its home")
	}
}
