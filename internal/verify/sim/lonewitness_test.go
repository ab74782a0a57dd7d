package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

// The freeze of the only other machine looks like a cut of the gateway's own cable, which is waited for.
// That wait must leave time for the takeover, however long that takes.
func TestTheWaitForTheOnlyOtherMachineLeavesTimeToTakeOver(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		permit, lease, call, delay time.Duration
		work, prompt               int
		leader                     bool // the directory's is on that machine
	}{
		{permit: 120 * time.Millisecond, call: 400 * time.Millisecond, work: 20, prompt: 60, lease: longLease},
		{permit: 120 * time.Millisecond, delay: 700 * time.Millisecond, work: 20, prompt: 60, lease: longLease},
		{permit: time.Second, call: 150 * time.Millisecond, work: 20, prompt: 60, lease: longLease},
		{permit: 2 * time.Second, delay: 20 * time.Millisecond, work: 20, prompt: 60, lease: longLease},
		{permit: time.Second, delay: 20 * time.Millisecond, work: 1200, prompt: 500, lease: longLease},
		{permit: 120 * time.Millisecond, delay: 20 * time.Millisecond, work: 20, prompt: 60, leader: true, lease: 5 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				file := smallWorkload()
				c := &file.Cluster
				c.Replicas, c.Stages, c.Gateways, c.Work = 2, 4, 1, test.work
				c.CallCostMS, c.StepDelayMS = float64(test.call.Milliseconds()), float64(test.delay.Milliseconds())
				c.Machines.Count, c.Machines.Cores, c.Machines.GatewayMachines = 2, 4, 1
				file.Duration = 24
				file.Traffic = []trafficClass{{Streams: 8, Ramp: 5, Prompt: lengths{float64(test.prompt), 0, test.prompt}, Output: lengths{400, 0, 400}}}
				r := newReplay(file, replayOptions{seed: seed + 1, lease: test.lease, permit: test.permit, trace: tracer()})
				gateway, frozenAt := r.fronts[0].process.runOn(r.stageHosts[0]), r.startAt+14*time.Second+r.upTo(time.Second)
				r.after(frozenAt, func() {
					if test.leader {
						r.after(2500*time.Millisecond, r.directory.outage())
					}
					for _, p := range r.alive(func(p *process) bool { return p.host == r.stageHosts[1] }) {
						r.freeze(p, betweenTurns, false)
					}
				})
				lengths := map[*owner.Generation]int{}
				r.after(frozenAt+10*time.Millisecond, func() {
					for _, g := range gateway.owner.Generations() {
						lengths[g] = g.Length()
					}
				})
				r.after(frozenAt+5*time.Second, func() {
					for _, g := range gateway.owner.Generations() {
						if g.Length() == lengths[g] {
							t.Errorf("seed %d: a stream has had no token for 5 s", seed+1)
						}
					}
				})
				r.run()
				if lost := gateway.owner.Stats().Evictions; lost != 4 || len(r.problems) > 0 {
					t.Errorf("seed %d: %d stages lost their work; %q", seed+1, lost, r.problems)
				}
			}
		})
	}
}
