package sim

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

func TestDeadVotersShieldNoWrongMachine(t *testing.T) {
	s := newChecked(t, 5, oneCheckedStage)
	s.runFor(time.Second)
	for _, p := range s.processes[3:5] {
		s.crash(p, betweenTurns, false, false)
	}
	s.spoilSteadily()
	s.runFor(5 * time.Second)
	s.expectOut(s.processes[0].name)
	s.expectService()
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

// With three machines the vote is tied, and with five it is two to one.
func TestADisputedMachineGetsNoWorkWhileVotersAreAway(t *testing.T) {
	for _, machines := range []int{3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			s := newChecked(t, machines, oneCheckedStage)
			s.runFor(time.Second)
			for _, p := range s.processes[machines/2+1 : machines] {
				s.after(80*time.Second, s.block(p, s.gateway()))
			}
			s.spoilSteadily()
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
	s.flaws[0].spares = sparesFirstInput
	s.expectMiscomputed(c)
}

func TestARestartClearsNoMachineThatWasConvictedAlone(t *testing.T) {
	for kind, change := range map[string]func(*setup){"first answer": oneCheckedStage, "specimen": replaying} {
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

func stillServes(p *process) error {
	if p.holder.Miscomputes() == nil {
		return fmt.Errorf("%v computes wrongly, and serves", p)
	}
	return nil
}

// The gateway sees the same as in TestASilentOrSlowPeerDelaysNoVote, where the pair is right.
func TestKnownAWrongPairWinsWhileASoundMachineIsPaused(t *testing.T) {
	s := newChecked(t, 2, oneCheckedStage)
	s.runFor(time.Second)
	pair := []*process{s.joinChecked(2, false), s.joinChecked(3, false)}
	s.freezeFor(s.processes[1], betweenTurns, 10*time.Second)
	s.runFor(500 * time.Millisecond)
	for _, p := range pair {
		s.flaws = append(s.flaws, flaw{replica: p.info.Replica, share: 1, spares: sparesFirstInput})
	}
	s.runFor(9 * time.Second)
	known.Fails(t, "wrong-pair-outvotes-one", stillServes(pair[0]))
}

func TestKnownALaterDisputeLetsAnEarlierLoserRestart(t *testing.T) {
	s := newChecked(t, 4, oneCheckedStage)
	s.spoilSteadily()
	s.awaitConviction(s.processes[0])
	s.crash(s.processes[0], betweenTurns, false, false)
	secondFault := map[uint32]bool{}
	s.flaws[0].spares = func(seed uint32) bool { return sparesFirstInput(seed) || secondFault[seed] }
	s.flaws = append(s.flaws, flaw{replica: 1, share: 1, spares: func(seed uint32) bool {
		secondFault[seed] = true
		return sparesFirstInput(seed)
	}})
	s.awaitConviction(s.processes[1])
	s.runFor(5 * time.Second)
	known.Fails(t, "later-dispute-clears-loser", stillServes(s.joinChecked(0, false)))
}
