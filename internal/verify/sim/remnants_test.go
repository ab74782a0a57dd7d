package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

func (s *script) resumable(tokens int) *client {
	request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: tokens, Resumable: true}
	request.Sampling.Seed = 1
	c := s.send(0, request)
	s.awaitTokens(c, 1)
	return c
}

// insist sends work that was accepted elsewhere, so that no lack of memory refuses it.
func (s *script) insist(prompt int) *client {
	return s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 2, Resumable: true, Resumed: true})
}

func TestTheResultsOfAFinishedStreamOutlastOtherWork(t *testing.T) {
	for name, work := range map[string]func(*script){
		"many short streams": func(s *script) {
			for range 40 {
				s.awaitTokens(s.insist(20), 1)
			}
		},
		"a prompt that needs all the memory": func(s *script) {
			s.runFor(100 * time.Millisecond)
			s.insist(850)
			s.runFor(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, replicas(1), func(s *setup) { s.stages, s.memory, s.stateBytes, s.cost = 1, 256<<10, 256, 10*time.Microsecond })
			c := finishUnheard(s)
			work(s)
			c.connect()
			s.finish()
			s.expect(c.reused > 0, "the resume computed everything again")
		})
	}
}

func TestADrainWaitsForTheResultsThatItCannotHandOn(t *testing.T) {
	s := newScript(t, replicas(1))
	c := finishUnheard(s)
	leaving := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 })
	leaving.drain()
	s.runFor(4 * time.Second)
	if leaving.dead {
		t.Fatal("the only stage that had the results has left")
	}
	c.connect()
	s.expectEachStepOnce(c)
	s.await("the drain's end", func() bool { return leaving.dead })
}

// The first stage's checksums differ from its reader's since the rebuild, though the outputs that the client missed do not.
func TestAResumeOfAnInexactModelRedoesNoStepLongAfterARebuild(t *testing.T) {
	for name, change := range map[string]func(*setup){"small logs": func(*setup) {}, "large logs": wideActivations} {
		s := newScript(t, change, inexact)
		c := s.resumable(60)
		s.kill(s.at(c, 0))
		s.awaitTokens(c, 5)
		unheard := c.stream
		c.stream = nil
		s.await("its end", func() bool { return unheard.ended })
		since := len(s.record)
		c.connect()
		s.awaitClients()
		stepped := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped })
		s.expect(c.err == nil && !stepped, "%s: it ended with %v; steps ran again: %v", name, c.err, stepped)
	}
}

func inexact(s *setup) { s.whimsy, s.inexact = 1, true }

// An heir computes other outputs than its reader has had, and at the last stage other tokens than the history has.
func TestAResumeOfAnInexactModelRedoesNoStepAfterARebuild(t *testing.T) {
	for name, change := range map[string]func(*setup){"small logs": func(*setup) {}, "large logs": wideActivations} {
		for stage := range 3 {
			s := newScript(t, inexact, change)
			c := s.resumable(60)
			again := s.resumeFromBeforeAKill(c, stage)
			s.expect(c.reused > 0 && !again, "%s, stage %d: it reused %d positions; steps ran again: %v", name, stage, c.reused, again)
		}
	}
}

// resumeFromBeforeAKill reports whether the resume ran a step again.
func (s *script) resumeFromBeforeAKill(c *client, stages ...int) (again bool) {
	s.awaitTokens(c, 5)
	holders, unheard := s.holdersOf(c), c.stream
	c.stream = nil
	s.runFor(100 * time.Millisecond)
	for _, stage := range stages {
		s.kill(holders[stage])
	}
	s.runFor(500 * time.Millisecond)
	passed, since := unheard.generation.Delivered(), len(s.record)
	c.connect()
	s.finish()
	return slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < passed })
}

func withNotes(s *setup) { s.notes = true }

// The first tokens' notes are lost with the last stage, and its heir has only those of its own tokens.
func TestAResumeOfAnInexactModelWithNotesRedoesNoStep(t *testing.T) {
	for stages := 1; stages <= 3; stages++ {
		for _, lost := range [][]int{{stages - 1}, {0, stages - 1}} {
			s := newScript(t, inexact, withNotes, func(s *setup) { s.stages = stages })
			again := s.resumeFromBeforeAKill(s.resumable(60), slices.Compact(lost)...)
			s.expect(!again, "measured: after the loss of stages %v of %d, healthy ones ran steps again", lost, stages)
		}
	}
}

// The resume itself computes that stage anew, and the others keep what they have.
func TestAResumeOfAnInexactModelRedoesOnlyAStageThatIsLost(t *testing.T) {
	for i := range 6 {
		stage := i % 3
		s := newScript(t, inexact, func(s *setup) { s.notes = i >= 3 })
		c := s.resumable(60)
		s.awaitTokens(c, 5)
		victim, unheard := s.at(c, stage), c.stream
		c.stream = nil
		s.runFor(200 * time.Millisecond)
		passed := unheard.generation.Delivered()
		c.stream = unheard
		c.hangUp(0)
		s.runFor(50 * time.Millisecond)
		s.kill(victim)
		s.runFor(50 * time.Millisecond)
		since := len(s.record)
		c.connect()
		s.finish()
		again := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < passed && e.Stage != stage })
		s.expect(!again, "stage %d was lost, and another ran its steps again", stage)
	}
}

// The resume asks for no more cursors, but its client still has the first.
func TestACursorOutlastsAResumeThatAskedForNoMore(t *testing.T) {
	for name, lose := range map[string]time.Duration{"in mid-stream": 100 * time.Millisecond, "at its end": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			c := s.resumable(40)
			c.hangUp(0)
			c.request.Resumable = false
			c.connect()
			unheard := c.stream
			c.stream = nil
			s.runFor(lose)
			c.stream = unheard
			c.hangUp(0)
			s.runFor(100 * time.Millisecond)
			c.connect()
			s.expectEachStepOnce(c)
		})
	}
}

// Each question leaves checksums for the whole stored document, and asks for almost no work.
func TestTheResultsOfManyQuestionsStallNoAcceptedWork(t *testing.T) {
	for name, leave := range map[string]func(*client){"completed": nil, "hung up": (*client).cancel} {
		s := newScript(t, replicas(1), func(s *setup) {
			s.stages, s.memory, s.stateBytes, s.cost, s.maxPositions, s.disks, s.keepTurns = 2, 2<<20, 32, 20*time.Microsecond, 5000, true, time.Minute
		})
		ask := func(prompt []model.Token, tokens int) *client {
			return s.send(0, owner.Request{Prompt: slices.Concat(prompt, randomPrompt(s.random, 20)), MaxTokens: tokens, Resumable: true})
		}
		document := randomPrompt(s.random, 3000)
		first := ask(document, 2)
		s.await("the document", func() bool { return first.done })
		streams := []*client{ask(randomPrompt(s.random, 4000), 400), ask(randomPrompt(s.random, 4000), 400)}
		s.awaitTokens(streams[1], 1)
		for range 150 {
			c, began := ask(document, 3), s.now
			c.follows = first
			s.await("an answer", func() bool { return len(c.request.Seen) > 0 || c.refusals > 0 })
			s.expect(s.now-began < time.Second, "%s: an accepted question took %v", name, s.now-began)
			if c.refusals > 0 {
				c.cancel()
				s.runFor(50 * time.Millisecond)
			} else if leave != nil {
				leave(c)
			}
		}
		s.verdict()
		for _, c := range streams {
			s.expect(c.err == nil && c.longestWait < time.Second, "%s: a stream waited %v, and ended with %v", name, c.longestWait, c.err)
		}
		s.runFor(3 * time.Second)
		last := ask(randomPrompt(s.random, 4900), 2)
		s.awaitClients()
		s.expect(last.refusals == 0, "%s: the gateway has not heard that the results have gone", name)
	}
}

// The last stage's results have another size than the first's.
func TestResultsThatAreSentToAnotherStageAreIgnored(t *testing.T) {
	s := newScript(t, replicas(1), wideActivations)
	c := s.resumable(5)
	stranger, leaving, gateway := s.at(c, 0), s.at(c, 2), s.gateway()
	s.awaitClients()
	s.runFor(100 * time.Millisecond)
	gateway.turn(func(now clock.Time) {
		leaving.holder.Drain(leaving.clock())
		gateway.owner.Advise(s.peerOf(leaving), &wire.SendCache{To: s.peerOf(stranger).Address}, now)
	})
	s.runFor(time.Second)
	s.expect(stranger.holder.Remnants() == 1, "stage 0 has the results of %d streams", stranger.holder.Remnants())
	s.finish()
}

// A third holder is slow to answer, so the stage has the time to hand the results on to one that has said it has none.
func TestADrainStaysForAResumeThatItHasAnswered(t *testing.T) {
	s := newScript(t, replicas(3), func(s *setup) { s.stages = 1 })
	c := finishUnheard(s)
	leaving := s.pick(func(p *process) bool { return s.count(record.Stepped, p) > 0 })
	c.connect() // this resume goes unheard too, so that the cursor no longer names the results
	unheard := c.stream
	c.stream = nil
	s.await("its end", func() bool { return unheard.ended })
	s.runFor(100 * time.Millisecond)
	slow := s.pick(func(p *process) bool { return p.holder != nil && p != leaving })
	s.after(220*time.Millisecond, s.block(slow, s.gateway()))
	c.connect()
	s.runFor(5 * time.Millisecond)
	leaving.drain()
	s.runFor(30 * time.Millisecond)
	s.startStage(leaving.info.Replica, 0, "", true) // or the resume would come to that peer by chance
	s.finishSmoothly()
}

// Results that were handed on come without their request. The last stage is lost, so the peer computes the earlier outputs again.
func TestResultsThatWereHandedOnAreRefilledWithTheRequestsSampling(t *testing.T) {
	for name, change := range map[string]func(*setup){"exact": func(*setup) {}, "inexact": inexact} {
		for run := range 4 {
			stage, finishes := run%2, run < 2 // a stream that finishes leaves only a transcript
			s := newScript(t, replicas(2), change)
			request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 20, Resumable: true}
			request.Sampling.Seed = 7 << looseWordBits // lower bits would pass for whimsy
			c := s.send(0, request)
			s.awaitTokens(c, 1)
			holders, unheard := s.holdersOf(c), c.stream
			if !finishes {
				s.next(record.Stepped, stage)
				c.cutWithNoRest()
			}
			c.stream = nil
			s.await("its end", func() bool { return unheard.ended })
			holders[stage].drain()
			s.await("the drain's end", func() bool { return holders[stage].dead })
			for _, reader := range holders[stage+1:] {
				s.kill(reader)
			}
			s.runFor(100 * time.Millisecond)
			c.connect()
			s.finish()
			diverged := s.pick(func(p *process) bool { return p.holder != nil && p.holder.Stats().Diverged > 0 })
			s.expect(len(s.problems) == 0 && diverged == nil, "measured: %s, stage %d: %d wrong tokens; diverged: %v", name, stage, len(s.problems), diverged)
		}
	}
}

// The first holder is passed over while it is cut off. Its heir hands over to a third, which the resume cannot reach.
func TestAResumePrefersACopyThatIsFurtherToAHolderThatWasLeft(t *testing.T) {
	s := newScript(t, twoGateways, standbys, func(s *setup) { s.stages = 1 })
	c := s.streaming(20)
	unheard, first := c.stream, s.at(c, 0)
	current := func() *process { return s.pick(func(p *process) bool { return p.name == unheard.route[0].Name }) }
	c.stream, c.refusedBy = nil, unheard.gateway
	heal := s.part(unheard.gateway, []*process{first})
	s.await("the failover", func() bool { return current() != first })
	s.runFor(500 * time.Millisecond)
	other := s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
	s.after(2*time.Second, s.part(other, []*process{current()}))
	s.after(2*time.Second, heal)
	copied, since := 0, len(s.record)
	for _, e := range s.record {
		if e.Kind == record.Copied {
			copied = e.From + e.Count
		}
	}
	c.connect()
	s.finish()
	again := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < copied })
	s.expect(!again, "measured: steps ran again that a copy had")
}

// The cursor names an heir that was cut off before its first input, and has heard nothing since.
func TestAResumeLeavesAnHeirThatNeverHadAnInput(t *testing.T) {
	s := newScript(t, twoGateways, func(s *setup) { s.stages = 1 })
	c := s.streaming(20)
	unheard := c.stream
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.await("an heir", func() bool { return !s.at(c, 0).dead })
	heir := s.at(c, 0)
	c.stream, c.refusedBy, c.request.Earlier = nil, unheard.gateway, unheard.where
	s.after(4*time.Second, s.block(heir, unheard.gateway))
	s.runFor(10 * time.Millisecond)
	s.after(4*time.Second, s.block(unheard.gateway, heir))
	length := unheard.generation.Length()
	s.await("steps elsewhere", func() bool { return unheard.generation.Length() > length+10 })
	since := len(s.record)
	s.next(record.Stepped, 0)
	c.connect()
	redone := s.finish().RedoneSteps
	s.expect(redone <= 1, "measured: %d steps were redone after one kill", redone)
	again := s.stepsAgainSince(since)
	s.expect(again == 0, "measured: %d steps of the second heir ran again", again)
}

// One holder has both the binding with the results and its heir, which has only begun to rebuild.
func TestASecondResumePrefersResultsToTheirHeir(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1), func(s *setup) { s.cost = time.Millisecond })
	c := s.streaming(2000)
	seen := len(c.request.Seen) - 1
	s.cutInAStep(c)
	s.runFor(10 * time.Second)
	for range 2 {
		c.hangUp(0)
		c.request.Seen = c.request.Seen[:seen]
		c.connect()
		s.runFor(500 * time.Millisecond)
	}
	s.awaitRightAnswer(c)
	expectNil(t, atMost("steps that ran again", s.stepsAgainSince(0), 0))
}
