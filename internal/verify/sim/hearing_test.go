package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// A gateway that is busy finds a loss about as soon as one that is idle, and takes no healthy stage for lost.

// keepBusy has a host run for only a moment between stops of some length, as a gateway's lock does under a crowd.
func (r *replay) keepBusy(h *host, stop time.Duration) {
	r.stopHost(h, stop)
	if r.elapsed() < r.file.Duration.duration() {
		r.after(stop+3*time.Millisecond, func() { r.keepBusy(h, stop) })
	}
}

// timeToGiveUp plays a workload of one gateway, and returns how long that took to give up all that the fault hit.
// It fails if any other stage was given up.
func timeToGiveUp(t *testing.T, r *replay) (took time.Duration) {
	t.Helper()
	var look func()
	look = func() {
		f, left := r.fired[0], 0
		for _, h := range r.fronts[0].process.owner.Holders() {
			hit := slices.ContainsFunc(f.victims, func(p *process) bool { return p.name == h.Name })
			if givenUp := h.State == "unreachable"; givenUp && !hit {
				t.Fatalf("%s was given up", h.Name)
			} else if hit && !givenUp {
				left++
			}
		}
		if took = r.elapsed() - f.at; left > 0 && r.elapsed() < r.file.Duration.duration() {
			r.after(time.Millisecond, look)
		}
	}
	r.at(r.file.Faults[0].At+0.001, look)
	r.run()
	return took
}

func TestABusyGatewayFindsALossAFewLooksLater(t *testing.T) {
	for _, target := range []string{"zone", "machine"} {
		for _, stop := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(target, "/", stop), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					file := zonedWorkload(6, faultPlan{Do: "power-loss", Target: target})
					stageShapes["sixteen"](file)
					file.Seed, file.Duration, file.Faults[0].At = file.Seed+seed, 4, 3
					r := newReplay(file, replayOptions{trace: tracer()})
					r.costs.ofLock = true
					r.at(3.05, func() { r.keepBusy(r.gatewayHosts[0], stop) })
					took := timeToGiveUp(t, r)
					measured(t, "seed %d: it took %.0f ms", seed, ms(took))
					late := atMost("the usual time and three stops", took, 175*time.Millisecond+3*stop)
					if target == "zone" && stop == 200*time.Millisecond && seed == 2 {
						// Moving the first machine's streams costs it a look, and the witnesses' word on the second goes stale.
						known.Fails(t, "stalling-gateway-judges-late", late)
					} else if late != nil {
						t.Error(late)
					}
				}
			})
		}
	}
}

// The zone's gateways are lost with it, so its stages' streams are about to resume here.
func TestAGatewayFindsTheLossOfAZoneThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		file := zonedWorkload(15, faultPlan{Do: "power-loss", Target: "zone"})
		file.Cluster.Replicas, file.Cluster.Gateways, file.Cluster.Machines.Layout = 120, 1, "packed"
		file.Seed, file.Duration, file.Traffic[0].Streams, file.Traffic[0].Output = file.Seed+seed, 6, 1, lengths{1000, 0, 1000}
		r := newReplay(file, replayOptions{trace: tracer()})
		took := timeToGiveUp(t, r)
		if measured(t, "seed %d: it took %.0f ms, with %v stages in use", seed, ms(took), r.evictions()); took > 230*time.Millisecond {
			t.Error("want at most 230 ms")
		}
	}
}

// A zone's machines do not all lose power in the same instant. The last one has paused often, so by itself it would get over a second.
func TestAZoneThatGoesMachineByMachineIsStillOneFact(t *testing.T) {
	for _, later := range []seconds{0.05, 0.16, 0.5} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				file := zonedWorkload(9, faultPlan{})
				file.Faults, file.Seed, file.Duration = nil, file.Seed+seed, 7
				r := newReplay(file, replayOptions{lease: longLease, trace: tracer()})
				last := r.stageHosts[0]
				for i := range 10 {
					r.at(3+seconds(i)*0.2, func() { r.stopHost(last, 110*time.Millisecond) })
				}
				var lost []*process
				for _, p := range r.alive(func(p *process) bool { return p.holder != nil && p.host.zone == last.zone }) {
					at := seconds(5)
					if lost = append(lost, p); p.host == last {
						at += later
					}
					r.at(at, func() { r.crash(p, betweenTurns, true, false) })
				}
				r.at(5+later+0.4, func() {
					for _, f := range r.fronts {
						for _, h := range f.process.owner.Holders() {
							if slices.ContainsFunc(lost, func(p *process) bool { return p.name == h.Name }) != (h.State == "unreachable") {
								t.Errorf("measured: seed %d: 400 ms after the last machine went, %s is %s", seed, h.Name, h.State)
							}
						}
					}
				})
				r.run()
			}
		})
	}
}

// Its short stops are too short to count as pauses. The last would cost a machine whose host is calm its work.
func TestAMachineWhoseHostWithholdsItsCPUGetsTimeForALongerPause(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		file := zonedWorkload(6, faultPlan{})
		file.Faults, file.Seed, file.Duration = nil, file.Seed+seed, 5
		r := newReplay(file, replayOptions{trace: tracer()})
		for _, h := range r.stageHosts { // all of them, so that none is left for being slow
			for i := range 25 {
				r.at(3+seconds(i)*0.04, func() { r.stopHost(h, 20*time.Millisecond) })
			}
		}
		r.at(4, func() { r.stopHost(r.stageHosts[0], 210*time.Millisecond) })
		if r.run(); r.evictions() > 0 {
			t.Errorf("measured: seed %d: %v stages lost their work", seed, r.evictions())
		}
	}
}

// Holders that serve more gateways have longer permits, which end well after witnesses have first missed their machine.
func TestAVerdictComesAsTheLastPermitEnds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 6, 11} { // the last two have long permits
		file := zonedWorkload(4, faultPlan{Do: "power-loss", Target: "machine"})
		file.Cluster.Replicas, file.Cluster.Stages, file.Cluster.Gateways, file.Cluster.Machines.Cores = 8, 4, 8, 1
		file.Seed, file.Duration, file.Traffic[0].Streams, file.Traffic[0].GatewayZipf = file.Seed+seed, 6, 400, 0.8
		r := newReplay(file, replayOptions{trace: tracer()})
		var lastPermit, lastVerdict time.Duration
		var look func()
		evictions := 0.0
		look = func() {
			for _, f := range r.fronts {
				for _, p := range f.process.owner.Peers() {
					if p.Running() > 0 && slices.ContainsFunc(r.fired[0].victims, func(v *process) bool { return v.name == p.Address.Name }) {
						lastPermit = max(lastPermit, r.now-r.startAt+p.PermitEnd()-f.process.clock())
					}
				}
			}
			if r.evictions() > evictions {
				evictions, lastVerdict = r.evictions(), r.elapsed()
			}
			if r.elapsed() < file.Duration.duration() {
				r.after(time.Millisecond, look)
			}
		}
		r.at(5.001, look)
		r.run()
		lastPermit, lastVerdict = lastPermit-r.fired[0].at, lastVerdict-r.fired[0].at
		measured(t, "seed %d: the last permit ended after %.0f ms, and the last verdict came after %.0f", seed, ms(lastPermit), ms(lastVerdict))
		if evictions == 0 || lastVerdict > max(lastPermit+60*time.Millisecond, 210*time.Millisecond) {
			t.Error("want it within 60 ms of that, or within a heartbeat and a permit of the usual length")
		}
	}
}

// Real kernels' round trips are a few milliseconds over their quickest all the time, from delayed acknowledgements.
func TestAGatewaysOwnStopIsNotTakenForAQueueInTheNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		file := zonedWorkload(6, faultPlan{Do: "power-loss", Target: "machine"})
		stageShapes["sixteen"](file)
		file.Seed, file.Duration, file.Faults[0].At = file.Seed+seed, 4, 3
		r := newReplay(file, replayOptions{trace: tracer()})
		r.gatewayHosts[0].lag = 3 * time.Millisecond
		r.at(2.7, func() { r.stopHost(r.gatewayHosts[0], 70*time.Millisecond) })
		took := timeToGiveUp(t, r)
		if measured(t, "seed %d: it took %.0f ms", seed, ms(took)); took > 220*time.Millisecond {
			t.Error("want at most 220 ms")
		}
	}
}
