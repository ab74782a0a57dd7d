package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
)

func TestADrainingStageWithNoPeerFinishesItsWork(t *testing.T) {
	for story, fault := range map[string]func(s *script, c *client, stage *process){
		"it is paused":          func(s *script, _ *client, stage *process) { s.after(3*time.Second, pause(s.world, stage)) },
		"its gateway is paused": func(s *script, _ *client, _ *process) { s.after(20*time.Second, pause(s.world, s.gateway())) },
		"a call fails":          func(s *script, _ *client, stage *process) { failModel(s.world, stage) },
	} {
		t.Run(story, func(t *testing.T) {
			s := newScript(t, replicas(1), func(s *setup) { s.latency = 40 * time.Millisecond })
			c := s.streaming(10)
			stage := s.at(c, 1)
			stage.drain()
			s.awaitTokens(c, 5)
			fault(s, c, stage)
			s.runFor(21 * time.Second)
			s.expect(!stage.dead, "the stage has left in mid-stream")
			s.finish()
			s.runFor(3 * time.Second)
			s.expect(stage.dead, "the stage has not left")
		})
	}
}

func TestAPausedDrainingStageLeavesItsWorkToAPeer(t *testing.T) {
	s := newScript(t, replicas(2))
	stage := s.at(s.streaming(10), 1)
	stage.drain()
	s.after(3*time.Second, pause(s.world, stage))
	s.runFor(5 * time.Second)
	s.expect(stage.dead, "the stage waits for a generation that its peer has")
	s.finish()
}

func TestADrainingStageWaitsForADeadGatewaysClientsOnlyIfTheyCanResume(t *testing.T) {
	for _, resumable := range []bool{false, true} {
		s := newScript(t, replicas(1))
		c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: 200, Resumable: resumable})
		s.awaitTokens(c, 5)
		stage := s.at(c, 1)
		stage.drain()
		s.gateway().die(false)
		s.runFor(14 * time.Second)
		s.expect(stage.dead != resumable, "resumable: %v; it has left: %v", resumable, stage.dead)
		s.runFor(resultsLimit - 14*time.Second)
		s.expect(stage.dead, "the stage has not left")
	}
}

func TestAnEarlierPauseDoesNotHoldUpTheLastStagesDrain(t *testing.T) {
	s := newScript(t, replicas(2))
	c := s.request(10, 30)
	s.awaitTokens(c, 5)
	stage := s.at(c, 1)
	s.after(3*time.Second, pause(s.world, stage))
	s.runFor(10 * time.Second)
	s.finish()
	for _, p := range s.processes {
		if p.holder != nil && p != stage {
			p.drain()
		}
	}
	s.runFor(time.Second)
	stage.drain()
	s.runFor(3 * time.Second)
	s.expect(stage.dead, "the stage waits for a generation that went on elsewhere")
}

func TestADrainBetweenAHangUpAndItsResumeRedoesNoStep(t *testing.T) {
	s := newScript(t, replicas(2))
	c := s.streaming(100)
	stage := s.at(c, 1)
	c.hangUp(time.Second)
	s.runFor(1100 * time.Millisecond)
	stage.drain()
	s.runFor(200 * time.Millisecond)
	c.connect()
	figures := s.finish()
	s.expect(figures.Steps == s.stages*(100+200-1), "some steps ran twice: %+v", figures)
	s.expect(stage.dead, "the stage has not left")
}

func TestADrainInAnOutageEndsWhenItsGenerationsHaveFailed(t *testing.T) {
	s := newScript(t, replicas(1))
	stage := s.at(s.streaming(10), 1)
	s.directory.outage()
	loseRenewals(s.world, stage)
	stage.drain()
	s.runFor(29 * time.Second)
	s.expect(!stage.dead, "the stage has left a generation that could still go on")
	s.runFor(8 * time.Second)
	s.expect(stage.dead, "the stage has not left")
}

func TestALastStageWaitsForAGatewayThatFrozeBeforeItsDrain(t *testing.T) {
	s := newScript(t, replicas(1))
	stage := s.at(s.streaming(10), 1)
	s.freezeFor(s.gateway(), betweenTurns, 25*time.Second)
	s.runFor(9 * time.Second)
	stage.drain()
	s.runFor(12 * time.Second)
	s.expect(!stage.dead, "the stage has left a generation that could still go on")
}

func TestAnotherGatewaysAdviceDoesNotEndTheWaitForAFrozenOne(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.gateways = 2 })
	c := s.streaming(10)
	stage := s.at(c, 1)
	s.freezeFor(c.stream.gateway, betweenTurns, 25*time.Second)
	stage.drain()
	s.runFor(20 * time.Second)
	s.expect(!stage.dead, "the stage has left a generation that its peer knows nothing of")
}

func TestTheWaitForAFrozenGatewayEnds(t *testing.T) {
	s := newScript(t, replicas(2))
	stage := s.at(s.streaming(10), 1)
	s.freezeFor(s.gateway(), betweenTurns, time.Minute)
	stage.drain()
	s.runFor(38 * time.Second)
	s.expect(stage.dead, "the stage still waits, though every generation of that gateway has run out of time")
}
