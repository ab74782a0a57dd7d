package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// The gateway knows of the stage only from its search. When its watch is back, the directory has been wiped, and the
// stage lives on its jury.
func TestAStageThatIsKnownByHearsayKeepsItsWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := withJuries(t, seed, 2, oneStage, replicas(1))
		first, lagging := s.liveGateways()[0], s.liveGateways()[1]
		catchUp := raise(&lagging.view.stale, 1)
		old := s.firstStage()
		s.join(1)
		s.runFor(2 * time.Second)
		var c *client
		for c == nil || s.at(c, 0) == old {
			c = s.streamingVia(first, 1500)
		}
		unseen := s.at(c, 0)
		c.hangUp(0)
		c.via = lagging
		c.connect()
		s.awaitTokens(c, 5)
		s.after(8*time.Second, raise(&unseen.cutOff, 1))
		s.directory.wipe()
		s.runFor(4 * time.Second)
		s.expect(s.at(c, 0) == unseen, "seed %d: the stream has left the stage too soon", seed)
		catchUp()
		s.awaitRightAnswer(c)
		s.expect(s.count(record.GaveUp, lagging)+s.stepsAgain() == 0,
			"seed %d: %d stages were given up, and %d steps ran again", seed, s.count(record.GaveUp, lagging), s.stepsAgain())
	}
}

// The view loses a stage's only name, as when that has become a guest unseen, and has given its old name up.
func TestAStageThatProvesALeaseKeepsItsWork(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(2))
	c := s.streaming(20)
	stage, gateway := s.next(record.Stepped, 0).by, s.gateway()
	gateway.turn(func(now clock.Time) {
		gateway.owner.Apply([]directory.Change{{Record: stage.lease.Record, Gone: true}}, now)
	})
	s.awaitRightAnswer(c)
	expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
	s.runFor(time.Second)
	expectNil(t, atMost("stages that are listed once it has no work", len(gateway.owner.Peers()), 1))
}

// The only stage that the second gateway knows is the one that is leaving.
func TestALeavingStageIntroducesItsSuccessor(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1), twoGateways)
	s.streaming(20).cancel() // so that the drain waits
	c, unheard := s.unheardStream(20)
	before := unheard.route[0]
	s.after(3*time.Second, raise(&s.gatewayBesides(unheard.gateway).view.stale, 1))
	move(s.world, s.runnerOf(unheard))
	s.await("the handover", func() bool { return unheard.route[0] != before })
	s.runFor(200 * time.Millisecond)
	c.refusedBy = unheard.gateway
	c.connect()
	s.expectNoRepeatFor(c, "after a move")
}
