package sim

import (
	"slices"
	"testing"
)

var situationNames = [situationCount]string{
	runningPrefix: "a prompt reuses one that is still running",
	storedPrefix:  "a turn reuses a stored prefix", eviction: "a turn is evicted", lostStore: "a store dies in mid-conversation",
	preemption: "a generation is preempted", fullDisk: "a write finds the disk full", damagedRead: "a read is damaged", slowRead: "a read is slow",
	poisonFailsCall: "poison fails a call", poisonBlamesStep: "poison fails a step", poisonPanics: "poison panics",
	poisonExits: "poison ends a process", poisonHangs: "poison hangs", poisonedRebuild: "poison strikes only in a rebuild",
	poisonCrashes: "poison crashes an engine that has a parent", poisonedTransfer: "poison strikes in an export or an import",
	brokenCall: "a broken engine fails a call", flakyCall: "a flaky engine fails a call",
	brokenExit: "a bad engine's stage exits", stuckExit: "a hung engine's stage exits", meddledMove: "a random verb moves a stage",
	randomJob: "a job is filled at random", wrongRoute: "a generation is offered a wrong route",
	handedOff: "a draining gateway hands a stream off", outlasted: "a run outlasts every timer",
	leaseExtended: "a lease runs on its jury", markCleared: "a marked holder returns", guestServes: "a process serves as a guest",
}

func TestSeedsReachEverySituation(t *testing.T) {
	t.Parallel()
	const mostSeeds = 3000
	var reached situations
	for seed := uint64(0); seed < mostSeeds && slices.Contains(reached[:], false); seed++ {
		for s, did := range Run(seed, nil).reached {
			reached[s] = reached[s] || did
		}
	}
	for s, did := range reached {
		if !did {
			t.Errorf("in none of %d seeds: %s", mostSeeds, situationNames[s])
		}
	}
}

func TestRandomPolicyBreaksNoPromise(t *testing.T) {
	t.Parallel()
	m := &mode{name: "only meddling", faults: meddling, maxFaults: 1, healing: 1, meddles: true, replicas: 2}
	moved, failovers := 0, 0
	for seed := range uint64(150) {
		r := runMode(m, seed, tracer())
		if !r.OK() {
			t.Fatalf("with only meddling, seed %d: %q\n%v", seed, r.Problems, r.Report)
		}
		if failovers += r.Report.Failovers; r.reached[meddledMove] {
			moved++
		}
	}
	if moved < 5 || failovers < 150 {
		t.Errorf("a random verb moved a stage at once in %d runs, and there were %d failovers: too few to show anything", moved, failovers)
	}
}

func TestPoisonCostsAtMostEightProcesses(t *testing.T) {
	t.Parallel()
	m := &modes[slices.IndexFunc(modes, func(m mode) bool { return m.poisons })]
	for seed := range uint64(300) {
		if r := runMode(m, seed, tracer()); !r.OK() {
			t.Fatalf("with poison, seed %d: %q\n%v", seed, r.Problems, r.Report)
		}
	}
}
