package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// unheardTry has a gateway start a request, of which its client hears nothing.
func (s *script) unheardTry(c *client, request owner.Request, gateway *process) {
	try := &stream{client: c, ticket: ticket{gateway: gateway}}
	owner.NameRequest(&request, s.spec, true)
	gateway.turn(func(now clock.Time) { try.offer(&request, try, now) })
}

func TestTriesWithOneTicketRunEachStepOnce(t *testing.T) {
	for _, cell := range []int{0, 1, 3} {
		// The first try comes late, or is in its prompt, or has tokens, or has ended.
		for _, lead := range []time.Duration{-5 * time.Second, -time.Second, 50 * time.Millisecond, time.Second, 8 * time.Second} {
			t.Run(fmt.Sprintf("cell %d, %v", cell, lead), func(t *testing.T) {
				s := newCells(t, func(s *setup) {
					if cell == 0 {
						s.gateways = 2
					}
				})
				c := s.newClient(max(lead, 0), 200, 100)
				c.request.Resumable, c.via = true, s.gatewaysOf(cell)[1]
				first := c.request
				c.request.Retried = true
				s.after(max(-lead, 0), func() { s.unheardTry(c, first, s.gatewaysOf(min(cell, 1))[0]) })
				s.runFor(10 * time.Second)
				s.verdict()
				s.expect(c.err == nil && c.refusals+s.stepsAgainSince(0) == 0, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgainSince(0))
			})
		}
	}
}

func TestARetryFindsTheWorkOfAFrozenGateway(t *testing.T) {
	for i := range 2 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := newCells(t)
			c, frozen := s.newClient(time.Second, 200, 100), s.gatewaysOf(1)[i]
			c.request.Resumable, c.via, s.patient = true, s.gatewaysOf(2)[0], true
			s.unheardTry(c, c.request, frozen)
			c.request.Retried = true
			s.runFor(600 * time.Millisecond)
			s.after(3*time.Second, s.freeze(frozen, betweenTurns, false))
			s.verdict()
			s.expect(c.err == nil && c.refusals+s.stepsAgainSince(0) == 0, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgainSince(0))
		})
	}
}

// No directory drops the lost gateways. The cell that is next in line has had no reason to miss them.
func TestARetryLooksIntoACellThatHasLostItsGateways(t *testing.T) {
	for _, asked := range []int{2, 3} {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			s := newCells(t)
			s.directory.outage()
			s.runFor(3 * time.Second)
			c, lost := s.newClient(time.Second, 200, 100), s.gatewaysOf(1)
			c.via = s.gatewaysOf(asked)[0]
			s.unheardTry(c, c.request, lost[0])
			c.request.Retried = true
			s.runFor(600 * time.Millisecond)
			for _, gateway := range lost {
				s.crash(gateway, betweenTurns, true, false)
			}
			s.awaitRightAnswer(c)
			s.expect(c.refusals+s.stepsAgainSince(0) == 0, "measured: %d refusals, and %d steps ran again", c.refusals, s.stepsAgainSince(0))
		})
	}
}

func TestARetryWithNoEarlierTryStillGoesToItsPrefix(t *testing.T) {
	s := newCells(t)
	c := s.sendNextTurn(30)
	c.request.Retried = true
	s.finishSmoothly()
	s.expect(c.found == 192, "it found %d positions stored", c.found)
}

// The earlier try is a resume, so every holder of its cell has seen a rank. Only their lengths tell which of them to name.
func TestAScoutLearnsWhichHoldersHaveTheResultsOfAResume(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.resumable(200)
	c.hangUp(0)
	c.connect()
	s.awaitTokens(c, 5)
	gateway, holder := s.gateway(), s.at(c, 1)
	var lengths []int
	s.overhear = func(m wire.Message) {
		if located, ok := m.(*wire.Located); ok {
			for _, a := range located.Answers {
				lengths = append(lengths, a.Length)
			}
		}
	}
	gateway.turn(func(now clock.Time) {
		scout := gateway.owner.Scout(c.request.Tag, now)
		gateway.owner.Locate([]*owner.Generation{scout}, s.peerOf(holder), 0, gateway.links.Identity().Epoch, now)
	})
	s.runFor(50 * time.Millisecond)
	s.expect(len(lengths) == 1 && lengths[0] > len(c.request.Prompt), "measured: it was told the lengths %v", lengths)
	s.finish()
}

// retryTwiceAtOnce returns how many steps ran again. Each search for an earlier try is over before the other retry starts.
func retryTwiceAtOnce(t *testing.T, cell, gateway int) int {
	s := newCells(t)
	c := s.newClient(time.Second, 200, 100)
	c.request.Resumable, c.request.Retried, c.via = true, true, s.gatewaysOf(1)[0]
	s.runFor(time.Second - time.Microsecond)
	s.unheardTry(c, c.request, s.gatewaysOf(cell)[gateway])
	s.runFor(10 * time.Second)
	s.awaitClients()
	s.expect(c.err == nil, "it ended with %v", c.err)
	again := s.stepsAgainSince(0)
	measured(t, "%d steps ran again", again)
	return again
}

func TestTwoRetriesAtOnceInOneCellRunEachStepOnce(t *testing.T) {
	for gateway := range 2 {
		t.Run(fmt.Sprint(gateway), func(t *testing.T) {
			if retryTwiceAtOnce(t, 1, gateway) > 0 {
				t.Error("want none")
			}
		})
	}
}

func TestKnownTwoRetriesAtOnceInTwoCellsBothRun(t *testing.T) {
	known.Fails(t, "two-retries-run-in-two-cells", atMost("steps that ran again", retryTwiceAtOnce(t, 2, 0), 0))
}
