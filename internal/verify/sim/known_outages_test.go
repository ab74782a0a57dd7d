package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

// The stages wake with no lease and keep their work for a renewal, which no directory gives.
func TestKnownAPauseOfAWholeStageFailsStreamsWithNoDirectory(t *testing.T) {
	t.Parallel()
	failed := func(outage bool) int {
		s := withJuries(t, 1, 1)
		if outage {
			s.directory.outage()
		}
		s.runFor(3 * time.Second)
		s.crowd(9, 200)
		for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Stage == 1 }) {
			s.freezeFor(p, betweenTurns, 3*time.Second)
		}
		s.awaitClients()
		return countFailed(s.clients)
	}
	expectNil(t, atMost("streams that failed with a directory", failed(false), 0))
	known.Fails(t, "paused-stage-needs-directory", atMost("streams that failed", failed(true), 0))
}

// The gateway invites nobody while a stream's holder is silent, and batch work waits ten minutes for that.
func TestKnownBatchWorkKeepsASideWithEveryStageFromServing(t *testing.T) {
	t.Parallel()
	refusal := func(tier wire.Tier) error {
		s := withJuries(t, 1, 3)
		for range 18 {
			c := s.newClient(0, 20, 4000)
			c.request.Tier, c.request.Resumable = tier, false
		}
		for _, c := range s.clients {
			s.awaitTokens(c, 1)
		}
		gateway := s.clients[0].stream.gateway
		s.partFrom(slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
			return p != gateway && (p.owner != nil || p.info.Replica != 0)
		})...)
		s.runFor(5 * time.Second)
		s.runUntil(35*time.Second, gateway.admits)
		return gateway.owner.Admits(gateway.clock())
	}
	expectNil(t, refusal(wire.Standard))
	known.Fails(t, "batch-work-keeps-side-down", refusal(wire.Batch))
}
