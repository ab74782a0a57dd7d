package sim

import (
	"slices"
	"testing"
	"time"
)

func TestStagesKeepTheirNamesThroughARestartOfAllGatewaysWithNoDirectory(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 8 * time.Second} {
		s := withJuries(t, 1, 3, replicas(1))
		s.directory.outage()
		s.runFor(3 * time.Second)
		for range 6 {
			s.resumable(400).refusals -= int(apart / refusalPause)
		}
		for i, gateway := range s.liveGateways() {
			s.crash(gateway, betweenTurns, i == 1, false)
			s.after(time.Duration(i)*apart, func() { s.restart(gateway) })
		}
		s.verdict()
		s.expect(countFailed(s.clients)+s.stepsAgain() == 0, "measured: a stream has failed, or a step ran again")
		s.expect(!slices.ContainsFunc(s.processes[:3], func(p *process) bool { return !p.hasItsName() }), "measured: a stage has lost its name")
	}
}

// Its jurors give its name away, and then restart on its side of the cut, with views that still list it.
func TestAnHeirKeepsItsPredecessorsWord(t *testing.T) {
	t.Parallel()
	for _, forget := range forgettings {
		s := withJuries(t, 1, 3, replicas(1), oneStage)
		c := s.resumable(300)
		stage, gateways := s.at(c, 0), s.liveGateways()
		c.hangUp(time.Minute)
		s.runFor(time.Millisecond)
		for _, gateway := range gateways {
			gateway.view.saved = gateway.court.Listed()
		}
		heal := s.partFrom(stage)
		forget(s)
		s.await("a successor", s.rival(stage).hasItsName)
		heal()
		side := []*process{stage}
		for _, gateway := range gateways {
			gateway.die(false)
			side = append(side, s.restart(gateway))
		}
		s.partFrom(side...)
		s.expect(!s.runUntil(10*time.Second, stage.hasItsName), "measured: the name has two holders")
	}
}

func TestAnHeirAcknowledgesOnlyOnceItsOwnVouchersHaveRunOut(t *testing.T) {
	t.Parallel()
	for _, forget := range forgettings {
		s := withJuries(t, 1, 1, replicas(1), oneStage)
		stage := s.at(s.resumable(3000), 0)
		loseDirectory(s.world, stage)
		heal := s.directory.outage()
		old := s.gateway()
		s.crash(old, betweenTurns, false, false)
		s.restart(old)
		s.runFor(6 * time.Second)
		s.expect(stage.hasItsName(), "no heir vouches for it")
		rival := s.rival(stage)
		heal()
		forget(s)
		s.expect(!s.runUntil(15*time.Second, func() bool { return stage.hasItsName() && rival.hasItsName() }), "measured: the name has two holders")
	}
}
