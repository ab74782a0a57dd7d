package sim

import (
	"errors"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

// knownSeeds are the expected failures among the seeds of `make sim`, each with words of the only failure that it may have.
// A change to the protocol changes what a seed does, so take out one that then passes.
var knownSeeds = map[uint64]string{
	2681: "though its holder had the result from before the resume",
}

// failureOf runs a known seed, and returns its expected failure.
func failureOf(t *testing.T, seed uint64) (expected error) {
	t.Helper()
	r := Run(seed, tracer())
	failures := r.Problems
	for _, v := range r.Report.Violations {
		failures = append(failures, v.What)
	}
	for _, failure := range failures {
		if !strings.Contains(failure, knownSeeds[seed]) {
			t.Errorf("seed %d: %s", seed, failure)
		}
		expected = errors.New(failure)
	}
	return expected
}

// Amid faults that never heal, a resume begins its first stage at a peer of the one that has its last result.
func TestKnownASeedsResumeMissesAResult(t *testing.T) {
	t.Parallel()
	known.Fails(t, "resume-misses-result-in-lasting-fault", failureOf(t, 2681))
}
