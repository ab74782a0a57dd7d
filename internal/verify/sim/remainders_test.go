package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/wire"
)

// newLongDeserted has had some sound machines, of which all but a few left before its gateway started, minutes ago.
func newLongDeserted(t *testing.T, machines, left int, leave func(*dispute, ...*process), change func(*setup)) *dispute {
	t.Helper()
	d := &dispute{script: newChecked(t, machines, change)}
	d.sound = slices.Clone(d.processes[:machines])
	d.request(20, 10)
	d.runFor(5 * time.Second)
	leave(d, d.sound[left:]...)
	d.runFor(5 * time.Second)
	d.crash(d.gateway(), betweenTurns, false, false)()
	d.runFor(2 * time.Minute)
	d.sound = d.sound[:left]
	return d
}

func TestMachinesThatHaveGoneStillOutvoteAWrongPair(t *testing.T) {
	for name, leave := range departures {
		for _, sound := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s, and a pair goes wrong beside %d", name, sound), func(t *testing.T) {
				d := newLongDeserted(t, 5, 2+sound, leave, oneCheckedStage)
				d.wrong, d.sound = d.sound[:2], d.sound[2:]
				for _, p := range d.wrong {
					d.flaws = append(d.flaws, flaw{replica: p.info.Replica, share: 1, spares: sparesFirstInput})
				}
				d.runFor(5 * time.Second)
				d.expectNoWrongAnswers()
				d.expectRulingsStand()
			})
		}
		for kind, change := range map[string]func(*setup){"exam": oneCheckedStage} {
			t.Run(name+", and a wrong pair joins/"+kind, func(t *testing.T) {
				d := newLongDeserted(t, 3, 1, leave, change)
				for replica := 10; replica < 12; replica++ {
					d.flaws = append(d.flaws, flaw{replica: replica, share: 1, spares: sparesFirstInput})
					d.wrong = append(d.wrong, d.joinChecked(replica, false))
				}
				d.runFor(5 * time.Second)
				d.expectRulingsStand()
				d.expectService()
			})
		}
	}
}

func TestAWrongPairGetsNoWorkWhileVotersAreAway(t *testing.T) {
	d := &dispute{script: newChecked(t, 7, oneCheckedStage)}
	d.runFor(time.Second)
	d.kill(d.processes[2:7]...)
	for replica := range 2 {
		d.flaws = append(d.flaws, flaw{replica: replica, share: 1, spares: sparesFirstInput})
	}
	d.runFor(5 * time.Second)
	d.expectNoWrongAnswers()
	d.runFor(time.Minute)
	d.joinChecked(2, false)
	d.runFor(5 * time.Second)
	d.expectOut(d.processes[0].name, d.processes[1].name)
	d.expectService()
}

func TestASlowMachinesLateAnswersConvictNobody(t *testing.T) {
	s := newChecked(t, 4, oneCheckedStage)
	s.runFor(time.Second)
	s.processes[3].engine.slowness = 2000
	s.spoil(s.processes[0], 1)
	s.flaws[0].spares = sparesFirstInput
	s.awaitConviction(s.processes[0])
	for replica := 4; replica < 8; replica++ {
		s.joinChecked(replica, false)
	}
	s.runFor(40 * time.Second)
	s.expectOut(s.processes[0].name)
}

func TestThreeMachinesOverturnTheBookOfAWrongPair(t *testing.T) {
	d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
	for replica := range 2 {
		d.flaws = append(d.flaws, flaw{replica: replica, share: 1, spares: sparesFirstInput})
		d.wrong = append(d.wrong, d.joinChecked(replica, false))
	}
	d.runFor(5 * time.Second)
	for replica := 2; replica < 5; replica++ {
		d.join(replica)
		d.sound = append(d.sound, d.processes[len(d.processes)-1])
	}
	d.runFor(5 * time.Second)
	d.kill(d.sound[1:]...)
	d.runFor(70 * time.Second)
	d.expectRulingsStand()
	d.expectService()
}

// The tie would go to the wrong machine, which is the oldest.
func TestADeadWrongMachineWinsNoTie(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	d.wrong, d.sound = []*process{d.processes[0]}, []*process{d.joinChecked(1, false)}
	third := d.joinChecked(2, false)
	d.runFor(3 * time.Second)
	d.kill(third)
	d.spoilSteadily()
	d.runFor(5 * time.Second)
	d.kill(d.wrong...)
	d.runFor(70 * time.Second)
	d.startAgain(d.wrong)
	d.expectRulingsStand()
	d.expectService()
}

func TestADrawLastsOnlyUntilASecondSoundMachineVotes(t *testing.T) {
	for kind, play := range map[string]func(*dispute){
		"first answers": func(d *dispute) { d.flaws = append(d.flaws, flaw{share: 1}) },
		"an exam": func(d *dispute) {
			for replica := range 3 {
				d.sound = append(d.sound, d.joinChecked(replica, false))
			}
			d.runFor(someWriting)
			d.kill(d.sound[2])
			d.spoilSlyly(0)
			d.runFor(5 * time.Second)
			d.drain(d.sound[:2]...)
			d.runFor(5 * time.Second)
		},
	} {
		for second, replica := range map[string]int{"a third": 2, "the repaired one": 0} {
			t.Run(kind+"/"+second, func(t *testing.T) {
				d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
				play(d)
				d.join(0)
				wrong := d.processes[len(d.processes)-1]
				d.join(1)
				d.runFor(5 * time.Second)
				d.expectNoWrongAnswers()
				d.kill(wrong)
				d.flaws = nil
				d.runFor(5 * time.Second)
				d.join(replica)
				d.runFor(30 * time.Second) // the third machine's minute
				d.expectService()
			})
		}
	}
}

func TestAWrongMinorityDoesNotOutvoteWhatIsLeftOfAFleet(t *testing.T) {
	for wrong := 1; wrong <= 2; wrong++ {
		for name, leave := range departures {
			for event, play := range map[string]func(*dispute){
				"nothing":              func(*dispute) {},
				"a gateway joins":      func(d *dispute) { d.startGateway(1) },
				"the gateway restarts": func(d *dispute) { d.crash(d.gateway(), betweenTurns, false, false)() },
				"the sound one pauses": func(d *dispute) { d.freezeFor(d.sound[0], betweenTurns, 20*time.Second) },
				"the sound one restarts": func(d *dispute) {
					d.kill(d.sound...)
					d.runFor(10 * time.Second)
					d.startAgain(d.sound)
				},
				"the wrong ones restart": func(d *dispute) {
					d.kill(d.wrong...)
					d.runFor(10 * time.Second)
					d.startAgain(d.wrong)
				},
			} {
				t.Run(fmt.Sprint(wrong, name, "/", event), func(t *testing.T) {
					d := newLongDeserted(t, 2*wrong+1, wrong+1, leave, oneCheckedStage)
					d.wrong, d.sound = d.sound[:wrong], d.sound[wrong:]
					d.spoilSlyly([]int{0, 1}[:wrong]...)
					d.runFor(5 * time.Second)
					play(d)
					d.runFor(70 * time.Second)
					d.expectNoWrongAnswers()
					for i := range wrong {
						d.sound = append(d.sound, d.joinChecked(10+i, false))
					}
					d.runFor(5 * time.Second)
					d.expectRulingsStand()
					d.expectService()
				})
			}
		}
	}
}

func TestAVoteWithNoQuorumEndsAMinuteAfterItsOpponent(t *testing.T) {
	d := newLongDeserted(t, 5, 3, (*dispute).drain, oneCheckedStage)
	d.spoilSlyly(0)
	d.runFor(5 * time.Second)
	d.kill(d.sound[0])
	d.runFor(65 * time.Second)
	d.expectService()
}

func TestThreeMachinesOutvoteOneInAnyShrunkenFleet(t *testing.T) {
	d := newLongDeserted(t, 9, 4, (*dispute).drain, oneCheckedStage)
	d.spoilSlyly(0)
	d.runFor(5 * time.Second)
	d.expectOut(d.sound[0].name)
	d.expectService()
}

func TestThreeWrongMachinesDoNotOutvoteWhatIsLeftOfAFleet(t *testing.T) {
	d := newLongDeserted(t, 9, 4, (*dispute).drain, oneCheckedStage)
	d.spoilSlyly(0, 1, 2)
	d.runFor(5 * time.Second)
	d.expectNoWrongAnswers()
	d.expectOut(d.sound[0].name, d.sound[1].name, d.sound[2].name)
	d.expectService()
}

func TestASlowMachineDelaysNoConviction(t *testing.T) {
	s := newChecked(t, 3)
	s.processes[2].engine.slowness = 2000
	s.join(3)
	s.runFor(100 * time.Millisecond)
	s.spoilSlyly(0)
	began := s.now
	s.expect(s.runUntil(2*time.Minute, func() bool { return s.processes[0].guilt.outAt > 0 }), "the slow voter never settled it")
	s.expect(s.now-began < 2500*time.Millisecond+wire.LongCall, "a conviction took %v", s.now-began)
}

// refusal returns an error unless a new request gets the right answer.
func (s *script) refusal() error {
	c := s.newClient(0, 10, 5)
	s.runFor(5 * time.Second)
	s.expect(!c.done || c.err != nil || slices.Equal(c.request.Seen, c.want), "a request got %v, want %v", c.request.Seen, c.want)
	if !c.done || c.err != nil {
		return fmt.Errorf("a request was refused %d times, and has no answer", c.refusals)
	}
	return nil
}

func TestOneWrongMachineDoesNotStopFiveThatHaveShrunkToThree(t *testing.T) {
	s := newChecked(t, 5, oneCheckedStage)
	s.runFor(time.Second)
	for _, p := range s.processes[3:5] {
		s.crash(p, betweenTurns, false, false)
	}
	s.spoilSlyly(0)
	s.runFor(5 * time.Second)
	s.expectNoWrongAnswers()
	s.runFor(2 * time.Minute)
	expectNil(t, s.refusal())
}

func TestATieWaitsForNoLostMachine(t *testing.T) {
	s := newChecked(t, 0)
	s.joinChecked(1, false)
	s.joinChecked(0, false)
	s.crash(s.joinChecked(2, false), betweenTurns, false, false)
	s.spoilSlyly(0)
	s.runFor(2 * time.Minute)
	expectNil(t, s.refusal())
}

func TestASoundMachineSucceedsOneThatWentWrongAndCrashed(t *testing.T) {
	for _, heard := range []bool{true, false} {
		s := newChecked(t, 1, oneCheckedStage)
		flawed := s.processes[0]
		s.spoil(flawed, 1)
		s.request(20, 10)
		s.runFor(time.Second)
		heal := s.block(flawed, s.gateway())
		s.runFor(3 * time.Second)
		s.crash(flawed, betweenTurns, false, false)
		if heard {
			heal()
		} else {
			s.runFor(time.Minute)
		}
		s.runFor(4 * time.Second)
		s.startStage(9, 0, "", false)
		s.runFor(time.Second)
		expectNil(t, s.refusal())
	}
}

func TestASoundNewcomerOutlivesAPeerThatWentWrong(t *testing.T) {
	s := newChecked(t, 1, oneCheckedStage)
	flawed := s.processes[0]
	s.spoil(flawed, 1)
	s.request(20, 10)
	s.runFor(time.Second)
	heal := s.block(flawed, s.gateway())
	s.startStage(9, 0, "", false)
	s.runFor(3 * time.Second)
	s.crash(flawed, betweenTurns, false, false)
	heal()
	s.runFor(5 * time.Second)
	s.expectOut()
	expectNil(t, s.refusal())
}
