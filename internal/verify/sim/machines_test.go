package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// Faults of whole machines, and of gateways.

// crowd returns clients that have all had a few tokens.
func (s *script) crowd(size, tokens int) []*client {
	s.t.Helper()
	for range size {
		s.newClient(s.upTo(time.Second), 10, tokens)
	}
	s.runFor(2 * time.Second)
	return s.clients
}

func longestWait(clients []*client) (longest time.Duration) {
	for _, c := range clients {
		longest = max(longest, c.longestWait)
	}
	return longest
}

func TestSeveralMachinesAreCutOffTogether(t *testing.T) {
	t.Parallel()
	const hosts, cutHosts = 40, 8
	for seed := range uint64(12) {
		s := newScript(t, replicas(40), func(s *setup) {
			s.gateways, s.hosts, s.cost, s.stepDelay = 3, hosts, 20*time.Microsecond, 30*time.Millisecond
		})
		clients := s.crowd(120, 60)
		lost := rand.New(rand.NewPCG(seed, 0)).Perm(hosts)[:cutHosts]
		for _, p := range s.processes {
			if host, err := strconv.Atoi(p.info.Host); err == nil && slices.Contains(lost, host) {
				s.after(8*time.Second, isolate(s.world, p))
			}
		}
		s.expect(s.finish().Failovers > 0, "no generation used those machines")
		s.expect(longestWait(clients) < time.Second, "with machines %v cut off, a stream waited %v", lost, longestWait(clients))
	}
}

func TestStandbysReturnAfterAMassLoss(t *testing.T) {
	const places, clients = 8, 40
	for name, hosts := range map[string]int{"on several machines": places, "on one machine": 1} {
		s := newScript(t, replicas(places), standbys, func(s *setup) { s.hosts, s.cost, s.stepDelay = hosts, 20*time.Microsecond, 30*time.Millisecond })
		s.crowd(clients, 200)
		for _, p := range s.processes {
			if p.holder != nil && (p.info.Replica+p.info.Stage)%(places/2) == 0 {
				s.after(15*time.Second, isolate(s.world, p))
			}
		}
		s.runFor(3 * time.Second)
		stats := s.gateway().owner.Stats()
		s.expect(stats.Failovers > clients/2, "%s, only %d stages failed over", name, stats.Failovers)
		s.expect(stats.Exposed == 0, "%s, %d generations still lack a standby", name, stats.Exposed)
		s.expect(longestWait(s.clients) < time.Second, "%s, a stream waited %v while standbys were made", name, longestWait(s.clients))
		s.finish()
	}
}

func TestGatewayThatIsCutOffSendsItsClientsElsewhere(t *testing.T) {
	cutFrom := func(others func(*process) bool) fault {
		return func(w *world, gateway *process) func() {
			return w.network.partition(&cut{total: true, blocks: func(from, to *process) bool {
				return from == gateway && others(to) || to == gateway && others(from)
			}})
		}
	}
	for from, cut := range map[string]fault{
		"everything":                 isolate,
		"the directory and its jury": loseRenewals,
		"all stages":                 cutFrom(func(*process) bool { return true }),
		"one stage":                  cutFrom(func(p *process) bool { return p.info.Stage == 1 }),
	} {
		s := newScript(t, func(s *setup) { s.gateways = 2 })
		clients := s.crowd(8, 200)
		gateway := clients[0].stream.gateway
		cut(s.world, gateway)
		s.runFor(5 * time.Second)
		s.expect(gateway.owner.Live() == 0 && gateway.owner.Admits(gateway.clock()) != nil, "cut from %s, it keeps or takes work", from)
		s.verdict()
		for _, c := range clients {
			s.expect(c.err == nil, "cut from %s, client %d ended with: %v", from, c.number, c.err)
		}
	}
}

func TestFrozenOnlyHolderSendsNoClientAway(t *testing.T) {
	for _, lease := range []time.Duration{2 * time.Second, 8 * time.Second} {
		s := newScript(t, replicas(1), func(s *setup) { s.gateways, s.lease = 2, lease })
		c := s.streaming(10)
		s.after(12*time.Second, pause(s.world, s.at(c, 1)))
		s.finish()
		s.expect(!c.sentAway, "with a lease of %v, a healthy gateway took itself for cut off", lease)
	}
}

func TestLostQuorumSendsNoClientAway(t *testing.T) {
	s := newScript(t, func(s *setup) { s.gateways = 2 })
	s.crowd(8, 200)
	s.after(10*time.Second, s.directory.outage())
	s.expect(s.finishSmoothly().Generations == 8, "a client resumed")
}

func TestStateIsFreedInTimeWhenAFrozenGatewayWakesTooLate(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	s.freezeFor(c.stream.gateway, betweenTurns, 6*time.Second)
	s.after(6500*time.Millisecond, loseDirectory(s.world, c.stream.gateway)) // so it is heard before it learns
	c.cancel()
	s.awaitZeroState()
	s.verdict()
}

func TestOnlyGatewayKeepsItsClientsThroughACut(t *testing.T) {
	s := newScript(t)
	c := s.streaming(10)
	first := c.stream
	s.after(6*time.Second, isolate(s.world, first.gateway))
	s.runFor(7 * time.Second)
	s.expect(c.stream == first, "the client was sent away, with nowhere to go")
	s.finish()
}

func TestStarvedGatewayEndsStalledGenerationsInTime(t *testing.T) {
	s := newScript(t)
	clients := s.crowd(20, 200)
	forAll(s.processes, func(p *process) func() { return loseRenewals(s.world, p) })
	s.directory.outage()
	s.runFor(30 * time.Second) // tokens flow until the leases lapse
	gateway := s.gateway()
	for range 8 { // it runs for a moment, twice a second
		gateway.stop(betweenTurns, func() {})
		s.runFor(500 * time.Millisecond)
		gateway.wake()
		s.runFor(2 * time.Millisecond)
		for _, c := range clients {
			s.expect(c.done || s.now-c.tokenAt < 30*time.Second, "client %d has waited %v", c.number, s.now-c.tokenAt)
		}
	}
	s.runFor(time.Second)
	for _, c := range clients {
		s.expect(errors.Is(c.err, owner.ErrStalled), "client %d ended with: %v", c.number, c.err)
	}
}

func TestOneHiccupDoesNotSlowTheNextFailover(t *testing.T) {
	s := newScript(t)
	clients := s.crowd(12, 300)
	gateway := s.gateway()
	s.after(900*time.Millisecond, s.network.partition(&cut{blocks: func(_, to *process) bool { return to == gateway }}))
	s.runFor(3 * time.Second)
	for _, c := range clients {
		c.longestWait = 0
	}
	s.freezeFor(s.at(clients[0], 1), betweenTurns, 5*time.Second)
	s.finish()
	s.expect(longestWait(clients) < 1200*time.Millisecond, "a stream waited %v", longestWait(clients))
}
