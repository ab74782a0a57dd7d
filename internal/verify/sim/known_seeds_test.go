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
	6925: "had computed under epoch",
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

// In a split, a stage that is being moved becomes a guest, and its successor gets the name as the split heals.
func TestKnownASeedHasAGuestDeliverAResultOfItsOldEpoch(t *testing.T) {
	t.Parallel()
	known.Fails(t, "guest-delivers-old-epochs-result", failureOf(t, 6925))
}
