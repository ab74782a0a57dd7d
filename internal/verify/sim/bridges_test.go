package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
)

// These tests are about stages that a gateway can reach only by way of others.

func (s *script) killLinks(gateway *process, stages ...*process) (heal func()) {
	return s.network.partition(&cut{blocks: linksBetween(gateway, stages)})
}

func bridgedLinks(p *process) (count int) {
	p.links.Each(func(s *link.Session) {
		if s.Bridged() {
			count++
		}
	})
	return count
}

func TestAStageThatOnlyItsGatewayMissesRedoesNoStep(t *testing.T) {
	t.Parallel()
	setups := map[string]func(*setup){
		"exact": func(*setup) {}, "inexact": inexact, "standbys": standbys, "batch": func(*setup) {}, "large outputs": wideActivations,
	}
	for name, change := range setups {
		for stage := range 3 {
			if again := stepsAgainBehindADeadLink(t, stage, name == "batch", change); again > 0 {
				t.Errorf("measured: %s: %d steps ran again after a cut in a step of stage %d", name, again, stage)
			}
		}
	}
}

// stepsAgainBehindADeadLink parts a gateway from a machine for good. A step's output arrives after the next stage's permit has ended.
func stepsAgainBehindADeadLink(t *testing.T, stage int, batch bool, change ...func(*setup)) int {
	t.Helper()
	s := newScript(t, append(change, ownMachines, func(s *setup) { s.stepDelay = 150 * time.Millisecond })...)
	c := s.newClient(0, 20, 12)
	if batch {
		c.request.Tier = wire.Batch
	}
	s.awaitTokens(c, 5)
	s.killLinks(s.gateway(), s.machineOf(s.next(record.Stepped, stage).by)...)
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0 && c.longestWait < 3*time.Second, "it waited %v, and ended with %v: %q", c.longestWait, c.err, s.problems)
	return s.unusedStepsAgain()
}

// unusedStepsAgain is for a lone request. It counts what a stage computed twice though the next had only received it, or not even that.
func (s *script) unusedStepsAgain() (again int) {
	computed := make([]int, s.stages+1) // the last is what the gateway has
	for _, e := range s.record {
		if e.Kind == record.Stepped || e.Kind == record.Rebuilt {
			again += max(min(e.From+e.Count, computed[e.Stage])-max(e.From, computed[e.Stage+1]), 0)
		} else if e.Kind != record.Accepted || e.Stage < s.stages {
			continue
		}
		computed[e.Stage] = max(computed[e.Stage], e.From+e.Count)
	}
	return again
}

// The stage has a result that the client never got, and every process but the new gateway reaches it.
func TestAResumeAtAGatewayThatAloneMissesAStageRedoesNoStep(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{time.Second, 4 * time.Second} {
		for _, before := range []time.Duration{0, time.Minute} {
			s := withJuries(t, 1, 3, ownMachines)
			first := s.gateway()
			via := s.gatewayBesides(first)
			missed := s.stagesWhere(func(p *process) bool { return p.info.Stage == 2 })[1:]
			s.after(before+cut, s.killLinks(via, missed...))
			s.runFor(before)
			c := s.streamingVia(first, 400)
			for !slices.Contains(missed, s.at(c, 2)) {
				c = s.streamingVia(first, 400)
			}
			c.via = via
			s.cutInAStep(c)
			c.connect()
			s.awaitRightAnswer(c)
			expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
		}
	}
}

func TestAGatewayServesThroughBridgesUntilItsLinksAreBack(t *testing.T) {
	t.Parallel()
	for _, resets := range []bool{false, true} {
		s := newScript(t, twoGateways, ownMachines)
		clients := s.crowd(8, 2000)
		gateway := clients[0].stream.gateway
		middle := s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 })
		heal := s.network.partition(&cut{resets: resets, blocks: linksBetween(gateway, middle)})
		s.runFor(5 * time.Second)
		s.expect(bridgedLinks(gateway) > 0 && gateway.owner.Admits(gateway.clock()) == nil, "resets: %v: it takes no work", resets)
		heal()
		s.runFor(2 * time.Second)
		s.expect(bridgedLinks(gateway) == 0, "resets: %v: it still uses a bridge", resets)
		f := s.finish()
		s.expect(f.Failovers == 0 && f.RedoneSteps == 0, "resets: %v: %d failovers, and %d steps ran again", resets, f.Failovers, f.RedoneSteps)
	}
}

// Each machine but the stage's freezes in turn, so one of them carries its link at the time.
func TestAStageOutlastsThePauseOfItsBridge(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(5), ownMachines)
	c := s.request(20, 2000)
	s.awaitTokens(c, 5)
	last := s.at(c, 2)
	s.killLinks(s.gateway(), last)
	for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Stage == 2 && p != last }) {
		s.runFor(time.Second)
		s.after(1200*time.Millisecond, forAll(s.machineOf(p), func(p *process) func() { return pause(s.world, p) }))
		s.runFor(1200 * time.Millisecond)
	}
	f := s.finish()
	s.expect(f.Failovers == 0 && c.longestWait < time.Second, "%d failovers, and a wait of %v", f.Failovers, c.longestWait)
}

// The witnesses go on hearing the stage, and none of them can carry its link.
func TestAStageThatNoBridgeReachesLosesItsWorkWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(5), ownMachines, standbys)
	c := s.request(20, 2000)
	s.awaitTokens(c, 50)
	s.after(8*time.Second, s.network.partition(&cut{total: true, blocks: linksBetween(s.gateway(), s.machineOf(s.at(c, 2)))}))
	s.finish()
	measured(t, "the stream waited %.0f ms", ms(c.longestWait))
	s.expect(c.longestWait < 2*time.Second, "want under 2,000")
}
