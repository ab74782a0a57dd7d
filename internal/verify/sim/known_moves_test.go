package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/verify/known"
)

// A move waits until every gateway that lists the old holder has tried the new one: see readiness.CheckForMove.
func TestKnownAGatewayOfAnotherCellHoldsAMoveUp(t *testing.T) {
	s := newCells(t)
	c, visitor := s.streamingVia(s.gatewaysOf(1)[0], 50), s.gatewaysOf(3)[0]
	old := s.at(c, 0)
	for _, p := range s.gatewaysOf(1) {
		p.owner.Relay.SetDraining(true)
	}
	c.via = visitor
	c.resume()
	s.awaitClients()
	for _, p := range s.gatewaysOf(1) {
		p.owner.Relay.SetDraining(false)
	}
	s.runFor(2 * steer.NewsPatience)
	incoming := s.startStage(old.info.Replica, 0, "", true)
	s.runFor(100 * time.Millisecond)
	s.expect(s.gatewaysOf(1)[0].lists(incoming), "its own cell does not list the new process")
	var verdict error
	if visitor.lists(old) && !visitor.lists(incoming) {
		verdict = errors.New("a gateway of another cell lists only the old holder")
	}
	known.Fails(t, "other-cell-holds-move-up", verdict)
}
