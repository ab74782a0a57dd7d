package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// applicant offers one request as baton.Gateway.Generate does, which waits a little to learn whether there is room.
type applicant struct {
	deafSink
	request    owner.Request
	sentAt     clock.Time
	answeredIn time.Duration
	accepted   bool
}

func (s *script) apply(gateway *process, prompt []uint32, tokens int) *applicant {
	a := &applicant{request: owner.Request{Prompt: prompt, MaxTokens: tokens, Patient: true}, sentAt: s.now}
	a.gateway = gateway
	owner.NameRequest(&a.request, s.spec, true)
	s.requested[0] = true
	gateway.turn(func(now clock.Time) { a.offer(&a.request, a, now) })
	return a
}

func (a *applicant) Answered(err error) {
	if !a.waitsOn(err, a) {
		a.accepted, a.answeredIn = err == nil, a.gateway.world.now-a.sentAt
	}
}

// burst gives every gateway some requests, with a gap between any two, and counts those that are accepted.
func (s *script) burst(each int, gap time.Duration, prompt func() []uint32) (accepted int) {
	var all []*applicant
	for _, p := range s.processes {
		for i := 0; p.owner != nil && i < each; i++ {
			all = append(all, s.apply(p, prompt(), 10))
			if gap > 0 {
				s.runFor(gap)
			}
		}
	}
	s.runFor(time.Second)
	for _, a := range all {
		if a.accepted {
			accepted++
		}
	}
	return accepted
}

func (s *script) promptsOf(length int) func() []uint32 {
	return func() []uint32 { return randomPrompt(s.random, length) }
}

func TestManyGatewaysAdmitAsManyPromptsAsOne(t *testing.T) {
	t.Parallel()
	for _, length := range []int{100, 500, 2000} {
		admitted := func(gateways int, gap time.Duration) int {
			s := costly(t, replicas(2), func(s *setup) { s.gateways, s.keepTurns = gateways, 0 })
			for range 8 {
				s.request(200, 2)
			}
			s.awaitClients()
			s.runFor(5 * time.Second)
			return s.burst(144/gateways, gap, s.promptsOf(length))
		}
		// Reports count the standbys of long prompts too, so fewer get in if they come one by one.
		one, spaced, many := admitted(1, 0), admitted(1, 3*time.Millisecond), admitted(12, 0)
		measured(t, "of prompts of %d ms, one gateway accepted %d, or %d one by one, and twelve %d", length, one, spaced, many)
		if 10*many > 11*max(one, spaced) || 4*many < 3*min(one, spaced) {
			t.Errorf("of prompts of %d ms, one gateway accepted %d and twelve %d", length, one, many)
		}
	}
}

func TestOnlyOneGatewayGivesTheLastPlaceAway(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{2, 4, 12} {
		for _, each := range []int{1, 2, 5, 30} {
			s := costly(t, replicas(3), func(s *setup) {
				s.stages, s.gateways, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, gateways, 24<<20, time.Microsecond, time.Second, 0
			})
			length := int(float64(s.memory*15/16)/(float64(each)+0.7))/int(wire.PositionBytes(s.spec, 0)) - 20
			accepted := s.burst(each, 0, s.promptsOf(length)) + s.burst(each, 0, s.promptsOf(length))
			measured(t, "%d gateways accepted %d, where %d fit", gateways, accepted, 2*each)
			if accepted > 2*each || accepted < 2*each-each/2 {
				t.Errorf("%d gateways accepted %d, where %d fit", gateways, accepted, 2*each)
			}
		}
	}
}

func TestAFrozenHolderDelaysAClaimOnlyUntilItIsSuspected(t *testing.T) {
	t.Parallel()
	for frozen := range 2 {
		s := costly(t, replicas(2), oneStage, func(s *setup) { s.gateways = 4 })
		s.runFor(3 * time.Second)
		s.freezeFor(s.processes[frozen], betweenTurns, 5*time.Second)
		all := []*applicant{s.apply(s.gateway(), randomPrompt(s.random, 900), 1), s.apply(s.processes[5], randomPrompt(s.random, 900), 1)}
		s.runFor(time.Second)
		for _, a := range all {
			s.expect(a.accepted && a.answeredIn < 700*time.Millisecond, "accepted: %v, after %v", a.accepted, a.answeredIn)
		}
	}
}

// The fronts are full, so each sends its burst on to the other cells.
func TestRelayedRequestsClaimTheirRoom(t *testing.T) {
	s := newCells(t, func(s *setup) { s.gateways, s.cost, s.maxPositions, s.keepTurns = 18, time.Millisecond, 4000, 0 })
	s.burst(2, 20*time.Millisecond, s.promptsOf(100))
	s.runFor(10 * time.Second)
	for range 2 {
		for _, p := range s.gatewaysOf(1) {
			for range 20 {
				s.apply(p, randomPrompt(s.random, 900), 1)
			}
		}
		s.runFor(350 * time.Millisecond)
	}
	total := 0
	for _, p := range s.stagesOf(2) {
		total += p.holder.Live()
		s.expect(p.holder.Live() <= 4, "%v has %d prompts of 0.9 s", p, p.holder.Live())
	}
	s.expect(total >= 12, "the other cell's stages have only %d prompts", total)
}

// The requests have waited their 0.8 s for something else, such as an engine's first measurement.
func TestKnownRequestsThatCanWaitNoMoreOverbook(t *testing.T) {
	t.Parallel()
	accepted := func(gateways int) (count int) {
		s := costly(t, replicas(2), func(s *setup) { s.gateways, s.keepTurns = gateways, 0 })
		for range 8 {
			s.request(200, 2)
		}
		s.awaitClients()
		s.runFor(5 * time.Second)
		for range 144 / gateways {
			for _, gateway := range s.liveGateways() {
				request := owner.Request{Prompt: randomPrompt(s.random, 2000), MaxTokens: 10}
				owner.NameRequest(&request, s.spec, true)
				gateway.turn(func(now clock.Time) {
					if _, err := gateway.owner.Generate(&request, new(deafSink), now); err == nil {
						count++
					}
				})
			}
		}
		return count
	}
	known.Fails(t, "late-burst-overbooks", atMost("prompts that twelve gateways accepted", accepted(12), 2*accepted(1)))
}
