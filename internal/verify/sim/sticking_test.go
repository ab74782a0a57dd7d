package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests have engines that make calls of several seconds.

// timeOthersCalls follows the longest wait for a token, less the slow calls that had the stream's own positions.
// Those must be waited for, or a step would run twice.
func (s *script) timeOthersCalls() (longest *time.Duration) {
	longest = new(time.Duration)
	watch, waitsSince := s.watch, map[uint64]clock.Time{}
	s.watch = func(p *process, e *record.Event) {
		watch(p, e)
		since, begun := waitsSince[e.Generation]
		computes := e.Kind == record.Stepped || e.Kind == record.Rebuilt
		switch {
		case e.Kind == record.Emitted:
			if waitsSince[e.Generation] = s.now; begun {
				*longest = max(*longest, s.now-since)
			}
		case begun && computes:
			waitsSince[e.Generation] += p.engine.stuckFor
		}
	}
	return longest
}

// stickInTurn has a call of 4 s at the second stage of some streams, and then more trouble for one of them.
// It is a call of steps. Streams in an export that sticks keep no copy to go back to, which is sticking-holders-add-up.
func stickInTurn(t *testing.T, seed uint64, standby placement.Standby, then func(*script, *client)) {
	t.Helper()
	s := newSeededScript(t, seed, replicas(2), wideActivations, func(s *setup) { s.standby = standby })
	longest := s.timeOthersCalls()
	for i := range 8 {
		s.request(20+10*i, 100)
	}
	c := s.clients[7]
	s.awaitTokens(c, 5)
	sticks, watch := s.at(c, 1), s.watch
	s.watch = func(p *process, e *record.Event) {
		if p == sticks && e.Kind == record.Stepped {
			p.engine.stuckFor, sticks = 4*time.Second, nil
		}
		watch(p, e)
	}
	then(s, c)
	s.awaitClients()
	measured(t, "a stream waited %v for calls that it was not in", *longest)
	s.expect(*longest < 5*time.Second, "want under 5 s")
}

func TestEnginesThatStickInTurnShareAStreamsPatience(t *testing.T) {
	stickInTurn(t, 1, placement.Never, func(s *script, c *client) {
		s.runFor(2800 * time.Millisecond)
		s.at(c, 2).engine.stuckFor = 10 * time.Second
	})
}

// The first stage has forgotten the outputs that the lost standbys had.
func TestAStreamGoesBackIfItsRebuildsSourceSticks(t *testing.T) {
	for seed := range uint64(8) {
		stickInTurn(t, seed, placement.Always, func(s *script, c *client) {
			s.crash(s.spareOf(c, 1), betweenTurns, false, false)
			s.startStage(2, 1, "", false)
			s.runFor(800 * time.Millisecond)
			s.at(c, 0).engine.stuckFor = 10 * time.Second
			s.sendTo(s.at(c, 0))
		})
	}
}

func TestAHandoverDoesNotWaitForAStuckExport(t *testing.T) {
	s := costly(t, oneStage)
	c := s.request(2000, 200)
	s.awaitTokens(c, 20)
	holder, g := s.at(c, 0), c.stream.generation
	s.standbyOf(0).engine.importCost = 40 * time.Millisecond // so that tokens come meanwhile
	s.awaitTokens(c, 3)
	holder.drain()
	s.await("the handover", func() bool { return !g.Current(0).Serving() })
	holder.engine.stuckFor = 10 * time.Second
	s.awaitClients()
	measured(t, "the stream waited %v", c.longestWait)
	s.expect(c.err == nil && c.longestWait < 2*time.Second, "want under 2 s")
}

// With large logs, a holder that sticks with a result undelivered cannot be left while its reader is being rebuilt.
func TestKnownAStreamIsPassedBetweenHoldersThatKeepSticking(t *testing.T) {
	t.Parallel()
	const call = 4 * time.Second
	var verdict error
	for seed := uint64(0); seed < 200 && verdict == nil; seed++ { // about one in 25 shows it
		s := newSeededScript(t, seed, replicas(2), wideActivations, func(s *setup) {
			s.standby, s.eventLimit, s.maxPositions = placement.ByBudget, 20*maxEvents, 4000
		})
		longest := s.timeOthersCalls()
		for range 8 {
			s.request(50, 700)
		}
		s.runFor(400 * time.Millisecond)
		for range 8 {
			if p := s.pick(func(p *process) bool { return p.holder != nil && p.holder.Live() > 0 }); p != nil {
				p.engine.stuckFor = call
			}
			s.runFor(time.Second + s.upTo(3*time.Second))
		}
		s.awaitClients()
		if *longest > 5*time.Second {
			verdict = fmt.Errorf("on seed %d a stream waited %v for calls that it was not in", seed, *longest)
		}
	}
	known.Fails(t, "sticking-holders-add-up", verdict)
}
