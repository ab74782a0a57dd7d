package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
)

// A stage has the memory for 19,000 of this prompt's 24,000 outputs, and a log needs 16,384.
func TestAPromptRunsWhoseOutputsWouldNotFit(t *testing.T) {
	for _, standby := range []placement.Standby{placement.Always, placement.Never} {
		t.Run(standby.String(), func(t *testing.T) {
			s := newScript(t, func(s *setup) {
				s.stages, s.replicas, s.activationBytes, s.maxPositions, s.memory = 2, 2, 16<<10, 70_000, 330<<20
				s.standby, s.cost, s.disks = standby, 20*time.Microsecond, true
			})
			c := s.request(24_000, 2)
			first, reader := s.at(c, 0), s.at(c, 1)
			reader.engine.slowness = 3 // so that the first stage runs into its limit
			s.await("most of the prompt", func() bool {
				s.expect(first.holder.ClaimedBytes() <= s.memory, "the first stage has claimed %d bytes", first.holder.ClaimedBytes())
				return reader.holder.Stats().Steps > 22_000
			})
			s.kill(reader)
			s.expect(s.finish().Completed == 1 && c.preemptions == 0, "it ended with %v, after %d preemptions", c.err, c.preemptions)
		})
	}
}
