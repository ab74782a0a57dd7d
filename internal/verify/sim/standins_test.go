package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// These tests are about a resume whose holder seems lost, so that its standby stands in during the search.

// givenUpBySecond returns a long stream of the first gateway, and the second, which has given its holder up.
// The holder then reaches other stages again, and the second gateway only after heal.
func givenUpBySecond(t *testing.T) (s *script, c *client, second *process, heal func()) {
	t.Helper()
	s = costly(t, twoGateways, replicas(3), oneStage, ownMachines, func(s *setup) { s.lease, s.standby = longLease, placement.Always })
	first, second := s.liveGateways()[0], s.liveGateways()[1]
	c = s.newClient(0, 8000, 400)
	c.request.Resumable, c.via = true, first
	s.awaitTokens(c, 30)
	holder := s.at(c, 0)
	other := s.newClient(0, 20, 100)
	other.request.Resumed, other.request.Earlier = true, owner.Whereabouts{Generation: 1, Holders: []uint32{uint32(holder.links.Instance())}}
	other.via = second
	s.awaitTokens(other, 5)
	heal = s.part(second, []*process{holder})
	healRest := s.part(holder, s.stagesWhere(func(p *process) bool { return p != holder }))
	s.await("the verdict", func() bool { return second.owner.Stats().Evictions > 0 })
	other.cancel()
	healRest()
	s.runFor(time.Second)
	s.expect(!c.done && s.at(c, 0) == holder, "the stream has ended, or left its holder")
	return s, c, second, heal
}

func TestAResumeWhoseHolderIsLostIsLaunchedOnceAtItsStandby(t *testing.T) {
	t.Parallel()
	s, c, second, heal := givenUpBySecond(t)
	standby := s.holderOf(c.stream.generation.Spare(0).Peer().Address)
	s.kill(s.at(c, 0))
	s.kill(c.stream.gateway)
	heal()
	launches := s.count(record.Began, second)
	c.via = second
	s.awaitTokens(c, 5)
	launches = s.count(record.Began, second) - launches
	s.expect(launches == 1 && s.at(c, 0) == standby, "it was launched %d times, and runs at %v", launches, s.at(c, 0))
	s.finish()
}

func TestAStandbyThatStoodInNeedlesslyProtectsItsStreamAgain(t *testing.T) {
	t.Parallel()
	s, c, second, heal := givenUpBySecond(t)
	holder, again := s.at(c, 0), s.stepsAgain()
	c.hangUp(0)
	c.via = second
	c.connect()
	s.after(200*time.Millisecond, heal)
	s.awaitTokens(c, 5)
	s.expect(s.at(c, 0) == holder && s.stepsAgain() == again, "it runs at %v, and %d steps ran again", s.at(c, 0), s.stepsAgain()-again)
	s.runFor(time.Second)
	s.finishAfterKill(c)
}

// A witness takes half a permit to miss a stage again. All else that a late resume waits for is its gateway's own looks.
func TestLateResumesWaitLittleLongerThanTheirWitness(t *testing.T) {
	t.Parallel()
	s := newScript(t, twoGateways, replicas(4), oneStage, ownMachines, func(s *setup) { s.lease, s.stepDelay = longLease, 10*time.Millisecond })
	first, second := s.liveGateways()[0], s.liveGateways()[1]
	lost := s.at(s.streamingVia(second, 100), 0)
	s.crash(lost, betweenTurns, true, true)
	s.await("the verdict", func() bool { return second.owner.Stats().Evictions > 0 })
	var crowd []*client
	for len(crowd) < 20 {
		crowd = append(crowd, s.streamingVia(first, 2000))
	}
	for i, c := range crowd {
		c.longestWait = 0
		s.after(time.Duration(i)*7*time.Millisecond, c.resumeElsewhere)
		c.via = second
	}
	s.runFor(time.Second)
	for _, c := range crowd {
		s.expect(c.stream.gateway == second && c.longestWait < s.permit, "client %d waited %v", c.number, c.longestWait)
	}
	s.finish()
}
