package sim

import (
	"slices"
	"testing"
	"time"
)

// gatewaysYouth is how long a gateway waits for voters that it has never seen, and so for any that are missing.
const gatewaysYouth = time.Minute

// spoilSteadily gives the first machine a flaw that its first answer does not show.
func (s *script) spoilSteadily() {
	s.flaws = append(s.flaws, flaw{share: 1, spares: sparesFirstInput})
}

// spoilSlyly gives some machines the same flaw. It spares the stage's first eight inputs, or all so far if those are fewer.
func (s *script) spoilSlyly(replicas ...int) {
	spared := slices.Clone(s.probed[0][:min(len(s.probed[0]), 8)])
	for _, replica := range replicas {
		s.flaws = append(s.flaws, flaw{replica: replica, share: 1, spares: func(seed uint32) bool { return slices.Contains(spared, seed) }})
	}
}

func (s *script) sparesEarlierInputs() func(seed uint32) bool {
	earlier := slices.Clone(s.probed[0])
	return func(seed uint32) bool { return slices.Contains(earlier, seed) }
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
			s.runFor(gatewaysYouth)
			s.joinChecked(1, false)
			hinder(s, s.joinChecked(2, false))
			s.spoilSlyly(0)
			s.runFor(away + 7*time.Second)
			s.expectOut(bad.name)
			s.expectService()
		})
	}
}

func TestAThirdMachineSettlesATieThatTheSoundOneLost(t *testing.T) {
	s := newChecked(t, 1)
	bad, second := s.processes[0], s.joinChecked(1, false)
	s.spoilSlyly(0)
	s.awaitConviction(second)
	s.joinChecked(2, false)
	s.runFor(3 * time.Second)
	s.expectOut(bad.name, second.name)
	s.expectService()
}

// Each check that the convicts are asked for comes on top of those that they have lost.
func TestAThirdMachineOverturnsEveryRulingOfAWrongOne(t *testing.T) {
	s := newChecked(t, 1, oneCheckedStage)
	bad, second := s.processes[0], s.joinChecked(1, false)
	s.runFor(2 * time.Second) // their next checks now come together
	s.spoilSlyly(0)
	s.awaitConviction(second)
	s.joinChecked(2, false)
	s.runFor(3 * time.Second)
	s.expectOut(bad.name, second.name)
	s.expectService()
}

func TestAnotherMachineSettlesATieInPlaceOfALostOne(t *testing.T) {
	s := newChecked(t, 0)
	s.joinChecked(1, false)
	bad := s.joinChecked(0, false)
	s.crash(s.joinChecked(2, false), betweenTurns, false, false)
	s.spoilSlyly(0)
	s.runFor(70 * time.Second)
	s.joinChecked(3, false)
	s.runFor(5 * time.Second)
	s.expectOut(bad.name)
	s.expectService()
}

// The newer of two machines has taken the place of a third, and then goes wrong.
func TestAMoveAddsNoMachineToAVote(t *testing.T) {
	s := newChecked(t, 2, oneCheckedStage)
	s.runFor(time.Second)
	old, moved := s.processes[0], s.startStage(0, 0, "", true)
	moved.info.Host = "elsewhere"
	s.await("the move", func() bool { return old.dead })
	s.runFor(70 * time.Second)
	s.spoilSlyly(0)
	s.runFor(5 * time.Second)
	s.expectOut(moved.name)
}

func TestATieEndsWhenAFaultDoes(t *testing.T) {
	d := newLongDeserted(t, 3, 2, (*dispute).drain, oneCheckedStage)
	d.spoilSlyly(0)
	d.runFor(70 * time.Second)
	d.flaws[0].spares = func(uint32) bool { return true }
	d.runFor(10 * time.Second)
	d.expectOut(d.sound[0].name)
	d.expectService()
}
