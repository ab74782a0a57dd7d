package sim

import (
	"flag"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

var (
	workloadName = flag.String("workload", "", "what TestWorkload replays: a name in bench/workloads, or the path of a .json file")
	workloadSeed = flag.Uint64("seed", 0, "the seed of the replay, in place of the workload's own")
	scale        = flag.Float64("scale", 1, "the share of the streams to run, each at a cost that keeps machines as busy")
	load         = flag.Float64("load", 1, "multiplies the streams, and leaves their costs")
	shrink       = flag.Int("shrink", 1, "divides the bytes that the replay holds and moves, and leaves their cost")
	cores        = flag.Int("cores", loneCores, "the size of the machine of a workload that names none")
	onlyFault    = flag.Float64("fault", 0, "replay only the faults at this second, moved to where the first one was")
	endAt        = flag.Float64("end", 0, "end the replay at this second")
	timeline     = flag.Bool("timeline", false, "print a line for each second of the replay")
	checked      = flag.Bool("check", false, "have the checker judge the replay, which takes much memory")
	strict       = flag.Bool("goals", false, "fail if the replay misses a goal")
)

func workloadPath(name string) string {
	if strings.HasSuffix(name, ".json") {
		return name
	}
	return filepath.Join("..", "..", "..", "bench", "workloads", name+".json")
}

// TestWorkload replays a workload of the referee, and prints what its streams saw:
//
//	go test ./internal/verify/sim -v -run 'TestWorkload$' -args -workload machines-lost -seed 3 -scale 0.25 -timeline
func TestWorkload(t *testing.T) {
	if *workloadName == "" {
		t.Skip("it needs -workload")
	}
	if *scale <= 0 || *load <= 0 {
		t.Fatal("-scale and -load must be above 0")
	}
	file, err := loadWorkload(workloadPath(*workloadName))
	if err != nil {
		t.Fatal(err)
	}
	if *onlyFault > 0 {
		keepFaultsAt(t, file, seconds(*onlyFault))
	}
	if *endAt > 0 {
		file.Duration = seconds(*endAt)
		file.Faults = slices.DeleteFunc(file.Faults, func(plan faultPlan) bool { return plan.At >= file.Duration })
	}
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	r := newReplay(file, replayOptions{seed: *workloadSeed, scale: *scale, load: *load, shrink: *shrink, cores: *cores, check: *checked, trace: tracer()})
	r.costs.ofLock = true
	r.run()
	if *timeline {
		r.printTimeline(os.Stdout)
	}
	if missed := r.summarize(os.Stdout); *strict && len(missed) > 0 {
		t.Errorf("it missed %d goals", len(missed))
	}
	for _, problem := range r.problems[:min(len(r.problems), 10)] {
		t.Error(problem)
	}
}

// keepFaultsAt cuts a workload down to the faults of one moment, and the time that is charged to them.
func keepFaultsAt(t *testing.T, file *workload, at seconds) {
	t.Helper()
	first := file.calmUntil()
	file.Faults = slices.DeleteFunc(file.Faults, func(plan faultPlan) bool { return plan.At != at })
	if len(file.Faults) == 0 {
		t.Fatalf("the workload has no fault at %g s", at)
	}
	file.Duration, file.Goals.Phases = first, nil
	for i := range file.Faults {
		plan := &file.Faults[i]
		plan.At = first
		file.Duration = max(file.Duration, first+seconds((plan.lasts()+firstWindow).Seconds()))
	}
}
