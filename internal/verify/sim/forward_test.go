package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// These tests are of one rule: a resume goes forward from the tokens that have been computed.

var forwardShapes = map[string]func(*setup){
	"exact": func(*setup) {}, "standbys": standbys, "large logs": wideActivations, "notes": func(s *setup) { s.notes = true },
	"inexact": inexact, "inexact with notes": func(s *setup) { inexact(s); s.notes = true },
}

// missTokens returns a client that has stopped hearing its stream, some tokens ago.
func (s *script) missTokens(missed int) (*client, *stream) {
	request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: missed + 50, Resumable: true}
	request.Sampling.Seed = 12345 // which has notes, and which no page of the book of answers has
	c := s.send(0, request)
	s.awaitTokens(c, 1)
	unheard := c.stream
	c.stream = nil
	length := unheard.generation.Length() + missed
	s.await("the missed tokens", func() bool { return unheard.generation.Length() >= length })
	return c, unheard
}

// A pass takes 2 ms with no step in it, so 200 of them would take 400.
func TestMissedTokensComeTogether(t *testing.T) {
	t.Parallel()
	cuts := map[string]func(*script, *client, *stream){
		"its gateway runs on":   func(*script, *client, *stream) {},
		"its gateway is killed": func(s *script, _ *client, unheard *stream) { s.crash(unheard.gateway, betweenTurns, false, false) },
		"it hangs up": func(s *script, c *client, unheard *stream) {
			c.stream = unheard
			c.hangUp(0)
			s.runFor(time.Second)
		},
	}
	for shape, change := range forwardShapes {
		for name, cut := range cuts {
			s := newScript(t, twoGateways, change)
			c, unheard := s.missTokens(200)
			cut(s, c, unheard)
			began := s.now
			c.connect()
			s.awaitTokens(c, 200)
			what := fmt.Sprintf("%s, when %s", shape, name)
			s.expect(s.now-began < 100*time.Millisecond && s.replayed() == 0, "measured: %s: they took %v, and %d a pass each", what, s.now-began, s.replayed())
			s.expectNoRepeat(c, what)
		}
	}
}

// Only the last stage of an exact model has the notes, so its heir computes them again.
func TestATranscriptOutlivesAnyStages(t *testing.T) {
	t.Parallel()
	for shape, change := range forwardShapes {
		for survivor := range 3 {
			s := newScript(t, change)
			c, unheard := s.missTokens(100)
			c.stream = unheard
			holders := s.holdersOf(c)
			c.hangUp(0)
			s.runFor(6 * time.Second)
			for stage, p := range holders {
				if stage != survivor {
					s.kill(p)
				}
			}
			c.connect()
			s.awaitTokens(c, 100)
			s.finish()
			followed := slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Followed && e.Count > len(c.request.Prompt)+100 })
			s.expect(followed && s.replayed() == 0, "%s, with only stage %d: it did not go forward", shape, survivor)
		}
	}
}

// No survivor knows the tokens. They are computed again, and the middle stage gives its results as their inputs come.
func TestAMiddleStageThatAloneSurvivesRedoesNoStep(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways)
	c, unheard := s.missTokens(20)
	c.stream = unheard
	holders := s.holdersOf(c)
	c.stream = nil
	for _, p := range []*process{unheard.gateway, holders[0], holders[2]} {
		s.crash(p, betweenTurns, false, false)
	}
	c.connect()
	s.finish()
	s.expect(s.replayed() > 0, "some transcript had the tokens")
	s.record = slices.DeleteFunc(s.record, func(e recorded) bool { return e.Stage != 1 })
	expectNil(t, atMost("steps of the middle stage that ran again", s.stepsAgainSince(0), 0))
}

func TestMoreNotesThanAMessageHoldsComeWithNoStep(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*setup){"exact": func(*setup) {}, "inexact": inexact} {
		s := newScript(t, change, func(s *setup) { s.notes, s.stepDelay, s.maxPositions = true, 0, 4000 })
		request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 2000, Resumable: true}
		request.Sampling = model.Sampling{Seed: 4, Fields: model.Fields(`{"n":"` + strings.Repeat("x", 1900) + `"}`)}
		c := s.send(0, request)
		s.awaitTokens(c, 1)
		unheard := c.stream
		c.stream = nil
		s.await("its end", func() bool { return unheard.ended })
		s.runFor(time.Second)
		since := len(s.record)
		c.connect()
		s.finish()
		computes := func(e recorded) bool { return e.Kind == record.Stepped || e.Kind == record.Rebuilt }
		s.expect(len(c.request.Seen) == 2000 && !slices.ContainsFunc(s.record[since:], computes), "%s: it has %d tokens, or has computed", name, len(c.request.Seen))
	}
}

// The wrong machine took the stream over after the client's last cursor, so only the transcript can name it.
func TestAResumeGetsNoTokenOfAConvictedMachine(t *testing.T) {
	t.Parallel()
	for _, rests := range []bool{false, true} {
		s := newChecked(t, 3, twoGateways, func(s *setup) { s.stages = 3 })
		c, unheard := s.missTokens(2)
		c.stream = unheard
		first := s.at(c, 1)
		c.stream = nil
		s.kill(first)
		s.await("an heir", func() bool { return unheard.route[1].Name != first.name })
		s.runFor(300 * time.Millisecond)
		bad := s.pick(func(p *process) bool { return p.name == unheard.route[1].Name })
		s.flaws = append(s.flaws, flaw{replica: bad.info.Replica, stage: 1, share: 1, spares: func(seed uint32) bool { return seed != c.seed() }})
		length := unheard.generation.Length()
		s.await("wrong tokens", func() bool { return unheard.generation.Length() > length+3 })
		if rests {
			c.stream = unheard
			c.hangUp(0)
		} else {
			s.crash(unheard.gateway, betweenTurns, false, false)
		}
		s.runFor(100 * time.Millisecond)
		other := s.gatewayBesides(unheard.gateway)
		other.turn(func(now time.Duration) {
			peers := other.owner.Peers()
			peer := peers[slices.IndexFunc(peers, func(p *owner.Peer) bool { return p.Address.Instance == bad.links.Instance() })]
			other.owner.Advise(peer, &wire.Convictions{Makers: wire.Makers{peer.Maker()}}, now)
		})
		s.runFor(200 * time.Millisecond)
		c.connect()
		s.awaitClients()
		s.expect(c.err == nil && slices.Equal(c.request.Seen, c.want) && len(s.problems) == 0, "measured: it ended with %v: %q", c.err, s.problems)
	}
}

// The first stage is far ahead of the second, which would need 10 s for the rest.
func TestACutPromptIsNotFinishedForLong(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.cost = 2, 100*time.Microsecond })
	s.forStages(func(p *process) { p.engine.slowness = 100 * p.info.Stage })
	c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 1000), MaxTokens: 5, Resumable: true})
	s.await("the prompt's end", func() bool { return s.furthest(record.Produced, s.firstStage()) == 1000 })
	c.request.Earlier, c.request.Resumed = c.stream.where, true // as the cursor of its start says
	c.hangUp(0)
	s.runFor(2500 * time.Millisecond)
	s.expect(s.gateway().owner.Live() == 0, "it still runs")
	s.forStages(func(p *process) { p.engine.slowness = 0 })
	s.runFor(10 * time.Second)
	c.connect()
	s.finish()
	expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
}
