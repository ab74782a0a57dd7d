package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// A gateway that has the directory again invites nobody, and the guest's claim is late.
func TestKnownAGatewayMissesAGuestOnceTheDirectoryIsBack(t *testing.T) {
	t.Parallel()
	s := withJuries(t, 1, 3, replicas(1), oneStage)
	host, other := s.liveGateways()[0], s.liveGateways()[1]
	heal := s.directory.outage()
	s.runFor(3 * time.Second)
	s.processes[0].die(false)
	s.after(3*time.Second, loseDirectory(s.world, host))
	heal()
	s.runFor(time.Second)
	stage := s.restart(s.processes[0])
	s.after(3*time.Second, loseDirectory(s.world, stage))
	s.await("a guest", stage.isLeased)
	s.runFor(2 * time.Second)
	s.expect(!stage.hasItsName() && host.owner.Admits(host.clock()) == nil, "it is not the first gateway's guest")
	known.Fails(t, "guest-unknown-after-return", other.owner.Admits(other.clock()))
	s.await("its name", stage.hasItsName)
	s.expect(s.runUntil(time.Second, func() bool { return other.owner.Admits(other.clock()) == nil }), "the refusals outlast the claim")
}
