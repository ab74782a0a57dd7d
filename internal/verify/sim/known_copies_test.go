package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// The stream could be rebuilt in time only while its engine is at its best. One measure both adds its second
// copy and drops it, so each swing copies the whole state again.
func TestKnownAnEngineWhoseSpeedSwingsCopiesAgainAndAgain(t *testing.T) {
	t.Parallel()
	const prompt, tokens = 1200, 900
	s := costly(t, replicas(3), func(s *setup) { s.stages, s.standby, s.ownHosts = 1, placement.Always, true })
	c := s.request(prompt, tokens)
	slowness := &s.at(c, 0).engine.slowness
	for range 5 {
		undo := raise(slowness, 2)
		s.runFor(3 * time.Second)
		undo()
		s.runFor(2 * time.Second)
	}
	s.expect(!c.done, "the stream has ended too soon")
	copied := 0
	for _, e := range s.record {
		if e.Kind == record.Copied {
			copied += e.Count
		}
	}
	s.finish()
	known.Fails(t, "second-copy-comes-and-goes", atMost("positions copied", copied, 2*(prompt+tokens)))
}
