package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
)

// These tests are about slow calls, and about whom to blame when an engine fails.

// maxRepeats is how many processes a bad prefill may end, and maxCrashes how many any request may if their stages see it.
const maxRepeats, maxCrashes = 4, 3

func countFailed(clients []*client) int {
	return len(slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return c.err == nil }))
}

// retry sends a client's request again as a new one, which gets another seed unless it had chosen one.
func (s *script) retry(c *client, seed uint64) *client {
	request := c.request
	request.Seen, request.Earlier, request.Sampling.Seed = nil, owner.Whereabouts{}, seed
	return s.send(100*time.Millisecond, request)
}

func TestSlowCallIsWaitedForWhileOthersMove(t *testing.T) {
	for _, length := range []time.Duration{2 * time.Second, 6 * time.Second, 20 * time.Second} {
		s := newScript(t)
		s.crowd(12, 300)
		slow := s.at(s.clients[0], 1)
		here := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return s.at(c, 1) != slow })
		slow.engine.stuckFor = length
		s.await("the call", func() bool { return slow.engine.stuckFor == 0 })
		inCall, _ := slow.job.Size()
		f := s.finish()
		waited := len(slices.DeleteFunc(slices.Clone(here), func(c *client) bool { return c.longestWait < 1500*time.Millisecond }))
		measured(t, "a call of %v had %d of %d streams; %d waited for it, %d steps redone", length, inCall, len(here), waited, f.RedoneSteps)
		s.expect(inCall < len(here) && waited == inCall, "want only the streams in the call to wait")
		s.expect(f.RedoneSteps == 0 && s.exits == 0, "%d steps were redone, and %d processes exited", f.RedoneSteps, s.exits)
	}
}

func TestEnginesThatAllCompileServeWithoutAnExit(t *testing.T) {
	for _, n := range []int{1, 3} {
		s := newScript(t, replicas(n))
		for _, p := range s.processes {
			if p.holder != nil && p.info.Stage == 1 {
				p.engine.stuckFor = 20 * time.Second
			}
		}
		for i := range 10 {
			s.newClient(time.Duration(i)*time.Second, 20, 20)
		}
		f := s.finish()
		s.expect(f.RedoneSteps == 0 && s.exits == 0, "%d steps were redone, and %d processes exited", f.RedoneSteps, s.exits)
	}
}

func TestHopelessCallEndsItsHolderBeforeItsStepsMove(t *testing.T) {
	for _, n := range []int{1, 3} {
		s := newScript(t, replicas(n))
		c := s.streaming(10)
		hung, began := s.at(c, 1), s.now
		hung.engine.hangsNext = true
		s.await("a move", func() bool { return s.at(c, 1) != hung })
		s.expect(hung.dead && s.now-began > 20*time.Second, "it moved after %v, and its holder is dead: %v", s.now-began, hung.dead)
		s.finish()
	}
}

func TestSlowCallsAreNotHeldAgainstARequest(t *testing.T) {
	s := newScript(t, replicas(8))
	c := s.request(10, 20)
	for range maxRepeats + 1 { // an impatient client, with very bad luck
		slow := s.at(c, 1)
		slow.engine.stuckFor = 3 * time.Second
		s.runFor(2500 * time.Millisecond)
		c.cancel()
		s.runFor(4 * time.Second)
		s.kill(slow) // so that the next try meets another
		s.runFor(3 * time.Second)
		c = s.retry(c, c.request.Sampling.Seed)
		s.await("an answer", func() bool { return c.done || c.stream != nil && c.stream.route != nil })
		if c.done {
			break
		}
	}
	s.verdict()
	measured(t, "the last try ended with %v", c.err)
	s.expect(c.err == nil, "slow calls were held against it")
}

// A double fault is aimed where it does most harm: the second part strikes whichever holder has taken
// over a stream from the first, at a random moment of that repair.
func TestDoubleFaultsConvictNobody(t *testing.T) {
	t.Parallel()
	loseMachine := func(silent bool) fault {
		return func(w *world, victim *process) func() {
			for _, p := range w.processes {
				if p.holder != nil && p.info.Host == victim.info.Host {
					w.crash(p, betweenTurns, silent, false)
				}
			}
			return nil
		}
	}
	slowCall := func(w *world, p *process) func() {
		p.engine.stuckFor = between(w.random, time.Second, 10*time.Second)
		return nil
	}
	faults := []fault{kill, kill, powerCut, pause, loseMachine(false), loseMachine(true), slowCall, failModel, breakModel, flakyModel}
	failures, struckTwice := 0, 0
	for seed := range uint64(1000) {
		s := newSeededScript(t, seed, func(s *setup) {
			s.hosts, s.vouches, s.cost = 3, seed%4 > 0, 100*time.Microsecond
			s.device.callCost = []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond}[seed%3]
			if seed%5 < 2 {
				standbys(s)
			}
		})
		for range 6 {
			s.newClient(0, 10, 12)
		}
		s.await("tokens", func() bool {
			return !slices.ContainsFunc(s.clients, func(c *client) bool { return len(c.request.Seen) < 2 })
		})
		c, stage := oneOf(s.random, s.clients...), s.random.IntN(s.stages)
		first := s.at(c, stage)
		oneOf(s.random, faults...)(s.world, first)
		s.runUntil(12*time.Second, func() bool { return c.done || s.at(c, stage) != first })
		if !c.done {
			tokens := len(c.request.Seen)
			second := s.at(c, stage)
			s.runFor(s.upTo(s.upTo(5*time.Millisecond + 3*s.device.callCost)))
			oneOf(s.random, faults...)(s.world, second)
			if len(c.request.Seen) == tokens {
				struckTwice++
			}
		}
		s.awaitClients()
		for _, c := range s.clients {
			if c.err != nil {
				failures++
				t.Errorf("seed %d: client %d ended with: %v", seed, c.number, c.err)
			}
		}
		s.expect(len(s.problems) == 0, "seed %d: %q", seed, s.problems)
	}
	measured(t, "%d requests failed; in %d of 1000 runs a stream met both faults with no token between", failures, struckTwice)
	if struckTwice < 500 {
		t.Error("too few to show anything")
	}
}

// An engine that panics at every call must not pass for a bad request, though two do so in turn.
func TestEnginesThatPanicConvictNobody(t *testing.T) {
	t.Parallel()
	failures := 0
	for seed := range uint64(100) {
		s := newSeededScript(t, seed, standbys, func(s *setup) { s.hosts, s.device.callCost = 3, 5*time.Millisecond })
		c := s.request(10, 30)
		s.awaitTokens(c, int(seed%4))
		for range 2 {
			victim := s.at(c, 1)
			victim.engine.broken, victim.engine.panicky = true, true
			s.await("a move", func() bool { return c.done || s.at(c, 1) != victim })
		}
		s.finish()
		failures += countFailed(s.clients)
	}
	measured(t, "%d of 100 requests failed", failures)
}

func TestRequestThatPanicsIsConvictedAndEndsNoProcess(t *testing.T) {
	t.Parallel()
	most := 0
	for seed := range uint64(30) {
		s := newSeededScript(t, seed, func(s *setup) { s.hosts, s.device.callCost = int(seed%2)*3, 4*time.Millisecond })
		s.crowd(12, 100)
		c := s.newClient(0, 20, 20)
		bad := s.poison(c, 1, s.random.IntN(c.positions()), panics)
		s.verdict()
		s.expect(bad.strikes == 5 && s.exits == 0 && errors.Is(c.err, owner.ErrPoisonous), "seed %d: it struck %d times, and ended with: %v", seed, bad.strikes, c.err)
		s.expect(countFailed(s.clients) == 1, "seed %d: others failed", seed)
		most = max(most, bad.strikes)
	}
	measured(t, "it struck at most %d times", most)
}

func TestStateThatCannotBeCopiedEndsAtMostSixProcesses(t *testing.T) {
	t.Parallel()
	for name, task := range map[string]task{"export": exporting, "import": importing} {
		for how, effect := range map[string]effect{"exits": exits, "hangs": hangs, "panics": panics, "crashes": crashes} {
			t.Run(name+" "+how, func(t *testing.T) {
				for seed := range uint64(4) {
					poisonCopies(t, seed, task, effect)
				}
			})
		}
	}
}

// poisonCopies has the client resume now and then, and at the end drains the bad state's holder.
func poisonCopies(t *testing.T, seed uint64, task task, effect effect) {
	s := newSeededScript(t, seed, replicas(4), standbys, func(s *setup) { s.gateways, s.stepDelay = 2, 50*time.Millisecond })
	s.crowd(2, 900)
	c := s.newClient(0, 80, 900)
	bad := s.poison(c, 1, []int{20, 100}[seed%2], effect)
	bad.task = task
	for range 12 {
		s.runFor(9 * time.Second)
		if seed%4 < 2 {
			c.resume()
		}
	}
	s.awaitTokens(c, 2)
	leaving := s.at(c, 1)
	drain(s.world, leaving)
	s.await("the drain", func() bool { return leaving.dead })
	s.expect(!c.done, "seed %d: the drain waited for it", seed)
	s.finish()
	measured(t, "seed %d: it struck %d times, and the others waited at most %.0f ms", seed, bad.strikes, ms(longestWait(s.clients[:2])))
	limit := maxRepeats
	if effect == exits { // two come before transfers are announced
		limit += 2
	}
	s.expect(bad.strikes > 0 && max(bad.strikes, s.exits) <= limit, "seed %d: it struck %d times, and %d processes exited", seed, bad.strikes, s.exits)
}

func TestStreamThatOutlivesManyHoldersKeepsItsStandby(t *testing.T) {
	s := newScript(t, replicas(4), standbys)
	c := s.request(10, 4000)
	standby := func() *owner.Binding { return c.stream.generation.Spare(1) }
	const faults = 6 * maxRepeats
	i := 0
	for ; i <= faults && s.runUntil(5*time.Second, func() bool { return standby() != nil && standby().Ready() }); i++ {
		victims := []*process{s.at(c, 1), s.pick(func(p *process) bool { return p.holder != nil && s.peerOf(p) == standby().Peer() })}
		for _, p := range [][]*process{victims[:1], victims[1:], victims}[i%3] {
			s.after(restartDelay, s.crash(p, betweenTurns, false, false))
		}
		s.runFor(3 * time.Second)
	}
	measured(t, "it got %d standbys in turn", i)
	s.expect(i > faults, "and then no more")
}

// Each loss takes a whole replica, while several stages of a stream are being rebuilt there.
func TestThreeLostReplicasEndNoRequest(t *testing.T) {
	t.Parallel()
	struckThrice := 0
	for seed := range uint64(100) {
		s := newSeededScript(t, seed, replicas(5), func(s *setup) {
			s.hosts, s.device.callCost = []int{0, 5}[seed%2], []time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond}[seed%3]
		})
		c := s.request(500, 30)
		s.awaitTokens(c, 2)
		tokens := len(c.request.Seen)
		s.loseReplicasInTurn(c, maxRepeats-1, seed%4 < 2)
		if len(c.request.Seen) <= tokens+1 {
			struckThrice++
		}
		s.verdict()
		s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
	}
	measured(t, "in %d of 100 runs the stream met all three losses in one repair", struckThrice)
	if struckThrice < 50 {
		t.Error("too few to show anything")
	}
}

func (s *script) loseReplicasInTurn(c *client, count int, silent bool) {
	s.t.Helper()
	stage := s.random.IntN(s.stages)
	for losses := 0; losses < count && !c.done; losses++ {
		victim := s.at(c, stage)
		for _, p := range s.processes {
			if p.holder != nil && !p.dead && p.info.Replica == victim.info.Replica {
				s.crash(p, betweenTurns, silent, false)
			}
		}
		s.await("a move", func() bool { return c.done || s.at(c, stage) != victim })
		s.runFor(s.upTo(300 * time.Millisecond))
	}
}

func TestLostMachinesConvictNobody(t *testing.T) {
	loseMachinesInTurn(t, 1, func(s *setup) { s.hosts = 8 })
	// If its stages stay together, every lost process has run the stream, and no loss elsewhere puts its strikes in doubt.
	for seed := range uint64(40) {
		loseMachinesInTurn(t, seed, func(s *setup) { s.stages, s.ownHosts = 2, true })
	}
}

func loseMachinesInTurn(t *testing.T, seed uint64, layout func(*setup)) {
	s := newSeededScript(t, seed, replicas(8), layout, func(s *setup) { s.device.callCost = 20 * time.Millisecond })
	c := s.streaming(200)
	for range maxRepeats + 1 { // the first is in a step, and the others in one call of the rebuild
		victim := s.at(c, 1)
		s.await("a call", func() bool { return victim.working })
		s.runFor(5 * time.Millisecond)
		for _, p := range s.processes {
			if p.holder != nil && p.info.Host == victim.info.Host {
				s.crash(p, betweenTurns, false, false)
			}
		}
		s.await("a move", func() bool { return c.done || s.at(c, 1) != victim })
	}
	s.verdict()
	s.expect(c.err == nil, "seed %d: it ended with: %v", seed, c.err)
}

func TestBadRequestThatIsSentForTwoMinutesEndsFewProcesses(t *testing.T) {
	t.Parallel()
	places := map[string]int{"prompt": 20, "token": 85, "rebuild": 60}
	// What the client does after each process that it has ended or hung.
	habits := map[string]func(*script, *client) *client{
		"waits":   func(_ *script, c *client) *client { return c },
		"resumes": func(_ *script, c *client) *client { c.resume(); return c },
		"retries": func(s *script, c *client) *client {
			c.cancel()
			if len(c.request.Seen) > 0 { // another seed would give other tokens, with no poison in them
				return s.retry(c, c.request.Sampling.Seed)
			}
			return s.retry(c, uint64(s.random.Uint32()))
		},
	}
	for place, position := range places {
		for habit, react := range habits {
			for name, effect := range map[string]effect{"exits": exits, "hangs": hangs, "crashes": crashes} {
				t.Run(fmt.Sprint(place, " ", name, ", client ", habit), func(t *testing.T) {
					poisonAmongOthers(t, position, place == "rebuild", effect, react)
				})
			}
		}
	}
}

func poisonAmongOthers(t *testing.T, position int, onlyRebuild bool, effect effect, react func(*script, *client) *client) {
	s := newScript(t, replicas(8), func(s *setup) { s.gateways, s.stateIgnoresSampling = 2, true })
	s.crowd(16, 1500)
	c := s.newClient(0, 80, 400)
	first := c
	if onlyRebuild {
		s.awaitTokens(c, 30)
		s.kill(s.at(c, 1))
	}
	bad := s.poison(c, 1, position, effect)
	for began := s.now; s.now-began < 2*time.Minute; {
		before := bad.strikes
		s.runUntil(30*time.Second, func() bool { return c.done || bad.strikes > before })
		if effect == hangs {
			s.runFor(3 * time.Second) // a client's timeout
		}
		if c.done {
			c = s.retry(c, first.request.Sampling.Seed)
			s.runFor(time.Second)
		} else {
			s.runFor(2 * s.latency)
			c = react(s, c)
		}
	}
	s.awaitClients()
	others := s.clients[:16]
	measured(t, "%d processes ended; %d others failed; the last try ended with: %v", bad.strikes, countFailed(others), c.err)
	limit := maxRepeats
	if onlyRebuild { // a retry with another seed does not answer for the stream's failures
		limit++
	}
	if effect == exits { // nothing convicts it, so it gets a try each minute
		limit = maxCasualties + 2
	}
	s.expect(max(bad.strikes, s.exits) <= limit, "it ended %d processes, and %d exited", bad.strikes, s.exits)
	s.expect(errors.Is(c.err, owner.ErrPoisonous) == (effect != exits), "the last try ended with: %v", c.err)
	s.expect(countFailed(others) == 0, "%d others failed", countFailed(others))
}

// A prompt is in several stages at once, so it can end them side by side.
func TestRequestThatIsBadAtEveryStageEndsFewOfEach(t *testing.T) {
	for seed := range uint64(40) {
		s := newSeededScript(t, seed, replicas(8))
		c := s.newClient(0, 900, 40)
		for stage := range s.stages {
			s.poison(c, stage, s.random.IntN(900), []effect{exits, crashes}[seed%2])
		}
		s.verdict()
		s.expect(errors.Is(c.err, []error{owner.ErrModel, owner.ErrPoisonous}[seed%2]), "seed %d: it ended with: %v", seed, c.err)
		for _, bad := range s.poisons {
			s.expect(bad.strikes <= []int{maxCasualties, maxCrashes}[seed%2], "seed %d: it ended %d processes of stage %d", seed, bad.strikes, bad.stage)
		}
	}
}

func TestBanSparesAnAcceptedStream(t *testing.T) {
	s := newScript(t, replicas(4), func(s *setup) { s.gateways = 2 })
	good := s.request(50, 600)
	s.awaitTokens(good, 1)
	bad := s.retry(good, good.request.Sampling.Seed+1)
	s.poison(bad, 1, 300, blamesStep) // beyond where the other resumes
	good.hangUp(0)
	s.await("the ban", func() bool { return bad.done })
	again := s.retry(bad, 7)
	s.after(time.Second, good.connect)
	s.verdict()
	s.expect(errors.Is(bad.err, owner.ErrPoisonous) && errors.Is(again.err, owner.ErrPoisonous), "it ended with %v, and then with %v", bad.err, again.err)
	s.expect(good.err == nil, "an innocent stream with the same prompt ended with: %v", good.err)
}

func TestBadRequestsStopNoHealthyStage(t *testing.T) {
	for _, n := range []int{1, 3} {
		for _, effect := range []effect{failsCall, blamesStep, panics} {
			s := newScript(t, replicas(n))
			for i := range 40 {
				s.poison(s.newClient(time.Duration(i)*time.Second, 3, 5), 1, 0, effect)
			}
			good := s.newClient(40*time.Second, 10, 5)
			s.verdict()
			s.expect(s.exits == 0 && good.err == nil, "%d healthy stages exited, and a good request ended with %v", s.exits, good.err)
			want := owner.ErrPoisonous
			if n == 1 { // with no peer to compare it to, the engine may be at fault
				want = owner.ErrModel
			}
			for _, c := range s.clients[:40] {
				s.expect(errors.Is(c.err, want), "with %d replicas, a bad request ended with %v", n, c.err)
			}
		}
	}
}

func TestEngineThatFailsAllButItsCanaryIsAvoided(t *testing.T) {
	s := newScript(t)
	s.at(s.streaming(10), 1).engine.picky = true
	for i := range 200 {
		s.newClient(time.Duration(i)*50*time.Millisecond, 10, 10)
	}
	f := s.finish()
	measured(t, "%d failovers, %d exits", f.Failovers, s.exits)
	s.expect(f.Failovers <= 30 && s.exits == 0, "too many requests were sent to it, or a stage exited")
}

// The first engine to restart gets the bad request again, and has timed no call yet.
func TestBystanderLeavesANewEngineThatATrialHangs(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 1 })
	bad := s.request(10, 10)
	s.poison(bad, 0, 0, hangs)
	hung := s.at(bad, 0)
	peer := s.pick(func(p *process) bool { return p.holder != nil && p != hung })
	s.after(26*time.Second, s.crash(peer, betweenTurns, false, false))
	s.await("the trial", func() bool { return hung.dead && slices.ContainsFunc(s.processes, (*process).hung) })
	good, began := s.request(10, 10), s.now
	s.awaitClients()
	s.expect(good.err == nil && good.endedAt-began < 5*time.Second, "the bystander ended after %v, with %v", good.endedAt-began, good.err)
}

// The first gateway's news of a failure goes to holders that the resume is about to end, or that have only just started.
func TestWarningsReachAResumeThoughAllHoldersDie(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		s := newSeededScript(t, seed, replicas(2+int(seed%2)), standbys, func(s *setup) {
			s.stages, s.gateways, s.latency, s.vouches = 1, 2, 15*time.Millisecond, seed%4 < 2
		})
		c := s.request(10, 10)
		s.poison(c, 0, 9, exits)
		s.runFor(s.upTo(100 * time.Millisecond))
		if c.stream != nil {
			c.refusedBy = c.stream.gateway
			c.hangUp(0)
			s.after(s.upTo(30*time.Millisecond), c.connect)
		}
		s.verdict()
		s.expect(s.exits <= maxCasualties, "seed %d: it ended %d processes", seed, s.exits)
	}
}

// The last token is on its way when the first stage is lost, so the answer ends though no heir has got past the poison.
func TestAnAnswerClearsNoFailureOfALostStage(t *testing.T) {
	s := newScript(t, func(s *setup) { s.stepDelay = 100 * time.Millisecond })
	c := s.request(10, 1)
	s.await("the prompt at stage 1", func() bool {
		return slices.ContainsFunc(s.record, func(e recorded) bool { return e.Kind == record.Stepped && e.Stage == 1 && e.From+e.Count == 10 })
	})
	s.poison(c, 0, 1, exits)
	s.after(restartDelay, s.crash(s.at(c, 0), betweenTurns, false, false))
	s.awaitClients()
	s.expect(c.err == nil && s.exits == 2, "want an answer after two exits, got %v after %d", c.err, s.exits)
	s.runFor(5 * time.Second)
	s.retry(c, c.request.Sampling.Seed)
	s.verdict()
	s.expect(s.exits <= maxCasualties, "it ended %d processes", s.exits)
}

// While a holder is only silent, its heir rebuilds as a spare, and dies of that before anyone knows.
func TestSparesThatDieInARebuildCount(t *testing.T) {
	t.Parallel()
	for _, resumes := range []bool{false, true} {
		for seed := range uint64(100) {
			s := newSeededScript(t, seed, replicas(2+int(seed%3)), func(s *setup) { s.stages, s.latency, s.vouches = 1, 10*time.Millisecond, false })
			c := s.streaming(3)
			s.poison(c, 0, 1, exits)
			s.after(restartDelay, s.crash(s.at(c, 0), betweenTurns, false, false)) // which is not the request's doing
			if resumes {
				if s.replicas == 4 { // just as the third goes
					s.await("three exits", func() bool { return s.exits >= 3 })
				} else {
					s.runFor(s.upTo(500 * time.Millisecond))
				}
				c.hangUp(0)
				s.after(time.Millisecond, c.connect)
			}
			s.verdict()
			s.expect(s.exits <= maxCasualties, "seed %d, with a resume: %v: it ended %d processes", seed, resumes, s.exits)
		}
	}
}

// The good request is too long to get a token between two exits.
func TestABystanderOutlastsSeveralBadRequests(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSeededScript(t, seed, replicas(2), oneStage, func(s *setup) { s.gateways, s.maxPositions = 1, 4000 })
		good := s.request(3000, 200)
		for i := range 5 {
			s.poison(s.newClient(0, 100+i, 5), 0, 50, exits)
		}
		s.awaitClients()
		measured(t, "seed %d: %d processes ended, and the good request with: %v", seed, s.exits, good.err)
		s.expect(good.err == nil, "want it to finish")
	}
}
