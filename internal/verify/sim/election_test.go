package sim

import (
	"testing"
	"time"
)

// An election of the directory's leader can outlast a short lease, and in an operator's etcd the usual one.
func TestAnElectionRefusesNoRequest(t *testing.T) {
	requestInAnElection(t, (*world).seatJuries)
}

func TestAnElectionBeforeThereAreJuriesRefusesNoRequest(t *testing.T) {
	requestInAnElection(t, func(*world) {})
}

func requestInAnElection(t *testing.T, before func(*world)) {
	t.Helper()
	for _, lease := range []time.Duration{time.Second, 2 * time.Second} {
		s := newScript(t, func(s *setup) { s.lease = lease })
		before(s.world)
		s.streaming(10)
		s.after(2200*time.Millisecond, s.directory.outage())
		for range 22 {
			s.runFor(100 * time.Millisecond)
			gateway := s.gateway()
			err := gateway.owner.Admits(gateway.clock())
			s.expect(err == nil, "with a lease of %v, a request gets %v", lease, err)
			s.newClient(0, 10, 5)
		}
		s.finishSmoothly()
	}
}

func TestAGatewayWithNeitherDirectoryNorJuryRefusesRequests(t *testing.T) {
	s := withJuries(t, 1, 2)
	s.streaming(10)
	s.directory.outage()
	s.gateway().die(false)
	s.runFor(3 * time.Second)
	gateway := s.gateway()
	s.expect(gateway.owner.Admits(gateway.clock()) != nil, "a request is accepted")
}
