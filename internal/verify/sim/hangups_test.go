package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/model"
)

// redoneByResumes has clients hang up and come back after a while, as others wait for the memory that they hold.
func redoneByResumes(t *testing.T, seed uint64, away time.Duration) error {
	t.Helper()
	s := overfull(t, seed)
	resumes := 0
	for range 8 {
		for _, c := range s.clients {
			if c.stream != nil && !c.done && c.request.Resumable && len(c.request.Seen) > 0 && s.random.IntN(4) == 0 {
				c.hangUp(0)
				s.after(away, c.connect)
				resumes++
			}
		}
		s.runFor(500 * time.Millisecond)
	}
	redone := s.verdict().RedoneSteps
	s.expect(resumes > 10, "seed %d: only %d resumes", seed, resumes)
	if redone > 0 {
		return fmt.Errorf("seed %d: %d resumes ran %d steps again", seed, resumes, redone)
	}
	return nil
}

func TestAPromptResumeRedoesNoStepInFullMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if err := redoneByResumes(t, seed, 200*time.Millisecond); err != nil {
			t.Error(err)
		}
	}
}

func TestALateResumeRedoesNoStepInFullMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if err := redoneByResumes(t, seed, time.Duration(1+seed)*time.Second); err != nil {
			t.Error(err)
		}
	}
}

func TestALateResumeRedoesNoStepOnADrainingStage(t *testing.T) {
	s := newScript(t, replicas(1))
	c := s.streaming(100)
	s.at(c, 0).drain()
	for range 2 {
		c.hangUp(0)
		s.runFor(4500 * time.Millisecond)
		c.connect()
		s.awaitTokens(c, 5)
	}
	s.expectEachStepOnce(c)
}

// finishUnheard returns a client that has heard 5 tokens of a stream that has since completed.
func finishUnheard(s *script) *client {
	request := owner.Request{Prompt: randomPrompt(s.random, 200), MaxTokens: 20, Resumable: true}
	request.Sampling.Seed = 1
	c := s.send(0, request)
	s.awaitTokens(c, 5)
	unheard := c.stream
	c.stream = nil
	s.await("its end", func() bool { return unheard.ended })
	return c
}

func TestAResumeOfAFinishedStreamRedoesNoStep(t *testing.T) {
	for shape, change := range map[string]func(*setup){
		"no standbys": func(*setup) {}, "standbys": standbys, "large logs": wideActivations,
		"notes and stored turns": func(s *setup) { s.notes, s.keepTurns = true, time.Minute },
	} {
		for _, more := range []int{0, 10} {
			t.Run(fmt.Sprintf("with %s, for %d more tokens", shape, more), func(t *testing.T) {
				s := newScript(t, change)
				c := finishUnheard(s)
				s.runFor(4500 * time.Millisecond)
				for _, p := range s.processes {
					s.expect(p.engine.open == 0, "%v keeps the state", p)
				}
				c.request.MaxTokens += more
				c.want = s.reference(c.request.Prompt, c.request.MaxTokens, c.seed())
				c.connect()
				s.expectEachStepOnce(c)
			})
		}
	}
}

func TestADrainHandsOnTheResultsOfAFinishedStream(t *testing.T) {
	for name, leave := range map[string]fault{"a drain": drain, "a move": move} {
		for stage := range 3 {
			t.Run(fmt.Sprintf("%s of stage %d", name, stage), func(t *testing.T) {
				s := newScript(t, func(s *setup) { s.notes = true })
				c := finishUnheard(s)
				leaving := s.pick(func(p *process) bool { return p.info.Stage == stage && s.count(record.Stepped, p) > 0 })
				leave(s.world, leaving)
				s.runFor(2 * time.Second)
				s.expect(leaving.dead, "the stage has not left")
				c.connect()
				s.expectEachStepOnce(c)
			})
		}
	}
}

// The memory holds two of the three, and there is no disk. The new request comes as soon as the other has hung up.
func TestAHangUpCostsOtherStreamsNothing(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.stateBytes, s.memory = 1, 4096, 10<<20 })
	staying, leaving := s.streaming(900), s.streaming(900)
	s.runFor(time.Second)
	leaving.cancel()
	s.runFor(100 * time.Millisecond)
	s.streaming(900)
	s.finishSmoothly()
	s.expect(len(staying.generations) == 1, "a running stream gave up its memory")
}

// With no peer to move to, the first resume comes to a stage that is draining already.
func TestAPromptResumeRedoesNoStepOnADrainingStage(t *testing.T) {
	s := newScript(t, replicas(1))
	c := s.streaming(100)
	stage := s.at(c, 0)
	stage.drain()
	for range 3 {
		c.hangUp(0)
		s.runFor(100 * time.Millisecond)
		c.connect()
		s.awaitTokens(c, 5)
	}
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "%d steps ran twice", redone)
	s.runFor(6 * time.Second) // it waits 5 s for resumes of the generations that were hung up
	s.expect(stage.dead, "the stage has not left")
}

func TestAResumeOnAStoredPromptLeavesAHungEngine(t *testing.T) {
	s := newScript(t, replicas(3), oneStage, func(s *setup) { s.cost, s.keepTurns = 200*time.Microsecond, time.Minute })
	first := s.request(600, 5)
	s.awaitTokens(first, 1)
	stage := s.at(first, 0)
	s.runFor(2 * time.Second)
	goOn := func(token model.Token) *client {
		next := first.request
		next.Prompt, next.Seen, next.Earlier = append(slices.Clip(next.Prompt), token), nil, owner.Whereabouts{}
		return s.send(0, next)
	}
	s.poison(goOn(1), 0, 600, hangs)
	s.runFor(100 * time.Millisecond)
	c := goOn(2)
	s.runFor(5 * time.Millisecond)
	s.expect(s.at(c, 0) == stage, "it did not go to its stored prompt")
	c.request.Earlier, c.request.Resumed = c.stream.where, true // as the cursor of its start says
	c.hangUp(0)
	s.runFor(100 * time.Millisecond)
	c.connect()
	s.runFor(5 * time.Second)
	s.expect(c.done && c.err == nil, "it waits for a call that it is not in, or ended with %v", c.err)
}
