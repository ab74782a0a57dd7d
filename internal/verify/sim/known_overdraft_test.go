package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// About one run in eight shows it. In the one that was traced, kept results took a quarter of the stage's memory.
func TestKnownAStageWithAStalledDiskExceedsItsMemory(t *testing.T) {
	t.Parallel()
	var verdict error
	for seed := uint64(0); seed < 100 && verdict == nil; seed++ {
		s := outgrown(t, seed, func(s *setup) { s.stateBytes, s.activationBytes = 1024, 1024 })
		s.eachDisk(func(d *disk) { d.slowness = 20 * time.Second })
		s.runFor(time.Second)
		s.kill(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 }))
		s.awaitClients()
		if i := slices.IndexFunc(s.problems, func(p string) bool { return strings.Contains(p, "more than its limit") }); i >= 0 {
			measured(t, "seed %d shows it", seed)
			verdict = errors.New(s.problems[i])
		}
	}
	known.Fails(t, "stalled-disk-exceeds-memory", verdict)
}
