package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// These tests are about resumes at a gateway that has given some holders up.

// The directory keeps the lost stages listed, so only the gateway's verdicts account for them.
func TestAResumeDoesNotWaitForHoldersThatWereGivenUp(t *testing.T) {
	t.Parallel()
	for _, since := range []time.Duration{350 * time.Millisecond, time.Second, 4 * time.Second} {
		s := newScript(t, replicas(6), twoGateways, standbys, ownMachines, slowSteps, func(s *setup) { s.lease = longLease })
		first, second := s.liveGateways()[0], s.liveGateways()[1]
		c := s.streamingVia(first, 800)
		for range 24 {
			s.streamingVia(second, 800)
		}
		lost := s.stagesWhere(func(p *process) bool { return p.info.Replica == (s.at(c, 0).info.Replica+1)%6 })
		for _, p := range lost {
			s.crash(p, betweenTurns, true, true)
		}
		s.runFor(since)
		c.hangUp(0)
		c.via = second
		began := s.now
		c.connect()
		s.awaitTokens(c, 2)
		limit := 2*3*s.stepDelay + s.permit // the two tokens, and a witness
		measured(t, "%v after the loss, two tokens took %v", since, s.now-began)
		s.expect(s.now-began < limit+20*time.Millisecond, "want under %v", limit)
	}
}

// The holder was out of everybody's reach, so the verdict was right. But its link to this gateway comes back last.
func TestAResumeFindsTheResultsOfAHolderThatHasReturned(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, replicas(3), oneStage, ownMachines, func(s *setup) { s.lease = longLease })
	first, second := s.liveGateways()[0], s.liveGateways()[1]
	returned := s.at(s.streamingVia(second, 800), 0)
	healLast := s.part(second, []*process{returned})
	s.after(time.Second, s.part(returned, slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p == returned })))
	s.runFor(3 * time.Second)
	c := s.streamingVia(first, 400)
	for s.at(c, 0) != returned {
		c = s.streamingVia(first, 400)
	}
	again, steps := s.stepsAgain(), s.count(record.Stepped, returned)
	s.await("a step", func() bool { return s.count(record.Stepped, returned) > steps })
	c.cutWithNoRest()
	c.request.Seen = c.request.Seen[:len(c.request.Seen)-2]
	c.via = second
	c.connect()
	s.after(time.Second, healLast)
	s.awaitClients()
	s.expect(c.err == nil && s.stepsAgain() == again, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgain()-again)
}

// The gateway runs the first resume itself, as when no gateway of that cell will. One of that cell's holders is silent.
func TestAResumeDoesNotWaitForTheHoldersOfAnotherResumesCell(t *testing.T) {
	s := newCells(t)
	gateway, abroad := s.gatewaysOf(3)[0], s.stagesOf(1)
	stranger, own := s.streamingVia(s.gatewaysOf(1)[0], 400), s.streamingVia(s.gatewaysOf(3)[1], 400)
	s.freezeFor(abroad[0], betweenTurns, time.Second)
	stranger.hangUp(0)
	stranger.stream = &stream{client: stranger, ticket: ticket{gateway: gateway}}
	request := stranger.request
	request.Seen, request.Resumed, stranger.stream.sink = slices.Clone(request.Seen), true, stranger.stream
	owner.NameRequest(&request, s.spec, true)
	gateway.turn(func(now clock.Time) { expectNil(t, stranger.stream.StartHere(&request, now)) })
	s.runFor(5 * time.Millisecond)
	own.hangUp(0)
	own.via = gateway
	began := s.now
	own.connect()
	s.awaitTokens(own, 2)
	measured(t, "two tokens took %v", s.now-began)
	s.expect(s.now-began < 80*time.Millisecond, "want under 80 ms")
	s.verdict()
}

// The holder is back, and has worked for the other gateway, a moment after this one's verdict.
func TestAResumeFindsTheResultsOfAHolderThatHasJustReturned(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, replicas(3), oneStage, ownMachines, func(s *setup) { s.lease = longLease })
	first, second := s.liveGateways()[0], s.liveGateways()[1]
	other := s.streamingVia(second, 800)
	returned := s.at(other, 0)
	c := s.streamingVia(first, 400)
	for s.at(c, 0) != returned {
		c = s.streamingVia(first, 400)
	}
	healLast := s.part(second, []*process{returned})
	heal := s.part(returned, s.stagesWhere(func(p *process) bool { return p != returned }))
	s.await("the verdict", func() bool { return second.owner.Stats().Evictions > 0 })
	other.cancel() // or its step in flight would run again, as it may
	heal()
	s.runFor(100 * time.Millisecond)
	again := s.stepsAgain()
	c.hangUp(0)
	c.request.Seen, c.via = c.request.Seen[:len(c.request.Seen)-2], second
	c.connect()
	s.after(time.Second, healLast)
	s.awaitClients()
	s.expect(c.err == nil && s.stepsAgain() == again, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgain()-again)
}
