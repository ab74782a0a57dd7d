package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestAResumeDoesNotWaitForGatewaysThatRefuseItsDials(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 100)
	c.stream, c.via = nil, s.gatewaysOf(3)[0]
	for _, p := range s.gatewaysOf(1) {
		s.kill(p)
	}
	since := s.now
	c.connect()
	waited := s.next(record.Began, 0).At - since
	measured(t, "a gateway took the resume after %v", waited)
	s.expect(waited < 200*time.Millisecond, "want under 200 ms")
	s.finish()
	s.expect(c.reused >= 100, "it took over %d positions", c.reused)
}

func TestARelayedRequestWhoseAcceptanceIsLostRunsOnce(t *testing.T) {
	for name, lose := range map[string]func(s *script, front, back *process){
		"in a cut": func(s *script, front, back *process) { s.after(700*time.Millisecond, s.part(front, []*process{back})) },
		"with the front's instance": func(s *script, front, back *process) {
			s.after(5*time.Second, s.block(back, front))
			s.after(4*time.Second, s.freeze(front, betweenTurns, false))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCells(t)
			c := s.sendNextTurn(30)
			since := len(s.record)
			s.patient = true
			lose(s, c.via, s.awaitOwner())
			s.verdict()
			s.expect(c.err == nil && s.stepsAgainSince(since) == 0, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgainSince(since))
		})
	}
}

// The front would otherwise go on with the stream inside its own zone, whose leases then end.
func TestARelayedStreamRedoesNoStepAfterItsGatewaysZoneWasCutOff(t *testing.T) {
	s := newCells(t)
	c, _ := s.relayedTurn()
	s.patient = true
	heal := s.cutZone(append(s.stagesOf(2)[:4], c.via))
	s.runFor(4700 * time.Millisecond)
	heal()
	s.expectNoStepAgain(c, "after the cut")
}

func TestAFrontThatIsCutOffSendsItsResumableStreamsAway(t *testing.T) {
	s := newCells(t)
	c := s.sendNextTurn(30)
	c.request.Resumable = true
	s.awaitTokens(c, 5)
	s.patient = true
	heal := s.cutZone(append(s.holdersOf(c), c.via, s.awaitOwner()))
	c.via = s.gatewaysOf(3)[0]
	s.runFor(5 * time.Second)
	s.expect(c.sentAway, "measured: the stream was still open after 5 s")
	heal()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
}

func TestARelayedPromptThatAdvancesOutlastsTwoOwners(t *testing.T) {
	s := newCells(t, func(s *setup) { s.cost = 10 * time.Millisecond })
	c := s.sendNextTurn(3700)
	c.request.MaxTokens = 5
	for _, after := range []time.Duration{time.Second, 31 * time.Second} {
		s.awaitOwner()
		s.runFor(after)
		s.expect(len(c.request.Seen) == 0, "the prompt was too short")
		s.after(time.Second, s.freeze(s.awaitOwner(), betweenTurns, false))
	}
	s.expectNoStepAgain(c, "after two pauses")
}

func TestARelayedStreamStallsNoLongerForLosingItsOwner(t *testing.T) {
	s := newCells(t)
	c, back := s.relayedTurn()
	for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 }) {
		s.crash(p, betweenTurns, false, false)
	}
	s.runFor(25 * time.Second)
	s.crash(back, betweenTurns, false, false)
	s.awaitClients()
	waited := c.endedAt - c.tokenAt
	s.expect(errors.Is(c.err, owner.ErrStalled) && waited > 28*time.Second && waited < 30*time.Second, "measured: it ended with %v after %v", c.err, waited)
}

func TestARequestGoesToTheOnlyCellThatCanHoldIt(t *testing.T) {
	s := newCells(t, func(s *setup) { s.memory = 64 << 10 })
	s.memory = plenty
	for _, p := range s.stagesOf(3) {
		s.crash(p, betweenTurns, false, false)
		s.startStage(p.info.Replica, p.info.Stage, "", false)
	}
	s.runFor(40 * time.Second)
	for _, p := range slices.Concat(s.gatewaysOf(1), s.gatewaysOf(2)) {
		c := s.newClient(0, 5, 4000)
		c.via = p
		request := c.request
		owner.NameRequest(&request, s.spec, true)
		_, err := p.owner.Generate(&request, &stream{client: c}, p.clock())
		s.expect(errors.Is(err, placement.ErrTooLarge), "its own cell answered %v", err)
		s.runFor(time.Second)
		s.expect(len(c.request.Seen) > 0, "measured: it was refused at %v: %v", p, c.refusal)
		c.cancel()
	}
}

func TestAGatewayServesACellForAsLongAsItsGatewaysAreLost(t *testing.T) {
	s := newCells(t)
	orphans, heir := s.stagesOf(1), s.gatewaysOf(2)[0]
	heal := s.part(heir, s.gatewaysOf(1))
	s.newClient(0, 5, 5).via = heir
	s.runFor(45 * time.Second)
	s.expect(len(slices.DeleteFunc(slices.Clone(orphans), heir.lists)) == 0, "measured: it has given the cell up")
	heal()
	s.runFor(45 * time.Second)
	s.expect(!slices.ContainsFunc(orphans, heir.lists), "measured: it has kept the cell")
	s.finishSmoothly()
}

// routeChecker is a client that makes its first cursor as soon as it is answered.
type routeChecker struct {
	*stream
	hadRoute bool
}

func (r *routeChecker) Answered(err error) { r.hadRoute = err == nil && r.route != nil }

func TestARelayedRequestHasItsRouteWhenItIsAccepted(t *testing.T) {
	s := newCells(t)
	c := s.sendNextTurn(30)
	c.done = true // so that it does not connect by itself
	s.runFor(time.Second)
	request, client := c.request, &routeChecker{stream: &stream{client: c, ticket: ticket{gateway: c.via}}}
	owner.NameRequest(&request, s.spec, true)
	c.via.turn(func(now clock.Time) { client.offer(&request, client, now) })
	s.runFor(time.Second)
	s.expect(client.relayed != nil && client.hadRoute, "measured: relayed: %v; it had a route: %v", client.relayed != nil, client.hadRoute)
}
