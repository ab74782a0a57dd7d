package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/internal/wire"
)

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
