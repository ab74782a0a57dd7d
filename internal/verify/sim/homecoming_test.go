package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// A stream that loses the first of two stages gets a new home instead, wherever that has gone.
func TestStreamsComeHomeSoonAfterAStagesRestart(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "random-stage", Count: 2, RestartAfter: 1})
	file.Faults[0].At, file.Duration = 16, 21 // once the fleet's own warm-up is over
	file.Traffic[0].Streams, file.Traffic[0].Output = 400, lengths{1500, 0.1, 2000}
	r, returned := newReplay(file, replayOptions{}), 0
	had, left := map[*process]int{}, 0
	r.at(file.Faults[0].At-0.001, func() {
		for _, p := range r.processes {
			had[p] = p.live()
		}
	})
	r.at(file.Duration, func() {
		for _, p := range r.processes {
			switch streams, old := had[p]; {
			case p.info.Stage == 0:
			case !old:
				returned += p.live()
			case p.dead:
				left += streams
			}
		}
	})
	r.run()
	measured(t, "%d last stages failed over, and %d were home 5 s later", left, returned)
	if left == 0 || 4*returned <= 3*left || len(r.problems) > 0 {
		t.Errorf("want most, and no problems: %v", r.problems)
	}
}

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
