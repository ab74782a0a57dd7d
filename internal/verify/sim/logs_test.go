package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
)

// wideActivations are 64 times the state.
func wideActivations(s *setup) { s.stateBytes, s.activationBytes, s.disks = 128, 8192, true }

func TestAStageForgetsTheLogThatAStandbyCovers(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	held := s.at(c, 0).holder.Stats().HeldBytes
	s.expect(held < 1000*8192/4, "stage 0 holds %d bytes, and its whole log is %d", held, 1000*8192)
	s.kill(s.at(c, 1))
	f := s.finish()
	s.expect(f.Failovers == 1 && f.RebuiltPositions < 200, "want one failover, to a standby: %+v", f)
}

func TestStandbysWithNoLogsFeedEachOther(t *testing.T) {
	for tokens := 50; tokens < 150; tokens += 7 {
		s := newScript(t, standbys, wideActivations)
		c := s.streaming(1000)
		s.awaitTokens(c, tokens)
		for _, p := range []*process{s.at(c, 0), s.at(c, 1), s.at(c, 2)} {
			s.kill(p)
		}
		f := s.finish()
		s.expect(f.Failovers == 3 && f.RebuiltPositions < 600, "after %d tokens, want three failovers to standbys: %+v", tokens, f)
	}
}

func TestAForgottenLogIsRebuiltForAReaderThatNeedsIt(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	standby := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p.holder.Stats().Spares > 0 })
	s.kill(s.at(c, 1))
	s.kill(standby)
	f := s.finish()
	s.expect(f.Completed == 1 && f.RebuiltPositions > 2000, "want stages 0 and 1 to be rebuilt: %+v", f)
}

func TestATurnWithNoLogIsReusedOnlyAsFarAsItsReaderHasIt(t *testing.T) {
	s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.stages, s.keepTurns = 2, time.Minute })
	first := s.request(300, 5)
	last := s.at(first, 1)
	s.awaitClients()
	s.runFor(time.Second)
	second := s.repeat(first)
	s.awaitClients()
	s.expect(second.reused == 256, "the second turn reused %d positions", second.reused)
	last.exit()
	s.runFor(5 * time.Second)
	third := s.repeat(first)
	f := s.finish()
	s.expect(f.Completed == 3 && f.Failovers == 0 && third.reused == 0, "want the third turn to be computed, with no failover: %+v", f)
}

// Stage 1 waits for its reader before it uses a stored turn, and hands back just before that.
func TestAStageThatHasHandedBackUsesNoStoredTurn(t *testing.T) {
	for late := time.Duration(0); late < 5*time.Millisecond; late += 100 * time.Microsecond {
		s := newScript(t, replicas(1), wideActivations, func(s *setup) { s.keepTurns = time.Minute })
		first := s.request(300, 5)
		middle, last := s.at(first, 1), s.at(first, 2)
		s.awaitClients()
		s.runFor(time.Second)
		s.after(late, s.block(last, middle))
		c := s.repeat(first)
		s.await("a route", func() bool { return c.stream != nil && c.stream.route != nil })
		gateway, peer := c.stream.gateway, s.peerOf(middle)
		gateway.turn(func(now clock.Time) {
			gateway.owner.AddSpare(c.stream.generation, 1, peer, owner.Spare{Copy: true, Urgent: true}, now)
			gateway.owner.HandOver(c.stream.generation, 1, "a test", false, now)
		})
		s.expect(s.finishSmoothly().Failovers == 0, "with a reader %v late, a stage was given up", late)
	}
}

// The standby has copied all of its holder's state, and the reader none of the outputs.
func TestAStandbyThatMayLackTheLogRunsNoStepBeforeItsReaderComes(t *testing.T) {
	s := newScript(t, replicas(2), wideActivations, func(s *setup) { s.stages = 2 })
	c := s.request(300, 5)
	old, reader := s.at(c, 0), s.at(c, 1)
	heir := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 0 && p != old })
	s.block(reader, old)
	s.after(400*time.Millisecond, s.block(reader, heir))
	gateway := c.stream.gateway
	gateway.turn(func(now clock.Time) {
		gateway.owner.AddSpare(c.stream.generation, 0, s.peerOf(heir), owner.Spare{Copy: true, Urgent: true}, now)
	})
	s.next(audit.Copied, 0)
	s.kill(old)
	s.await("the heir's end", func() bool { return s.count(audit.Dropped, heir) > 0 })
	s.expect(s.count(audit.Stepped, heir) == 0, "the heir ran steps that were lost with it")
	s.finish()
}

// Stage 0 has forgotten its log, and stage 1 loses the standby that made that safe while its answer is late.
func TestAFalseAlarmCostsNoStageItsLargeLog(t *testing.T) {
	s := newScript(t, standbys, wideActivations)
	c := s.streaming(1000)
	s.awaitTokens(c, 100)
	gateway, wake := s.gateway(), s.freeze(s.at(c, 1), betweenTurns, true)
	s.await("a suspicion", func() bool { return gateway.owner.Stats().Suspicions > 0 })
	gateway.turn(func(now clock.Time) { gateway.owner.DropSpare(c.stream.generation, 1, now) })
	s.after(30*time.Millisecond, wake)
	s.expect(s.finishSmoothly().Failovers == 0, "a stage was given up")
}

// Stage 1 has begun from a stored turn, so stage 0 has no log of that part.
func TestASlowStageCostsNoStageItsLargeLog(t *testing.T) {
	s := newScript(t, replicas(2), wideActivations, func(s *setup) { s.stages, s.keepTurns, s.cost = 2, time.Minute, 200*time.Microsecond })
	s.crowd(30, 20) // so that every holder has a speed to compare
	first := s.request(300, 5)
	slow := s.at(first, 1)
	s.awaitClients()
	s.runFor(time.Second)
	slow.engine.slowness = 200
	second := s.repeat(first)
	f := s.finishSmoothly()
	s.expect(f.Failovers == 0 && s.gateway().owner.Stats().Handovers > 0 && second.reused > 0, "want a handover only: %+v", f)
}
