package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// The gateway still hears its own cell's stages, so it gives the other cell's up. Their links come back last.
func TestKnownAResumeAtAMuteGatewayRedoesAStep(t *testing.T) {
	s := newCells(t)
	gateway, own := s.gatewaysOf(2)[0], s.stagesOf(2)
	s.streamingVia(gateway, 800)
	c := s.streamingVia(s.gatewaysOf(1)[0], 400)
	s.hangUpInAStep(c)
	s.runFor(20 * time.Millisecond)
	for _, p := range s.gatewaysOf(1) {
		s.crash(p, betweenTurns, false, false)
	}
	mute := func(d time.Duration, stages []*process) {
		s.after(d, s.network.partition(&cut{blocks: func(from, to *process) bool { return from == gateway && slices.Contains(stages, to) }}))
	}
	mute(4*time.Second, own)
	mute(4100*time.Millisecond, s.stagesWhere(func(p *process) bool { return !slices.Contains(own, p) }))
	c.via = gateway
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	known.Fails(t, "mute-gateway-redoes-step", atMost("steps that ran again", s.stepsAgain(), 0))
}

// The first gateway hears neither the hang-up nor its holder, and the resume has not asked the newcomer.
func TestKnownAStreamRunsBesideItsResumeOnANewcomer(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, oneStage, replicas(1))
	c := s.request(20, 400)
	s.awaitTokens(c, 5)
	first := c.stream.gateway
	s.after(3*time.Second, s.block(s.at(c, 0), first))
	c.hangUp(1900 * time.Millisecond)
	c.via = s.pick(func(p *process) bool { return p.owner != nil && p != first })
	c.connect()
	s.awaitTokens(c, 3)
	s.join(1)
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	known.Fails(t, "stream-runs-beside-resume", atMost("steps that ran again", s.stepsAgainSince(0), 0))
}
