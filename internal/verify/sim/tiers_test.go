package sim

import (
	"errors"
	"io"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

const tiersMode = "tiers"

// harmlessShortage has too little memory, and no fault that lets a step run twice.
var harmlessShortage = mode{faults: harmless, maxFaults: 5, healing: 1, replicas: 2, stores: true}

// runInTiers gives a seed's requests every tier. Two runs in three are short of memory.
func runInTiers(seed uint64, trace io.Writer) Result {
	m := [...]mode{*modeOf(seed / 3), harmlessShortage, *modeOf(10)}[seed%3]
	m.name, m.tiered = tiersMode, true
	return runMode(&m, seed, trace)
}

func TestTiersKeepThePromisesThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		if r := runInTiers(seed, nil); !r.OK() {
			t.Error(&r)
		}
	}
}

func TestSeedsInTiersThatOnceFailed(t *testing.T) {
	t.Parallel()
	for seed, bug := range map[uint64]string{
		1187:    "a copy of batch work evicted itself",
		1885:    "batch work that had been handed off was asked to leave",
		2963:    "outputs that a rebuild was reading again kept a higher tier from memory",
		4819:    "a rebuild after a preemption was counted as a redone step",
		8947:    "a rebuild after an eviction was counted as a redone step",
		6438:    "batch work waited for the memory of its own spare",
		7619:    "a priority stream starved a standard one",
		22037:   "a stage moved while the next needed its log",
		25912:   "a returning stream was sent less than its heir had to rebuild",
		707757:  "a search waited for an answer over a link that its gateway had ended",
		727157:  "an heir stayed with its first chunk on a full holder, beside an empty peer",
		911962:  "a returning stream's refill was never sent the rest of the history",
		5281034: "a request with a cached prefix kept the room that batch outputs had to pass",
	} {
		if r := runInTiers(seed, nil); !r.OK() {
			t.Errorf("%s:\n%v", bug, &r)
		}
	}
}

// fleetShapes are short of one thing each, in three zones.
var fleetShapes = map[string]func(*workload){
	"memory": func(*workload) {},
	"engines": func(w *workload) {
		w.Cluster.Work, w.Cluster.MemoryMiB, w.Traffic[0].Prompt = 12_000, 0, lengths{4, 0, 4}
	},
	"memory, with standbys": func(w *workload) { w.Cluster.Work = 1200 },
	"large logs":            func(w *workload) { w.Cluster.ActivationBytes, w.Cluster.MemoryMiB = 1024, 24 },
	"dear calls":            func(w *workload) { w.Cluster.Work, w.Cluster.StepDelayMS, w.Cluster.CallCostMS = 1200, 0, 20 },
}

// zoned asks three zones for more than they admit.
func zoned(shape string) *workload {
	file := memoryOverload()
	file.Duration, file.regroups = 24, true
	file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Machines.Zones = 6, 6, 3
	file.Traffic[0].Rate, file.Traffic[0].Output = 100, lengths{200, 0.3, 400}
	fleetShapes[shape](file)
	return file
}

func withBatchFlood(file *workload) *workload {
	class := file.Traffic[0]
	class.Key, class.Tier, class.Rate = "jobs", wire.Batch, 100
	file.Traffic = append(file.Traffic, class)
	return file
}
func TestBatchWorkInTheKeptRoomAddsNothingToAZonesLoss(t *testing.T) {
	for _, shape := range []string{"memory", "engines", "large logs"} { // the others vary too much to be judged by one run
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			lose := func(file *workload) *replay {
				file.Duration, file.Faults = 16, []faultPlan{{At: 11, Do: "kill", Target: "zone"}}
				return play(t, file, replayOptions{check: true})
			}
			alone, beside := lose(zoned(shape)), lose(withBatchFlood(zoned(shape)))
			wait, waitAlone := beside.fired[0].worstExtra, alone.fired[0].worstExtra
			kept := float64(beside.waits.between(6, 16).tokens) / float64(alone.waits.between(6, 16).tokens)
			added := float64(beside.batch.between(6, 11).tokens) / float64(beside.waits.between(6, 11).tokens)
			measured(t, "worst extra wait %.0f ms, and %.0f ms alone; %.2f of the tokens, and %.2f more of batch work", ms(wait), ms(waitAlone), kept, added)
			// Where in its round a stream is caught can make a token's difference.
			if wait > waitAlone+beside.file.Cluster.tokenTime() || kept < 0.95 || added < 0.4 {
				t.Error("want a wait within one token of that alone, 0.95 of the tokens, and 0.4 more")
			}
			if failures := beside.waits.between(0, 60).endings[failed] + beside.batch.between(0, 60).endings[failed]; failures > 0 {
				t.Errorf("%d requests failed", failures)
			}
		})
	}
}

func TestBatchWorkDelaysNoFirstTokenAndIsNotScaledOn(t *testing.T) {
	t.Parallel()
	chats := func(change func(*workload) *workload) (first time.Duration, needed float64) {
		r := newReplay(change(crowdedWorkload(12, trafficClass{Rate: 5, Prompt: shortPrompt, Output: shortAnswer})), replayOptions{})
		r.at(11, func() {
			needed = r.fronts[0].process.owner.Stats().ReplicasNeeded + r.fronts[1].process.owner.Stats().ReplicasNeeded
		})
		r.run()
		firsts, refusals := r.waits.ofRequestsSent(3*time.Second, 12*time.Second)
		if refusals > 0 || len(r.problems) > 0 {
			t.Errorf("%d chats were refused: %v", refusals, r.problems)
		}
		return quantile(firsts, 0.9), needed
	}
	firstAlone, neededAlone := chats(func(file *workload) *workload { return file })
	first, needed := chats(withBatchFlood)
	measured(t, "first tokens took %v, and %v alone; %.2f replicas were needed, and %.2f alone", first, firstAlone, needed, neededAlone)
	if first > firstAlone*5/4 || needed > 1.1*neededAlone {
		t.Error("want them within a quarter and a tenth")
	}
}

func TestPriorityGoesFirstInAnOverload(t *testing.T) {
	t.Parallel()
	flood := trafficClass{Key: "flood", Weight: 1000, Rate: 100, Prompt: shortPrompt, Output: shortAnswer}
	paying := trafficClass{Key: "paying", Tier: wire.Priority, Rate: 15, Prompt: shortPrompt, Output: shortAnswer}
	r := play(t, crowdedWorkload(12, flood, paying), replayOptions{})
	of := func(key string) fate { return r.fateOf(2*time.Second, func(a answer) bool { return a.key == key }) }
	high, low := of("paying"), of("flood")
	measured(t, "priority: %+v; standard: %+v", high, low)
	if high.served < high.asked || 2*high.late > low.late {
		t.Error("want every priority request served, in half of the time")
	}
	if r.waits.between(0, 60).endings[failed] > 0 {
		t.Error(r.waits.causes)
	}
}

// ofTier returns a stream that has begun, even if there was no room for it.
func (s *script) ofTier(tier wire.Tier, prompt, tokens int) *client {
	s.t.Helper()
	c := s.unrefused(0, prompt, tokens)
	c.request.Tier = tier
	s.awaitTokens(c, 1)
	return c
}

func TestAnOlderStandardStreamIsPreemptedBeforeAPriorityOne(t *testing.T) {
	s := newScript(t, roomFor(2, 500))
	low, high := s.ofTier(wire.Standard, 400, 200), s.ofTier(wire.Priority, 400, 200)
	s.await("a preemption", func() bool { return low.preemptions+high.preemptions > 0 })
	measured(t, "%d preemptions of the standard stream, and %d of the other", low.preemptions, high.preemptions)
	s.expect(high.preemptions == 0, "the priority stream was preempted")
	s.finish()
}

func slowTokens(s *setup) { s.stepDelay = 500 * time.Millisecond }

// crowdedOut returns a batch stream whose memory a standard one has taken, for so many tokens of 1.5 s.
func crowdedOut(t *testing.T, tokens int) (*script, *client) {
	t.Helper()
	s := newScript(t, roomFor(1, 2000), twoGateways, slowTokens)
	job := s.ofTier(wire.Batch, 1200, 20)
	s.awaitTokens(job, 2)
	s.ofTier(wire.Standard, 1400, tokens)
	return s, job
}

func TestPreemptedBatchWorkGoesOnMinutesLater(t *testing.T) {
	for name, meanwhile := range map[string]func(*script, *client){
		"in peace":            func(*script, *client) {},
		"after a resume":      func(_ *script, job *client) { job.resume() },
		"after a stage moves": func(s *script, job *client) { move(s.world, s.at(job, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, job := crowdedOut(t, 100)
			s.runFor(40 * time.Second)
			meanwhile(s, job)
			s.expect(s.finish().RedoneSteps == 0, "steps were redone")
			s.expect(job.err == nil && job.longestWait > 2*time.Minute, "it waited %v, and ended with %v", job.longestWait, job.err)
		})
	}
}

func TestAWaitingStreamDoesNotRunBesideItsResumeOnNewHolders(t *testing.T) {
	s := newScript(t, roomFor(1, 2000))
	s.ofTier(wire.Standard, 1400, 200)
	job := s.unrefused(0, 1200, 100)
	job.request.Tier = wire.Batch
	s.runFor(time.Second)
	s.expect(!job.stream.generation.Routed(), "it does not wait at its gateway")
	job.hangUp(1900 * time.Millisecond)
	job.connect()
	s.runFor(100 * time.Millisecond)
	for stage := range s.stages {
		s.startStage(1, stage, "", false)
	}
	figures := s.verdict()
	measured(t, "%d steps were redone", figures.RedoneSteps)
	s.expect(figures.RedoneSteps == 0 && job.err == nil, "it ended with %v", job.err)
}

func TestBatchWorkFailsAfterTenMinutesWithoutProgress(t *testing.T) {
	t.Parallel()
	s, job := crowdedOut(t, 420)
	s.runUntil(11*time.Minute, func() bool { return job.done })
	waited := job.endedAt - job.tokenAt
	s.expect(errors.Is(job.err, owner.ErrStalled) && waited.Round(20*time.Second) == 10*time.Minute, "it ended with %v after %v", job.err, waited)
	s.verdict()
}

// A preemption would first wait for the batch stream's next token, which takes 1.5 s.
func TestAStandardStreamWaitsForNoBatchMemory(t *testing.T) {
	firstToken := func(batchStreams int) time.Duration {
		s := newScript(t, roomFor(1, 2000), slowTokens)
		for range batchStreams {
			s.ofTier(wire.Batch, 1200, 5)
		}
		began := s.now
		s.ofTier(wire.Standard, 1400, 2)
		defer s.finish()
		return s.now - began
	}
	alone, beside := firstToken(0), firstToken(1)
	measured(t, "its first token took %v, and %v alone", beside, alone)
	if beside > alone+10*time.Millisecond {
		t.Error("want no difference")
	}
}

// The batch prompt runs ahead of a slow second stage. Its outputs can leave the first only if it gets memory at the second.
func TestUnsentBatchOutputsBlockNoStandardRequest(t *testing.T) {
	s := newScript(t, func(s *setup) { s.stages, s.activationBytes, s.window = 2, 1024, 4096 }, roomFor(1, 2000))
	job := s.unrefused(0, 1800, 2)
	job.request.Tier = wire.Batch
	s.await("a route", func() bool { return job.stream != nil && job.stream.route != nil })
	s.at(job, 1).holder.SetMemory(wire.Reservation(s.spec, 1, 2200))
	s.at(job, 1).engine.slowness = 10
	s.runFor(300 * time.Millisecond)
	began, chat := s.now, s.unrefused(0, 1800, 2)
	s.verdict()
	measured(t, "the standard request ended with %v after %v", chat.err, chat.endedAt-began)
	s.expect(chat.err == nil && job.err == nil, "the batch request ended with %v", job.err)
}

// The stream gives its holder up before that has delivered its result. The peer is full, so it is preempted there, and goes back.
func TestAPreemptedStreamReturnsToTheResultThatItsHolderKept(t *testing.T) {
	t.Parallel()
	s := newScript(t, roomFor(1, 400), oneStage, replicas(2))
	s.runFor(3 * time.Second)
	other := s.ofTier(wire.Batch, 300, 100)
	c := s.ofTier(wire.Batch, 300, 20)
	first, peer := s.at(c, 0), s.at(other, 0)
	s.expect(peer != first, "both streams have one holder")
	steps := s.count(record.Stepped, first)
	s.await("a step", func() bool { return s.count(record.Stepped, first) > steps })
	s.gateway().turn(func(clock.Time) { s.gateway().owner.Revoke(s.peerOf(first), "it stopped answering") })
	heal := s.block(first, s.gateway())
	s.next(record.Lost, 0)
	heal()
	s.await("the preemption", func() bool { return c.done || c.stream.generation.PreemptedAt().Holders != nil })
	s.expect(!c.done, "it was never preempted")
	peer.drain()
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps were redone", redone)
}

// The resume gives its holder up before that has delivered its result. The peer is full, so it is preempted there, and goes back.
func TestAPreemptedResumeReturnsToTheResultThatItsHolderKept(t *testing.T) {
	t.Parallel()
	s := newScript(t, roomFor(1, 400), oneStage, replicas(2))
	s.runFor(3 * time.Second)
	c := s.ofTier(wire.Batch, 300, 20)
	first := s.at(c, 0)
	other := s.ofTier(wire.Batch, 300, 100)
	peer := s.at(other, 0)
	s.expect(peer != first, "both streams have one holder")
	s.next(record.Stepped, 0)
	c.cutWithNoRest()
	s.runFor(50 * time.Millisecond)
	c.connect()
	s.next(record.Reused, 0)
	heal := s.block(peer, s.gateway()) // so that the search goes on, and the result stays
	s.gateway().turn(func(clock.Time) { s.gateway().owner.Revoke(s.peerOf(first), "it stopped answering") })
	s.next(record.Lost, 0)
	heal()
	s.await("the preemption", func() bool { return c.done || c.stream.generation.PreemptedAt().Holders != nil })
	s.expect(!c.done, "it was never preempted")
	peer.drain()
	redone := s.finish().RedoneSteps
	s.expect(redone == 0, "measured: %d steps were redone", redone)
}
