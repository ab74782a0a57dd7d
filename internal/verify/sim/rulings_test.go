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
		{"specimen", flaw{share: 1}, replaying},
		{"no answer to a specimen", flaw{share: 0.9}, replaying},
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

func TestADrainOfEveryProcessMakesWayForOtherWeights(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		for _, p := range slices.Concat(d.sound, d.wrong) {
			p.drain()
		}
		d.runFor(10 * time.Second)
		d.startAgain(d.wrong[:1])
		d.expectOut()
		holders := d.gateway().owner.Holders()
		d.expect(len(holders) == 1 && holders[0].State == "serving", "the view is %+v", holders)
	})
}

func TestADrainMakesWayForOtherWeightsWhileTheDirectoryIsDown(t *testing.T) {
	eachDispute(t, func(d *dispute) {
		restore := d.directory.outage()
		for _, p := range slices.Concat(d.sound, d.wrong) {
			p.drain()
		}
		d.runFor(10 * time.Second)
		d.restart(d.wrong[0])
		d.runFor(10 * time.Second)
		serves := func(h steer.HolderView) bool { return h.State == "serving" }
		for range 2 {
			d.expect(slices.ContainsFunc(d.gateway().owner.Holders(), serves), "the view is %+v", d.gateway().owner.Holders())
			restore()
			restore = func() {}
			d.runFor(10 * time.Second)
		}
	})
}

func TestAMinorityWinsNoExamWhileTheRestAreAway(t *testing.T) {
	s := newChecked(t, 5, oneCheckedStage)
	s.runFor(time.Second)
	for i := range 2 {
		s.freezeFor(s.processes[3+i], betweenTurns, 10*time.Second)
		s.flaws = append(s.flaws, flaw{replica: i, share: 1, spares: sparesFirstInput})
	}
	s.runFor(17 * time.Second)
	s.expectOut(s.processes[0].name, s.processes[1].name)
	s.expectService()
}

func TestAPausedMachineLetsNoWrongNewcomerIn(t *testing.T) {
	for _, change := range []func(*setup){oneCheckedStage, replaying} {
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
			s.spoilSteadily()
			s.runFor(5 * time.Second)
			s.expectOut(stages[0].name)
			s.expectService()
		})
	}
}
