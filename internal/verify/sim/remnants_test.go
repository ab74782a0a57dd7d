package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/known"
)

func (s *script) resumable(tokens int) *client {
	request := owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: tokens, Resumable: true}
	request.Sampling.Seed = 1
	c := s.send(0, request)
	s.awaitTokens(c, 1)
	return c
}

func TestTheResultsOfAFinishedStreamOutlastOtherWork(t *testing.T) {
	for name, work := range map[string]func(*script){
		"many short streams": func(s *script) {
			for range 40 {
				s.resumable(2)
			}
		},
		"a prompt that needs all the memory": func(s *script) {
			s.runFor(100 * time.Millisecond)
			s.request(850, 2)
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
		s := newScript(t, change, func(s *setup) { s.whimsy, s.inexact = 1, true })
		c := s.resumable(60)
		s.kill(s.at(c, 0))
		s.awaitTokens(c, 5)
		unheard := c.stream
		c.stream = nil
		s.await("its end", func() bool { return unheard.ended })
		since := len(s.record)
		c.connect()
		s.awaitClients()
		stepped := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == audit.Stepped })
		s.expect(c.err == nil && !stepped, "%s: it ended with %v; steps ran again: %v", name, c.err, stepped)
	}
}

// The first stage's heir computes other outputs than its reader has had. To a resume, that looks like two forks.
func TestKnownAResumeOfAnInexactModelRedoesStepsAfterARebuild(t *testing.T) {
	s := newScript(t, func(s *setup) { s.whimsy, s.inexact = 1, true })
	c := s.resumable(60)
	s.awaitTokens(c, 5)
	first := s.at(c, 0)
	c.stream = nil
	s.runFor(100 * time.Millisecond)
	s.kill(first)
	s.runFor(500 * time.Millisecond)
	c.connect()
	s.awaitClients()
	s.expect(c.err == nil, "it ended with %v", c.err)
	var verdict error
	if c.reused == 0 {
		verdict = errors.New("the resume computed everything again")
	}
	known.Fails(t, "inexact-resume-redoes-steps", verdict)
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
