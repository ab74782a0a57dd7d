package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/verify/known"
)

// These tests are of one rule: a stage that leaves with no peer leaves its results with the gateways.

// The gateway has the stage's last token, which the client never gets.
func TestALateResumeRedoesNoStepOfAStageThatHaltedWithNoPeer(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1))
	c := s.streaming(20)
	leaving := s.at(c, 0)
	s.next(record.Stepped, 0)
	c.hangUp(6 * time.Second)
	leaving.drainWithin(time.Millisecond)
	s.expect(s.runUntil(6*time.Second, func() bool { return leaving.dead }), "the stage has not left")
	s.runFor(7 * time.Second)
	s.join(1)
	s.runFor(time.Second)
	c.connect()
	expectNil(t, atMost("steps that ran again", s.finish().RedoneSteps, 0))
}

func TestResultsOutliveTheOnlyReplica(t *testing.T) {
	t.Parallel()
	shapes := map[string]func(*setup){"exact": func(*setup) {}, "large logs": wideActivations, "inexact": func(s *setup) { inexact(s); s.notes = true }}
	for name, leave := range leftStreams {
		for shape, change := range shapes {
			for _, newGateways := range []bool{false, true} {
				s := newScript(t, twoGateways, replicas(1), change)
				c := leave(s)
				s.runFor(time.Second)
				timeOut(s.stagesWhere(anyStage))
				s.await("their exits", func() bool { return len(s.stagesWhere(func(p *process) bool { return !p.dead })) == 0 })
				s.runFor(6 * time.Second)
				s.join(1)
				s.runFor(time.Second)
				for _, p := range s.processes {
					if newGateways && p.owner != nil && !p.dead {
						s.crash(p, betweenTurns, false, false)()
					}
				}
				s.runFor(3 * time.Second)
				c.connect()
				s.expectNoRepeat(c, fmt.Sprintf("%s, %s, with new gateways: %v", name, shape, newGateways))
			}
		}
	}
}

func TestTheResultsOfAFinishedStreamOutliveTheDrainOfTheOnlyReplica(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1))
	c := finishUnheard(s)
	leaving := s.firstStage()
	leaving.drain()
	s.await("its exit", func() bool { return leaving.dead })
	s.join(1)
	s.runFor(time.Second)
	c.connect()
	s.expectNoRepeat(c, "after the drain")
}

// The first successor has the results, and is killed.
func TestAResumeTakesDepositedResultsAlong(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"its end is lost", "it is cut"} {
		s := newScript(t, oneStage, replicas(1))
		c := leftStreams[name](s)
		s.runFor(100 * time.Millisecond)
		timeOut(s.stagesWhere(anyStage))
		for replica := 1; replica <= 2; replica++ {
			s.runFor(6 * time.Second)
			s.forStages(func(p *process) {
				if !p.dead {
					s.kill(p)
				}
			})
			s.join(replica)
		}
		s.runFor(time.Second)
		c.connect()
		s.expectNoRepeat(c, name+", at the second successor")
	}
}

// haltAndHang has the only replica of the middle stage halt, and its successor hang in a call. It returns the stream's ending.
func haltAndHang(t *testing.T, stages int, resumable bool) error {
	t.Helper()
	s := newScript(t, replicas(1), func(s *setup) { s.stages = stages })
	c := s.newClient(0, 20, 200)
	c.request.Resumable = resumable
	s.awaitTokens(c, 5)
	leaving := s.next(record.Stepped, stages/2).by
	leaving.drainWithin(time.Millisecond)
	s.await("its exit", func() bool { return leaving.dead })
	s.rival(leaving).engine.hangsNext = true
	s.awaitClients()
	s.expect(len(s.hangs) == 1 && len(s.problems) == 0, "%d calls hung: %q", len(s.hangs), s.problems)
	return c.err
}

func TestAHaltAndAHungCallStallNoStream(t *testing.T) {
	t.Parallel()
	expectNil(t, haltAndHang(t, 3, true))
	expectNil(t, haltAndHang(t, 3, false))
	expectNil(t, haltAndHang(t, 1, false))
}

// No other stage has the tokens, so it stays 5 s in case the gateways restart. With the hung call, that passes the limit.
func TestKnownAHaltOfAllStagesAndAHungCallStallAResumableStream(t *testing.T) {
	t.Parallel()
	known.Fails(t, "halt-and-hung-call-stall", haltAndHang(t, 1, true))
}

// stepsAgainAfterAHaltInAPrompt has a client hang up while the first stage is far ahead of the second, with outputs of 8 KiB.
func stepsAgainAfterAHaltInAPrompt(t *testing.T, prompt int, away time.Duration) int {
	t.Helper()
	return stepsAgainAfterACutAndAHalt(t, prompt, away, func(_ *script, c *client) { c.hangUp(0) })
}

func stepsAgainAfterACutAndAHalt(t *testing.T, prompt int, away time.Duration, cut func(*script, *client)) int {
	t.Helper()
	s := newScript(t, replicas(1), twoGateways, func(s *setup) { s.stages, s.activationBytes, s.cost = 2, 8<<10, 100*time.Microsecond })
	c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 5, Resumable: true})
	first := s.firstStage()
	s.await("the prompt's end", func() bool { return s.furthest(record.Produced, first) == prompt })
	c.request.Earlier, c.request.Resumed = c.stream.where, true // as the cursor of its start says
	cut(s, c)
	first.drainWithin(time.Millisecond)
	s.runFor(away)
	s.join(1)
	s.runFor(time.Second)
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil && len(s.problems) == 0, "it ended with %v: %q", c.err, s.problems)
	return s.stepsAgainSince(0)
}

// longContext returns a stream whose checksums alone are too large to leave with a gateway.
func longContext(t *testing.T, stages int) (*script, *client) {
	t.Helper()
	const positions = 270_000
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.cost, s.maxPositions = stages, time.Microsecond, 2*positions })
	return s, s.streaming(positions)
}

func TestAHaltStaysForResultsThatAreTooLargeToLeave(t *testing.T) {
	t.Parallel()
	s, c := longContext(t, 1)
	s.next(record.Stepped, 0)
	c.hangUp(time.Second)
	timeOut(s.stagesWhere(anyStage))
	s.runFor(3 * time.Second)
	s.join(1)
	s.runFor(time.Second)
	c.connect()
	s.expectNoRepeat(c, "a long context")
	expectNil(t, atMost("steps that ran again", stepsAgainAfterAHaltInAPrompt(t, 600, 2*time.Second), 0))
}

func TestAHaltWithNoPeerLosesNoLargeResults(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("steps of a short prompt that ran again", stepsAgainAfterAHaltInAPrompt(t, 100, 7*time.Second), 0))
	expectNil(t, atMost("steps that ran again", stepsAgainAfterAHaltInAPrompt(t, 600, 7*time.Second), 0))
}

// A stream that is handed off does not come to rest, and neither does one whose gateway dies.
func TestKnownAHaltWithNoPeerLosesLargeResultsThatAreNotAtRest(t *testing.T) {
	t.Parallel()
	handOff := func(_ *script, c *client) { c.cutWithNoRest() }
	expectNil(t, atMost("steps that ran again after 2 s", stepsAgainAfterACutAndAHalt(t, 600, 2*time.Second, handOff), 0))
	expectNil(t, atMost("steps of a short prompt that ran again", stepsAgainAfterACutAndAHalt(t, 100, 7*time.Second, handOff), 0))
	known.Fails(t, "halt-loses-large-results", atMost("steps that ran again", stepsAgainAfterACutAndAHalt(t, 600, 7*time.Second, handOff), 0))
}

// A search finds the results, and its resume goes elsewhere.
func TestASearchHoldsADrainOnlyWhileItsResumeMayCome(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2))
	c := s.resumable(200)
	s.next(record.Stepped, 0)
	unheard := c.stream.generation
	c.stream = nil
	gateway, leaving := s.gateway(), s.pick(func(p *process) bool { return s.count(record.Stepped, p) > 0 })
	gateway.turn(func(now clock.Time) { gateway.owner.Cancel(unheard, nil, now) }) // in a step, so it leaves more than a transcript
	s.runFor(time.Second)
	gateway.turn(func(now clock.Time) {
		scout := gateway.owner.Scout(c.request.Tag, now)
		gateway.owner.Locate([]*owner.Generation{scout}, s.peerOf(leaving), 0, gateway.links.Identity().Epoch, now)
	})
	s.runFor(100 * time.Millisecond)
	leaving.drainWithin(time.Second)
	s.expect(!s.runUntil(4*time.Second, func() bool { return leaving.dead }), "it has left before the resume could come")
	s.expect(s.runUntil(4*time.Second, func() bool { return leaving.dead }), "it has not left")
	c.connect()
	s.expectNoRepeat(c, "at the peer")
}

// stepsAgainAfterAHaltAndARestart restarts the only gateway some time after the only replica's drain has timed out.
// The successor starts later still.
func stepsAgainAfterAHaltAndARestart(t *testing.T, leave func(*script) *client, after time.Duration) int {
	t.Helper()
	s := newScript(t, replicas(1))
	c := leave(s)
	s.runFor(time.Second)
	timeOut(s.stagesWhere(anyStage))
	s.runFor(after)
	s.crash(s.pick(func(p *process) bool { return p.owner != nil && !p.dead }), betweenTurns, false, false)()
	s.runFor(6 * time.Second)
	s.join(1)
	s.runFor(time.Second)
	c.connect()
	s.awaitRightAnswer(c)
	return s.stepsAgainSince(0)
}

func TestAGatewaysRestartJustAfterAHaltRedoesNoStep(t *testing.T) {
	t.Parallel()
	expectNil(t, atMost("steps of a finished stream that ran again", stepsAgainAfterAHaltAndARestart(t, finishUnheard, time.Second), 0))
	expectNil(t, atMost("steps of a cut stream that ran again", stepsAgainAfterAHaltAndARestart(t, cutUnnoticed, time.Second), 0))
}

// cutUnnoticed returns a client that lacks a token, and whose gateway still runs its stream.
func cutUnnoticed(s *script) *client {
	c := s.streaming(20)
	s.next(record.Stepped, 0)
	c.hangUp(10 * time.Second)
	return c
}

func TestKnownGatewaysThatRestartLoseAStagesLastResults(t *testing.T) {
	t.Parallel()
	known.Fails(t, "restart-loses-left-results", atMost("steps that ran again", stepsAgainAfterAHaltAndARestart(t, finishUnheard, 7*time.Second), 0))
}
