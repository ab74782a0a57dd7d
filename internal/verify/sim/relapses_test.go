package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/verify/known"
)

// restartLoserWithGateway has a machine lose a vote on one input, and restart while no gateway runs.
// It returns the new gateway, which has yet to hear anyone.
func restartLoserWithGateway(t *testing.T, change func(*setup)) (d *dispute, gateway *process) {
	t.Helper()
	d = &dispute{script: newChecked(t, 3, change)}
	d.sound = slices.Clone(d.processes[1:3])
	d.request(20, 10)
	d.runFor(5 * time.Second)
	d.request(20, 10)
	d.spoilSlyly(0)
	d.awaitConviction(d.processes[0])
	d.awaitClients()
	d.clients = nil
	d.kill(d.gateway(), d.processes[0])
	d.runFor(10 * time.Second)
	d.wrong = []*process{d.joinChecked(0, false)}
	return d, d.startGateway(1)
}

func TestANewGatewayHearsALosersPeersBeforeItAdmitsIt(t *testing.T) {
	for kind, change := range map[string]func(*setup){"exam": oneCheckedStage, "specimen": replaying} {
		for _, late := range []time.Duration{50 * time.Millisecond, 800 * time.Millisecond, 10 * time.Second} {
			t.Run(fmt.Sprint(kind, late), func(t *testing.T) {
				d, gateway := restartLoserWithGateway(t, change)
				for _, p := range d.sound {
					d.after(late, d.block(p, gateway))
				}
				d.expectNoWrongAnswers()
				d.expect(d.count(record.Bound, d.wrong[0]) == 0, "the loser got work")
				d.expectRulingsStand()
				d.expectService()
			})
		}
	}
}

func TestAStageThatIsNeverReachedKeepsANewFleetOutOnlyForAMinute(t *testing.T) {
	s := newChecked(t, 0, oneCheckedStage)
	s.block(s.startStage(0, 0, "", false), s.gateway())
	s.runFor(100 * time.Millisecond)
	s.joinChecked(1, false)
	s.runFor(time.Minute)
	s.expectService()
}

// Nothing that the gateway can reach remembers the vote, as in TestARestartOfTheGatewaysTooMakesWayForWeightsThatHaveLost.
func TestKnownALoserOutlastsAllThatRememberItsVote(t *testing.T) {
	d, _ := restartLoserWithGateway(t, oneCheckedStage)
	for _, p := range d.sound {
		d.freezeFor(p, betweenTurns, 15*time.Second)
	}
	known.Fails(t, "loser-outlasts-its-witnesses", atMost("wrong answers", d.wrongAnswers(), 0))
	d.expectRulingsStand()
}

func TestAWrongProcessDoesNotSucceedAStageThatHasCrashed(t *testing.T) {
	for kind, change := range map[string]func(*setup){"first answer": oneCheckedStage, "specimen": replaying} {
		for _, machines := range []int{1, 3} {
			for _, silent := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, machines, silent), func(t *testing.T) {
					d := &dispute{script: newChecked(t, machines, change)}
					d.request(20, 10)
					d.runFor(5 * time.Second)
					for _, p := range d.processes[:machines] {
						d.crash(p, betweenTurns, silent, false)
					}
					d.runFor(2 * time.Minute)
					d.wrong = []*process{d.joinChecked(0, true)}
					d.expectNoWrongAnswers()
					d.sound = []*process{d.joinChecked(1, false)}
					d.expectRulingsStand()
					d.expectService()
				})
			}
		}
	}
}

// The fault spares the first input.
func TestAStagesOnlyMachineIsComparedWithItsEarlierAnswers(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	d.wrong = []*process{d.processes[0]}
	d.runFor(time.Minute)
	d.expectService()
	d.spoilSteadily()
	d.runFor(5 * time.Second)
	d.expectRulingsStand()
	d.kill(d.wrong...)
	d.runFor(5 * time.Second)
	d.startAgain(d.wrong)
	d.expectNoWrongAnswers()
	d.sound = []*process{d.joinChecked(1, false)}
	d.expectRulingsStand()
	d.expectService()
}

// Nothing tells it from the new weights of TestADrainOfEveryProcessMakesWayForOtherWeights.
func TestKnownAWrongProcessSucceedsAStageThatWasDrained(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	d.runFor(5 * time.Second)
	d.drain(d.processes[0])
	d.runFor(10 * time.Second)
	d.joinChecked(0, true)
	known.Fails(t, "wrong-engine-takes-sound-name", atMost("wrong answers", d.wrongAnswers(), 0))
}
