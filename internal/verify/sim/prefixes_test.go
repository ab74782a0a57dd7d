package sim

import (
	"io"
	"testing"
)

// This file has streams that share the memory of a prefix.

const prefixesMode = "prefixes"

// runWithPrefixes adds a crowd that begins alike to the mode of a seed. A third of the seeds have tiers too.
func runWithPrefixes(seed uint64, trace io.Writer) Result {
	m := *modeOf(seed)
	m.name, m.crowds, m.tiered = prefixesMode, true, seed/uint64(len(modes))%3 == 0 && !m.covered && !m.gentle
	return runMode(&m, seed, trace)
}

func TestCrowdsThatSharePrefixesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	forked := 0
	for seed := range uint64(60) {
		r := runWithPrefixes(seed, tracer())
		if !r.OK() {
			t.Fatal(r.String())
		}
		if r.reached[sharedPrefix] {
			forked++
		}
	}
	if forked < 40 {
		t.Errorf("only %d runs forked a state", forked)
	}
}
