package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// These tests are of a client that stops hearing its stream shortly before a handover.

// unheardStream returns such a client of one stage, and the stream that runs on.
func (s *script) unheardStream(prompt int) (*client, *stream) {
	c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 100, Resumable: true})
	s.awaitTokens(c, 2)
	unheard := c.stream
	c.stream, c.resumedFrom = nil, len(c.request.Seen)
	s.runFor(100 * time.Millisecond)
	return c, unheard
}

func (s *script) runnerOf(unheard *stream) *process {
	return s.pick(func(p *process) bool { return p.name == unheard.route[0].Name })
}

// handToRebuild returns the old holder and its heir, which has only begun to rebuild.
func (s *script) handToRebuild(unheard *stream) (old, heir *process) {
	old = s.runnerOf(unheard)
	heir = s.pick(func(p *process) bool { return p.holder != nil && p != old })
	gateway, g, peer := unheard.gateway, unheard.generation, s.peerOf(heir)
	gateway.turn(func(now clock.Time) {
		gateway.owner.DropSpare(g, 0, now)
		gateway.owner.AddSpare(g, 0, peer, owner.Spare{}, now)
		gateway.owner.HandOver(g, 0, "it is slow", true, now)
	})
	s.await("the handover", func() bool { return s.runnerOf(unheard) == heir })
	s.runFor(10 * time.Millisecond)
	return old, heir
}

// The first holder has the best results, and a rebuild of the same stream beside them.
func TestASearchCutsAStreamThatHasComeBack(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2))
	c, unheard := s.unheardStream(200)
	s.handToRebuild(unheard)
	s.handToRebuild(unheard)
	c.connect()
	s.expectNoRepeat(c, "after two handovers")
}

// The old holder's binding has become a standby, and the heir never gets as far.
func TestAStandbyThatRanTheStepsKeepsTheirResults(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *script, c *client, unheard *stream, old *process){
		"a hang-up": func(s *script, c *client, unheard *stream, _ *process) {
			c.stream = unheard
			c.hangUp(0)
			s.runFor(6 * time.Second)
		},
		"its gateway's loss": func(s *script, _ *client, unheard *stream, _ *process) {
			s.crash(unheard.gateway, betweenTurns, false, false)()
			s.runFor(8 * time.Second)
		},
		"a lack of memory": func(s *script, _ *client, unheard *stream, _ *process) {
			s.insist(800)
			s.await("the standby's end", func() bool { return unheard.generation.Spare(0) == nil })
		},
	} {
		s := newScript(t, smallStages(false), oneStage, replicas(2), standbys, func(s *setup) { s.cost = time.Millisecond })
		c, unheard := s.unheardStream(200)
		old, heir := s.handToRebuild(unheard)
		s.after(9*time.Second, raise(&heir.engine.slowness, 60))
		end(s, c, unheard, old)
		c.connect()
		s.expectNoRepeatFor(c, name)
	}
}

// The heir has all its inputs, and is in a call for a few of them.
func TestACallInFlightCountsOnlyItsOwnPositions(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2))
	c, unheard := s.unheardStream(60)
	s.handToRebuild(unheard)
	s.runFor(10 * time.Millisecond)
	c.request.Earlier = unheard.where
	c.connect()
	s.expectNoRepeat(c, "in a rebuild")
}

// stepsAgainAfterTheBestHolderIsLost kills the heir just as the resume has chosen it. It counts the first holder's steps.
func stepsAgainAfterTheBestHolderIsLost(t *testing.T, seed uint64, drains bool) (again int) {
	t.Helper()
	s := newSeededScript(t, seed, oneStage, replicas(4))
	c, unheard := s.unheardStream(20)
	old, heir := s.handToRebuild(unheard)
	s.runFor(200 * time.Millisecond)
	ran, since := s.furthest(record.Stepped, old), len(s.record)
	c.connect()
	s.await("its second launch", func() bool { return len(c.generations) == 3 })
	s.crash(heir, betweenTurns, false, false)
	if drains {
		old.drain()
	}
	s.awaitRightAnswer(c)
	rebuildsTo := 0
	for _, e := range s.record[since:] {
		if e.Kind == record.Followed { // the positions before a known token are rebuilds
			rebuildsTo = max(rebuildsTo, e.Count-1)
		}
		if e.Kind == record.Stepped && e.Generation != c.generations[0] {
			again += max(min(e.From+e.Count, ran)-max(e.From, rebuildsTo), 0)
		}
	}
	return again
}

func TestAResumeKeepsTheTokensOfAHolderThatIsThenLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		expectNil(t, atMost("steps that ran again", stepsAgainAfterTheBestHolderIsLost(t, seed, false), 0))
	}
}

func TestAResumeNeedsNoResultsOfADrainingHolder(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("steps that ran again", stepsAgainAfterTheBestHolderIsLost(t, 1, true), 0))
}

// The gateway's link to the holder is dead. That drains, and hands the results to a peer which has answered already.
func TestASearchAsksAgainIfAHolderLeavesWithoutAnswering(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSeededScript(t, seed, oneStage, replicas(4), twoGateways)
		c, unheard := s.unheardStream(20)
		leaving := s.runnerOf(unheard)
		s.await("its end", func() bool { return unheard.ended })
		s.runFor(time.Second)
		c.via = s.gatewayBesides(unheard.gateway)
		s.after(3*time.Second, s.killLinks(c.via, leaving))
		c.connect()
		s.runFor(10 * time.Millisecond)
		leaving.drain()
		s.expectNoRepeat(c, fmt.Sprint("seed ", seed))
	}
}

// The search has taken the standby from its owner, and the resume comes only after its state has gone.
func TestAStandbyThatASearchHasFoundKeepsItsResults(t *testing.T) {
	t.Parallel()
	s := newScript(t, smallStages(false), oneStage, replicas(2), standbys, func(s *setup) { s.cost = time.Millisecond })
	c, unheard := s.unheardStream(200)
	old, _ := s.handToRebuild(unheard)
	gateway := unheard.gateway
	gateway.turn(func(now clock.Time) {
		scout := gateway.owner.Scout(c.request.Tag, now)
		gateway.owner.Locate([]*owner.Generation{scout}, s.peerOf(old), 0, gateway.links.Identity().Epoch, now)
	})
	s.runFor(6 * time.Second)
	c.connect()
	s.expectNoRepeat(c, "after a search")
}
