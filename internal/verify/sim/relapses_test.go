package sim

import (
	"fmt"
	"slices"
	"strings"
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
	for kind, change := range map[string]func(*setup){"exam": oneCheckedStage} {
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

func TestALoserDoesNotOutlastAllThatSawItLose(t *testing.T) {
	d, _ := restartLoserWithGateway(t, oneCheckedStage)
	for _, p := range d.sound {
		d.freezeFor(p, betweenTurns, 15*time.Second)
	}
	d.expectNoWrongAnswers()
	d.expectRulingsStand()
}

func TestAWrongProcessDoesNotSucceedAStageThatHasCrashed(t *testing.T) {
	for kind, change := range map[string]func(*setup){"first answer": oneCheckedStage} {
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

func TestAWrongProcessDoesNotSucceedAStageThatWasDrained(t *testing.T) {
	d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
	d.runFor(5 * time.Second)
	d.drain(d.processes[0])
	d.runFor(10 * time.Second)
	d.joinChecked(0, true)
	d.expectNoWrongAnswers()
}

// With no directory, a dead stage stays in a gateway's saved view.
func TestADeadPeerKeepsNoGuestOutWhileTheDirectoryIsDown(t *testing.T) {
	s := withJuries(t, 1, 1, replicas(2), func(s *setup) { s.stages, s.checked, s.ownHosts = 1, true, true })
	s.directory.outage()
	s.runFor(3 * time.Second)
	all := slices.Clone(s.processes)
	for _, p := range all {
		p.die(true)
	}
	for _, p := range all[1:] {
		s.restart(p)
	}
	s.runFor(10 * time.Second)
	(&dispute{script: s}).expectOneServes()
}

func TestAPeerThatIsOutOfReachDelaysNoSuccessorOfOneThatWasHeard(t *testing.T) {
	d := &dispute{script: newChecked(t, 2, oneCheckedStage)}
	d.runFor(time.Second)
	d.kill(d.gateway())
	d.block(d.processes[0], d.startGateway(1))
	d.runFor(5 * time.Second)
	d.kill(d.processes[1])
	d.runFor(5 * time.Second)
	d.joinChecked(1, false)
	d.expectOneServes()
}

func TestAMachineThatHasRecoveredGetsBackIn(t *testing.T) {
	for _, age := range []time.Duration{5 * time.Second, time.Hour} {
		for _, replica := range []int{0, 1} {
			d := &dispute{script: newChecked(t, 1, oneCheckedStage)}
			d.runFor(age)
			d.spoilSteadily()
			d.awaitConviction(d.processes[0])
			d.flaws = nil
			d.drain(d.processes[0])
			d.runFor(10 * time.Second)
			d.joinChecked(replica, false)
			d.runFor(10 * time.Minute)
			d.expectOut()
			d.expectService()
		}
	}
}

// The only signer gives one answer and then another, and a process that comes later gives the second.
func TestAProcessThatSharesTheOnlySignersNewFaultStaysOut(t *testing.T) {
	for _, replica := range []int{0, 1} {
		d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
		first := d.joinChecked(0, false)
		d.runFor(30 * time.Second)
		d.spoilSteadily()
		d.flaws = append(d.flaws, flaw{replica: 1, share: 1, spares: sparesFirstInput})
		d.awaitConviction(first)
		d.drain(first)
		d.runFor(10 * time.Second)
		d.wrong = []*process{d.joinChecked(replica, false)}
		d.expectNoWrongAnswers()
		d.expect(len(d.out()) == 1, "the wrong process is not shut out")
	}
}

// This is the test above with right and wrong exchanged, which no process can see.
func TestKnownAMachineThatWasWrongAloneFromItsStartKeepsASoundOneOut(t *testing.T) {
	for _, remedy := range []func(*dispute){func(d *dispute) { d.clearBook() }, func(d *dispute) { d.joinChecked(2, false) }} {
		for _, replica := range []int{0, 1} {
			d := &dispute{script: newChecked(t, 0, oneCheckedStage)}
			d.spoilSteadily()
			first := d.joinChecked(0, false)
			d.runFor(30 * time.Second)
			d.flaws[0].spares = func(uint32) bool { return true }
			d.awaitConviction(first)
			d.drain(first)
			d.runFor(10 * time.Second)
			d.joinChecked(replica, false)
			known.Fails(t, "lone-signer-bars-sound-machine", atMost("sound machines that are out", len(d.out()), 0))
			for _, h := range d.gateway().owner.Holders() {
				d.expect(strings.HasSuffix(h.Reason, "only one machine has signed"), "the operator is told %q", h.Reason)
			}
			remedy(d)
			d.runFor(time.Minute)
			d.expectOut()
			d.expectService()
		}
	}
}
