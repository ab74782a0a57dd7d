package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// These tests are about engines that fail on an input that the request did not give them.

// garble has a stream's first stage compute its next positions wrongly, and the second stage succumb to those.
func (s *script) garble(c *client, effect effect, spares func(seed uint32) bool) *process {
	bad := s.at(c, 0)
	s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, share: 1, spares: spares})
	s.garbage = &poison{effect: effect}
	return bad
}

// The engines are so slow that no check is due for over a minute.
func TestAWrongMachinesOutputIsNotHeldAgainstTheRequest(t *testing.T) {
	for _, effect := range []effect{blamesStep, crashes, exits} {
		s := newChecked(t, 6, slowRestarts, standbys, func(s *setup) { s.cost = 50 * time.Millisecond })
		c := s.streaming(20)
		s.garble(c, effect, nil)
		s.expectMiscomputed(c)
		s.expect(s.exits <= 2 || effect == exits && s.exits == 3, "it ended %d processes", s.exits)
		again := s.retry(c, 7)
		s.runFor(5 * time.Second)
		s.expect(len(again.request.Seen) > 0 && again.refusals == 0, "sent again, it got %d refusals and %v", again.refusals, again.err)
	}
}

func TestAConvictionLiftsTheBarsThatRestOnIt(t *testing.T) {
	s := newChecked(t, 4, func(s *setup) { s.gateways = 3 })
	c := s.streaming(20)
	bad := s.garble(c, blamesStep, func(seed uint32) bool { return seed != c.seed() })
	s.awaitClients()
	s.expect(errors.Is(c.err, owner.ErrPoisonous), "with a flaw that checks miss, it ended with %v", c.err)
	s.flaws[0].spares = nil
	s.awaitConviction(bad)
	for seed := range uint64(12) {
		s.retry(c, seed)
	}
	s.awaitClients()
	s.expect(countFailed(s.clients[1:]) == 0, "%d of 12 retries failed", countFailed(s.clients[1:]))
}
