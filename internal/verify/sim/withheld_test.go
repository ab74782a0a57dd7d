package sim

import (
	"testing"
	"time"
)

// withheldRun has the hosts of the first so many machines withhold a share of their CPU from the fourth second on.
// It returns how many stages the first ran just before, and two seconds later.
func withheldRun(t *testing.T, seed uint64, machines int, share float64) (r *replay, before, after int) {
	t.Helper()
	return stoppedRun(t, seed, machines, func(r *replay, h *host) { r.withhold(h, share, 5*time.Millisecond) })
}

func stoppedRun(t *testing.T, seed uint64, machines int, stop func(*replay, *host)) (r *replay, before, after int) {
	t.Helper()
	file := zonedWorkload(6, faultPlan{})
	file.Faults, file.Seed, file.Duration = nil, file.Seed+seed, 6
	file.Cluster.Work, file.Traffic[0].Streams, file.Traffic[0].Output = 1500, 300, lengths{400, 0.3, 800}
	r = newReplay(file, replayOptions{trace: tracer()})
	running := func(count *int) func() {
		return func() {
			for _, p := range r.processes {
				if p.host == r.stageHosts[0] {
					*count += p.live()
				}
			}
		}
	}
	r.at(3.99, running(&before))
	r.at(5.99, running(&after))
	for _, h := range r.stageHosts[:machines] {
		r.at(4, func() { stop(r, h) })
	}
	r.run()
	measured(t, "the first of %d machines ran %d stages and then %d; moves %v", machines, before, after, r.waits.moves)
	return r, before, after
}

func TestABusyMachineWhoseHostWithholdsMostOfItsCPUIsLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if _, before, after := withheldRun(t, seed, 1, 0.6); before == 0 || after > before/10 {
			t.Error("want nine tenths of its work gone")
		}
	}
}

// No stage calls itself stopped for stops so short and even.
func TestABusyMachineThatIsStoppedBrieflyForHalfOfTheTimeIsLeft(t *testing.T) {
	t.Parallel()
	const stop = 15 * time.Millisecond
	_, before, after := stoppedRun(t, 0, 1, func(r *replay, h *host) {
		for at := time.Duration(0); at < 2*time.Second; at += 2 * stop {
			r.after(at, func() { r.stopHost(h, stop) })
		}
	})
	if before == 0 || after > before/10 {
		t.Error("want nine tenths of its work gone")
	}
}

func TestWithheldCPUMovesLittleIfItIsLittleOrEverywhere(t *testing.T) {
	t.Parallel()
	if r, _, _ := withheldRun(t, 0, 1, 0.1); r.waits.moves["it is slow"] > 0 {
		t.Error("want no move")
	}
	if r, before, _ := withheldRun(t, 0, 6, 0.5); r.waits.moves["it is slow"] > before {
		t.Error("want at most one machine's stages moved")
	}
}
