package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/stage/warmup"
)

// spoilSteadily gives the first machine a flaw that only its peers' answers can show.
func (s *script) spoilSteadily() {
	s.flaws = append(s.flaws, flaw{share: 1, spares: func(seed uint32) bool { return seed == warmup.FirstInput }})
}

func TestATieWaitsForAMachineThatIsAway(t *testing.T) {
	tieWhileAway(t, 8*time.Second)
	tieWhileAway(t, 20*time.Second)
}

func tieWhileAway(t *testing.T, away time.Duration) {
	t.Helper()
	for name, hinder := range map[string]func(*script, *process){
		"with its lease":    func(s *script, p *process) { s.after(away, s.block(p, s.gateway())) },
		"without its lease": func(s *script, p *process) { s.freezeFor(p, betweenTurns, away) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newChecked(t, 1)
			bad := s.processes[0]
			s.joinChecked(1, false)
			hinder(s, s.joinChecked(2, false))
			s.spoilSteadily()
			s.runFor(away + 7*time.Second)
			s.expectOut(bad.name)
			s.expectService()
		})
	}
}

func TestAThirdMachineSettlesATieThatTheSoundOneLost(t *testing.T) {
	s := newChecked(t, 1)
	bad, second := s.processes[0], s.joinChecked(1, false)
	s.spoilSteadily()
	s.awaitConviction(second)
	s.joinChecked(2, false)
	s.runFor(3 * time.Second)
	s.expectOut(bad.name, second.name)
	s.expectService()
}

func TestATieDoesNotWaitForEverForALostMachine(t *testing.T) {
	s := newChecked(t, 0)
	s.joinChecked(1, false)
	bad := s.joinChecked(0, false)
	s.crash(s.joinChecked(2, false), betweenTurns, false, false)
	s.spoilSteadily()
	s.runFor(70 * time.Second)
	s.expectOut(bad.name)
	s.expectService()
}
