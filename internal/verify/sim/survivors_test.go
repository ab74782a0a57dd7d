package sim

import (
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// The mechanisms that follow a machine's loss. See mechanisms_test.go.

func TestMachineThatReturnsShakyGetsNoWork(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(6), func(s *setup) { s.stages, s.hosts, s.cost = 1, 6, 20*time.Microsecond })
	for i := range 2000 {
		s.newClient(time.Duration(i)*10*time.Millisecond, 10, 100)
	}
	s.runFor(time.Second)
	lost := s.at(s.clients[0], 0)
	lost.die(true)
	s.runFor(4 * time.Second)
	s.replace(lost)
	returned, before := s.processes[len(s.processes)-1], s.gateway().owner.Stats().Failovers
	for range 4 {
		s.runFor(1500 * time.Millisecond)
		s.after(300*time.Millisecond, pause(s.world, returned))
	}
	s.runFor(time.Second)
	failovers := s.gateway().owner.Stats().Failovers - before
	s.runFor(5 * time.Second)
	measured(t, "%d failovers while it stalled; it runs %d generations 5 s later", failovers, returned.holder.Live())
	s.expect(failovers == 0 && returned.holder.Live() > 0, "want none, and then some")
	s.finish()
}

// One survivor has all the orphans, since the others come a moment late.
func TestSurvivorsShareALargeLoss(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages, s.cost, s.stepDelay = 1, 200*time.Microsecond, 50*time.Millisecond })
	for _, prompt := range []int{3600, 3600, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000} {
		s.awaitTokens(s.request(prompt, 400), 1)
	}
	for _, c := range s.clients {
		c.longestWait = 0
	}
	lost := s.at(s.clients[0], 0)
	s.kill(lost)
	s.runFor(200 * time.Millisecond)
	for replica := 2; replica < 6; replica++ {
		s.startStage(replica, 0, "", false)
	}
	s.finish()
	measured(t, "worst wait %.0f ms, and %.0f ms for the longest rebuild", ms(longestWait(s.clients)), ms(s.clients[0].longestWait))
	s.expect(longestWait(s.clients) < 2*time.Second, "the other survivors did not help")
	s.expect(s.clients[0].longestWait < 1200*time.Millisecond, "the longest rebuild, of 720 ms, did not start first")
}

// midRebuild returns a stream, and the heir that has done 3 s of its rebuild of 4 s.
func midRebuild(t *testing.T) (*script, *client, *process) {
	t.Helper()
	s := newScript(t, func(s *setup) { s.maxPositions = 5000 })
	s.crowd(30, 20) // so that every holder has a speed to compare
	s.awaitClients()
	c := s.streaming(4000)
	s.crash(s.at(c, 1), betweenTurns, false, false)
	heir := s.next(record.Rebuilt, 1).by
	s.runFor(3 * time.Second)
	return s, c, heir
}

func TestARebuildGoesOnWhileItsHolderIsInTrouble(t *testing.T) {
	slowFor := func(d time.Duration) func(*script, *process) {
		return func(s *script, heir *process) { s.after(d, raise(&heir.engine.slowness, 30)) }
	}
	for _, test := range []struct {
		name    string
		trouble func(*script, *process)
	}{
		{"drains", func(_ *script, heir *process) { heir.drain() }},
		{"is slow for 2 s", slowFor(2 * time.Second)},
		{"stays slow", slowFor(time.Minute)},
		{"has one call of 3 s", func(_ *script, heir *process) { heir.engine.stuckFor = 3 * time.Second }},
	} {
		s, c, heir := midRebuild(t)
		test.trouble(s, heir)
		s.finish()
		measured(t, "the heir %s, and the stream waits %v", test.name, c.longestWait)
		s.expect(c.longestWait < 5*time.Second, "want under 5 s")
	}
}

// slowHeir kills a stage whose rebuild takes 4 s, and slows its standby 30 times once that has given
// some tokens. It returns the stream's longest wait over several seeds.
func slowHeir(t *testing.T, tokens int) (longest time.Duration) {
	t.Helper()
	for seed := range 8 {
		s := newSeededScript(t, uint64(seed), func(s *setup) { s.maxPositions, s.standby = 5000, placement.ByBudget })
		s.crowd(30, 20)
		s.awaitClients()
		c := s.streaming(4000)
		s.awaitTokens(c, 20*seed)
		c.longestWait = 0
		lost := s.at(c, 1)
		s.crash(lost, betweenTurns, false, false)
		s.await("an heir", func() bool { return s.at(c, 1) != lost })
		s.awaitTokens(c, tokens)
		s.at(c, 1).engine.slowness = 30
		s.finish()
		longest = max(longest, c.longestWait)
	}
	measured(t, "the stream waits up to %v", longest)
	return longest
}

func TestAStandbyThatTurnsSlowAsItTakesOverIsLeft(t *testing.T) {
	t.Parallel()
	if slowHeir(t, 0) >= 5*time.Second {
		t.Error("want under 5 s")
	}
}

// The exports for a new standby take 7 s there in all.
func TestAnHeirThatTurnsSlowBeforeItIsCopiedIsLeft(t *testing.T) {
	t.Parallel()
	if slowHeir(t, 1) >= 5*time.Second {
		t.Error("want under 5 s")
	}
}

// Its calls jump from 15 to 400 ms.
func TestAnEngineThatTurnsSlowIsLeftWithinAFewCalls(t *testing.T) {
	s := newScript(t, func(s *setup) { s.cost, s.device.callCost = 20*time.Microsecond, 15*time.Millisecond })
	s.crowd(12, 300)
	s.runFor(2 * time.Second)
	slow, since := s.at(s.clients[0], 0), s.now
	slow.engine.callCost = 400 * time.Millisecond
	s.await("its work to leave", func() bool { return slow.live() == 0 })
	measured(t, "left after %v", s.now-since)
	s.expect(s.now-since < 2500*time.Millisecond, "want under 2.5 s")
	s.finishSmoothly()
}

// Only a rebuild meets the poison. No exit can be proven, so the first holder is still a suspect when that ends a second.
func TestNoRebuildStartsWhileAnotherMayHaveEndedItsHolder(t *testing.T) {
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, replicas(3+int(seed%4)), func(s *setup) { s.vouches, s.hosts, s.permit = false, 4+int(seed/4), 240*time.Millisecond })
		c := s.streaming(20)
		s.poison(c, 0, 5, exits)
		s.after(restartDelay, s.crash(s.at(c, 0), betweenTurns, false, false))
		s.next(record.Lost, 0)
		uncounted := s.exits
		s.awaitClients()
		measured(t, "seed %d: it ended %d processes, and %d before any counted", seed, s.exits, uncounted)
		s.expect(uncounted <= 1 && s.exits <= maxCasualties, "want at most %d and 1", maxCasualties)
	}
}
