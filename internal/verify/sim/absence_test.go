package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// absences keep a gateway from some or all of the cluster. No stage is at fault.
var absences = map[string]func(*script, *process) (undo func()){
	"paused":                     func(s *script, g *process) func() { return s.freeze(g, s.anyPoint(), false) },
	"cut off":                    func(s *script, g *process) func() { return isolate(s.world, g) },
	"cut off from the directory": func(s *script, g *process) func() { return loseDirectory(s.world, g) },
	"and from its jury":          func(s *script, g *process) func() { return loseRenewals(s.world, g) },
	"cut off from the stages":    func(s *script, g *process) func() { return s.network.partition(&cut{blocks: around(g)}) },
	"cut off from the stages with resets": func(s *script, g *process) func() {
		return s.network.partition(&cut{blocks: around(g), resets: true})
	},
}

// plainStreams starts streams that cannot resume, and returns once each has had some tokens.
func (s *script) plainStreams(count, tokens int) {
	for range count {
		s.send(s.upTo(30*time.Millisecond), owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: tokens})
	}
	for _, c := range s.clients {
		s.awaitTokens(c, 5)
	}
}

// stepsAgain counts the positions that a stage computed again before its reader had had them, whatever the record calls that.
func (s *script) stepsAgain() (again int) {
	again, _ = s.tallySteps()
	return again
}

// tallySteps also counts, by stage, the results that the next has yet to take.
func (s *script) tallySteps() (again int, untaken map[int]int) {
	completions, computed, consumed := map[uint64]uint64{}, map[stageOf]int{}, map[stageOf]int{}
	for _, e := range s.record {
		at, end := stageOf{completions[e.Generation], e.Stage}, e.From+e.Count
		switch e.Kind {
		case record.Began:
			completions[e.Generation] = e.Binding
		case record.Accepted:
			at.stage--
			consumed[at] = max(consumed[at], end)
		case record.Stepped, record.Rebuilt:
			again += max(min(end, computed[at])-max(e.From, consumed[at]), 0)
			computed[at] = max(computed[at], end)
		default:
		}
	}
	untaken = map[int]int{}
	for at, end := range computed {
		untaken[at.stage] += max(end-consumed[at], 0)
	}
	return again, untaken
}

func TestAGatewaysLongAbsenceRedoesNoStep(t *testing.T) {
	t.Parallel()
	setups := map[string]func(*setup){
		"no standbys": func(*setup) {}, "standbys": standbys, "large logs": wideActivations, "one replica": replicas(1),
		"a long lease": func(s *setup) { s.lease = 30 * time.Second },
	}
	for name, absence := range absences {
		for kind, change := range setups {
			for _, length := range []time.Duration{9 * time.Second, 25 * time.Second} {
				t.Run(fmt.Sprintf("%s for %v with %s", name, length, kind), func(t *testing.T) {
					s := newScript(t, change)
					s.plainStreams(4, 80)
					undo := absence(s, s.gateway())
					s.runFor(length)
					undo()
					s.finish()
					s.expect(s.stepsAgain() == 0, "%d steps ran again", s.stepsAgain())
				})
			}
		}
	}
}

func TestADeadGatewaysResultsAreNoLoad(t *testing.T) {
	s := newScript(t, replicas(1))
	stage := s.at(s.streaming(500), 0)
	running := stage.holder.Stats().HeldBytes
	s.clients[0].done = true
	s.gateway().die(true)
	s.runFor(freeLimit)
	stats := stage.holder.Stats()
	s.expect(stats.Live == 0 && stats.ReservedBytes == 0 && stage.engine.open == 0 && stats.HeldBytes < running/2, "it holds %+v", stats)
	s.expect(stage.holder.Unattended() == 1, "the results have gone")
	s.runFor(absenceLimit)
	s.expect(stage.holder.Unattended() == 0, "the results have stayed")
}

// The gateway goes away at any point of the clusters and loads that seeds draw.
func TestSeededAbsencesRedoNoStep(t *testing.T) {
	t.Parallel()
	away := func(w *world, _ *process) func() {
		gateway := w.pick(func(p *process) bool { return p.owner != nil })
		if wake := pause(w, gateway); wake != nil {
			w.after(between(w.random, 6*time.Second, 20*time.Second), wake)
		}
		return nil
	}
	absent := mode{name: "absences", maxFaults: 1, healing: 1, faults: []namedFault{{"long pause of a gateway", away}}, patient: true}
	for seed := range uint64(300) {
		if r := runMode(&absent, seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// The gateway keeps its name. When the cut heals, each link comes back at its own time.
func TestSeededHealedCutsRedoNoStep(t *testing.T) {
	t.Parallel()
	away := func(w *world, _ *process) func() {
		gateway := w.pick(func(p *process) bool { return p.owner != nil })
		length := between(w.random, time.Second, 9*time.Second)
		w.after(length, w.network.partition(&cut{blocks: around(gateway), resets: true}))
		return nil
	}
	healed := mode{name: "healed cuts", maxFaults: 1, healing: 1, replicas: 2, faults: []namedFault{{"cut of a gateway", away}}, patient: true}
	for seed := range uint64(200) {
		if r := runMode(&healed, seed, tracer()); !r.OK() || r.Report.RedoneSteps > 0 {
			t.Error(&r)
		}
	}
}

// The gateway comes back as a new instance, and has no use for some bindings of its old one.
func TestADrainDoesNotWaitForAGatewayThatIsBack(t *testing.T) {
	for _, length := range []time.Duration{6 * time.Second, 9 * time.Second} {
		s := newScript(t, standbys)
		s.plainStreams(1, 80)
		leaving := s.at(s.clients[0], 1)
		reconnect, heal := loseDirectory(s.world, s.gateway()), s.network.partition(&cut{blocks: around(s.gateway())})
		s.runFor(length)
		s.clients[0].cancel()
		reconnect()
		s.runFor(time.Second)
		heal()
		s.runFor(2 * time.Second)
		leaving.drain()
		s.expect(s.runUntil(freeLimit, func() bool { return leaving.dead }), "after a cut of %v, the drain took over %v", length, freeLimit)
	}
}

// The gateway comes back as a new instance, which greets the stage before it has launched its streams again.
func TestADrainWaitsForTheStreamsOfAGatewayThatWakes(t *testing.T) {
	for seed := range uint64(10) {
		s := newSeededScript(t, seed, replicas(2))
		s.patient = true
		s.plainStreams(8, 80)
		leaving, gateway := s.at(s.clients[0], 2), s.gateway()
		wake := s.freeze(gateway, betweenTurns, false)
		s.runFor(8 * time.Second)
		leaving.drain()
		s.runFor(4 * time.Second)
		s.after(700*time.Millisecond, s.block(s.at(s.clients[0], 0), gateway)) // a launch waits for its earlier holders
		wake()
		s.finish()
		s.expect(s.stepsAgain() == 0, "seed %d: %d steps ran again", seed, s.stepsAgain())
		s.expect(s.runUntil(freeLimit, func() bool { return leaving.dead }), "seed %d: the drain has not ended", seed)
	}
}

// One client leaves while its gateway is frozen, and may resume after the stage has gone.
func TestADrainHandsOnWhatAWokenGatewayHasLeft(t *testing.T) {
	shapes := []func(*setup){standbys, wideActivations, withNotes, func(s *setup) { s.whimsy, s.inexact, s.notes = 1, true, true }}
	for seed := range uint64(36) {
		s := newSeededScript(t, seed, replicas(2), shapes[seed%4])
		s.patient = true
		c := s.resumable(80)
		s.runFor(s.upTo(50 * time.Millisecond))
		leaving := s.at(c, int(seed%3))
		wake := s.freeze(s.gateway(), betweenTurns, false)
		leaving.drain()
		s.runFor(6 * time.Second)
		c.hangUp(0)
		wake()
		s.expect(s.runUntil(2*time.Second, func() bool { return leaving.dead }), "measured: seed %d: the drain took over 8 s", seed)
		c.connect()
		f := s.verdict()
		s.expect(c.err == nil && f.RedoneSteps == 0, "seed %d: %d steps were redone; it ended with %v", seed, f.RedoneSteps, c.err)
	}
}

// No peer could take their work, so they go on while they can still deliver.
func TestStagesThatAllLoseTheDirectoryRedoNoStep(t *testing.T) {
	for stage := range 3 {
		s := newScript(t)
		s.plainStreams(8, 100)
		column := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.holder == nil || p.info.Stage != stage })
		undo := forAll(column, func(p *process) func() { return loseRenewals(s.world, p) })
		s.runFor(9 * time.Second)
		undo()
		s.finish()
		s.expect(s.stepsAgain() == 0, "stage %d: %d steps ran again", stage, s.stepsAgain())
	}
}

// The second time, the gateway names a generation of which no stage has heard.
func TestAGatewayThatPausesAgainAsItGoesOnRedoesNoStep(t *testing.T) {
	for _, kind := range []string{"plain", "resumable", "resumed"} {
		for _, length := range []time.Duration{3 * time.Second, 9 * time.Second} {
			t.Run(fmt.Sprintf("%s for %v", kind, length), func(t *testing.T) {
				s := newScript(t)
				s.patient = true
				s.send(0, owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 80, Resumable: kind != "plain"})
				c := s.clients[0]
				s.awaitTokens(c, 5)
				if kind == "resumed" {
					c.resume()
					s.awaitTokens(c, 5)
				}
				gateway, watch := s.gateway(), s.watch
				s.watch = func(p *process, e *record.Event) {
					if watch(p, e); e.Kind == record.Began {
						s.watch = watch
						s.after(length, s.freeze(gateway, beforeFlush, false))
					}
				}
				heal := s.block(s.at(c, 2), gateway) // so that the token in flight has not arrived
				s.after(3*time.Second, s.freeze(gateway, betweenTurns, false))
				s.await("a new instance", func() bool { return s.restarts > 0 })
				heal()
				s.finish()
				s.expect(s.restarts == 2 && s.stepsAgain() == 0, "it lost its name %d times, and %d steps ran again", s.restarts, s.stepsAgain())
			})
		}
	}
}

// Every stage has only its results. If each waited for its next input, their rebuilds would add up to over 30 s.
// A token that has stopped halfway can cost two.
func TestStagesThatKeptOnlyResultsRebuildTogether(t *testing.T) {
	t.Parallel()
	const prompt, cost = 2000, 4 * time.Millisecond
	setups := map[string]func(*setup){
		"small logs": func(*setup) {}, "large logs": wideActivations,
		"a long lease": func(s *setup) { s.lease, s.stepDelay = 30*time.Second, 100*time.Millisecond }, // the token stops halfway
	}
	for name, change := range setups {
		for _, resumes := range []bool{false, true} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprintf("%s, resumes %v, seed %d", name, resumes, seed), func(t *testing.T) {
					s := newSeededScript(t, seed, change, func(s *setup) { s.stages, s.replicas, s.gateways, s.cost = 4, 2, 2, cost })
					s.patient = true
					s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 20, Resumable: resumes})
					c := s.clients[0]
					s.awaitTokens(c, 5)
					s.runFor(s.upTo(4 * s.stepDelay))
					wake := s.freeze(c.stream.gateway, betweenTurns, false)
					s.runFor(9 * time.Second)
					if resumes {
						c.stream.gateway.die(true)
						c.resume()
					} else {
						wake()
					}
					for range 8 {
						since := s.now
						s.awaitTokens(c, 1)
						s.expect(s.now-since < 5*prompt*cost/2, "a token took %v, and one rebuild takes %v", s.now-since, prompt*cost)
					}
					s.finish()
					s.expect(s.stepsAgain() == 0, "%d steps ran again", s.stepsAgain())
				})
			}
		}
	}
}

// The gateway goes away in the middle of a prompt that takes most of a stage's memory. It comes back when that is wanted.
func TestDeliveredOutputsOfAnAbsentGatewayMakeWay(t *testing.T) {
	const prompt = 2000
	for _, stateBytes := range []int{64, 1024} { // large logs, and small ones
		s := newScript(t, replicas(1), func(s *setup) {
			s.stages, s.gateways, s.activationBytes, s.stateBytes = 2, 2, 512, stateBytes
			s.memory = wire.Reservation(model.Spec{Stages: 2, ActivationBytes: 512, StateBytes: stateBytes}, 0, prompt*5/4)
		})
		s.patient = true
		s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 5})
		first := s.clients[0]
		s.await("most of the prompt", func() bool { return first.stream != nil && first.stream.generation.Delivered() > prompt*3/4 })
		wake := s.freeze(first.stream.gateway, betweenTurns, false)
		s.runFor(freeLimit)
		s.send(0, owner.Request{Prompt: randomPrompt(s.random, prompt), MaxTokens: 5})
		s.await("the second stream's end", func() bool { return s.clients[1].done })
		wake()
		s.finish()
		s.expect(s.stepsAgain() == 0, "%d steps ran again", s.stepsAgain())
	}
}

// One rebuild takes 36 s. A token that has stopped halfway waits for two.
func TestALongRebuildAfterAnAbsenceFailsNoStream(t *testing.T) {
	t.Parallel()
	setups := map[string]func(*setup){
		"small logs": func(*setup) {}, "large logs": wideActivations, "one replica": replicas(1),
		"a long lease": func(s *setup) { s.lease, s.stepDelay = 30*time.Second, 100*time.Millisecond },
	}
	for name, change := range setups {
		for _, resumes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, resumes %v", name, resumes), func(t *testing.T) {
				s, c := afterLongAbsence(t, change, resumes)
				s.finish()
				s.expect(c.err == nil && s.stepsAgain() == 0, "it ended with %v, and %d steps ran again", c.err, s.stepsAgain())
			})
		}
	}
}

// The heir is lost near the end, with the peer that raced it. The next needs over 30 s to get as far.
func TestARebuildAfterAnAbsenceIsProgressOnlyOnce(t *testing.T) {
	s, c := afterLongAbsence(t, oneStage, true)
	s.runFor(33 * time.Second)
	for _, p := range slices.Clone(s.processes) {
		if p.holder != nil {
			s.after(time.Second, s.crash(p, betweenTurns, false, false))
		}
	}
	s.verdict()
	s.expect(errors.Is(c.err, owner.ErrStalled), "it ended with: %v", c.err)
}

// afterLongAbsence has a stream with a costly prompt go on when its stages have only its results.
func afterLongAbsence(t *testing.T, change func(*setup), resumes bool) (*script, *client) {
	t.Helper()
	s := newScript(t, replicas(2), func(s *setup) { s.gateways, s.cost = 2, 12*time.Millisecond }, change)
	s.patient = true
	s.send(0, owner.Request{Prompt: randomPrompt(s.random, 3000), MaxTokens: 20, Resumable: resumes})
	c := s.clients[0]
	s.awaitTokens(c, 5)
	s.runFor(s.stepDelay * 3 / 2)
	wake := s.freeze(c.stream.gateway, betweenTurns, false)
	s.runFor(9 * time.Second)
	if resumes {
		c.stream.gateway.die(true)
		c.resume()
	} else {
		wake()
	}
	return s, c
}
