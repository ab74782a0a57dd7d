package sim

import (
	"fmt"
	"testing"
	"time"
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
