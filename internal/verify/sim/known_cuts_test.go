package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// The gateway still hears its own cell's stages. Its links to the other cell's come back last.
func TestAResumeAtAMuteGatewayRedoesNoStep(t *testing.T) {
	s := newCells(t)
	gateway, own := s.gatewaysOf(2)[0], s.stagesOf(2)
	s.streamingVia(gateway, 800)
	c := s.streamingVia(s.gatewaysOf(1)[0], 400)
	s.cutInAStep(c)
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
	expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
}

// stepsAgainAfterTwoCuts cuts the gateway off twice, and one link stays down from the first cut until after the second.
func stepsAgainAfterTwoCuts(t *testing.T, second time.Duration) int {
	t.Helper()
	s := newScript(t)
	c := s.streaming(20)
	gateway, last, all := s.gateway(), s.at(c, 2), s.stagesWhere(anyStage)
	s.next(record.Stepped, 2)
	heal := s.killLinks(gateway, last)
	s.after(10*time.Millisecond, s.part(gateway, all))
	s.runFor(time.Second)
	s.after(second, s.part(gateway, all))
	s.after(second+linkSpread, heal)
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	return s.stepsAgain()
}

// Only a cut of over two permits starts a silent holder's time anew.
func TestASecondBriefCutOfAGatewayRedoesNoStep(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("steps that ran again after a longer cut", stepsAgainAfterTwoCuts(t, 400*time.Millisecond), 0))
	expectNil(t, atMost("steps that ran again", stepsAgainAfterTwoCuts(t, 100*time.Millisecond), 0))
}

// stepsAgainAfterACutFromAStage cuts a gateway off from both holders of a stage. One link comes back
// some time after the other, and a stream that another gateway runs on that holder is resumed here.
func stepsAgainAfterACutFromAStage(t *testing.T, lag time.Duration) int {
	t.Helper()
	s := newScript(t, twoGateways, replicas(2))
	c := s.request(20, 800)
	s.awaitTokens(c, 5)
	gateway := s.pick(func(p *process) bool { return p.owner != nil && p != c.stream.gateway })
	late := s.at(c, 0)
	for placed := false; !placed; {
		stays := s.newClient(0, 20, 800)
		stays.via, stays.request.Resumable = gateway, false // or it would be sent away
		s.awaitTokens(stays, 1)
		placed = s.at(stays, 0) == late
	}
	heal := s.part(gateway, []*process{late})
	s.after(8*time.Second, s.part(gateway, s.stagesWhere(func(p *process) bool { return p.info.Stage == 0 && p != late })))
	s.after(8*time.Second+lag, heal)
	s.runFor(8 * time.Second)
	s.await("it to admit again", func() bool { return gateway.owner.Admits(gateway.clock()) == nil })
	s.runFor(200 * time.Millisecond)
	steps := s.count(record.Stepped, late)
	s.await("a step", func() bool { return s.count(record.Stepped, late) > steps })
	c.hangUp(0)
	c.via = gateway
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	return s.stepsAgain()
}

// A silent holder keeps its work only while it has no peer, so it is given up as soon as the first link is back.
func TestAResumeJustAfterACutFromAStageRedoesNoStep(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("steps that ran again with both links back", stepsAgainAfterACutFromAStage(t, 0), 0))
	expectNil(t, atMost("steps that ran again", stepsAgainAfterACutFromAStage(t, time.Second), 0))
}

// The first holder is let go because it has an heir, and that hands back before it has rebuilt anything.
func TestAResumeRedoesNoStepIfTheHeirHaltsToo(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2), func(s *setup) { s.standby, s.cost = placement.Never, time.Millisecond })
	c := s.streaming(2000)
	first := s.at(c, 0)
	first.drainWithin(time.Millisecond)
	s.await("an heir", func() bool { return s.at(c, 0) != first })
	heir := s.at(c, 0)
	heir.drainWithin(time.Millisecond)
	s.runUntil(time.Second, func() bool { return heir.dead })
	s.runFor(100 * time.Millisecond)
	c.hangUp(0)
	s.join(1)
	s.runFor(time.Second)
	c.request.Seen = c.request.Seen[:len(c.request.Seen)-1]
	c.connect()
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps ran again", redone)
}

// Witnesses are stages, so the other gateway's word is never asked for.
func TestKnownAStageThatOnlyAnotherGatewayReachesLosesItsStepInFlight(t *testing.T) {
	t.Parallel()
	stepsAgain := func(cut time.Duration) int {
		s := newScript(t, oneStage, twoGateways)
		c := s.streaming(20)
		stage, other := s.next(record.Stepped, 0).by, s.gatewayBesides(c.stream.gateway)
		s.after(cut, s.part(stage, slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p == stage || p == other })))
		s.awaitRightAnswer(c)
		return s.stepsAgain()
	}
	expectNil(t, atMost("steps that ran again after a brief cut", stepsAgain(50*time.Millisecond), 0))
	known.Fails(t, "stage-of-other-gateway-redoes-step", atMost("steps that ran again", stepsAgain(time.Second), 0))
}
