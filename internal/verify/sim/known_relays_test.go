package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// Each of its own pauses has the owner count its front's silence anew.
func TestKnownAGatewayThatOftenStallsKeepsALostFrontsGeneration(t *testing.T) {
	s := newCells(t)
	c, back := s.relayedTurn()
	c.done = true // so that it does not come back
	c.via.die(true)
	for range 3 {
		s.freezeFor(back, betweenTurns, 200*time.Millisecond)
		s.runFor(time.Second)
	}
	known.Fails(t, "stalls-keep-relayed-generation", atMost("generations after 3 s", back.owner.Live(), 0))
}
