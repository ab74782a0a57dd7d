package sim

import (
	"errors"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// Ways in which other serving systems have failed their users.

func TestHundredsOfJoinsAndLeavesUnderLoad(t *testing.T) {
	s := newScript(t, replicas(6))
	for i := range 200 {
		s.newClient(0, 10, 40)
		// Replica 0 stays, so that every stage always has a holder.
		p := s.pick(func(p *process) bool { return p.holder != nil && p.info.Replica > 0 && p.lease != nil && !p.draining })
		if i%2 == 0 {
			s.after(100*time.Millisecond, drain(s.world, p))
		} else {
			move(s.world, p)
		}
		s.runFor(100 * time.Millisecond)
	}
	s.expect(s.finishSmoothly().Completed == 200, "not every request completed")
}

func TestStageIsLostBeforeItsFirstOutput(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		s := newScript(t)
		s.request(10, 5)
		if p := s.next(record.Stepped, 1).by; frozen {
			s.freezeFor(p, betweenTurns, 8*time.Second)
		} else {
			s.kill(p)
		}
		s.expect(s.finish().Failovers == 1, "the request did not move")
	}
}

func TestRequestArrivesJustAfterAKill(t *testing.T) {
	s := newScript(t, replicas(2))
	s.crash(s.processes[1], betweenTurns, true, true)
	for range 4 {
		s.request(10, 5)
	}
	s.expect(s.finish().Failovers > 0, "no request was sent to the dead stage")
}

func TestNameMovesTwiceAndIsNeverSeenAbsent(t *testing.T) {
	s := newScript(t, replicas(1))
	c := s.streaming(10)
	fresh := staleView(s.world, nil)
	holder := s.at(c, 1)
	for range 2 {
		holder.die(false)
		holder = s.startStage(0, 1, "", false)
		s.await("the name", func() bool { return holder.lease != nil })
	}
	fresh()
	s.awaitTokens(c, 2)
	s.expect(s.at(c, 1) == holder, "the route did not follow the name")
	s.finish()
}

func TestViewConvergesAfterAWatchIsCut(t *testing.T) {
	s := newScript(t, replicas(2))
	fresh := staleView(s.world, nil)
	loseReplica(s.world, s.processes[0])
	join(s.world, nil)
	s.runFor(5 * time.Second)
	fresh()
	s.runFor(time.Second)
	view := s.gateway().owner.Holders()
	s.expect(len(view) == 6 && view[0].Replica == 1 && view[5].Replica == 2, "the view is %+v, want replicas 1 and 2", view)
}

func TestDirectoryStallsForSeveralLeases(t *testing.T) {
	s := newScript(t)
	for range 6 {
		s.streaming(10)
	}
	s.after(20*time.Second, s.directory.outage())
	f := s.finishSmoothly()
	s.expect(f.Failovers == 0 && f.Generations == 6 && s.directory.epochs == 10, "something moved or started again: %+v", f)
}

func TestFrozenHolderWakesAndSendsEverything(t *testing.T) {
	for _, at := range []point{betweenTurns, beforeFlush, beforeSend} {
		s := newScript(t)
		c := s.streaming(10)
		zombie := s.next(record.Produced, 1).by
		s.runFor(s.stepDelay - time.Microsecond) // its output is about to leave
		s.freezeFor(zombie, at, 3*time.Second)
		s.await("the freeze", func() bool { return zombie.paused })
		steps := s.count(record.Stepped, zombie)
		s.await("a new epoch", func() bool { return s.count(record.Claimed, zombie) == 2 })
		s.expect(s.count(record.Stepped, zombie) == steps && !c.done, "the zombie stepped, or the stream ended too soon to tell")
		s.expect(s.finish().Failovers == 1, "its clean-up disturbed the new route")
	}
}

func TestHolderIsNotCalledSlowForAFreezeThatIsOver(t *testing.T) {
	s := newScript(t, replicas(2))
	frozen := s.at(s.streaming(10), 1)
	s.freezeFor(frozen, betweenTurns, 1500*time.Millisecond) // within its lease
	s.runFor(1600 * time.Millisecond)
	lag := frozen.holder.Stats().Lag
	s.expect(lag == 0, "with no work left, it would bring a lag of %v to its next", lag)
	s.finish()
}

func TestUpToThreeKillsAtEveryToken(t *testing.T) {
	const tokens = 8
	for i := range tokens * 3 * 3 {
		position, stage, kills := i%tokens, i/tokens%3, 1+i/tokens/3
		s := newScript(t, replicas(4))
		c := s.request(5, tokens)
		s.awaitTokens(c, position)
		for ; kills > 0 && !c.done; kills-- {
			s.kill(s.at(c, stage))
			s.runFor(20 * time.Millisecond)
		}
		s.expect(s.finish().Completed == 1, "a kill of stage %d after %d tokens stopped the stream", stage, position)
	}
}

func TestReplacementDiesDuringItsRebuild(t *testing.T) {
	s := newScript(t)
	c := s.streaming(300)
	s.kill(s.at(c, 1))
	s.kill(s.next(record.Rebuilt, 1).by)
	s.expect(s.finish().Completed == 1, "the next replacement did not finish")
}

func TestHangUpLeavesZeroState(t *testing.T) {
	for name, reach := range map[string]func(*script, *client){
		"queued":        func(*script, *client) {},
		"in its prompt": func(s *script, _ *client) { s.next(record.Stepped, 1) },
		"being copied":  func(s *script, _ *client) { s.next(record.Copied, 1) },
		"in a rebuild": func(s *script, c *client) {
			s.next(record.Stepped, 2)
			s.kill(s.at(c, 1))
			s.next(record.Rebuilt, 1)
		},
		"in a move": func(s *script, c *client) {
			s.awaitTokens(c, 1)
			move(s.world, s.at(c, 1))
			s.next(record.Current, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, standbys)
			c := s.request(300, 100)
			reach(s, c)
			c.cancel()
			s.expect(s.finish().Cancelled == 1, "the generation was not cancelled")
		})
	}
}

func TestPeerSaturatedWithRebuildsIsNotTakenForDead(t *testing.T) {
	s := newScript(t, replicas(2))
	var c *client
	for range 20 {
		c = s.request(200, 100)
	}
	s.awaitTokens(c, 5)
	s.kill(s.at(c, 1))
	f := s.finish()
	s.expect(f.RebuiltPositions > 1500 && f.HealthyFailovers == 0, "want over 1.5 s of rebuilds, and no second failover: %+v", f)
}

func TestStageThatIsSlowAtPromptsLosesThem(t *testing.T) {
	for _, slowness := range []int{1, 8, 40} {
		s := newScript(t, func(s *setup) { s.cost = 500 * time.Microsecond })
		for range 60 { // so that the peers' costs are known
			s.newClient(0, 10, 5)
		}
		s.awaitClients()
		s.runFor(3 * time.Second)
		c := s.request(4000, 5)
		slow, began := s.at(c, 1), s.now
		slow.engine.slowness = slowness
		s.awaitTokens(c, 1)
		moved := s.at(c, 1) != slow
		s.expect(moved == (slowness == 40), "at 1/%d of its peers' speed: moved = %v", slowness, moved)
		s.expect(!moved || s.now-began < 15*time.Second, "the prompt took %v, against 80 s if it stays", s.now-began)
		s.finishSmoothly()
	}
}

func TestDrainOfALongGenerationEndsPromptly(t *testing.T) {
	s := newScript(t)
	c := s.request(3000, 1000)
	s.awaitTokens(c, 1)
	old := s.at(c, 1)
	old.drain()
	s.runFor(time.Second)
	s.expect(old.dead && !c.done, "the drain waited for the generation")
	s.finishSmoothly()
}

func TestResumesDoNotHoldADrainOpen(t *testing.T) {
	s := newScript(t, func(s *setup) { s.gateways = 2 })
	c := s.streaming(100)
	old := s.at(c, 1)
	old.drain()
	for range 4 {
		c.hangUp(time.Millisecond)
		c.connect()
		s.runFor(700 * time.Millisecond)
	}
	s.expect(old.dead && !c.done, "the drain waited for the generation")
	s.finish()
}

func TestOnlyReplicaOfAStageDies(t *testing.T) {
	s := newScript(t, replicas(1))
	accepted := s.request(10, 5)
	s.at(accepted, 1).die(false)
	s.runFor(3 * time.Second)
	late := s.newClient(0, 10, 5)
	s.verdict()
	s.expect(errors.Is(accepted.err, owner.ErrStalled), "the accepted request ended with %v", accepted.err)
	s.expect(errors.Is(late.err, placement.ErrNoLiveStage), "the new request ended with %v", late.err)
}
