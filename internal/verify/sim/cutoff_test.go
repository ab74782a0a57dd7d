package sim

import (
	"testing"
	"time"
)

// Sending a crowd away takes a real gateway some hundreds of milliseconds. It must not then take the crowd back.
func TestAGatewayThatHasSentItsClientsAwayAdmitsNoneUntilItHearsAgain(t *testing.T) {
	t.Parallel()
	for _, fleet := range []int{3, 40} {
		s := newScript(t, replicas(fleet), func(s *setup) { s.gateways = 2 })
		gateway := s.crowd(8*fleet, 200)[0].stream.gateway
		heal := isolate(s.world, gateway)
		s.await("the clients to be sent away", func() bool { return gateway.owner.Live() == 0 })
		s.freezeFor(gateway, betweenTurns, 300*time.Millisecond)
		for range 30 {
			s.runFor(100 * time.Millisecond)
			s.expect(gateway.owner.Admits(gateway.clock()) != nil, "among %d replicas, it admits while it is cut off", fleet)
		}
		heal()
		s.await("it to admit again", func() bool { return gateway.owner.Admits(gateway.clock()) == nil })
		s.verdict()
		for _, c := range s.clients {
			s.expect(c.err == nil, "client %d ended with: %v", c.number, c.err)
		}
	}
}
