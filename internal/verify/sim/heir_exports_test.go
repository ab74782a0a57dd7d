package sim

import (
	"fmt"
	"testing"
	"time"
)

// An heir's new copy must not be made beside its watched calls. A crash in that export would be blamed on the calls.
func TestAnExportThatCrashesOnlyHeirsFailsNoInnocentRequest(t *testing.T) {
	t.Parallel()
	for _, pace := range []time.Duration{500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(pace, "/", seed), func(t *testing.T) {
				s := newSeededScript(t, seed, replicas(6), largeModel, overlapping, standbys, func(s *setup) {
					s.stages, s.cost, s.device.limits.Positions, s.stateBytes = 1, 600*time.Microsecond, 250, 1<<10
				})
				for range 13 {
					s.unrefused(0, 5000, 2)
				}
				s.runFor(4500 * time.Millisecond)
				s.forStages(func(p *process) { p.engine.exportPace = pace })
				victim := s.at(s.clients[0], 0)
				s.poison(s.clients[0], 0, 10, exits).task = exporting
				s.kill(victim)
				s.runUntil(5*time.Minute, s.allEnded)
				if failed := countFailed(s.clients[1:]); failed > 0 || !s.allEnded() {
					t.Errorf("%d innocent requests failed, and all have ended: %v", failed, s.allEnded())
				}
			})
		}
	}
}
