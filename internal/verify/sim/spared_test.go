package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

func TestAConvictionRepeatsNoStepAtEarlierStages(t *testing.T) {
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, func(s *setup) {
			s.replicas, s.stages, s.checked, s.ownHosts = 3, 3, true, true
			s.standby = []placement.Standby{placement.Never, placement.Always}[seed/2%2]
		})
		stage, c := 1+int(seed%2), s.request(3900, 20)
		s.runFor(200 * time.Millisecond)
		bad := s.at(c, stage)
		s.spoil(bad, 1)
		s.awaitConviction(bad)
		s.finish()
		s.expect(slices.Equal(c.request.Seen, c.want), "seed %d: it has no right answer: %v", seed, c.err)
		steps := 0
		for _, p := range s.processes {
			if p.holder != nil && p.info.Stage < stage {
				steps += int(p.holder.Stats().Steps)
			}
		}
		s.expect(steps == stage*c.positions(), "seed %d: %d stages ran %d steps for %d positions", seed, stage, steps, c.positions())
		s.expect(s.count(record.Stepped, bad) > 0, "seed %d: the machine took no part", seed)
	}
}
