package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// crowdedWorkload has two replicas, each on a machine with a core for each stage.
func crowdedWorkload(duration seconds, traffic ...trafficClass) *workload {
	return &workload{
		Name: "crowded", Seed: max(*workloadSeed, 1), Duration: duration, Traffic: traffic,
		Cluster: clusterShape{
			Replicas: 2, Stages: 2, Gateways: 2, Work: 1200, StateBytes: 16, ActivationBytes: 16, StepDelayMS: 25,
			Machines: &machineShape{Count: 2, Cores: 2, Layout: "packed", GatewayMachines: 1, GatewayCores: 2},
		},
	}
}

var (
	shortAnswer = lengths{40, 0.3, 100}
	shortPrompt = lengths{400, 0.5, 2000}
)

// fate sums up how some requests were answered.
type fate struct {
	asked, served float64
	// late is the longest wait for a first token, less the prompt's own time at one stage.
	late time.Duration
}

// fateOf is for the requests that were sent from some time on, and that pass a filter.
func (r *replay) fateOf(from time.Duration, counts func(answer) bool) (f fate) {
	for _, a := range r.waits.answersTo(from, r.file.Duration.duration()) {
		if !counts(a) {
			continue
		}
		if f.asked++; !a.refused {
			f.served++
			f.late = max(f.late, a.wait-time.Duration(a.prompt)*positionCost(r.file.Cluster.Work))
		}
	}
	return f
}

func isLong(a answer) bool  { return a.prompt > shortPrompt.Max }
func isShort(a answer) bool { return !isLong(a) }

func TestShortPromptsPassOverdueLongOnes(t *testing.T) {
	file := crowdedWorkload(45,
		trafficClass{Rate: 2, Prompt: shortPrompt, Output: shortAnswer},
		trafficClass{Streams: 6, Start: 2, Ramp: 6, Stop: 9, Prompt: lengths{50_000, 0, 50_000}, Output: shortAnswer})
	file.Cluster.Machines.Cores = 1 // so the last long prompts are overdue
	r := play(t, file, replayOptions{})
	short, long := r.fateOf(0, isShort), r.fateOf(0, isLong)
	measured(t, "short prompts %+v, long ones %+v", short, long)
	if short.served < short.asked || long.served < 6 || short.late > 3*time.Second {
		t.Error("want no refusal, and every short prompt within 3 s and its own time")
	}
}

func TestLongPromptsKeepTheirShareOfAnOverload(t *testing.T) {
	t.Parallel()
	r := play(t, crowdedWorkload(60,
		trafficClass{Rate: 90, Prompt: shortPrompt, Output: shortAnswer},
		trafficClass{Rate: 1, Prompt: lengths{20_000, 0.2, 30_000}, Output: shortAnswer},
	), replayOptions{})
	short, long := r.fateOf(5*time.Second, isShort), r.fateOf(5*time.Second, isLong)
	measured(t, "short prompts %+v, long ones %+v", short, long)
	if short.served > short.asked/2 || long.served/long.asked < short.served/short.asked/2 || max(short.late, long.late) > 3*time.Second {
		t.Error("want long prompts served about as often as short ones, each within 3 s and its own time")
	}
}

func TestBurstAtAnEngineThatBatchesGetsTimelyFirstTokens(t *testing.T) {
	file := crowdedWorkload(20,
		trafficClass{Rate: 2, Prompt: shortPrompt, Output: shortAnswer},
		trafficClass{Streams: 400, Start: 3, Ramp: 1, Prompt: lengths{400, 0, 400}, Output: lengths{150, 0.3, 400}})
	file.Cluster.Work, file.Cluster.CallCostMS, file.Cluster.StepDelayMS = 2350, 3, 0
	all := play(t, file, replayOptions{}).fateOf(0, isShort)
	measured(t, "%+v", all)
	if all.served < 100 || all.late > 3*time.Second {
		t.Error("want a hundred requests served, each within 3 s and its own time")
	}
}

func TestKeysShareAnOverloadByWeight(t *testing.T) {
	t.Parallel()
	r := play(t, crowdedWorkload(40,
		trafficClass{Key: "one", Weight: 1, Rate: 150, Prompt: shortPrompt, Output: shortAnswer},
		trafficClass{Key: "three", Weight: 3, Rate: 75, Prompt: shortPrompt, Output: shortAnswer},
		trafficClass{Key: "light", Weight: 1, Rate: 2, Prompt: shortPrompt, Output: shortAnswer},
	), replayOptions{})
	of := func(key string) fate { return r.fateOf(0, func(a answer) bool { return a.key == key }) }
	ratio, light := of("three").served/of("one").served, of("light")
	measured(t, "weights of 3 to 1 gave %.2f to 1; the light key %+v", ratio, light)
	if ratio < 2.6 || ratio > 3.4 || light.served < light.asked {
		t.Error("want about 3 to 1, and all of the light key's requests")
	}
}

// memoryOverload has twelve machines, whose memory one key's requests would fill twice over.
func memoryOverload() *workload {
	file := crowdedWorkload(16, trafficClass{Key: "flood", Weight: 1, Rate: 300, Prompt: lengths{500, 0.3, 1000}, Output: lengths{60, 0.1, 80}})
	file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Work, file.Cluster.StateBytes, file.Cluster.MemoryMiB = 12, 12, 20, 512, 12
	return file
}

func TestOverloadLeavesMemoryForAModestKey(t *testing.T) {
	t.Parallel()
	file := memoryOverload()
	class := file.Traffic[0]
	class.Key, class.Rate = "modest", 5
	file.Traffic = append(file.Traffic, class)
	r := play(t, file, replayOptions{})
	of := func(key string) fate { return r.fateOf(2*time.Second, func(a answer) bool { return a.key == key }) }
	modest, flood := of("modest"), of("flood")
	measured(t, "the modest key %+v, the flood %+v", modest, flood)
	if modest.served < 0.9*modest.asked || flood.served > 0.7*flood.asked {
		t.Error("want nine in ten of the modest key's requests served, in an overload")
	}
}

func TestOverloadLeavesMemoryForALostMachine(t *testing.T) {
	t.Parallel()
	file := memoryOverload()
	file.Faults = []faultPlan{{At: 11, Do: "kill", Target: "machine"}}
	r := play(t, file, replayOptions{})
	all := r.waits.between(0, 60).endings
	measured(t, "worst extra wait %.0f ms; %d refused", ms(r.fired[0].worstExtra), all[refused])
	if all[refused] == 0 || all[failed] > 0 || r.fired[0].worstExtra > 100*time.Millisecond {
		t.Errorf("want refusals, no failure and no extra wait over 100 ms: %v", r.waits.causes)
	}
}

// On a busy machine, about one call in four waits for a core for many times its own length.
func TestStalledCallsDoNotMakeLittleStateLookLikeMuch(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.cost, s.maxPositions = 1, 20*time.Microsecond, 60_000 })
	long := s.request(50_000, 1000) // 1 s to rebuild
	s.awaitTokens(long, 1)
	survivor := s.at(long, 0)
	s.after(6*time.Second, s.block(s.pick(func(p *process) bool { return p.holder != nil && p != survivor }), s.gateway()))
	for i := range 100 {
		s.newClient(time.Duration(i)*50*time.Millisecond, 300, 1)
	}
	for range 5000 {
		if survivor.working && !survivor.paused && s.chance(0.25) {
			s.freezeFor(survivor, betweenTurns, 15*time.Millisecond)
		}
		s.runFor(time.Millisecond)
	}
	s.finish()
}

// The survivor has 1.5 s of rebuilding to do, and a long prompt that shorter ones can pass.
func TestARebuildCountsOnceAgainstANewPrompt(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.maxPositions = 1, 8000 })
	long := s.request(7000, 1)
	s.runFor(200 * time.Millisecond)
	c := s.streaming(1500)
	s.expect(s.at(long, 0) != s.at(c, 0), "both have one holder")
	s.crash(s.at(c, 0), betweenTurns, false, false)
	s.runFor(200 * time.Millisecond)
	began := s.now
	s.awaitTokens(s.request(1000, 2), 1)
	s.expect(s.now-began < 4*time.Second, "the new prompt waited %v", s.now-began)
	s.finish()
}

func TestTheLastReplicaIsNotRefusedForHavingNoStandbys(t *testing.T) {
	t.Parallel()
	for _, do := range []string{"term", "kill"} {
		file := crowdedWorkload(30, trafficClass{Rate: 4, Prompt: lengths{2000, 0.3, 4000}, Output: lengths{200, 0.3, 400}})
		file.Faults = []faultPlan{{At: 25, Do: do, Target: "machine"}}
		for cause, count := range play(t, file, replayOptions{}).waits.causes {
			if strings.Contains(cause, "uncopied") {
				t.Errorf("%s: %d requests got %q", do, count, cause)
			}
		}
	}
}

// deafSink is for a request whose answer does not matter.
type deafSink struct{ attempt }

func (*deafSink) Preempted(owner.Preemption)            {}
func (*deafSink) Moved(owner.Move)                      {}
func (*deafSink) Token(model.Token, []byte, clock.Time) {}
func (*deafSink) End(error, bool)                       {}

// offer gives the gateway a prompt that wants one token, and returns the refusal or nil.
func (s *script) offer(prompt []model.Token) (refusal error) {
	request, gateway := owner.Request{Prompt: prompt, MaxTokens: 1}, s.gateway()
	owner.NameRequest(&request, s.spec, true)
	s.requested[0] = true
	gateway.turn(func(now clock.Time) { _, refusal = gateway.owner.Generate(&request, new(deafSink), now) })
	return refusal
}

// The burst is 15 s of work. Like OpenAI's SDKs, its clients try three times, and wait whole seconds.
func TestABurstThatObeysRetryAfterIsServed(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) { s.stages, s.cost = 1, 500*time.Microsecond })
	s.awaitTokens(s.request(300, 1), 1)
	served := 0
	var try func(prompt []model.Token, left int)
	try = func(prompt []model.Token, left int) {
		refusal, refused := errors.AsType[*placement.OverloadedError](s.offer(prompt))
		if !refused {
			served++
		} else if left > 0 {
			s.after((refusal.RetryAfter + time.Second - 1).Truncate(time.Second), func() { try(prompt, left-1) })
		}
	}
	for range 100 {
		try(randomPrompt(s.random, 300), 2)
	}
	s.runFor(25 * time.Second)
	s.expect(served >= 95, "%d of 100 were served in 25 s", served)
	s.finish()
}

func TestRequestsThatFindNoStageAskForAReplica(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) { s.stages = 1 })
	needed := func() float64 { return s.gateway().owner.Stats().ReplicasNeeded }
	s.crash(s.pick(func(p *process) bool { return p.holder != nil }), betweenTurns, false, false)
	s.runFor(10 * time.Second)
	idle := needed()
	refusal := s.offer(randomPrompt(s.random, 10))
	s.runFor(time.Second)
	asked := needed()
	s.runFor(time.Minute)
	s.expect(errors.Is(refusal, placement.ErrNoLiveStage), "the request got %v", refusal)
	s.expect(idle == 0 && asked == 1 && needed() == 0, "%g replicas are needed before a request, %g after it, and %g later", idle, asked, needed())
}
