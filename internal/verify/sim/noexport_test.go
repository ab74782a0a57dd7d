package sim

import (
	"testing"
	"time"
)

// The simulated engine reports a problem if it is asked to export or import.
func TestAModelWithNoExportMovesByRebuildsAlone(t *testing.T) {
	for _, fault := range []fault{kill, drain, move, meddle} {
		s := newScript(t, standbys, func(s *setup) { s.noExport, s.stateIgnoresSampling, s.keepTurns = true, true, time.Minute })
		c := s.streaming(300)
		fault(s.world, s.at(c, 1))
		s.finish()
	}
}
