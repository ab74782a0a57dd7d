package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/model"
)

// loneEngine is the engine of a model with one stage, which a test calls itself.
func loneEngine(t *testing.T, change ...func(*setup)) (*script, *engine) {
	t.Helper()
	s := newScript(t, append(change, replicas(1), func(s *setup) { s.stages = 1 })...)
	return s, &s.processes[0].engine
}

// promptStep is a client's whole prompt, on a new state.
func promptStep(e *engine, c *client) model.Step {
	step := model.Step{State: e.NewState(c.request.Sampling), Count: len(c.request.Prompt)}
	for _, token := range c.request.Prompt {
		step.In = binary.LittleEndian.AppendUint32(step.In, token)
	}
	step.Out = make([]byte, len(step.In))
	return step
}

func lastToken(step *model.Step) model.Token {
	return binary.LittleEndian.Uint32(step.Output(step.Count - 1))
}

func TestEngineBlamesThePoisonedStepAndDoesTheOthers(t *testing.T) {
	s, e := loneEngine(t)
	bad, good := s.newClient(0, 5, 1), s.newClient(0, 5, 1)
	s.poison(bad, 0, 3, blamesStep)
	batch := []model.Step{promptStep(e, good), promptStep(e, bad), promptStep(e, good)}
	blame, ok := errors.AsType[*model.StepError](e.Run(batch))
	s.expect(ok && blame.Index == 1, "it blamed %v, want step 1", blame)
	s.expect(lastToken(&batch[2]) == good.want[0], "it left out the step after the poisoned one")
}

func TestPoisonStrikesOnlyItsRequestAtItsStage(t *testing.T) {
	for name, c := range map[string]struct {
		effect     effect
		dies, hang bool
	}{
		"error": {effect: failsCall}, "blame": {effect: blamesStep}, "exit": {effect: exits, dies: true}, "hang": {effect: hangs, hang: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			good := s.request(10, 20)
			bad := s.newClient(2*time.Second, 10, 20)
			poison := s.poison(bad, 1, 15, c.effect)
			s.await("the poison", func() bool { return poison.strikes > 0 })
			s.expect(good.done && good.err == nil, "the other request ended with %v", good.err)
			s.expect(len(bad.request.Seen) == 6, "it struck after %d tokens, want 6", len(bad.request.Seen))
			victim, before := s.at(bad, 1), len(s.processes)
			s.runFor(50 * time.Millisecond)
			s.expect(victim.dead == c.dies, "its holder is dead: %v", victim.dead)
			s.expect(c.hang == (victim.working && victim.engine.job.hangs), "its holder's call goes on: %v", victim.working)
			s.runFor(restartDelay)
			s.expect(!c.dies || slices.ContainsFunc(s.processes[before:], func(p *process) bool { return p.name == victim.name }), "nothing restarted it")
		})
	}
}

func TestPoisonedPanicThatNobodyRecoversEndsTheProcess(t *testing.T) {
	s, e := loneEngine(t)
	bad := s.newClient(0, 5, 1)
	s.poison(bad, 0, 0, panics)
	func() {
		defer e.exitOnPanic()
		t.Errorf("the call returned %v", e.Run([]model.Step{promptStep(e, bad)}))
	}()
	s.expect(e.job.exits, "the process goes on")
}

func TestBrokenAndFlakyEnginesFailTheirShareOfCalls(t *testing.T) {
	s, e := loneEngine(t)
	failures := func() (n int) {
		for range 1000 {
			if e.Run(nil) != nil {
				n++
			}
		}
		return n
	}
	s.expect(failures() == 0, "a healthy engine failed")
	e.flaky = 0.2
	n := failures()
	s.expect(n > 150 && n < 250, "a flaky engine failed %d calls of 1000, want about 200", n)
	e.broken = true
	s.expect(failures() == 1000, "a broken engine worked")
}

func TestDeviceHasFixedCostsAndLimits(t *testing.T) {
	s, e := loneEngine(t, func(s *setup) {
		s.device = device{callCost: 20 * time.Millisecond, exportCost: 50 * time.Millisecond, limits: model.Limits{Positions: 16}}
	})
	step := promptStep(e, s.newClient(0, 16, 1))
	s.expect(e.Run([]model.Step{step}) == nil && len(s.problems) == 0, "a call within the limits went wrong: %q", s.problems)
	step.State.Export(make([]byte, 16*wordBytes), 0, 16)
	busy, idle := e.elapsed()
	s.expect(busy == 17*s.cost && idle == 70*time.Millisecond, "a call and an export took %v of CPU and %v idle", busy, idle)
	s.expect(e.Run([]model.Step{promptStep(e, s.newClient(0, 17, 1))}) == nil && len(s.problems) == 1, "a call over the limits passed")
}

func TestStateThatIgnoresSamplingServesAnotherSeed(t *testing.T) {
	s := newScript(t, func(s *setup) { s.stateIgnoresSampling = true })
	c := s.streaming(10)
	s.kill(s.at(c, 2))
	s.finish()
	prompt := c.request.Prompt
	s.expect(slices.Equal(s.newOracle(prompt, 1).words, s.newOracle(prompt, 2).words), "the state depends on the seed")
	s.expect(!slices.Equal(s.reference(prompt, 8, 1), s.reference(prompt, 8, 2)), "the tokens do not depend on the seed")
}
