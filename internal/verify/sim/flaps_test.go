package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/policy/steer"
)

// flap cuts a machine's cable several times in a row.
func (r *replay) flap(h *host, cuts int, longest time.Duration) {
	at := r.startAt + 1500*time.Millisecond + r.upTo(time.Second)
	for range cuts {
		length := between(r.targeting, longest/2, longest)
		r.after(at, func() {
			f := &firing{plan: new(faultPlan), hosts: []*host{h}, victims: r.alive(func(p *process) bool { return p.host == h })}
			r.after(length, r.cut(f))
		})
		at += length + between(r.targeting, 20*time.Millisecond, 250*time.Millisecond)
	}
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
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			file := smallWorkload()
			c := &file.Cluster
			c.Stages, c.Gateways, c.Work, c.StepDelayMS = 3, 1, 20, 20
			c.Machines.Count, c.Machines.Cores, c.Machines.GatewayMachines = test.machines, 4, 1
			file.Traffic = []trafficClass{{Streams: 18, Ramp: 1, Prompt: lengths{60, 0.5, 500}, Output: lengths{200, 0.5, 400}}}
			var suspicions uint64
			for seed := range uint64(30) {
				r := newReplay(file, replayOptions{seed: seed + 1, trace: tracer()})
				gateway := r.fronts[0].process
				if test.shared {
					gateway.runOn(r.stageHosts[0])
				}
				r.flap(gateway.host, 1+int(seed%5), test.longest)
				r.run()
				stats := gateway.owner.Stats()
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
