package sim

import (
	"errors"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/known"
)

// oldEpochSeed is an expected failure among the seeds of `make sim`, which leaves it to the test below. In a split,
// a stage that is being moved becomes a guest, and its successor gets the name as the split heals.
const oldEpochSeed = 6925

// A change to the protocol changes what a seed does. If this one passes then, delete this file.
func TestKnownASeedHasAGuestDeliverAResultOfItsOldEpoch(t *testing.T) {
	t.Parallel()
	r := Run(oldEpochSeed, tracer())
	var shown error
	for _, v := range r.Report.Violations {
		if v.Promise != audit.NoOldEpoch || !strings.Contains(v.What, "had computed under epoch") {
			t.Error(v)
		}
		shown = errors.New(v.What)
	}
	if len(r.Problems) > 0 {
		t.Error(r.Problems)
	}
	known.Fails(t, "guest-delivers-old-epochs-result", shown)
}
