package sim

import (
	"slices"
	"testing"
	"time"
)

// A shortage of CPU makes the directory and the juries late together. Guests would add to it.

// fallBehind has all processes read late for 10 s, in which the directory does not answer.
func (s *script) fallBehind(by time.Duration) {
	s.after(10*time.Second, s.directory.outage())
	for _, p := range s.processes {
		p.readsLateBy = by
		s.after(10*time.Second, func() { p.readsLateBy = 0 })
	}
}

func (s *script) expectNoNewInstance() {
	s.awaitClients()
	s.expect(!slices.ContainsFunc(s.clients, func(c *client) bool { return c.err != nil }), "measured: a stream has failed")
	s.expect(s.restarts == 0, "measured: %d processes started anew", s.restarts)
}

func TestGatewaysWaitForJuriesThatAreOnlyLate(t *testing.T) {
	for seed := range uint64(5) {
		s := withJuries(t, seed, 5)
		s.fallBehind(500 * time.Millisecond)
		s.runFor(3 * time.Second)
		for _, p := range s.processes {
			p.readsLateBy = time.Second
		}
		s.await("a lapse", func() bool { return !s.gateway().isLeased() })
		s.runFor(10 * time.Second)
		s.expectNoNewInstance()
	}
}

// Its jury may not renew a lease that has lapsed in a pause.
func TestAGatewayThatPausesWaitsWhileTheFleetIsBehind(t *testing.T) {
	for seed := range uint64(5) {
		s := withJuries(t, seed, 5)
		gateway := s.crowd(9, 400)[0].stream.gateway
		s.fallBehind(150 * time.Millisecond)
		s.runFor(2 * time.Second)
		s.freezeFor(gateway, betweenTurns, 2500*time.Millisecond)
		s.expectNoNewInstance()
	}
}

func TestAGatewayBecomesAGuestOnceTheFleetHasCaughtUp(t *testing.T) {
	for seed := range uint64(12) {
		s := withJuries(t, seed, 5)
		gateway := s.crowd(9, 400)[0].stream.gateway
		s.directory.outage()
		s.fallBehind(150 * time.Millisecond)
		s.runFor(2 * time.Second)
		s.freezeFor(gateway, betweenTurns, 2500*time.Millisecond)
		s.runFor(8 * time.Second)
		s.expect(s.runUntil(3*time.Second, func() bool { return s.restarts > 0 }), "measured: seed %d: it is no guest 3 s later", seed)
	}
}
