package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// outgrown starts two replicas, and generations that will need four times the memory of one.
func outgrown(t *testing.T, seed uint64, change func(*setup)) *script {
	t.Helper()
	s := newSeededScript(t, seed, replicas(2), func(s *setup) {
		s.disks, s.stateBytes, s.activationBytes, s.memory = true, 2048, 64, 5<<20
		s.cost, s.stepDelay, s.latency = 80*time.Microsecond, 4*time.Millisecond, 200*time.Microsecond
	}, change)
	for i := range 14 { // with large logs, at least ten get in
		s.newClient(time.Duration(i)*5*time.Millisecond, 20, 700).request.Resumed = i < 10 || s.activationBytes <= s.stateBytes
	}
	s.watchStores()
	s.await("a preemption", func() bool { return s.reached[preemption] })
	return s
}

func (s *script) eachDisk(change func(*disk)) {
	for _, p := range s.processes {
		if p.holder != nil {
			p.turn(func(clock.Time) { change(&p.disk) })
		}
	}
}

// finishInTime demands that every stream completed, and that none broke the promise.
func (s *script) finishInTime() {
	s.t.Helper()
	s.awaitClients()
	s.eachDisk(func(d *disk) { d.slowness = 0 })
	f := s.verdict()
	measured(s.t, "the worst wait is %v, and %d failed", longestWait(s.clients), f.Failed)
	s.expect(f.Failed == 0 && f.Completed >= 10, "want at least ten requests to be admitted, and all of those to complete: %+v", f)
	for _, c := range s.clients {
		s.expect(c.longestWait < 5*time.Second, "client %d waited %v", c.number, c.longestWait)
	}
}

// watchStores also holds each stage to its limit.
func TestGenerationsThatDoNotFitKeepThePromise(t *testing.T) {
	disks := map[string]func(*disk){
		"a good disk":                          func(*disk) {},
		"no disk":                              nil,
		"a full disk":                          func(d *disk) { d.full = 1 },
		"a disk with room for a chunk":         func(d *disk) { d.room = 300 << 10 },
		"a disk with room for a few":           func(d *disk) { d.room = 1 << 20 },
		"a disk with room for a stream or two": func(d *disk) { d.room = 2 << 20 },
		"a slow disk":                          func(d *disk) { d.slowness = 200 * time.Millisecond },
		"a stalled disk":                       func(d *disk) { d.slowness = 20 * time.Second },
	}
	shapes := map[string][2]int{"large state": {2048, 64}, "logs as large": {1024, 1024}, "larger logs": {2048, 3072}}
	for name, fault := range disks {
		for shape, bytes := range shapes {
			t.Run(name+" and "+shape, func(t *testing.T) {
				t.Parallel()
				s := outgrown(t, 1, func(s *setup) { s.disks, s.stateBytes, s.activationBytes = fault != nil, bytes[0], bytes[1] })
				if fault != nil {
					s.eachDisk(fault)
				}
				s.runFor(time.Second)
				s.kill(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 }))
				s.finishInTime()
			})
		}
	}
}

func TestADrainDoesNotWaitLongForAFullPeer(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := outgrown(t, seed, func(s *setup) { s.stages, s.stepDelay = 2, 50*time.Millisecond })
			leaving, began := s.pick(func(p *process) bool { return p.holder != nil && p.live() > 0 }), s.now
			leaving.drain()
			s.runUntil(time.Minute, func() bool { return leaving.dead })
			measured(t, "the drain took %v", s.now-began)
			s.expect(s.now-began < 15*time.Second, "want under 15 s")
			s.finishInTime()
		})
	}
}

func TestAStalledDiskHoldsUpNoStreamOnceItsRivalHasGone(t *testing.T) {
	s := newScript(t, replicas(1), func(s *setup) {
		s.stages, s.disks, s.stateBytes, s.memory, s.cost = 1, true, 2048, 5<<20, 20*time.Microsecond
	})
	older, rival := s.request(20, 2000), s.overbook(400, 1600) // the rival outgrows its room first
	stage := s.at(older, 0)
	stage.disk.slowness = time.Minute
	s.await("a preemption", func() bool { return stage.holder.Stats().Preemptions > 0 })
	rival.cancel()
	s.awaitClients()
	s.expect(older.err == nil && older.longestWait < time.Second, "the stream waited %v, and ended with %v", older.longestWait, older.err)
}

// Each round trip brings the rebuild two positions, so a short time in memory would get it nowhere.
func TestARebuildKeepsItsMemoryUntilItEnds(t *testing.T) {
	killAmongSlowRebuilds(t, 2)
}

// They are four times what the survivor holds.
func TestSlowRebuildsDoNotWaitLongForEachOther(t *testing.T) {
	killAmongSlowRebuilds(t, 4)
}

func killAmongSlowRebuilds(t *testing.T, streams int) {
	t.Helper()
	s := newScript(t, replicas(2), func(s *setup) {
		s.stages, s.disks, s.stateBytes, s.memory, s.window = 2, true, 256, 200<<10, 1
		s.cost, s.stepDelay, s.latency = 5*time.Millisecond, 0, 13*time.Millisecond
	})
	var clients []*client
	for range streams {
		clients = append(clients, s.overbook(10, 440))
	}
	for range 16 {
		s.awaitTokens(clients[0], 20)
	}
	s.crash(s.at(clients[0], 0), betweenTurns, false, false)
	s.expect(s.finish().Completed == streams, "not all streams completed")
	measured(t, "the worst wait is %v", longestWait(clients))
	for _, c := range clients {
		s.expect(c.longestWait < 15*time.Second, "client %d waited %v", c.number, c.longestWait)
	}
}

func TestPreemptionRedoesNoStep(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*disk){
		"a full disk":     func(d *disk) { d.full = 1 },
		"a stalled disk":  func(d *disk) { d.slowness = 20 * time.Second },
		"a damaging disk": func(d *disk) { d.damaging = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := outgrown(t, 1, func(s *setup) { s.replicas = 1 })
			s.eachDisk(fault)
			s.awaitClients()
			s.eachDisk(func(d *disk) { d.slowness = 0 })
			f := s.verdict()
			s.expect(f.Failed == 0 && f.Generations+f.RebuiltPositions+f.OtherRebuiltPositions > len(s.clients) && f.RedoneSteps == 0,
				"want state to be dropped and rebuilt, and no step redone: %+v", f)
		})
	}
}

// Two streams fit until each fills five chunks, which is where one is preempted.
func TestRebuildsThatEndWithAChunkDoNotDisplaceEachOtherForEver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.stateBytes, s.memory, s.stepDelay, s.cost = 1, 256, 203_984, 30*time.Millisecond, 100*time.Microsecond
		})
		for i := range 4 {
			c := s.newClient(time.Duration(i/2)*2400*time.Millisecond+s.upTo(time.Second), 5+s.random.IntN(20), 400)
			c.request.Resumed, c.request.Earlier.Generation = true, 1 // so it is not refused
		}
		s.finish()
	}
}

// Each stage has room for one stream, but not beside the last block of the log that the other has left there.
func TestLogsThatAreLeftBehindDoNotBlockTheirStages(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stateBytes, s.activationBytes, s.memory, s.disks = 256, 512, 249_184, seed%2 == 0
			if seed%4 > 1 { // a log that is otherwise kept whole
				s.activationBytes, s.memory = 256, 170_000
			}
			s.stepDelay, s.cost, s.latency = 30*time.Millisecond, 900*time.Microsecond, 7*time.Millisecond
		})
		for range 2 {
			c := s.newClient(s.upTo(time.Second), 200+s.random.IntN(20), 20)
			c.request.Resumed, c.request.Earlier.Generation = true, 1 // so it is not refused
		}
		f := s.verdict()
		s.expect(f.Completed == 2, "seed %d: %d of 2 completed", seed, f.Completed)
	}
}

// Both streams wait for their last chunk, which would fit but for their notes.
func TestNotesCountWhenAGenerationMakesWay(t *testing.T) {
	for seed := range uint64(12) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.stateBytes, s.memory, s.cost, s.notes = 1, 256, 203_984, 100*time.Microsecond, true
		})
		for range 2 {
			c := s.newClient(s.upTo(50*time.Millisecond), 10, 290+s.random.IntN(30))
			c.request.Resumed, c.request.Earlier.Generation = true, 1 // so it is not refused
		}
		s.finish()
	}
}

// The lengths cross the limit, which the positions alone would all be within.
func TestARequestWithExtrasIsRefusedOrFits(t *testing.T) {
	for name, padding := range map[string]int{"notes": 0, "fields": 5_000} {
		t.Run(name, func(t *testing.T) {
			refused, completed := 0, 0
			for tokens := 500; tokens <= 630; tokens += 10 {
				s := newScript(t, replicas(1), func(s *setup) {
					s.stages, s.stateBytes, s.memory, s.cost, s.notes = 2, 256, 203_984, 100*time.Microsecond, padding == 0
				})
				c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: tokens, Sampling: model.Sampling{Seed: 1}})
				c.request.Sampling.Fields += model.Fields(strings.Repeat(" ", padding))
				s.awaitClients()
				switch {
				case c.err == nil:
					completed++
				case c.refused && errors.Is(c.err, placement.ErrTooLarge):
					refused++
				default:
					t.Errorf("%d tokens: %v", tokens, c.err)
				}
			}
			if refused == 0 || completed == 0 {
				t.Errorf("%d were refused and %d completed, want some of each", refused, completed)
			}
		})
	}
}

// The heir of the last stage reads the log of a source that may lose its state meanwhile.
func TestAReaderGetsTheLogOfASourceThatIsPreempted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.disks, s.stateBytes, s.memory = 2, true, 256, 204000
			s.readTime, s.cost = 200*time.Millisecond, 300*time.Microsecond
		})
		for range 3 {
			s.unrefused(0, 5, 330)
		}
		s.runUntil(time.Minute, func() bool { return len(s.clients[0].request.Seen) > 265 })
		s.runFor(s.upTo(time.Second))
		restart := s.crash(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 }), betweenTurns, false, false)
		restart()
		s.verdict()
		for _, c := range s.clients {
			s.expect(c.err == nil, "seed %d: client %d ended with %v", seed, c.number, c.err)
		}
	}
}

func TestStreamsThatCameInAFailoverGetMemoryToo(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.standby, s.memory, s.cost, s.stepDelay = 1, placement.Never, 24<<20, 200*time.Microsecond, 50*time.Millisecond
	})
	for i := range 60 {
		s.newClient(time.Duration(i)*20*time.Millisecond, 20, 500)
	}
	s.runFor(17 * time.Second)
	s.kill(s.at(s.clients[0], 0))
	for period := range 3 {
		had := map[*client]int{}
		for _, c := range s.clients {
			had[c] = len(c.request.Seen)
		}
		s.runFor(5 * time.Second)
		for _, c := range s.clients {
			s.expect(len(c.request.Seen) > had[c] || c.done && c.err == nil || c.refused, "client %d had no token in period %d", c.number, period)
		}
	}
	s.expect(s.lateStreams() == nil, "%v", s.lateStreams())
}
