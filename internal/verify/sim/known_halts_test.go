package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// The stage stays until a later one has room for batch work's results. The stream that has that room
// waits for the stage's successor, which starts only once it has gone.
func TestKnownAnOnlyReplicaWhoseDrainTimesOutCanFailAStream(t *testing.T) {
	s := newScript(t, roomFor(1, 400), func(s *setup) { s.stages, s.cost = 3, time.Millisecond })
	first := s.firstStage()
	last := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 2 })
	last.engine.slowness = 10
	s.ofTier(wire.Batch, 300, 20)
	s.runFor(100 * time.Millisecond)
	last.engine.slowness = 0
	c := s.unrefused(0, 300, 50)
	c.request.Tier = wire.Priority
	s.awaitTokens(c, 1)
	first.drainWithin(time.Millisecond)
	s.await("the exit", func() bool { return first.dead })
	s.startStage(0, 0, "", false)
	s.awaitClients()
	known.Fails(t, "timed-out-drain-holds-successor", c.err)
}
