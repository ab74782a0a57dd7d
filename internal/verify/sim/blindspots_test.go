package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// These tests are about what could hide a machine that computes wrongly.

func TestASlowSpellPutsNoCheckOff(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage)
	p := s.at(s.streaming(10), 0)
	s.runFor(5 * time.Second)
	p.engine.slowness = 1000
	s.runFor(10 * time.Second)
	p.engine.slowness = 0
	s.runFor(5 * time.Second)
	s.spoil(p, 1)
	s.runFor(2500 * time.Millisecond)
	s.expectOut(p.name)
}

func TestManyMovesHideNoWrongMachine(t *testing.T) {
	for _, then := range []string{"runs on", "resumes", "ends"} {
		t.Run(then, func(t *testing.T) {
			const moves = wire.MaxMakers + 8
			s := newChecked(t, moves+3, oneCheckedStage, standbys, func(s *setup) { s.gateways, s.keepTurns = 1, time.Hour })
			c, bad := s.movedOff(1500)
			left := map[string]bool{bad.info.Host: true}
			for range moves {
				from := s.at(c, 0)
				left[from.info.Host] = true
				s.gateway().turn(func(now time.Duration) {
					s.gateway().owner.SetCordons(func(host, _ string) bool { return left[host] }, now)
				})
				s.await("a move", func() bool { return s.at(c, 0) != from })
				s.awaitTokens(c, 2)
			}
			switch then {
			case "resumes":
				c.hangUp(0)
			case "ends":
				s.awaitClients()
			}
			s.flaws[0].spares = nil
			s.awaitConviction(bad)
			switch then {
			case "resumes":
				c.connect()
			case "ends":
				next := s.askAbout(c, 100, 5)
				s.awaitClients()
				s.expect(next.reused == 0, "a later request began with %d positions that the machine had computed", next.reused)
				return
			}
			s.expectMiscomputed(c)
		})
	}
}

func TestASlowStartPutsNoCheckOff(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage, func(s *setup) { s.cost = 100 * time.Millisecond })
	s.runFor(time.Second)
	s.cost = time.Millisecond
	p := s.at(s.streaming(10), 0)
	s.spoil(p, 1)
	s.runFor(2500 * time.Millisecond)
	s.expectOut(p.name)
}

// No request's call shows that the engines have become quick.
func TestASlowStartPutsNoIdleMachinesCheckOff(t *testing.T) {
	for _, slowFor := range []time.Duration{time.Second, 15 * time.Second} {
		s := newChecked(t, 3, oneCheckedStage, func(s *setup) { s.cost = 100 * time.Millisecond })
		p, gateway := s.processes[0], s.gateway()
		for until := s.now + slowFor; s.now < until; s.runFor(time.Second) { // as after rebuilds that diverge
			gateway.turn(func(now time.Duration) { gateway.owner.Advise(s.peerOf(p), &wire.Check{}, now) })
		}
		s.cost = time.Millisecond
		s.runFor(30 * time.Second)
		s.spoil(p, 1)
		s.runFor(2500 * time.Millisecond)
		s.expectOut(p.name)
	}
}
