package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/wire"
)

// The export fails while the step after it waits out its delay, or while a prompt's outputs wait for their reader.
func TestAFailedExportRedoesNoStep(t *testing.T) {
	for _, position := range []int{100, 210} {
		for stage := range 3 {
			s := newScript(t, standbys, func(s *setup) { s.window = 32 })
			c := s.request(200, 100)
			s.poison(c, stage, position, panics).task = wire.Exporting
			s.awaitTokens(c, 1)
			s.runFor(2 * time.Second)
			s.awaitClients()
			failed := uint64(0)
			for _, p := range s.processes {
				if p.holder != nil {
					failed += p.holder.Stats().FailedCalls
				}
			}
			s.expect(failed > 0, "no export failed")
			s.expectEachStepOnce(c)
		}
	}
}
