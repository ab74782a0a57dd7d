package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
)

func TestOnlyHungEnginesOnItsRouteExcuseAStall(t *testing.T) {
	for name, hung := range map[string]bool{"its engines hang in turn": true, "its stage is frozen": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(1), func(s *setup) { s.stages = 6 })
			c := s.streaming(20)
			for stage := range s.stages {
				s.at(c, stage).engine.hangsNext = hung
			}
			if !hung {
				s.freeze(s.at(c, 0), betweenTurns, false)
				s.hangs = append(s.hangs, hang{&process{name: "elsewhere"}, s.now, time.Minute})
			}
			s.awaitClients()
			s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c) == hung, "it ended with %v, and excused is %v", c.err, !hung)
		})
	}
}

func TestAStageWithNoHolderExcusesOnlyAStallThatAHangCompletes(t *testing.T) {
	for _, hung := range []bool{true, false} {
		s := newScript(t, replicas(1))
		c := s.streaming(20)
		last := s.at(c, 2)
		s.after(12*time.Second, s.crash(s.at(c, 0), betweenTurns, false, false))
		s.runFor(time.Second)
		if last.engine.hangsNext = hung; !hung {
			s.freeze(last, betweenTurns, false)
		}
		s.awaitClients()
		s.expect(errors.Is(c.err, owner.ErrStalled) && s.heldUpByEngines(c) == hung, "it ended with %v, and excused is %v", c.err, !hung)
	}
}
