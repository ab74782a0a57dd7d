package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests are about trials that are short of time, and about requests that outlast their strikes.

// Only the first stage has run the prompt, and each retry comes while the earlier losses are recent.
func TestAPromptThatEndsWholeMachinesIsBarredWhileItIsRetried(t *testing.T) {
	for _, stages := range []int{2, 3} {
		s := newScript(t, replicas(16), packed, func(s *setup) { s.stages = stages })
		c, lost := s.request(20, 20), 0
		for range 5 {
			for {
				s.await("a call", func() bool {
					return c.done || c.stream != nil && c.stream.route != nil && !s.at(c, 0).dead && s.at(c, 0).working
				})
				if c.done {
					break
				}
				s.runFor(5 * time.Millisecond)
				s.loseMachine(s.at(c, 0), false)
				lost++
			}
			s.expect(!errors.Is(c.err, owner.ErrPoisonous), "lost machines convicted it")
			s.runFor(1500 * time.Millisecond)
			c = s.retry(c, c.request.Sampling.Seed)
		}
		s.expect(lost <= 2*maxCasualties+1, "%d stages: with its retries it ended %d machines", stages, lost)
	}
}

func TestPromptsOfAHungCallOutliveItBehindItsStreams(t *testing.T) {
	s := newScript(t, replicas(2), oneStage, slowRestarts, standbys, func(s *setup) {
		s.gateways, s.device.callCost, s.stepDelay = 1, 400*time.Millisecond, 0
	})
	for range 40 {
		s.newClient(0, 20, 125)
		s.runFor(100 * time.Millisecond)
	}
	s.runFor(2 * time.Second)
	hung := s.at(s.clients[0], 0)
	for range 16 {
		s.newClient(0, 4, 5)
	}
	s.runFor(5 * time.Millisecond)
	hung.engine.hangsNext = true
	s.awaitClients()
	s.expect(countFailed(s.clients[:40]) == 0, "%d streams failed", countFailed(s.clients[:40]))
	known.Fails(t, "hung-call-leaves-prompts-no-time", stalls(s.clients))
}

// stalls is an error if any of the clients has stalled.
func stalls(clients []*client) error {
	stalled := slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return !errors.Is(c.err, owner.ErrStalled) })
	if len(stalled) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d requests stalled", len(stalled), len(clients))
}

func TestACrowdOfCopiesOutlivesFourKills(t *testing.T) {
	var clients []*client
	for seed := range uint64(4) {
		s := newSeededScript(t, 2*seed, replicas(6), oneStage, func(s *setup) {
			s.gateways, s.cost, s.maxPositions, s.stepDelay, s.device.callCost = 1, time.Millisecond, 4000, 0, 20*time.Millisecond
			s.standby, s.stateIgnoresSampling = placement.ByBudget, true
		})
		s.watch = nil
		request := s.newClient(0, 3000, 30).request
		for i := range 120 {
			request.Sampling.Seed++
			s.send(time.Duration(min(i, 20)*30+max(i-20, 0)*200)*time.Millisecond, request)
		}
		killed := map[int]bool{}
		for range 4 {
			s.runFor(time.Second)
			victim := s.pick(func(p *process) bool { return p.holder != nil && !killed[p.info.Replica] })
			killed[victim.info.Replica] = true
			s.after(2*time.Second, s.crash(victim, betweenTurns, false, false))
		}
		s.awaitClients()
		clients = append(clients, s.clients...)
	}
	known.Fails(t, "kills-stall-crowd-of-copies", stalls(clients))
}

// beyond is an error if more processes have ended than a limit allows.
func beyond(ended, limit int) error {
	if ended <= limit {
		return nil
	}
	return fmt.Errorf("it ended %d processes, where the limit is %d", ended, limit)
}

// Each heir rebuilds the bad position, and makes a few tokens before it ends.
func TestAStreamThatEndsEnginesAMomentLateHasEightTries(t *testing.T) {
	s := newScript(t, replicas(7), oneStage, func(s *setup) { s.gateways, s.stepDelay, s.device.callCost = 1, 0, 20*time.Millisecond })
	s.watch = nil
	bad, ended := s.poison(s.newClient(0, 20, 200), 0, 40, exits), 0
	var damage func(*process)
	damage = func(p *process) {
		bad.onSpared = damage
		s.after(100*time.Millisecond, func() {
			if !p.dead {
				ended++
				s.after(time.Second, s.crash(p, betweenTurns, false, false))
			}
		})
	}
	bad.onSpared = damage
	s.awaitClients()
	known.Fails(t, "late-crash-ends-many", beyond(ended, 2*maxCasualties))
}

func TestARetryOfAPromptThatEndsEnginesOneCallLateHasOneTry(t *testing.T) {
	s := newScript(t, replicas(24), oneStage, func(s *setup) {
		s.gateways, s.cost, s.maxPositions, s.stepDelay, s.device.callCost = 1, 100*time.Microsecond, 4000, 0, 10*time.Millisecond
	})
	s.crowd(48, 900)
	c := s.newClient(0, 3000, 20)
	s.poison(c, 0, 100, exits).late = true
	s.await("its ending", func() bool { return c.done })
	s.runFor(1500 * time.Millisecond)
	c = s.retry(c, c.request.Sampling.Seed)
	s.await("its retry's ending", func() bool { return c.done })
	known.Fails(t, "late-crash-ends-many", beyond(s.exits, 2*maxCasualties+1))
}
