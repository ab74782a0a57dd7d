package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

func TestStreamsComeHomeSoonAfterAStagesRestart(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "random-stage", Count: 2, RestartAfter: 1})
	file.Faults[0].At, file.Duration = 16, 21 // once the fleet's own warm-up is over
	file.Traffic[0].Streams, file.Traffic[0].Output = 400, lengths{1500, 0.1, 2000}
	r, returned := newReplay(file, replayOptions{}), 0
	first := len(r.processes)
	r.at(file.Duration, func() {
		for _, successor := range r.processes[first:] {
			returned += successor.live()
		}
	})
	r.run()
	left := r.sampleAt(file.Duration).failovers
	measured(t, "%d stages failed over, and %d were home 5 s later", left, returned)
	if left == 0 || 2*returned <= left || len(r.problems) > 0 {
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
