package sim

import (
	"testing"
	"time"
)

// withDeadLink returns two replicas, of which one has lost the link between its stages under a stream.
func withDeadLink(t *testing.T) *script {
	t.Helper()
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
	first := s.request(10, 100)
	s.awaitTokens(first, 5)
	a, b := s.at(first, 0), s.at(first, 1)
	s.block(a, b)
	s.block(b, a)
	s.await("the first stream's end", func() bool { return first.done })
	return s
}

func (s *script) expectLaterRequestsServed() {
	s.runFor(5 * time.Second)
	for i := range 20 {
		s.newClient(time.Duration(i)*50*time.Millisecond, 10, 20)
	}
	s.awaitClients()
	for _, c := range s.clients {
		s.expect(c.err == nil, "a request failed beside a healthy replica: %v", c.err)
	}
}

func TestNewRequestsAvoidADeadLink(t *testing.T) {
	withDeadLink(t).expectLaterRequestsServed()
}

func TestGatewayThatRejoinsAvoidsADeadLink(t *testing.T) {
	s := withDeadLink(t)
	s.freezeFor(s.gateway(), betweenTurns, 3*time.Second) // longer than its lease
	s.expectLaterRequestsServed()
	s.expect(s.restarts > 0, "the gateway never lost its name")
}
