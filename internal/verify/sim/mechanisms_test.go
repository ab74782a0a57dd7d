package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// Each test here puts one mechanism of the policy to work, and bounds what users see. TestMutants
// takes the mechanism away, and demands that its test then fails.

// measured prints a test's figures in the form that TestMutants passes on.
func measured(t *testing.T, format string, args ...any) {
	t.Helper()
	t.Log("measured: " + fmt.Sprintf(format, args...))
}

// fleetWorkload has six machines of one core, which a closed loop keeps about a quarter busy.
func fleetWorkload(layout string, fault faultPlan) *workload {
	fault.At = 17 // once no stage counts as a newcomer
	return &workload{
		Name: "fleet", Seed: max(*workloadSeed, 1), Duration: 23, Faults: []faultPlan{fault},
		Cluster: clusterShape{
			Replicas: 12, Stages: 2, Gateways: 2, Work: 900, StateBytes: 32, ActivationBytes: 32, StepDelayMS: 50,
			Machines: &machineShape{Count: 6, Cores: 1, Layout: layout, GatewayMachines: 2, GatewayCores: 2},
		},
		Traffic: []trafficClass{{Streams: 240, Start: 9, Ramp: 5, Prompt: lengths{600, 0.6, 4000}, Output: lengths{100, 0.5, 400}}},
	}
}

// harm is what a fault cost users. In a limit, zero means that there is none.
type harm struct {
	extra, first time.Duration // the worst wait between tokens beyond the usual, and for a first token
	moves        int
	failovers    int // of the moves
}

// expectHarm replays a workload's one fault. No request may fail or be refused.
func expectHarm(t *testing.T, file *workload, limit harm) harm {
	t.Helper()
	r := play(t, file, replayOptions{})
	f, all := r.fired[0], r.waits.between(0, 60).endings
	firsts, _ := r.waits.ofRequestsSent(f.at, f.until)
	before, after := r.sampleAt(f.plan.At), r.sampleAt(file.Duration)
	failovers := after.failovers - before.failovers
	got := harm{extra: f.worstExtra, first: quantile(firsts, 1), moves: failovers + after.handovers - before.handovers, failovers: failovers}
	measured(t, "worst extra wait %.0f ms, worst first token %.0f ms; %s", ms(got.extra), ms(got.first), r.repairs(f.plan.At, file.Duration))
	if got.extra > cmp.Or(limit.extra, got.extra) || got.first > cmp.Or(limit.first, got.first) || got.moves > cmp.Or(limit.moves, got.moves) {
		t.Errorf("got %+v, want at most %+v", got, limit)
	}
	if all[failed]+all[refused] > 0 {
		t.Errorf("requests failed or were refused: %v", r.waits.causes)
	}
	return got
}

func TestStarvedMachineLosesItsWork(t *testing.T) {
	file := fleetWorkload("auto", faultPlan{Do: "squeeze", Target: "machine", Duty: 0.9, For: 6})
	expectHarm(t, file, harm{extra: 400 * time.Millisecond, first: 1500 * time.Millisecond})
}

func TestMachineCutFromOtherStagesLosesItsWork(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("auto", faultPlan{Do: "cut", Target: "machine", From: "stages", For: 5})
	expectHarm(t, file, harm{extra: time.Second, first: 1500 * time.Millisecond})
}

func TestMachineCutFromTheDirectoryCostsNothing(t *testing.T) {
	file := fleetWorkload("auto", faultPlan{Do: "cut", Target: "machine", From: "directory", For: 5})
	if failovers := expectHarm(t, file, harm{extra: 150 * time.Millisecond}).failovers; failovers > 0 {
		t.Errorf("%d stages lost their work", failovers)
	}
}

// One run's worst first token varies more than the mechanism changes it, so the mean is judged too.
func TestSlowCopiesLeaveTimeForPrompts(t *testing.T) {
	t.Parallel()
	const runs, limit = 8, 1250 * time.Millisecond
	var mean time.Duration
	for run := range uint64(runs) {
		file := fleetWorkload("packed", faultPlan{Do: "kill", Target: "machine"})
		file.Seed += run
		file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.ExportCostMS, file.Cluster.Work = 3, 3, 12, 400
		mean += expectHarm(t, file, harm{first: 1500 * time.Millisecond}).first / runs
	}
	measured(t, "mean of the worst first tokens %.0f ms", ms(mean))
	if mean > limit {
		t.Errorf("the worst first token took %v on average, want at most %v", mean, limit)
	}
}

func TestStandbysSurviveTheirHoldersMachine(t *testing.T) {
	t.Parallel()
	file := fleetWorkload("auto", faultPlan{Do: "kill", Target: "machine"})
	file.Cluster.Machines.Count, file.Cluster.Machines.Cores = 3, 2
	expectHarm(t, file, harm{extra: 400 * time.Millisecond})
}

func joinWorkload(run uint64) *workload {
	file := fleetWorkload("packed", faultPlan{Do: "join"})
	file.Seed += run
	file.Traffic[0].Streams, file.Traffic[0].Output = 260, lengths{60, 0.5, 400}
	return file
}

func TestNewcomerIsNotRushed(t *testing.T) {
	t.Parallel()
	for run := range uint64(2) {
		r := play(t, joinWorkload(run), replayOptions{})
		at := r.fired[0].plan.At
		usual, _ := r.busy(r.stageHosts, at-3, at)
		newcomer, _ := r.busy(r.fired[0].hosts, at, at+5)
		measured(t, "it was %.0f%% busy in its first 5 s, where %.0f%% was usual", newcomer, usual)
		if newcomer > usual*0.9 {
			t.Error("want it to get clearly less than the others had")
		}
	}
}

// One run's worst first token is from 0.6 to 1.8 s by chance alone, so it takes a mean to judge it.
func TestJoinDelaysNobody(t *testing.T) {
	t.Parallel()
	const runs, limit = 12, 1100 * time.Millisecond
	var mean time.Duration
	for run := range uint64(runs) {
		mean += expectHarm(t, joinWorkload(run), harm{extra: 100 * time.Millisecond, first: 2 * time.Second, moves: 12}).first / runs
	}
	if mean > limit {
		t.Errorf("the worst first token took %v on average, want at most %v", mean, limit)
	}
}

func TestGatewayThatHearsFewMachinesDoubtsItself(t *testing.T) {
	t.Parallel()
	s, clients := busyScript(t, 120, replicas(8), func(s *setup) { s.hosts, s.cost = 8, 200*time.Microsecond })
	gateway := s.gateway()
	s.runFor(8 * time.Second)
	s.after(600*time.Millisecond, s.network.partition(&cut{blocks: func(from, to *process) bool { return to == gateway && from.info.Host > "1" }}))
	f := s.finish()
	measured(t, "worst wait %.0f ms; %d failovers, %d steps redone", ms(longestWait(clients)), f.Failovers, f.RedoneSteps)
	s.expect(f.Failovers == 0, "it took work from healthy stages")
}

func TestFlakyEngineIsLeftAloneAndExits(t *testing.T) {
	s := newScript(t)
	s.crowd(9, 300)
	bad := s.at(s.clients[0], 1)
	bad.engine.flaky = 0.2
	for i := range 200 {
		s.newClient(time.Duration(i)*50*time.Millisecond, 10, 10)
	}
	f := s.finish()
	measured(t, "worst wait %.0f ms; %d failovers, %d exits", ms(longestWait(s.clients)), f.Failovers, s.exits)
	s.expect(bad.dead && s.exits == 1, "%d processes exited, want only the flaky one", s.exits)
	s.expect(f.Failovers <= 30, "too many requests were sent to it")
}

func TestPoisonFailsAlone(t *testing.T) {
	s := newScript(t, replicas(4))
	s.crowd(12, 200)
	c := s.newClient(0, 50, 20)
	s.poison(c, 1, 55, crashes)
	s.await("its end", func() bool { return c.done })
	again := s.send(time.Second, c.request)
	s.verdict()
	others, failures := s.clients[:12], 0
	for _, other := range others {
		if other.err != nil {
			failures++
		}
	}
	measured(t, "worst wait of others %.0f ms; %d of them failed, %d processes lost", ms(longestWait(others)), failures, s.exits)
	s.expect(errors.Is(c.err, owner.ErrPoisonous) && errors.Is(again.err, owner.ErrPoisonous), "it ended with %v, and then with %v", c.err, again.err)
	s.expect(failures == 0 && s.exits <= maxCrashes, "want no failure, and at most %d processes", maxCrashes)
}

func TestKeyThatFloodsLeavesAnotherItsShare(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.cost = 2, 500*time.Microsecond })
	const length = 14 * time.Second
	arrive := func(key string, every time.Duration) (clients []*client) {
		for at := time.Duration(0); at < length; at += every {
			c := s.newClient(at+s.upTo(every), 200, 20)
			c.request.Client, c.refusals = key, maxRefusals // it tries once
			clients = append(clients, c)
		}
		return clients
	}
	served := func(clients []*client) int {
		return len(slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return c.err != nil }))
	}
	flood, modest := arrive("flood", 10*time.Millisecond), arrive("modest", 250*time.Millisecond)
	s.verdict()
	modest = modest[len(modest)/2:] // the flood's first burst overshoots the limits, and shuts all out for a second
	measured(t, "worst wait %.0f ms; served %d of the modest key's %d requests, and %d of the flood's %d",
		ms(longestWait(modest)), served(modest), len(modest), served(flood), len(flood))
	s.expect(served(modest) == len(modest) && served(flood) < len(flood)/2, "want all of the first, in an overload")
}
