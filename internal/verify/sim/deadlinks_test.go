package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/audit"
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

func TestSourcesStayPutWhileTheirOnlyReaderIsCutOff(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.hosts = 4 })
	s.crowd(20, 300)
	s.crash(s.pick(func(p *process) bool { return p.name == "m/r0/s1" }), betweenTurns, false, false)
	s.runFor(500 * time.Millisecond)
	only := s.pick(func(p *process) bool { return p.name == "m/r1/s1" })
	s.after(5*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool {
		return from.holder != nil && to.holder != nil && (from == only || to == only)
	}}))
	s.finish()
	placed := s.count(audit.Current, s.gateway())
	s.expect(placed < 10*len(s.clients), "%d streams had %d bindings", len(s.clients), placed)
}

// The standby of stage 0 has no log for a reader that has got nothing, so it is rebuilt where it is.
func TestAForgottenLogSendsNoStageBackToADeadLink(t *testing.T) {
	for seed := range uint64(20) {
		s := newSeededScript(t, seed, replicas(2), standbys, wideActivations, func(s *setup) { s.stages = 2 })
		s.crowd(8, 10) // opens the links
		c := s.request(100, 10)
		source := s.at(c, 0)
		s.network.partition(&cut{blocks: func(from, to *process) bool { return from == source && to.holder != nil && to.info.Stage == 1 }})
		began := s.now
		s.finish()
		s.expect(c.endedAt-began < 5*time.Second, "seed %d: the stream took %v", seed, c.endedAt-began)
	}
}
