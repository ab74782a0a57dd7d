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
