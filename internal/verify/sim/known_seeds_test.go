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
	17880: "still keeps a stream's results",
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

// Results that are handed on wait for 3 s on a cut link.
func TestKnownResultsThatArriveLateStayLonger(t *testing.T) {
	t.Parallel()
	known.Fails(t, "late-results-stay-longer", failureOf(t, 17880))
}
