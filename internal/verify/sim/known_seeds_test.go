package sim

import (
	"errors"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/verify/known"
)

// These open bugs have no script yet. A change of timing draws the seeds anew, so when one of these
// stops showing its bug, look for another before you take the bug for fixed.

// showing returns a run's report if that has some text.
func showing(r *Result, text string) error {
	if report := r.String(); !r.OK() && strings.Contains(report, text) {
		return errors.New(report)
	}
	return nil
}

func TestKnownTurnsInTinyMemoryGiveOneTokenEach(t *testing.T) {
	t.Parallel()
	r := Run(2013442, nil)
	known.Fails(t, "turns-crawl-in-tiny-memory", showing(&r, "never got its ending"))
}
