package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/model"
)

// withFields sends a short request whose fields have some bytes.
func (s *script) withFields(delay time.Duration, bytes, tokens int) {
	fields := model.Fields(strings.Repeat(" ", bytes))
	s.send(delay, owner.Request{Prompt: randomPrompt(s.random, 10), MaxTokens: tokens, Sampling: model.Sampling{Seed: 1, Fields: fields}})
}

func (s *script) firstStage() *process {
	return s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 0 })
}

func TestAHungDiskKeepsNoMemoryFromARequest(t *testing.T) {
	s := costly(t, standbys, func(s *setup) { s.stages, s.memory, s.cost, s.keepTurns = 1, 32<<20, 20*time.Microsecond, 0 })
	s.eachDisk(func(d *disk) { d.slowness = time.Hour })
	for range 4 { // their standbys' chunks go to the disks, and stay there
		s.request(5000, 50)
	}
	s.awaitClients()
	large := s.request(14_000, 5)
	s.awaitClients()
	s.expect(large.err == nil, "a request that fits the stage ended with %v", large.err)
}

func TestAStreamOutlastsALimitThatItNoLongerFits(t *testing.T) {
	for _, disks := range []bool{true, false} {
		s := costly(t, func(s *setup) { s.stages, s.memory, s.cost, s.disks = 1, 32<<20, 20*time.Microsecond, disks })
		long := s.request(10_000, 400)
		s.awaitTokens(long, 5)
		for _, p := range s.processes {
			if p.holder != nil {
				p.turn(func(clock.Time) { p.holder.SetMemory(16 << 20) })
			}
		}
		s.awaitTokens(long, 150)
		s.kill(s.at(long, 0))
		s.awaitTokens(long, 5)
		tooLarge := s.newClient(0, 10_000, 5)
		s.awaitClients()
		s.expect(long.err == nil && long.longestWait < 2*time.Second, "the stream waited %v, and ended with %v", long.longestWait, long.err)
		s.expect(tooLarge.refused, "a new request was taken beyond the new limit")
	}
}

// watchStores holds each stage to its limit.
func TestTheFieldsOfStandbysCountAsMemory(t *testing.T) {
	s := costly(t, standbys, replicas(4), func(s *setup) { s.stages, s.stateBytes, s.memory, s.cost = 1, 4, 4<<20, 20*time.Microsecond })
	for i := range 200 {
		s.withFields(time.Duration(i)*5*time.Millisecond, 100<<10, 200)
	}
	s.watchStores()
	f := s.verdict()
	s.expect(f.Failed == 0 && f.Completed > 20, "want many to complete, and none to fail: %+v", f)
	declined := s.count(record.Lost, s.gateway())
	s.expect(declined < 4*f.Completed, "%d standbys were sent their fields and then declined, for %d streams", declined, f.Completed)
}

func TestTheSparesOfALostStageDoNotOverflowALink(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(2), func(s *setup) {
		s.stages, s.stepDelay, s.cost, s.memory, s.maxGenerations = 1, time.Second, 20*time.Microsecond, 4<<30, 2000
	})
	for i := range 1200 {
		s.withFields(time.Duration(i)*4*time.Millisecond, 250<<10, 12)
		s.clients[i].request.Resumed = true // admission would refuse so many
	}
	s.runFor(7 * time.Second)
	s.kill(s.at(s.clients[0], 0))
	f := s.finish()
	atOnce := map[clock.Time]int{}
	for _, e := range s.record {
		if e.Kind == record.Placed {
			atOnce[e.At]++
		}
	}
	most := slices.Max(slices.Collect(maps.Values(atOnce)))
	s.expect(most < 100, "%d bindings of 250 KiB were queued at once", most)
	s.expect(f.Completed == 1200 && s.gateway().owner.Stats().Evictions == 1, "want only the dead stage to lose its work: %+v", f)
}

func TestWithNoDiskOnlyWhatASurvivorCanRebuildIsAccepted(t *testing.T) {
	s := costly(t, func(s *setup) {
		s.stages, s.disks, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, false, 40<<20, 250*time.Microsecond, 8*time.Millisecond, 0
	})
	s.request(100, 5) // so that the cost is known
	s.request(100, 5)
	s.awaitClients()
	for i := range 36 {
		s.newClient(time.Duration(i)*time.Millisecond, 40, 1200+10*i)
	}
	s.runFor(10 * time.Second)
	s.finishAfterKill(s.clients[2])
}

// Resumes are never refused, so they can be more than a survivor can hold.
func TestLongerRebuildsDoNotStarveAShortOne(t *testing.T) {
	for _, memory := range []int64{30 << 20, 40 << 20} {
		s := costly(t, replicas(1), func(s *setup) {
			s.stages, s.disks, s.memory, s.cost, s.stepDelay, s.keepTurns = 1, false, memory, 250*time.Microsecond, 8*time.Millisecond, 0
		})
		for i := range 30 {
			c := s.newClient(time.Duration(i)*time.Millisecond, 600+20*i, 400)
			c.request.Resumed, c.request.Earlier.Generation = true, 1
		}
		s.runFor(90 * time.Second)
		measured(t, "the worst wait is %v", longestWait(s.clients))
		for _, c := range s.clients {
			s.expect(c.err == nil && c.longestWait < 15*time.Second, "client %d waited %v, and ended with %v", c.number, c.longestWait, c.err)
		}
	}
}

func TestASlowDiskIsGivenUpForComputing(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.cost = 100 * time.Microsecond })
	var firsts []*client
	for range 20 {
		firsts = append(firsts, s.request(2500, 2))
		s.awaitClients()
	}
	s.runFor(5 * time.Second)
	s.firstStage().disk.readTime = 50 * time.Millisecond // a chunk takes 6.4 ms to compute
	began := s.now
	for _, first := range firsts {
		s.ask(first, 2)
		s.runFor(150 * time.Millisecond)
	}
	s.awaitClients()
	s.expect(s.now-began < 12*time.Second, "the next turns took %v, and computing them all takes 5 s", s.now-began)
	s.expect(s.verdict().Failed == 0, "a generation failed")
}

func TestAPromptThatOnlyTheLastStageHasStoredIsNotStalled(t *testing.T) {
	s := costly(t, replicas(1), func(s *setup) { s.cost = 3 * time.Millisecond })
	first := s.request(longHistory, 2)
	s.awaitClients()
	s.runFor(40 * time.Second)
	s.kill(s.firstStage())
	s.runFor(3 * time.Second)
	s.startStage(0, 0, "", false)
	s.runFor(time.Second)
	next := s.ask(first, 2)
	s.finish()
	s.expect(next.err == nil, "the next turn ended with %v", next.err)
}
