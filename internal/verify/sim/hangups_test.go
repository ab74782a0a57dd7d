package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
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

func TestKnownALateResumeRedoesStepsInFullMemory(t *testing.T) {
	t.Parallel()
	known.Fails(t, "late-resume-in-full-memory-redoes-steps", redoneByResumes(t, 1, 2*time.Second))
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
