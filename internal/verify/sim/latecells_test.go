package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// mostListed runs for a while, and returns the most stages that any gateway listed.
func (s *script) mostListed(d time.Duration) (most int) {
	for end := s.now + d; s.now < end; s.runFor(50 * time.Millisecond) {
		for _, p := range s.processes {
			if p.owner != nil {
				most = max(most, len(p.owner.Peers()))
			}
		}
	}
	return most
}

func TestLateGatewaysStayInTheirCells(t *testing.T) {
	for name, late := range map[string]func(s *script, front *process) []*process{
		"the front": func(_ *script, front *process) []*process { return []*process{front} },
		"the backs": func(s *script, _ *process) []*process { return s.gatewaysOf(1) },
		"all": func(s *script, _ *process) []*process {
			return slices.Concat(s.gatewaysOf(1), s.gatewaysOf(2), s.gatewaysOf(3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCells(t)
			c, _ := s.relayedTurn()
			s.streamingVia(c.via, 300)
			s.patient = true
			for _, p := range late(s, c.via) {
				s.after(8*time.Second, raise(&p.readsLateBy, 700*time.Millisecond))
			}
			most := s.mostListed(10 * time.Second)
			s.expect(most == 6, "measured: a gateway listed %d stages", most)
			s.expectNoStepAgain(c, name)
		})
	}
}

func TestAFrontThatWakesWithNoLeaseDialsNoOtherCell(t *testing.T) {
	s := newCells(t)
	c, _ := s.relayedTurn()
	s.patient, c.via.answerDelay = true, 300*time.Millisecond
	s.after(4*time.Second, s.freeze(c.via, betweenTurns, false))
	most := s.mostListed(8 * time.Second)
	s.expect(most == 6, "measured: a gateway listed %d stages", most)
	s.expectNoStepAgain(c, "after a pause")
}

// The first answers of a cell's stages come one after another, as when a gateway has hundreds of handshakes to make.
func TestAHolderIsNotGivenUpWhileHandshakesStillArrive(t *testing.T) {
	s := newCells(t, func(s *setup) { s.replicas, s.cellSize.Peers = 30, 10 })
	c := s.streamingVia(s.gatewaysOf(1)[0], 100)
	last, front := s.at(c, 1), s.gatewaysOf(2)[0]
	s.streamingVia(front, 400)
	s.cutInAStep(c)
	stages := slices.DeleteFunc(s.stagesOf(1), func(p *process) bool { return p == last })
	for _, p := range s.gatewaysOf(1) {
		s.crash(p, betweenTurns, false, false)
	}
	for i, p := range append(stages, last) {
		s.after(time.Duration(i)*180*time.Millisecond, s.block(p, front))
	}
	before := s.count(record.GaveUp, front) // it may have let go of a cell that it had listed as it started
	c.via = front
	c.connect()
	s.awaitClients()
	givenUp := s.count(record.GaveUp, front) - before
	s.expect(givenUp == 0, "measured: it gave %d holders up", givenUp)
	s.expectNoStepAgain(c, "its resume")
}
