package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
)

// longLease outlasts every cut here, so that no stage loses its work with its name.
const longLease = 20 * time.Second

// flap cuts a machine's cable several times in a row.
func (r *replay) flap(h *host, cuts int, longest time.Duration) {
	at := r.startAt + 1500*time.Millisecond + r.upTo(time.Second)
	for range cuts {
		length := between(r.targeting, longest/2, longest)
		r.after(at, func() { r.unplug(h, length) })
		at += length + between(r.targeting, 20*time.Millisecond, 250*time.Millisecond)
	}
}

func (r *replay) unplug(h *host, length time.Duration) {
	r.after(length, r.cut(&firing{plan: new(faultPlan), hosts: []*host{h}, victims: r.alive(func(p *process) bool { return p.host == h })}))
}

// flapGateway runs loneGateway while the gateway's cable is cut one to five times.
func flapGateway(seed uint64, machines int, shared bool, longest, lease time.Duration) *replay {
	r := loneGateway(seed, machines, shared, lease)
	r.flap(r.fronts[0].process.host, 1+int(seed%5), longest)
	r.run()
	return r
}

// loneGateway sets 18 streams up at one gateway, which may share a machine with a replica.
func loneGateway(seed uint64, machines int, shared bool, lease time.Duration) *replay {
	file := smallWorkload()
	c := &file.Cluster
	c.Stages, c.Gateways, c.Work, c.StepDelayMS = 3, 1, 20, 20
	c.Machines.Count, c.Machines.Cores, c.Machines.GatewayMachines = machines, 4, 1
	file.Traffic = []trafficClass{{Streams: 18, Ramp: 1, Prompt: lengths{60, 0.5, 500}, Output: lengths{200, 0.5, 400}}}
	r := newReplay(file, replayOptions{seed: seed + 1, lease: lease, trace: tracer()})
	if shared {
		r.fronts[0].process.runOn(r.stageHosts[0])
	}
	return r
}

// After a cut each connection comes back at its own time, so some answer while others miss every gap.
func TestGatewaysFlappingCableCostsNoStageItsWork(t *testing.T) {
	for _, test := range []struct {
		machines int
		shared   bool // the gateway runs beside a replica, which it goes on hearing
		longest  time.Duration
	}{
		{2, false, 200 * time.Millisecond},
		{2, false, 800 * time.Millisecond},
		{3, false, 400 * time.Millisecond},
		{3, true, 400 * time.Millisecond},
		{2, true, 200 * time.Millisecond},
		{2, true, 400 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			var suspicions uint64
			for seed := range uint64(30) {
				r := flapGateway(seed, test.machines, test.shared, test.longest, 0)
				stats := r.fronts[0].process.owner.Stats()
				suspicions += stats.Suspicions
				if stats.Evictions > 0 || len(r.problems) > 0 {
					t.Errorf("seed %d: %d stages lost their work; %q", seed+1, stats.Evictions, r.problems)
				}
			}
			measured(t, "%d suspicions", suspicions)
			if suspicions == 0 {
				t.Error("the cuts went unnoticed")
			}
		})
	}
}

// A holder's time can be up just after a cut has begun, in the middle of one, or just after the others are back.
func TestOnlyAnotherMachineShowsThatASharedCableWorks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		seed     uint64
		machines int
		longest  time.Duration
	}{{268, 2, 200 * time.Millisecond}, {9, 3, 800 * time.Millisecond}, {168, 3, 800 * time.Millisecond}} {
		if lost := flapGateway(test.seed, test.machines, true, test.longest, longLease).fronts[0].process.owner.Stats().Evictions; lost > 0 {
			t.Errorf("%+v: %d stages lost their work", test, lost)
		}
	}
}

// freezeOtherMachines freezes the first stages of every machine but the gateway's. It returns the worst wait, and how many lost their work.
func freezeOtherMachines(machines, frozen int, duration seconds) (time.Duration, uint64) {
	file := smallWorkload()
	c := &file.Cluster
	c.Replicas, c.Stages, c.Gateways, c.Work, c.StepDelayMS = machines, 3, 1, 20, 20
	c.Machines.Count, c.Machines.Cores, c.Machines.GatewayMachines = machines, 4, 1
	file.Duration, file.Traffic = duration, []trafficClass{{Streams: 18, Ramp: 1, Prompt: lengths{60, 0.5, 500}, Output: lengths{200, 0.5, 400}}}
	r := newReplay(file, replayOptions{seed: 1, lease: longLease, trace: tracer()})
	gateway := r.fronts[0].process.runOn(r.stageHosts[0])
	r.after(r.startAt+2*time.Second, func() {
		for _, p := range r.alive(func(p *process) bool { return p.host != r.stageHosts[0] && p.info.Stage < frozen }) {
			r.freeze(p, betweenTurns, false)
		}
	})
	r.run()
	seen := r.waits.between(0, file.Duration)
	return seen.extras.quantile(1), gateway.owner.Stats().Evictions
}

// No witness answers, and no lease ends. The replica beside the gateway is healthy.
func TestTheLossOfAllOtherMachinesIsFoundWithNoWitness(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{3, 7} {
		wait, lost := freezeOtherMachines(machines, 3, 26)
		measured(t, "among %d machines, a stream waited %v", machines, wait)
		if wait > 2200*time.Millisecond || lost != uint64(3*(machines-1)) {
			t.Errorf("among %d machines, %d stages lost their work, and a stream waited %v", machines, lost, wait)
		}
	}
}

// The gateway sees what it would in such a loss, except that its lease runs down.
func TestLongCutOfASharedMachineCostsNoStageItsWork(t *testing.T) {
	t.Parallel()
	lost := cutSharedMachine(loseRenewals) // as if its jury were elsewhere
	if measured(t, "%d stages lost their work", lost); lost > 0 {
		t.Error("want none")
	}
}

// A lone gateway is its own jury, so its lease shows nothing.
func TestLongCutOfALoneGatewaysSharedMachineCostsNoStageItsWork(t *testing.T) {
	t.Parallel()
	lost := cutSharedMachine(func(*world, *process) func() { return func() {} })
	if measured(t, "%d stages lost their work", lost); lost > 0 {
		t.Error("want none")
	}
}

// cutSharedMachine returns how many stages lose their work in ten runs, each with a cut of 4 s and another fault as long.
func cutSharedMachine(also fault) (lost uint64) {
	for seed := range uint64(10) {
		r := loneGateway(seed, 3, true, 0)
		gateway, cutAt := r.fronts[0].process, r.startAt+2*time.Second+r.upTo(time.Second)
		r.after(cutAt, func() {
			r.unplug(gateway.host, 4*time.Second)
			r.after(4*time.Second, also(r.world, gateway))
		})
		r.after(cutAt+4*time.Second, func() { lost += gateway.owner.Stats().Evictions })
		r.run()
	}
	return lost
}

// A frozen stage's neighbours show that the cable works. If they are frozen too, only time does.
func TestAFreezeOnTheOnlyOtherMachineIsFoundInTime(t *testing.T) {
	t.Parallel()
	for frozen, limit := range map[int]time.Duration{1: 400 * time.Millisecond, 3: 3400 * time.Millisecond} {
		if wait, lost := freezeOtherMachines(2, frozen, 8); wait > limit || lost != uint64(frozen) {
			t.Errorf("with %d stages frozen, %d lost their work, and a stream waited %v", frozen, lost, wait)
		}
	}
}

// The gateway goes on hearing the replica beside it, and each old connection can miss every gap for 3 s.
func TestFlappingCableOfASharedMachineCostsNoStageItsWork(t *testing.T) {
	for _, machines := range []int{2, 3} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			t.Parallel()
			var bad []uint64
			for seed := range uint64(100) {
				if flapGateway(seed, machines, true, 800*time.Millisecond, longLease).fronts[0].process.owner.Stats().Evictions > 0 {
					bad = append(bad, seed+1)
				}
			}
			measured(t, "stages lost their work in %d runs of 100", len(bad))
			if len(bad) > 0 {
				t.Errorf("the seeds were %v", bad)
			}
		})
	}
}

// Each lost packet can look like a short outage, and with a long lease nothing else would end the wait.
func TestGatewaysLossyCableExcusesNoFrozenMachineForLong(t *testing.T) {
	file := smallWorkload()
	c := &file.Cluster
	c.Replicas, c.Stages, c.Gateways, c.Work, c.StepDelayMS = 2, 4, 1, 20, 10
	c.Machines.Count, c.Machines.Cores, c.Machines.GatewayMachines = 2, 4, 1
	file.Duration, file.Traffic = 12, []trafficClass{{Streams: 12, Ramp: 1, Prompt: lengths{60, 0.5, 500}, Output: lengths{400, 0, 400}}}
	for seed := range uint64(6) {
		r := newReplay(file, replayOptions{seed: seed + 1, lease: 20 * time.Second, trace: tracer()})
		gateway, frozenAt, took := r.fronts[0].process, r.startAt+4*time.Second, time.Duration(0)
		r.after(frozenAt-2*time.Second, func() {
			for _, h := range slices.Concat(r.stageHosts, r.gatewayHosts) {
				h.loss = 0.03
			}
		})
		r.after(frozenAt, func() {
			for _, p := range r.alive(func(p *process) bool { return p.host == r.stageHosts[0] }) {
				r.freeze(p, betweenTurns, false)
			}
		})
		for wait := time.Duration(0); wait < 7*time.Second; wait += 50 * time.Millisecond {
			r.after(frozenAt+wait, func() {
				if slices.ContainsFunc(gateway.owner.Holders(), func(h steer.HolderView) bool { return h.Host == r.stageHosts[0].name && h.Bound > 0 }) {
					took = wait
				}
			})
		}
		r.run()
		measured(t, "seed %d: it kept its work for %v", seed+1, took)
		if took == 0 || took > 4500*time.Millisecond {
			t.Errorf("seed %d: the frozen machine kept its work for %v", seed+1, took)
		}
	}
}

// TCP tries again too seldom to find a short gap between two cuts.
func TestStreamsGoOnInEachGapOfAFlappingCable(t *testing.T) {
	t.Parallel()
	goOnInEachGap(t, 1300*time.Millisecond)
	goOnInEachGap(t, 1500*time.Millisecond) // TCP's own timer misses these gaps
}

func goOnInEachGap(t *testing.T, length time.Duration) {
	t.Helper()
	const gap = 200 * time.Millisecond
	var worst time.Duration
	for seed := range uint64(10) {
		r := loneGateway(seed, 3, false, longLease)
		for i := range 4 {
			r.after(r.startAt+2*time.Second+time.Duration(i)*(length+gap), func() { r.unplug(r.fronts[0].process.host, length) })
		}
		r.run()
		seen := r.waits.between(0, r.file.Duration)
		worst = max(worst, seen.extras.quantile(1))
	}
	measured(t, "the worst wait was %v", worst)
	if worst > length+gap {
		t.Errorf("want at most %v", length+gap)
	}
}

func TestStateThatWasFreedDuringALongCutIsNotPutDownToMemory(t *testing.T) {
	t.Parallel()
	r := loneGateway(0, 3, false, 0)
	r.file.Duration = 16
	r.after(r.startAt+2*time.Second, func() { r.unplug(r.fronts[0].process.host, 9*time.Second) })
	r.run()
	if moves := r.waits.moves; moves["it had no room"] > 0 || moves["it had freed the state"] == 0 {
		t.Errorf("the reasons for moves were %v", moves)
	}
}
