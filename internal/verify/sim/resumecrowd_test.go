package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about many resumes at once, in a cluster of many holders.

// crowdOnOneGateway returns 120 holders, and the streams of one of their two gateways, which are over 100.
func crowdOnOneGateway(t *testing.T) (*script, []*client) {
	t.Helper()
	s := newScript(t, replicas(40), twoGateways, func(s *setup) { s.stepDelay, s.eventLimit = 50*time.Millisecond, 10*maxEvents })
	all := s.crowd(260, 80)
	crowd := slices.DeleteFunc(slices.Clone(all), func(c *client) bool { return c.stream.gateway != all[0].stream.gateway })
	s.expect(len(crowd) > 100, "the gateway has only %d streams", len(crowd))
	return s, crowd
}

// resumeElsewhere leaves a client's stream running, unheard.
func (c *client) resumeElsewhere() {
	c.refusedBy, c.stream = c.stream.gateway, nil
	c.connect()
}

// Their gateway's permits have run out by the time that they come, one by one. With it, a third of the replicas may be lost.
func TestALostGatewaysResumesShareTheirMessages(t *testing.T) {
	t.Parallel()
	for _, lostHolders := range []int{0, 39} {
		s, crowd := crowdOnOneGateway(t)
		messages, lost := 0, crowd[0].stream.gateway
		s.overhear = func(m wire.Message) {
			if _, asks := m.(*wire.Locate); asks {
				messages++
			}
		}
		for _, c := range crowd {
			c.stream = nil
		}
		s.kill(lost)
		for _, p := range slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.holder == nil })[:lostHolders] {
			s.crash(p, betweenTurns, false, false)
		}
		s.runFor(2 * s.permit)
		for _, c := range crowd {
			c.connect()
		}
		s.awaitClients()
		s.expect(messages > 0 && messages < 5000 && countFailed(crowd) == 0,
			"%d holders lost: %d resumes sent %d messages, and %d failed", lostHolders, len(crowd), messages, countFailed(crowd))
	}
}

// A gateway that is late itself finds all holders late. It moves no work then, and must not spend its time on looking.
func TestAGatewayThatFindsAllHoldersLateKeepsToItsRound(t *testing.T) {
	s := newScript(t, replicas(4), func(s *setup) { s.stepDelay = 50 * time.Millisecond })
	s.crowd(60, 40)
	gateway := s.gateway()
	heal := s.network.partition(&cut{blocks: func(from, to *process) bool { return from.holder != nil && to == gateway }})
	s.runFor(s.permit)
	before, live := gateway.owner.Visits(), gateway.owner.Live()
	s.runFor(owner.RoundTime)
	visits := gateway.owner.Visits() - before
	s.expect(live > 30 && visits <= 2*live, "it made %d visits to %d generations in one round", visits, live)
	heal()
	s.finish()
}

// It is TestAResumeLooksPastAHolderThatWasGivenUp, once the others have used up the budget.
func TestAResumeInACrowdLooksPastAHolderThatWasGivenUp(t *testing.T) {
	t.Parallel()
	s, crowd := crowdOnOneGateway(t)
	c := crowd[0]
	unheard, before := c.stream, c.stream.route[0]
	s.after(3*time.Second, s.part(unheard.gateway, []*process{s.at(c, 0)}))
	c.stream = nil
	s.await("the failover", func() bool { return unheard.route[0] != before })
	s.runFor(400 * time.Millisecond)
	passed, since := unheard.generation.Delivered(), len(s.record)
	for _, other := range crowd[1:] {
		other.resumeElsewhere()
	}
	s.runFor(5 * time.Millisecond)
	c.refusedBy = unheard.gateway
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil, "it ended with: %v", c.err)
	again := slices.ContainsFunc(s.record[since:], func(e recorded) bool {
		return e.Kind == record.Stepped && e.From < passed && slices.Contains(c.generations[1:], e.Generation)
	})
	s.expect(!again, "steps ran again")
}

// With thousands of searches open, a look takes longer than its period.
func TestSlowLooksLeaveMostOfTheTimeToMessages(t *testing.T) {
	const cost = 30 * time.Millisecond
	s := newScript(t, replicas(4), func(s *setup) { s.stepDelay = 50 * time.Millisecond })
	s.crowd(120, 40)
	gateway := s.gateway()
	looks, visits := 0, gateway.owner.Visits()
	s.runUntil(time.Second, func() bool {
		if gateway.owner.Visits() > visits {
			looks, visits = looks+1, gateway.owner.Visits()
			gateway.owner.Ticked(gateway.clock(), gateway.clock()+cost)
		}
		return false
	})
	s.expect(looks > 5 && time.Duration(looks)*cost < time.Second/2, "it made %d looks of %v in a second", looks, cost)
	s.finish()
}
