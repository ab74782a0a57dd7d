package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
)

// The gateway's own link has healed, but it has yet to try it again when the stage loses its peers.
func TestAStageOutlastsTheBridgeThatItNoLongerNeeds(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, ownMachines)
	c := s.streaming(20)
	gateway, stage := s.gateway(), s.at(c, 0)
	heal := s.killLinks(gateway, stage)
	s.await("a bridge", func() bool { return bridgedLinks(gateway) > 0 })
	s.awaitTokens(c, 2)
	heal()
	s.next(record.Stepped, 0)
	s.after(time.Second, s.killLinks(stage, slices.DeleteFunc(s.stagesWhere(anyStage), func(p *process) bool { return p == stage })...))
	s.expectNoRepeat(c, "after the bridge's cut")
}
