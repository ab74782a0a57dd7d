package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
)

func TestDeadVotersShieldNoWrongMachine(t *testing.T) {
	for name, leave := range departures {
		t.Run(name, func(t *testing.T) {
			s := newChecked(t, 5, oneCheckedStage)
			s.runFor(time.Second)
			leave(&dispute{script: s}, s.processes[3:5]...)
			s.spoilSteadily()
			s.runFor(5 * time.Second)
			s.expectOut(s.processes[0].name)
			s.expectService()
		})
	}
}

func TestAFaultThatNoAbsentMachineHasMetIsFoundByTheRest(t *testing.T) {
	s := newChecked(t, 5, oneCheckedStage)
	s.runFor(time.Second)
	for _, p := range s.processes[3:5] {
		s.crash(p, betweenTurns, false, false)
	}
	s.spoilSlyly(0)
	s.runFor(5 * time.Second)
	s.expectOut(s.processes[0].name)
	s.expectService()
}

func TestNoConvictionWaitsForAMachineThatHasGone(t *testing.T) {
	for name, leave := range map[string]func(*dispute){
		"one is killed": func(d *dispute) { d.kill(d.sound[0]) },
		"one of two is back": func(d *dispute) {
			d.kill(d.sound...)
			d.after(4*time.Second, func() { d.join(3) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newChecked(t, 5, oneCheckedStage)
			s.runFor(time.Second)
			leave(&dispute{script: s, sound: s.processes[3:5]})
			s.spoilSlyly(0)
			s.runFor(5 * time.Second)
			s.expectOut(s.processes[0].name)
			s.expectService()
		})
	}
}

func TestADisputeCostsASoundStreamOnlyTime(t *testing.T) {
	for _, change := range []func(*setup){standbys, func(*setup) {}} {
		s := newChecked(t, 5, change)
		c := s.request(100, 3000)
		s.awaitTokens(c, 5)
		others := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
			return p.holder == nil || p.info.Stage != 0 || p == s.at(c, 0)
		})
		for _, p := range others[:2] {
			s.freezeFor(p, betweenTurns, 10*time.Second)
		}
		s.spoilSlyly(others[2].info.Replica)
		s.awaitConviction(others[2])
		s.finish()
	}
}

func TestStagesThatWereNeverReachedShieldNoWrongMachine(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage)
	for replica := 3; replica < 5; replica++ {
		s.block(s.startStage(replica, 0, "", false), s.gateway())
	}
	s.runFor(10 * time.Second)
	s.spoilSteadily()
	s.runFor(5 * time.Second)
	s.expectOut(s.processes[0].name)
}

func TestAVoterThatANewGatewayCannotReachHasASay(t *testing.T) {
	for name, then := range map[string]func(*dispute, *process){
		"while it is listed": func(*dispute, *process) {},
		"and a minute more":  func(d *dispute, p *process) { d.kill(p); d.runFor(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
			unreached := d.processes[0]
			d.joinChecked(1, false)
			d.sound = []*process{d.joinChecked(2, false)}
			d.runFor(3 * time.Second)
			d.crash(d.gateway(), betweenTurns, false, false)()
			d.block(unreached, d.processes[len(d.processes)-1])
			d.runFor(gatewaysYouth + 10*time.Second)
			then(d, unreached)
			d.spoilSlyly(1)
			d.runFor(5 * time.Second)
			d.expectNoWrongAnswers()
			d.expectRulingsStand()
		})
	}
}

// With three machines the vote is tied, and with five it is two to one.
func TestADisputedMachineGetsNoWorkWhileVotersAreAway(t *testing.T) {
	for _, machines := range []int{3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			s := newChecked(t, machines, oneCheckedStage)
			s.runFor(time.Second)
			for _, p := range s.processes[machines/2+1 : machines] {
				s.after(80*time.Second, s.block(p, s.gateway()))
			}
			s.spoilSlyly(0)
			s.runFor(10 * time.Second)
			wrong := s.wrongAnswers()
			s.expect(wrong == 0, "%d answers were wrong", wrong)
			s.runFor(80 * time.Second)
			s.expectOut(s.processes[0].name)
			s.expectService()
		})
	}
}

func TestAStreamOfAnOutvotedMachineFailsWhileVotersAreAway(t *testing.T) {
	s := newChecked(t, 5, standbys)
	c, bad := s.movedOff(3000)
	away := 0
	for _, p := range s.processes {
		if p.holder != nil && p.info.Stage == 0 && p != bad && p != s.at(c, 0) && away < 2 {
			s.block(p, s.gateway())
			away++
		}
	}
	s.flaws[0].spares = s.sparesEarlierInputs()
	s.expectMiscomputed(c)
}

func TestARestartClearsNoMachineThatWasConvictedAlone(t *testing.T) {
	for kind, change := range map[string]func(*setup){"first answer": oneCheckedStage, "no other answer": oneCheckedStage} {
		for exit, leave := range map[string]func(*dispute){
			"kill":  func(d *dispute) { d.kill(d.sound...) },
			"drain": func(d *dispute) { d.sound[0].drain() },
		} {
			t.Run(kind+"/"+exit, func(t *testing.T) {
				s := newChecked(t, 2, change)
				d := &dispute{s, []*process{s.processes[0]}, []*process{s.processes[1]}}
				d.request(20, 10)
				d.runFor(5 * time.Second)
				leave(d)
				d.runFor(5 * time.Second)
				d.request(20, 10)
				d.runFor(time.Second)
				d.spoil(d.wrong[0], 1)
				if kind == "no other answer" {
					d.flaws[0].spares = func(seed uint32) bool { return !sparesFirstInput(seed) }
				}
				d.runUntil(time.Hour, func() bool { return d.wrong[0].guilt.outAt > 0 }) // each page has its turn
				d.awaitConviction(d.wrong[0])
				d.kill(d.wrong...)
				d.runFor(5 * time.Second)
				d.startAgain(d.wrong)
				holders := d.gateway().owner.Holders()
				d.expect(len(holders) == 1 && holders[0].State != "serving", "the view is %+v", holders)
				d.startAgain(d.sound)
				d.expectRulingsStand()
				d.expectService()
			})
		}
	}
}

// newWrongMinority has some sound machines, and as many younger ones that go wrong once all sound ones but the first are away.
func newWrongMinority(t *testing.T, size int, leave func(d *dispute)) *dispute {
	t.Helper()
	d := &dispute{script: newChecked(t, size, oneCheckedStage)}
	d.sound = slices.Clone(d.processes[:size])
	d.runFor(gatewaysYouth + time.Second)
	for i := range size {
		d.wrong = append(d.wrong, d.joinChecked(size+i, false))
	}
	leave(d)
	d.runFor(500 * time.Millisecond)
	for _, p := range d.wrong {
		d.spoilSlyly(p.info.Replica)
	}
	d.runFor(7 * time.Second)
	return d
}

func (d *dispute) awaitReturn() *dispute {
	d.expectNoWrongAnswers()
	d.startAgain(d.sound[1:])
	return d
}

func (d *dispute) pauseAllButOne() {
	for _, p := range d.sound[1:] {
		d.freezeFor(p, betweenTurns, 25*time.Second)
	}
}

func (s *script) expectNoWrongAnswers() {
	s.t.Helper()
	wrong := s.wrongAnswers()
	s.expect(wrong == 0, "%d answers were wrong", wrong)
}

func TestMachinesWithOneFaultDoNotWinWhileSoundOnesAreAway(t *testing.T) {
	for size := 2; size <= 3; size++ {
		for name, play := range map[string]func(*testing.T) *dispute{
			"paused": func(t *testing.T) *dispute { return newWrongMinority(t, size, (*dispute).pauseAllButOne) },
			"paused, and the gateway restarts": func(t *testing.T) *dispute {
				d := newWrongMinority(t, size, (*dispute).pauseAllButOne)
				d.crash(d.gateway(), betweenTurns, false, false)()
				return d
			},
			"paused, and the wrong ones restart": func(t *testing.T) *dispute {
				d := newWrongMinority(t, size, (*dispute).pauseAllButOne)
				d.kill(d.wrong...)
				d.runFor(3 * time.Second)
				d.startAgain(d.wrong)
				return d
			},
			"killed": func(t *testing.T) *dispute {
				return newWrongMinority(t, size, func(d *dispute) { d.kill(d.sound[1:]...) }).awaitReturn()
			},
			"drained": func(t *testing.T) *dispute {
				return newWrongMinority(t, size, func(d *dispute) { d.drain(d.sound[1:]...) }).awaitReturn()
			},
			"killed before the gateway started": func(t *testing.T) *dispute {
				return newWrongMinority(t, size, func(d *dispute) {
					d.kill(d.sound[1:]...)
					d.runFor(5 * time.Second)
					d.crash(d.gateway(), betweenTurns, false, false)()
					d.runFor(5 * time.Second)
				}).awaitReturn()
			},
		} {
			t.Run(fmt.Sprint(size, name), func(t *testing.T) {
				d := play(t)
				d.expectNoWrongAnswers()
				d.runFor(10 * time.Second)
				d.expectRulingsStand()
				d.expectService()
			})
		}
	}
}

// faultOnOneInput spares all inputs but the next fresh one that it meets.
func (s *script) faultOnOneInput() func(seed uint32) bool {
	var bad *uint32
	earlier := s.sparesEarlierInputs()
	return func(seed uint32) bool {
		if bad == nil && !earlier(seed) {
			bad = &seed
		}
		return bad == nil || seed != *bad
	}
}

func TestNoGatewayUsesADisputedMachine(t *testing.T) {
	s := newChecked(t, 3, oneCheckedStage, func(s *setup) { s.gateways = 3 })
	s.runFor(time.Second)
	s.freezeFor(s.processes[2], betweenTurns, 15*time.Second)
	s.flaws = append(s.flaws, flaw{share: 1, spares: s.faultOnOneInput()})
	s.runFor(10 * time.Second)
	for _, p := range s.processes[3:] {
		s.expect(p.owner.Holders()[0].State != "serving", "the view of %v is %+v", p, p.owner.Holders())
	}
	s.runFor(12 * time.Second)
	s.expectOut(s.processes[0].name)
	s.expectService()
}

func TestLaterDisputesLetNoEarlierLoserRestart(t *testing.T) {
	const losers = 12 // more than an engine's burst of checks
	d := &dispute{script: newChecked(t, 3, oneCheckedStage)}
	for replica := 3; replica < 3+losers; replica++ {
		p := d.joinChecked(replica, false)
		serves := func(h steer.HolderView) bool { return h.Name == p.name && h.State == "serving" }
		d.expect(slices.ContainsFunc(d.gateway().owner.Holders(), serves), "a sound newcomer waits after %d disputes", len(d.wrong))
		d.flaws = append(d.flaws, flaw{replica: replica, share: 1, spares: d.faultOnOneInput()})
		d.awaitConviction(p)
		d.wrong = append(d.wrong, p)
		d.kill(p)
	}
	d.crash(d.gateway(), betweenTurns, false, false)()
	d.runFor(10 * time.Second)
	d.startAgain(d.wrong)
	d.expectRulingsStand()
}

func TestAMachineThatMissedADisputeTakesItsExam(t *testing.T) {
	s := newChecked(t, 6, oneCheckedStage)
	s.runFor(time.Second)
	s.freezeFor(s.processes[1], betweenTurns, 10*time.Second)
	spares := s.faultOnOneInput()
	s.flaws = append(s.flaws, flaw{share: 1, spares: spares}, flaw{replica: 1, share: 1, spares: spares})
	s.runFor(25 * time.Second)
	s.expectOut(s.processes[0].name, s.processes[1].name)
}

func TestAVoterThatRestartsUnderAnotherNameIsBack(t *testing.T) {
	for restarts := 1; restarts <= 3; restarts++ {
		s := newChecked(t, 1, oneCheckedStage, func(s *setup) { s.hosts = 10 })
		voter, bad := s.processes[0], s.joinChecked(1, false) // the oldest, which would win a tie
		s.joinChecked(2, false)
		s.runFor(time.Second)
		for i := range restarts {
			s.crash(voter, betweenTurns, false, false)
			s.runFor(time.Second)
			voter = s.joinChecked((i+1)*s.hosts, false)
		}
		s.runFor(5 * time.Second)
		s.spoilSlyly(1)
		s.runFor(5 * time.Second)
		s.expectOut(bad.name)
		s.expectService()
	}
}

func TestAFoundingVoterThatRestartsUnderAnotherNameIsBack(t *testing.T) {
	for restarts := 1; restarts <= 3; restarts++ {
		s := newChecked(t, 3, oneCheckedStage, func(s *setup) { s.hosts = 10 })
		s.runFor(time.Second)
		voter := s.processes[0]
		for i := range restarts {
			s.crash(voter, betweenTurns, false, false)
			s.runFor(time.Second)
			voter = s.joinChecked((i+1)*s.hosts, false)
		}
		s.runFor(5 * time.Second)
		s.spoilSlyly(1)
		s.runFor(5 * time.Second)
		s.expectOut(s.processes[1].name)
		s.expectService()
	}
}

func TestAFaultIsFoundWhileTheDirectoryIsDown(t *testing.T) {
	s := newChecked(t, 1, oneCheckedStage)
	for replica := 1; replica < 4; replica++ {
		s.joinChecked(replica, false)
	}
	s.directory.outage()
	s.crash(s.processes[0], betweenTurns, false, false)
	s.runFor(70 * time.Second)
	s.spoilSlyly(1)
	s.runFor(5 * time.Second)
	s.expectOut("m/r1/s0")
}
