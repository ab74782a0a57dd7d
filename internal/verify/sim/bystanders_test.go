package sim

import (
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
)

// These tests are about streams that share a holder, or a call, with a bad request.

// badTokenAmongOthers returns how many others fail beside a request that ends engines from its tenth token on.
func (s *script) badTokenAmongOthers(stage int) (failed int) {
	return s.poisonAmongOthers(stage, exits)
}

func (s *script) poisonAmongOthers(stage int, effect effect) (failed int) {
	others := slices.Clone(s.crowd(12, 900))
	s.poison(s.newClient(0, 20, 20), stage, 30, effect)
	s.awaitClients()
	return countFailed(others)
}

func TestABadTokenLeavesTheLastReplicaToOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, slowRestarts, func(s *setup) {
			s.vouches, s.standby = seed%2 == 0, []placement.Standby{placement.Never, placement.Always}[seed/2%2]
		})
		failed := s.badTokenAmongOthers(int(seed % 3))
		s.expect(failed == 0, "seed %d: %d others failed", seed, failed)
	}
}

// Nothing tells it from the stream of TestABadTokenLeavesTheLastReplicaToOthers.
func TestAStreamOutlivesTwoKillsBesideABusyReplica(t *testing.T) {
	s := newScript(t, slowCalls, oneStage, func(s *setup) { s.gateways = 1 })
	others := slices.Clone(s.crowd(6, 900))
	c := s.streaming(20)
	s.killHolderAndHeir(c)
	s.runFor(10 * time.Second)
	s.expect(s.now-c.tokenAt > 10*time.Second, "it was no suspect")
	s.await("its ending", func() bool { return c.done })
	s.expect(!others[0].done, "the last replica became idle")
	s.verdict()
	s.expect(countFailed(others) == 0, "%d others failed", countFailed(others))
	s.expect(c.err == nil, "it ended with: %v", c.err)
}

// killHolderAndHeir kills a stream's first stage, and then the heir in its call for that stream.
func (s *script) killHolderAndHeir(c *client) {
	s.t.Helper()
	s.crash(s.at(c, 0), betweenTurns, false, false)
	since := len(s.record)
	s.await("its next step", func() bool {
		return slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.Binding == c.binding(s, 0) })
	})
	s.runFor(5 * time.Millisecond)
	s.crash(s.at(c, 0), betweenTurns, false, false)
}

// binding is the one that last became current at a stage of the client's generation.
func (c *client) binding(s *script, stage int) uint64 {
	for _, e := range slices.Backward(s.record) {
		if e.Kind == record.Current && e.Stage == stage && e.Generation == c.stream.generation.ID() {
			return e.Binding
		}
	}
	return 0
}

func TestALongPromptThatMeetsKillsAtTwoPlacesIsNoSuspect(t *testing.T) {
	s := newScript(t, slowCalls, oneStage, func(s *setup) { s.gateways, s.cost = 1, 50*time.Microsecond })
	s.crowd(6, 1500)
	c := s.request(4000, 5)
	s.await("half of the prompt", func() bool { return c.stream.generation.Delivered() >= 2000 })
	s.crash(s.at(c, 0), betweenTurns, false, false)
	since := len(s.record)
	s.await("its rebuild", func() bool {
		return slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Rebuilt && e.Binding == c.binding(s, 0) })
	})
	s.runFor(5 * time.Millisecond)
	s.crash(s.at(c, 0), betweenTurns, false, false)
	began := s.now
	s.await("its ending", func() bool { return c.done })
	s.expect(c.err == nil && s.now-began < recoveryTime, "it ended after %v, with: %v", s.now-began, c.err)
	s.finish()
}

// Its rebuild takes longer than the 6 s that the hung call leaves it.
func TestALongStreamOutlivesAHungCall(t *testing.T) {
	s := newScript(t, func(s *setup) { s.cost = 3 * time.Millisecond })
	s.hangUnder(s.streaming(3000))
	s.finish()
}

// bystandersOfAHang returns how many of some streams fail when a request hangs a call that they are all in.
func bystandersOfAHang(t *testing.T, seed uint64, count, streams, position int) int {
	s := newSeededScript(t, seed, replicas(1), slowRestarts, oneStage, func(s *setup) {
		s.device.callCost, s.stepDelay, s.cost = 200*time.Millisecond, 0, time.Millisecond
	})
	for range streams {
		s.awaitTokens(s.request(3000, 300), 1)
	}
	others := slices.Clone(s.clients)
	s.runFor(time.Second)
	s.poison(s.request(20, 20), 0, position, hangs)
	s.await("the hang", func() bool { return len(s.hangs) > 0 })
	for range count - 1 {
		join(s.world, nil)
	}
	s.awaitClients()
	return countFailed(others)
}

func TestBystandersOfAHungTokenGoToOtherHeirs(t *testing.T) {
	for seed := range uint64(8) {
		if failed := bystandersOfAHang(t, seed, 5, 3, 30); failed > 0 {
			t.Errorf("seed %d: %d bystanders failed", seed, failed)
		}
	}
}

func TestBystandersOfAHungPromptGoBeforeIt(t *testing.T) {
	for seed := range uint64(8) {
		if failed := bystandersOfAHang(t, seed, 3, 4, 5); failed > 0 {
			t.Errorf("seed %d: %d bystanders failed", seed, failed)
		}
	}
}

func TestLongBystandersOfAHungTokenGoBeforeAShortStream(t *testing.T) {
	for seed := range uint64(4) {
		if failed := bystandersOfAHang(t, seed, 3, 4, 30); failed > 0 {
			t.Errorf("seed %d: %d bystanders failed", seed, failed)
		}
	}
}

// A call for each of them would take their heir more than the 6 s that they have.
func TestAllStreamsOfAFullCallOutliveItsHang(t *testing.T) {
	s := newScript(t, replicas(1), oneStage, slowRestarts, func(s *setup) { s.device.callCost, s.stepDelay = 200*time.Millisecond, 0 })
	for range 12 {
		for range 5 {
			s.newClient(0, 4, 400)
		}
		s.runFor(time.Second)
	}
	hung := s.at(s.clients[0], 0)
	hung.engine.hangsNext = true
	s.await("the hang", func() bool { return len(s.hangs) > 0 })
	inCall, _ := hung.job.Size()
	s.expect(inCall >= 30, "only %d streams are in the call", inCall)
	s.startStage(1, 0, "", false)
	s.verdict()
	s.expect(countFailed(s.clients) == 0, "%d streams failed", countFailed(s.clients))
}

// Each standby lags, so it needs two calls, and the heir has streams of its own to serve in between.
func TestStreamsOfAHungCallOutliveItOnABusyHeir(t *testing.T) {
	t.Parallel()
	for _, call := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond} {
		for _, count := range []int{2, 3} {
			s := newScript(t, replicas(count), oneStage, slowRestarts, func(s *setup) {
				s.device.callCost, s.stepDelay, s.standby = call, 0, placement.Always
			})
			for range 36 * count {
				s.newClient(0, 20, int(50*time.Second/call))
				s.runFor(100 * time.Millisecond)
			}
			s.runFor(2 * time.Second)
			running := slices.DeleteFunc(slices.Clone(s.clients), func(c *client) bool { return c.done })
			hung := s.at(running[0], 0)
			hung.engine.hangsNext = true
			s.await("the hang", func() bool { return len(s.hangs) > 0 })
			inCall, _ := hung.job.Size()
			s.awaitClients()
			if failed := countFailed(running); failed > 0 || inCall < 10 {
				t.Errorf("calls of %v on %d replicas: %d streams failed, of %d in the call", call, count, failed, inCall)
			}
		}
	}
}
