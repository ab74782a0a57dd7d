package sim

import (
	"testing"
	"time"
)

// Gateways that leave no seat, as those of an earlier release, have no heirs. So stages go on as guests.
func TestStagesGoOnAsGuestsIfRestartedGatewaysFindNoSeats(t *testing.T) {
	t.Parallel()
	for seed, back := range []func(*registry){func(*registry) {}, (*registry).wipe, (*registry).startEmpty} {
		s := withJuries(t, uint64(seed), 3, replicas(6))
		heal, gateways := s.directory.outage(), s.liveGateways()
		s.runFor(3 * time.Second)
		for range 12 {
			c := s.newClient(0, 20, 2000)
			c.via, c.request.Resumable = gateways[0], false
		}
		s.runFor(time.Second)
		for _, gateway := range gateways[1:] {
			s.crash(gateway, betweenTurns, false, false)
			gateway.seat.removed = true
			s.after(200*time.Millisecond, func() { s.restart(gateway) })
		}
		s.after(4*time.Second, func() { heal(); back(&s.directory) })
		s.awaitClients()
		moves := s.verdict().Failovers
		s.expect(countFailed(s.clients)+s.stepsAgain()+moves == 0, "measured: seed %d: %d streams failed, %d steps ran again, and there were %d failovers",
			seed, countFailed(s.clients), s.stepsAgain(), moves)
	}
}
