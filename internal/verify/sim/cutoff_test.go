package sim

import (
	"fmt"
	"strings"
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

// With such a lease, the directory drops nobody in time to say whose fault it is.
func TestGatewayThatAloneMissesAStageSendsItsClientsAwayInTime(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.gateways, s.lease = 2, longLease })
	gateway := s.crowd(8, 200)[0].stream.gateway
	s.network.partition(&cut{total: true, blocks: func(from, to *process) bool { return to == gateway && from.holder != nil && from.info.Stage == 1 }})
	cutAt := s.now
	s.await("its streams to go", func() bool { return gateway.owner.Live() == 0 })
	measured(t, "its last stream left after %v", s.now-cutAt)
	s.expect(s.now-cutAt < 4*time.Second, "want time for a resume within 5 s")
	s.verdict()
}

func TestGatewayThatReachesAnotherAgainIsNotCutOff(t *testing.T) {
	t.Parallel()
	s := newScript(t, func(s *setup) { s.gateways, s.hosts, s.lease = 2, 3, longLease })
	gateway := s.crowd(8, 200)[0].stream.gateway
	for range 4 { // these are not sent away, so their holders go on owing an answer
		c := s.newClient(0, 10, 500)
		c.via, c.request.Resumable = gateway, false
	}
	s.runFor(100 * time.Millisecond)
	cutOff := func() bool { return strings.Contains(fmt.Sprint(gateway.owner.Admits(gateway.clock())), "cut off") }
	s.after(6*time.Second, forAll(s.stagesWhere(anyStage), func(p *process) func() { return pause(s.world, p) }))
	s.after(time.Second, isolate(s.world, gateway))
	s.runFor(time.Second)
	s.expect(cutOff(), "it did not notice its cut")
	s.runFor(3 * time.Second)
	measured(t, "it answers: %v", gateway.owner.Admits(gateway.clock()))
	s.expect(!cutOff(), "it takes itself for cut off, though the other misses the stages too")
	s.verdict()
}

// No token gets through, and each gateway is cut off before the stream would stall. The client returns after minutes.
func TestManyGatewaysDoNotPassAClientRound(t *testing.T) {
	t.Parallel()
	const gateways = 6
	var longest time.Duration
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, func(s *setup) { s.gateways = gateways })
		c := s.streaming(10)
		s.network.partition(&cut{blocks: func(from, to *process) bool { return from.holder != nil && to.holder != nil }})
		for !c.done && s.now < 5*time.Minute {
			s.runFor(25 * time.Second)
			if c.stream != nil {
				s.after(3*time.Second, isolate(s.world, c.stream.gateway))
			}
		}
		longest = max(longest, s.now-c.tokenAt)
	}
	if measured(t, "the wait for an ending was %v", longest); longest > (gateways+1)*30*time.Second {
		t.Error("want each gateway to send it away at most once")
	}
}
