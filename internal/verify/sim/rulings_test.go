package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/stage/warmup"
)

// dispute is one stage whose sound machines have outvoted some others, which share a flaw.
type dispute struct {
	*script
	sound, wrong []*process
}

func sparesFirstInput(seed uint32) bool { return seed == warmup.FirstInput }

func oneCheckedStage(s *setup) { s.stages = 1 }

// eachDispute plays a script for each way in which a machine can lose.
func eachDispute(t *testing.T, play func(d *dispute)) {
	t.Helper()
	for _, kind := range []struct {
		name  string
		flaw  flaw
		setup func(*setup)
	}{
		{"first answer", flaw{share: 1}, oneCheckedStage},
		{"no first answer", flaw{share: 0.9}, oneCheckedStage},
		{"exam", flaw{share: 1, spares: sparesFirstInput}, oneCheckedStage},
	} {
		for _, sizes := range [][2]int{{1, 1}, {2, 2}, {3, 2}} {
			t.Run(fmt.Sprint(kind.name, sizes), func(t *testing.T) {
				d := &dispute{script: newChecked(t, sizes[0], kind.setup)}
				d.sound = slices.Clone(d.processes[:sizes[0]])
				d.request(20, 10)
				d.runFor(3 * time.Second)
				for i := range sizes[1] {
					kind.flaw.replica = 10 + i
					d.flaws = append(d.flaws, kind.flaw)
					d.wrong = append(d.wrong, d.joinChecked(10+i, false))
					d.awaitConviction(d.wrong[i])
				}
				play(d)
			})
		}
	}
}

func (d *dispute) kill(processes ...*process) {
	for _, p := range processes {
		d.crash(p, betweenTurns, false, false)
	}
}

func (d *dispute) drain(processes ...*process) {
	for _, p := range processes {
		p.drain()
	}
}

var departures = map[string]func(*dispute, ...*process){"killed": (*dispute).kill, "drained": (*dispute).drain}

func (d *dispute) startAgain(processes []*process) {
	for i, p := range processes {
		processes[i] = d.joinChecked(p.info.Replica, false)
	}
	d.runFor(5 * time.Second)
}

func (d *dispute) expectRulingsStand() {
	d.t.Helper()
	for _, p := range d.wrong {
		d.expect(p.holder.Miscomputes() != nil, "%v is not out", p)
	}
	for _, p := range d.sound {
		d.expect(p.holder.Miscomputes() == nil, "%v is out", p)
	}
}

func TestNoPauseOverturnsARuling(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		for i, p := range d.sound[:max(len(d.sound)-1, 1)] {
			d.freezeFor(p, betweenTurns, time.Duration(8+i)*time.Second)
		}
		d.runFor(15 * time.Second)
		d.expectRulingsStand()
		d.expectService()
	})
}

// No process that saw the vote is left in the end.
func TestNoKillOrRestartOverturnsARuling(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		d.kill(d.sound...)
		d.runFor(70 * time.Second)
		d.expectRulingsStand()
		d.kill(d.wrong...)
		d.runFor(5 * time.Second)
		d.startAgain(d.wrong)
		d.expectRulingsStand()
		d.crash(d.gateway(), betweenTurns, false, false)()
		d.runFor(10 * time.Second)
		d.kill(d.wrong...)
		d.runFor(5 * time.Second)
		d.startAgain(d.wrong)
		d.expectRulingsStand()
		d.startAgain(d.sound[:1])
		d.expectRulingsStand()
		d.expectService()
	})
}

func TestNoOrderlyRestartOverturnsARuling(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		d.drain(slices.Concat(d.sound, d.wrong)...)
		d.runFor(10 * time.Second)
		d.startAgain(d.wrong)
		d.expectNoWrongAnswers()
		d.startAgain(d.sound[:1])
		d.expectRulingsStand()
		d.expectService()
	})
}

func (d *dispute) expectOneServes() {
	d.t.Helper()
	holders := d.gateway().owner.Holders()
	d.expect(slices.ContainsFunc(holders, func(h steer.HolderView) bool { return h.State == "serving" }), "the view is %+v", holders)
}

func TestOnlyAClearingMakesWayForWeightsThatHaveLost(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		d.drain(slices.Concat(d.sound, d.wrong)...)
		d.runFor(10 * time.Second)
		d.crash(d.gateway(), betweenTurns, false, false)()
		d.runFor(10 * time.Second)
		d.startAgain(d.wrong[:1])
		d.expectOut(d.wrong[0].name)
		d.clearBook()
		d.expectOut()
		d.expectOneServes()
	})
}

// Two refused replacements would otherwise outnumber the stage that they came to replace.
func TestARefusedReplacementSignsNothing(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	old := d.processes[0]
	d.runFor(time.Second)
	d.joinChecked(1, true)
	d.spoil(old, 1)
	refused := d.startStage(0, 0, "", true)
	refused.info.Host, d.flaws = "elsewhere", d.flaws[:1]
	d.runFor(100 * time.Millisecond)
	d.expect(refused.holder.Miscomputes() != nil && old.holder.Miscomputes() == nil, "%q are out", d.out())
}

func TestAMinorityWinsNoExamWhileTheRestAreAway(t *testing.T) {
	s := newChecked(t, 5, oneCheckedStage)
	s.runFor(someWriting)
	for i := range 2 {
		s.freezeFor(s.processes[3+i], betweenTurns, 10*time.Second)
		s.spoilSlyly(i)
	}
	s.runFor(17 * time.Second)
	s.expectOut(s.processes[0].name, s.processes[1].name)
	s.expectService()
}

func TestAPausedMachineLetsNoWrongNewcomerIn(t *testing.T) {
	for _, change := range []func(*setup){oneCheckedStage} {
		s := newChecked(t, 1, change)
		s.request(20, 10)
		s.runFor(3 * time.Second)
		s.freezeFor(s.processes[0], betweenTurns, 15*time.Second)
		s.runFor(8 * time.Second)
		bad := s.joinChecked(9, true)
		wrong := s.wrongAnswers()
		s.expect(wrong == 0, "%d answers were wrong", wrong)
		s.expectOut(bad.name)
	}
}

func TestAWrongProcessIsOutvotedByItsNeighbours(t *testing.T) {
	for _, hosts := range []string{"aabb", "aabbbbbbbbbb", "aaa"} {
		t.Run(hosts, func(t *testing.T) {
			s := newChecked(t, 0, func(s *setup) { s.hosts = 10 })
			s.startStage(5, 1, "", false)
			var stages []*process
			for i, host := range hosts {
				stages = append(stages, s.startStage(i*s.hosts+int(host-'a'), 0, "", false))
				s.runFor(100 * time.Millisecond)
			}
			s.spoilSlyly(0)
			s.runFor(5 * time.Second)
			s.expectOut(stages[0].name)
			s.expectService()
		})
	}
}
