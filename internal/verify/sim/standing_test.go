package sim

import (
	"testing"
	"time"
)

// On a full network the queue never empties, so the quickest recent round trip comes to include it.
func TestAQueueThatStandsKeepsAGatewayRefusing(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.stepDelay, s.cost, s.maxGenerations, s.permit = 1, time.Second, time.Microsecond, 2000, time.Second
	})
	for i := range 300 {
		s.newClient(time.Duration(i)*time.Millisecond, 2, 40)
	}
	s.runFor(3 * time.Second)
	admits := func() bool {
		c := s.newClient(0, 2, 1)
		s.runFor(time.Millisecond)
		admitted := c.refusals == 0
		s.runFor(time.Second)
		return admitted
	}
	s.expect(admits(), "a request was refused before there was a queue")
	s.latency = 600 * time.Millisecond
	s.runFor(15 * time.Second)
	for range 20 {
		s.expect(!admits(), "a request was accepted, though round trips still queue")
	}
	s.awaitClients()

	// With little load it is the path that is long, and the gateway fills again.
	s.newClient(0, 2, 100)
	s.runFor(20 * time.Second)
	s.expect(admits(), "a request was refused after the streams had ended")
}

// A queue counts as standing only after half a second or more, in which thousands of requests can come.
func TestABurstStopsAtTheFirstSignOfAQueue(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.stepDelay, s.cost, s.maxGenerations = 1, 100*time.Millisecond, time.Microsecond, 5000
	})
	for i := range 300 {
		s.newClient(time.Duration(i)*time.Millisecond, 2, 100)
	}
	s.runFor(3 * time.Second)
	s.latency = 400 * time.Millisecond
	gateway := s.pick(func(p *process) bool { return p.owner != nil }).owner
	s.await("a slow round trip", func() bool { return gateway.Queueing() > 100*time.Millisecond })
	s.runFor(30 * time.Millisecond)
	for range 1000 {
		s.newClient(0, 2, 100)
	}
	s.runFor(time.Millisecond)
	s.expect(gateway.Live() > 300 && gateway.Live() <= 400, "the gateway has gone from 300 generations to %d", gateway.Live())
}
