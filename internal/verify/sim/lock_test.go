package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/base/turns"
	"fernhollow.example/baton/internal/sys/clock"
)

// dearTurn is what one retry once cost a gateway that listed 2,000 stages.
const dearTurn = 15 * time.Millisecond

var lockMutants = []policyMutant{
	{"a queue for each kind of event", "TestRequestsForThriceAGatewaysTimeHoldUpNoLeaseOrToken", []patch{
		{"base/turns/turns.go", "l.waiting[q].Push(event)", "l.waiting[Vital].Push(event)"},
	}},
	{"a slice for each queue", "TestRequestsForThriceAGatewaysTimeHoldUpNoLeaseOrToken", []patch{
		{"base/turns/turns.go", "now-l.since < Slice", "true"},
	}},
}

// flooded returns a replay of long streams through one gateway, and of some other traffic.
func flooded(t *testing.T, other ...trafficClass) *replay {
	t.Helper()
	file := smallWorkload()
	file.Duration, file.Cluster.Gateways = 6, 1
	file.Traffic = append([]trafficClass{{Streams: 20, Ramp: 1, Prompt: lengths{20, 0, 20}, Output: lengths{1000, 0, 1000}}}, other...)
	if err := file.validate(); err != nil {
		t.Fatal(err)
	}
	r := newReplay(file, replayOptions{trace: tracer()})
	r.costs.ofLock = true
	return r
}

// harm plays the replay, and returns how long its gateway had no lease during the traffic, and the worst extra wait.
func (r *replay) harm() (unleased, wait time.Duration) {
	r.run()
	for _, gap := range r.fronts[0].process.unleased {
		unleased += max(min(gap.until, r.now)-max(gap.from, r.startAt), 0)
	}
	all := r.waits.between(0, r.file.Duration+60)
	return unleased, all.extras.quantile(1)
}

func TestRequestsForThriceAGatewaysTimeHoldUpNoLeaseOrToken(t *testing.T) {
	r := flooded(t, trafficClass{Rate: 200, Start: 1, Stop: 4, Prompt: lengths{20, 0, 20}, Output: lengths{2, 0, 2}})
	r.costs.routed = dearTurn / time.Duration(r.file.Cluster.Replicas*r.file.Cluster.Stages)
	unleased, wait := r.harm()
	if busy := r.fronts[0].process.main.times.Ran; busy < 5*time.Second {
		t.Errorf("the gateway's lock was held for only %v", busy)
	}
	if evictions := r.fronts[0].process.owner.Stats().Evictions; unleased > 0 || wait > 200*time.Millisecond || evictions > 0 || len(r.problems) > 0 {
		t.Errorf("measured: no lease for %v, a wait of %v, %d evictions, and the problems %q", unleased, wait, evictions, r.problems)
	}
}

// This is the other test's control: the simulator must be able to show the collapse that it rules out.
func TestTheSameWorkInOneQueueWithFramesStallsAllStreams(t *testing.T) {
	r := flooded(t)
	gateway := r.fronts[0].process
	for i := range 600 {
		r.at(1+seconds(i)/200, func() { gateway.turnIn(turns.Arrivals, func(clock.Time) { gateway.charge(dearTurn) }) })
	}
	if _, wait := r.harm(); wait < 2*time.Second {
		t.Errorf("measured: the worst wait was only %v", wait)
	}
}

func TestAGatewayPaysForItsPolicy(t *testing.T) {
	busy := func(change func(*costs)) time.Duration {
		r := flooded(t)
		r.file.Duration = 2
		change(&r.costs)
		r.run()
		return r.fronts[0].process.main.times.Ran
	}
	usual := busy(func(*costs) {})
	for name, change := range map[string]func(*costs){
		"change": func(c *costs) { c.change = dearTurn }, "settled": func(c *costs) { c.settled = dearTurn },
		"visit": func(c *costs) { c.visit *= 100 }, "looked": func(c *costs) { c.looked *= 1000 },
	} {
		if dearer := busy(change); dearer < usual+4*dearTurn {
			t.Errorf("with a dearer %s its lock was held for %v, and otherwise for %v", name, dearer, usual)
		}
	}
}
