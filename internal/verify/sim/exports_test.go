package sim

import (
	"testing"
	"time"
)

// The export fails while the step after it waits out its delay, or while a prompt's outputs wait for their reader.
func TestAFailedExportRedoesNoStep(t *testing.T) {
	for _, position := range []int{100, 210} {
		for stage := range 3 {
			s := newScript(t, standbys, func(s *setup) { s.window = 32 })
			c := s.request(200, 100)
			s.poison(c, stage, position, panics).task = exporting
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

// Its first export has room for only one position.
func TestAStandbyKeepsUpWithExportsThatHaveAFixedCost(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.stateBytes, s.keepTurns, s.cost, s.device.exportCost = 1, 40<<10, 0, 5*time.Millisecond, 40*time.Millisecond
	})
	c, began := s.request(2000, 20), s.now
	s.awaitTokens(c, 1)
	s.expect(s.now-began < 25*time.Second, "a prompt of 10 s took %v", s.now-began)
	s.judgeExposure()()
	s.finishAfterKill(c)
}

func TestADrainEndsThoughExportsAreSlowerThanTokens(t *testing.T) {
	s := costly(t, standbys, func(s *setup) { s.stages, s.keepTurns, s.device.exportPace = 1, 0, 50*time.Millisecond })
	for range 8 {
		s.awaitTokens(s.request(2, 600), 5)
	}
	s.runFor(5 * time.Second)
	leaving := s.at(s.clients[0], 0)
	leaving.drain()
	s.expect(s.runUntil(20*time.Second, func() bool { return leaving.dead }), "the drain is not over")
	s.finishSmoothly()
	s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
}
