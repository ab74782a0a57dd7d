package sim

import (
	"io"
	"testing"
	"time"
)

// Zones that slow down, lose packets, flap, or fail in turn.

const (
	zoneFaultAt = 17
	// usualExtra is about twice what 99% of tokens wait in these fleets with no fault.
	usualExtra = 30 * time.Millisecond
)

func nineMachines(zones int, fault faultPlan) *workload {
	file := fleetWorkload("auto", fault)
	file.Cluster.Replicas, file.Cluster.Machines.Count, file.Cluster.Machines.Zones = 9, 9, zones
	return file
}

// repeat has a workload's fault come again and again, until 10 s before some end.
func repeat(file *workload, target string, every, end seconds) *workload {
	again := file.Faults[0]
	again.Target, again.At, again.Every, again.Until = target, zoneFaultAt+every, every, end-10
	file.Faults, file.Duration = append(file.Faults, again), end
	return file
}

// playAll is play, and demands that no request fails or is refused.
func playAll(t *testing.T, file *workload) *replay {
	t.Helper()
	r := play(t, file, replayOptions{})
	if ends := r.waits.between(0, file.Duration).endings; ends[failed]+ends[refused] > 0 {
		t.Errorf("requests failed or were refused: %v", r.waits.causes)
	}
	return r
}

// streamsOn counts the generations that some machines' stages run.
func (r *replay) streamsOn(hosts []*host) (live int) {
	for _, h := range hosts {
		for _, p := range r.alive(func(p *process) bool { return p.host == h }) {
			live += p.live()
		}
	}
	return live
}

func TestStreamsLeaveASlowOrLossyZone(t *testing.T) {
	for name, c := range map[string]struct {
		zones, streams int
		fault          faultPlan
	}{
		"half the fleet is starved": {2, 240, faultPlan{Do: "squeeze", Duty: 0.9}},
		"a slow network":            {3, 240, faultPlan{Do: "lag", Delay: 0.05}},
		"the same with few streams": {3, 4, faultPlan{Do: "lag", Delay: 0.05}},
		"a very slow network":       {3, 240, faultPlan{Do: "lag", Delay: 0.2}},
		"lost packets":              {3, 240, faultPlan{Do: "loss", Percent: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.fault.Target, c.fault.For = "zone", 12
			file := nineMachines(c.zones, c.fault)
			file.Duration, file.Traffic[0].Streams = zoneFaultAt+12, c.streams
			r := playAll(t, file)
			later := r.waits.between(zoneFaultAt+4, file.Duration)
			worst, usual := r.fired[0].worstExtra, later.extras.quantile(0.99)
			measured(t, "the worst extra wait was %.0f ms, and the p99 after 4 s %.0f", ms(worst), ms(usual))
			if worst > time.Second || usual > usualExtra {
				t.Errorf("want at most a second and %v", usualExtra)
			}
		})
	}
}

func TestZoneWithSlowEnginesIsLeftUntilTheyRecover(t *testing.T) {
	t.Parallel()
	file := nineMachines(3, faultPlan{Do: "slow-engine", Target: "zone", Duty: 0.05, For: 12})
	file.Duration = 60
	r, back := newReplay(file, replayOptions{trace: tracer()}), 0
	r.at(file.Duration-1, func() { back = r.streamsOn(r.fired[0].hosts) })
	r.run()
	firsts, _ := r.waits.ofRequestsSent(r.fired[0].at, r.fired[0].until)
	first := quantile(firsts, 0.99)
	measured(t, "first tokens had a p99 of %.0f ms; the zone runs %d of 480 stages in the end", ms(first), back)
	if first > 1500*time.Millisecond || back < 80 {
		t.Error("want at most 1,500 ms, and at least 80")
	}
}

// The busiest machine may wait twice as much as most, and hand its streams over.
func TestTroubleOfTheWholeFleetEvictsNobodyAndPasses(t *testing.T) {
	for _, fault := range []faultPlan{{Do: "squeeze", Duty: 0.8}, {Do: "lag", Delay: 0.1}, {Do: "lag", Delay: 0.2}} {
		t.Run(fault.Do, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				fault.Target, fault.For = "all-machines", 5
				file := nineMachines(3, fault)
				file.Seed, file.Duration = file.Seed+seed, zoneFaultAt+13
				r := play(t, file, replayOptions{})
				after := r.waits.between(zoneFaultAt+10, file.Duration)
				failovers, moved, usual := r.sampleAt(file.Duration).failovers, r.waits.moves["it is slow"], after.extras.quantile(0.99)
				measured(t, "%d failovers, %d handovers, and a p99 of %.0f ms afterwards", failovers, moved, ms(usual))
				if failovers > 0 || moved > 80 {
					t.Error("want no failover, and at most one machine's handovers")
				}
				if usual > usualExtra || after.endings[refused] > 0 {
					t.Errorf("want a p99 of at most %v; %d requests were still refused", usualExtra, after.endings[refused])
				}
			}
		})
	}
}

func TestZoneThatKeepsFailingIsTrustedLaterEachTime(t *testing.T) {
	for _, fault := range []faultPlan{{Do: "pause", For: 1}, {Do: "cut", For: 3}} { // only the second ends leases
		t.Run(fault.Do, func(t *testing.T) {
			t.Parallel()
			fault.Target = "zone"
			every := fault.For + 4
			file := repeat(nineMachines(3, fault), "same", every, 66)
			file.Duration += 10
			r, back := newReplay(file, replayOptions{trace: tracer()}), 0
			r.at(file.Duration-1, func() { back = r.streamsOn(r.fired[0].hosts) })
			r.run()
			later := r.sampleAt(file.Duration).failovers - r.sampleAt(zoneFaultAt+3*every).failovers
			measured(t, "%d failovers after the third of %d faults; it runs %d stages in the end", later, len(r.fired), back)
			if later > 0 || back == 0 {
				t.Error("want none, and then some")
			}
		})
	}
}

func TestZonesThatFailInTurnCostUnderASecond(t *testing.T) {
	for name, c := range map[string]struct {
		zones int
		every seconds
		fault faultPlan
	}{
		"three are cut off": {3, 2, faultPlan{Do: "cut", For: 1}},
		"three lose power":  {3, 6, faultPlan{Do: "power-loss", RestartAfter: 3}},
		"two freeze":        {2, 6, faultPlan{Do: "pause", For: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.fault.Target = "zone"
			r := playAll(t, repeat(nineMachines(c.zones, c.fault), "next-zone", c.every, 52))
			all := r.waits.between(0, r.file.Duration)
			worst := all.extras.quantile(1)
			measured(t, "the worst extra wait in %d faults was %.0f ms", len(r.fired), ms(worst))
			if worst > time.Second || r.fired[0].hosts[0].zone == r.fired[1].hosts[0].zone {
				t.Error("want at most a second, and another zone each time")
			}
		})
	}
}

// A blamed machine gets no copies, and so would leave streams exposed to the next zone's loss.
func TestZoneThatIsBackIsNotBlamedForItsLinks(t *testing.T) {
	t.Parallel()
	r := newReplay(nineMachines(3, faultPlan{Do: "cut", Target: "zone", For: 1}), replayOptions{trace: tracer()})
	reasons := map[string]int{}
	r.at(zoneFaultAt+1.7, func() {
		for _, f := range r.fronts {
			for _, h := range f.process.owner.Holders() {
				reasons[h.Reason]++
			}
		}
	})
	r.run()
	if measured(t, "the verdicts' reasons were %v", reasons); reasons["its peers cannot reach it"] > 0 {
		t.Error("want no blame for links")
	}
}

func TestFreezeSoonAfterLostPacketsIsFoundAsFast(t *testing.T) {
	t.Parallel()
	file := nineMachines(3, faultPlan{Do: "loss", Target: "machine", Percent: 10, For: 0.4})
	file.Faults = append(file.Faults, faultPlan{At: zoneFaultAt + 7, Do: "pause", Target: "same", For: 3})
	file.Duration = zoneFaultAt + 10
	worst := playAll(t, file).fired[1].worstExtra
	measured(t, "the freeze cost %.0f ms", ms(worst))
	if worst < 100*time.Millisecond || worst > 450*time.Millisecond {
		t.Error("want 100 to 450")
	}
}

func runZones(seed uint64, trace io.Writer) Result { return runMode(&zonesMode, seed, trace) }

func TestSeededTroublesOfZonesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		if r := runZones(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}
