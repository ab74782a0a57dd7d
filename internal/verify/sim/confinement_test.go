package sim

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/relay"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about requests that name their cell, and about what retries cost the others.

const ticketsMode = "tickets"

// runWithTickets is runInCells with clients that retry.
func runWithTickets(seed uint64, trace io.Writer) Result {
	m := *modeOf(seed)
	m.name, m.divided, m.ticketed = ticketsMode, true, true
	return runMode(&m, seed, trace)
}

func TestSeedsWithTickets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		if r := runWithTickets(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// countQuestions counts, from now on, how often a holder is asked about some request.
func (s *script) countQuestions() *int {
	count := new(int)
	s.overhear = func(m wire.Message) {
		if locate, asks := m.(*wire.Locate); asks {
			*count += len(locate.Questions)
		}
	}
	return count
}

func TestTriesThatNameTheirCellRunEachStepOnceAndAskNoOther(t *testing.T) {
	// The first try comes late, or is in its prompt, or has tokens, or has ended.
	for _, lead := range []time.Duration{-time.Second, 50 * time.Millisecond, time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			s := newCells(t)
			gateways, questions := s.gatewaysOf(1), s.countQuestions()
			c := s.newClient(max(lead, 0), 200, 100)
			c.via, c.request.Cell = gateways[1], gateways[1].owner.CellName()
			first := c.request
			c.request.Retried = true
			s.after(max(-lead, 0), func() { s.unheardTry(c, first, gateways[0]) })
			s.runFor(10 * time.Second)
			s.verdict()
			s.expect(c.err == nil && c.refusals+s.stepsAgainSince(0) == 0, "measured: it ended with %v, and %d steps ran again", c.err, s.stepsAgainSince(0))
			s.expect(*questions == len(s.stagesOf(1)), "measured: %d holders were asked, and the cell has %d", *questions, len(s.stagesOf(1)))
		})
	}
}

func TestARequestThatNamesItsCellIsSentToItsPrefixAndNotRelayed(t *testing.T) {
	s := newCells(t)
	c := s.sendNextTurn(30)
	c.request.Cell = c.via.owner.CellName()
	s.await("a refusal", func() bool { return c.refusal != nil })
	other, ok := errors.AsType[*relay.OtherCellError](c.refusal)
	if home := s.gatewaysOf(1)[0]; !ok || other.Cell != home.owner.CellName() || len(c.generations) > 0 {
		t.Fatalf("it got %#v, after %d generations", c.refusal, len(c.generations))
	}
	c.via, c.request.Cell = s.gatewaysOf(1)[1], other.Cell
	s.verdict()
	s.expect(c.err == nil && c.found == 192, "it ended with %v, and found %d positions stored", c.err, c.found)
}

// Its colleagues would not look for the try where it may have run it.
func TestAGatewayThatCannotKeepATryInTheCellThatItNamesRefusesIt(t *testing.T) {
	for name, spoil := range map[string]func(s *script, c *client){
		"another cell's gateway": func(s *script, c *client) { c.via = s.gatewaysOf(2)[0] },
		"one that borrows": func(s *script, _ *client) {
			for _, p := range s.stagesOf(1) {
				if p.info.Stage == 0 {
					s.kill(p)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCells(t)
			c := s.newClient(time.Second, 200, 100)
			c.via = s.gatewaysOf(1)[0]
			c.request.Cell, c.request.Retried = c.via.owner.CellName(), true
			spoil(s, c)
			s.await("an answer", func() bool { return c.refusal != nil || len(c.generations) > 0 })
			_, refused := errors.AsType[*relay.OtherCellError](c.refusal)
			s.expect(refused, "measured: it got %v", c.refusal)
		})
	}
}

func TestARetryThatIsRefusedAsksNoHolder(t *testing.T) {
	for _, cell := range []int{0, 1} {
		t.Run(fmt.Sprint(cell), func(t *testing.T) {
			s := newCells(t, func(s *setup) {
				if s.maxGenerations = 1; cell == 0 {
					s.gateways = 2
				}
			})
			gateway := s.gatewaysOf(cell)[0]
			s.streamingVia(gateway, 800)
			questions := s.countQuestions()
			c := s.newClient(time.Millisecond, 200, 100)
			c.via, c.request.Retried = gateway, true
			s.await("an answer", func() bool { return c.refusal != nil || len(c.generations) > 0 })
			s.expect(errors.Is(c.refusal, placement.ErrOverloaded) && *questions == 0, "measured: it got %v, after %d questions", c.refusal, *questions)
		})
	}
}

func TestAFloodOfRetriesThatNameNoCellIsRationed(t *testing.T) {
	s := newCells(t)
	gateway := s.gatewaysOf(1)[0]
	for range 700 {
		c := s.newClient(time.Millisecond, 2, 1)
		c.via, c.request.Retried = gateway, true
	}
	s.runFor(2 * time.Millisecond)
	searches := gateway.owner.Relay.Live()
	s.expect(searches > 400 && searches <= 501, "measured: %d searches cover the fleet", searches)
}
