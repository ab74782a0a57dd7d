package sim

import (
	"testing"
	"time"
)

func TestAStageThatOftenStallsStillFreesADeadGatewaysState(t *testing.T) {
	s := newScript(t, replicas(1))
	stage := s.at(s.streaming(20), 1)
	s.clients[0].done = true
	s.gateway().die(true)
	for range 5 {
		s.runFor(1700 * time.Millisecond)
		s.after(250*time.Millisecond, s.freeze(stage, betweenTurns, false))
		s.runFor(300 * time.Millisecond)
	}
	s.expect(stage.holder.Empty(), "it keeps the state after %v", freeLimit)
}
