package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
)

// wastedOutput reports a position that was computed again, though the next stage never stepped on its first output.
// With heirs, it is enough that a process which stays has accepted it.
func (s *script) wastedOutput(leaving []*process, heirs bool) error {
	stepped, used, leftAt := map[stageOf]int{}, map[stageOf]int{}, map[stageOf]int{}
	for _, e := range s.record {
		if e.Kind == record.Stepped && slices.Contains(leaving, e.by) {
			leftAt[stageOf{e.Generation, e.Stage}] = e.From + e.Count
		}
	}
	for _, e := range s.record {
		here, before, end := stageOf{e.Generation, e.Stage}, stageOf{e.Generation, e.Stage - 1}, e.From+e.Count
		if (e.Kind == record.Stepped || e.Kind == record.Rebuilt) && min(end, stepped[here]) > max(e.From, used[here]) {
			return fmt.Errorf("%v computed position %d again, which no stage had used", e.by, max(e.From, used[here]))
		}
		switch {
		case e.Kind == record.Stepped:
			stepped[here], used[before] = max(stepped[here], end), max(used[before], end)
		case e.Kind != record.Accepted:
		case slices.Contains(leaving, e.by):
			used[before] = max(used[before], min(end, leftAt[here]))
		case heirs || e.by.owner != nil:
			used[before] = max(used[before], end)
		}
	}
	return nil
}

// staggered starts six streams, and returns the first one's holders once it has a few tokens.
func (s *script) staggered(prompt int) []*process {
	c := s.request(prompt, 20)
	for range 5 {
		s.runFor(s.device.callCost * 2 / 3)
		s.newClient(0, prompt, 20)
	}
	s.awaitTokens(c, 3)
	s.runFor(s.upTo(time.Duration(s.stages) * s.device.callCost))
	return s.holdersOf(c)
}

func (s *script) holdersOf(c *client) (holders []*process) {
	for stage := range s.stages {
		holders = append(holders, s.at(c, stage))
	}
	return holders
}

func (s *script) expectNoWaste(seed uint64, leaving []*process, heirs bool) {
	s.t.Helper()
	f, wasted := s.verdict(), s.wastedOutput(leaving, heirs)
	s.expect(f.RedoneSteps+f.Failed == 0 && wasted == nil,
		"measured: seed %d: %d steps were redone, and %d streams failed; %v", seed, f.RedoneSteps, f.Failed, wasted)
}

func timeOut(leaving []*process) {
	for _, p := range leaving {
		p.drainWithin(time.Millisecond)
	}
}

// The drains of a whole replica time out, at once or one after another.
func TestDrainsThatTimeOutTogetherWasteNoOutput(t *testing.T) {
	for _, test := range []struct {
		stages      int
		call, apart time.Duration
		heirs       bool // some outputs can only go to one
	}{
		{2, 50 * time.Millisecond, 0, false},
		{4, 150 * time.Millisecond, 0, false},
		{3, 150 * time.Millisecond, 100 * time.Millisecond, true},
		{3, 150 * time.Millisecond, -100 * time.Millisecond, true},
		{3, 700 * time.Millisecond, 0, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(80) {
				s := newSeededScript(t, seed, replicas(2), func(s *setup) {
					s.stages, s.device.callCost = test.stages, test.call
					if seed%2 == 0 {
						wideActivations(s)
					}
					if seed%3 == 0 {
						standbys(s)
					}
				})
				leaving := s.staggered(20)
				for stage, p := range leaving {
					p.drainWithin(time.Millisecond + max(time.Duration(stage)*test.apart, time.Duration(stage+1-test.stages)*test.apart))
				}
				s.expectNoWaste(seed, leaving, test.heirs)
			}
		})
	}
}

func TestAHaltingStageUsesItsSourcesLastOutputs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSeededScript(t, seed, replicas(2), func(s *setup) { s.stages, s.device.callCost = 2, 400*time.Millisecond })
		leaving := s.staggered(600)
		timeOut(leaving)
		s.expectNoWaste(seed, leaving, false)
	}
}

// Its source has left on its word, and its own drain has time.
func TestAStageUsesWhatItHasTakenBeforeItHandsBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		s := newSeededScript(t, seed, replicas(2), func(s *setup) { s.stages, s.device.callCost = 2, 50*time.Millisecond })
		leaving := s.staggered(600)
		timeOut(leaving[:1])
		s.runFor(s.upTo(s.device.callCost))
		leaving[1].drain()
		s.expectNoWaste(seed, leaving, true)
	}
}

// It has no peer. Its source is far ahead, and is handed over to a rebuild, as a slow holder is.
func TestAHaltingStageUsesWhatAnEarlierSourceLeftIt(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{false, true} {
		s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
		c := s.request(3000, 2)
		leaving := s.holdersOf(c)
		leaving[1].engine.slowness = 3
		s.crash(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p != leaving[1] }), betweenTurns, false, false)
		s.runFor(300 * time.Millisecond)
		s.gateway().turn(func(now clock.Time) { s.gateway().owner.HandOver(c.stream.generation, 0, "it was slow", true, now) })
		s.await("the handover", func() bool { return s.at(c, 0) != leaving[0] })
		if killed { // or it keeps its outputs, as a copy
			s.crash(leaving[0], betweenTurns, false, false)
		}
		timeOut(leaving[1:])
		s.await("it to leave", func() bool { return leaving[1].dead })
		s.join(1)
		s.expectNoWaste(1, leaving, true)
	}
}

// It has no peer, and is the only survivor that has those results.
func TestAHaltingStageUsesWhatAKilledSourceHadDelivered(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
	c := s.request(3000, 2)
	source, reader := s.at(c, 0), s.at(c, 1)
	reader.engine.slowness = 3
	s.crash(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p != reader }), betweenTurns, false, false)
	s.runFor(300 * time.Millisecond)
	s.crash(source, betweenTurns, false, false)
	s.await("the failover", func() bool { return s.at(c, 0) != source })
	delivered, used := s.furthest(record.Accepted, reader), s.furthest(record.Stepped, reader)
	s.expect(used < delivered, "it has used all %d inputs already", delivered)
	reader.drainWithin(time.Millisecond)
	s.await("it to leave", func() bool { return reader.dead })
	used = s.furthest(record.Stepped, reader)
	s.expect(used >= delivered, "measured: it used %d of %d inputs", used, delivered)
	s.join(1)
	s.finish()
}

// furthest is the end of the positions in a process's events of a kind.
func (s *script) furthest(kind record.Kind, p *process) (end int) {
	for _, e := range s.record {
		if e.Kind == kind && e.by == p {
			end = max(end, e.From+e.Count)
		}
	}
	return end
}

// timeOutUnderPrompts ends a replica whose stages have inputs for many seconds.
func timeOutUnderPrompts(t *testing.T, seed uint64, change ...func(*setup)) (*script, []*process) {
	t.Helper()
	s := newSeededScript(t, seed, append(change, func(s *setup) {
		s.stages, s.device.callCost, s.cost = 4, 600*time.Millisecond, 50*time.Microsecond
	})...)
	c := s.request(20, 7)
	for i := range 9 {
		s.runFor(240 * time.Millisecond)
		s.newClient(0, []int{1500, 20, 20}[i%3], 7)
	}
	s.awaitTokens(c, 2)
	s.runFor(s.upTo(s.device.callCost))
	leaving := s.holdersOf(c)
	timeOut(leaving)
	return s, leaving
}

func TestAHaltingStageEndsTheCallsThatItStarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, leaving := timeOutUnderPrompts(t, seed)
		s.expectNoWaste(seed, leaving, true)
	}
}

func TestAHaltingStageWaitsForALongCall(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 1 })
	c := s.streaming(20)
	leaving := s.holdersOf(c)
	leaving[0].engine.slowness = 8000
	s.next(record.Stepped, 0)
	timeOut(leaving)
	s.expectNoWaste(1, leaving, false)
}

// With large logs, a reader's heir can take no new input until it has rebuilt the earlier positions.
func TestTimedOutDrainsWasteNoOutputOfAPrompt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, leaving := timeOutUnderPrompts(t, seed, wideActivations)
		s.expectNoWaste(seed, leaving, true)
	}
}

// The only replica's machine restarts, so no heir comes until all its stages have left.
func TestTimedOutDrainsWithNoPeerWasteNoOutput(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newSeededScript(t, seed, replicas(1), func(s *setup) {
			s.stages, s.device.callCost = 2+int(seed%3), time.Duration(50+seed%5*100)*time.Millisecond
			if seed%2 == 0 {
				wideActivations(s)
			}
		})
		leaving := s.staggered(20)
		for _, p := range leaving {
			p.drainWithin(time.Millisecond + s.upTo(time.Second))
		}
		s.await("all to leave", func() bool { return !slices.ContainsFunc(leaving, func(p *process) bool { return !p.dead }) })
		s.join(1)
		s.expectNoWaste(seed, leaving, false)
	}
}

func TestATimedOutDrainKeepsResultsForAResume(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*script) *client{
		"completed": finishUnheard,
		"cut": func(s *script) *client {
			c := s.streaming(200)
			c.hangUp(100 * time.Millisecond)
			s.runFor(200 * time.Millisecond)
			return c
		},
	} {
		for _, count := range []int{1, 2} {
			for stage := range 3 {
				t.Run(fmt.Sprintf("%s, stage %d, %d replicas", name, stage, count), func(t *testing.T) {
					s := newScript(t, replicas(count))
					c := end(s)
					leaving := s.pick(func(p *process) bool { return p.info.Stage == stage && s.count(record.Stepped, p) > 0 })
					leaving.drainWithin(time.Millisecond)
					s.runFor(time.Second)
					if count == 1 { // too late to be handed anything
						s.join(1)
					}
					s.runFor(2 * time.Second)
					c.connect()
					s.expect(s.runUntil(2100*time.Millisecond, func() bool { return leaving.dead }), "the stage has not left in time")
					s.expectEachStepOnce(c)
				})
			}
		}
	}
}

// The gateway has the stage's last token, and has yet to learn that the client never got it.
func TestAHaltWithNoPeerKeepsResultsForAResume(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ stages, from, to int }{{1, 0, 1}, {3, 0, 1}, {3, 1, 2}, {3, 2, 3}, {3, 0, 3}} {
		for _, noticed := range []time.Duration{time.Second, 10 * time.Second} {
			t.Run(fmt.Sprintf("%+v, noticed after %v", test, noticed), func(t *testing.T) {
				s := newScript(t, replicas(1), func(s *setup) { s.stages = test.stages })
				c := s.streaming(20)
				leaving := s.holdersOf(c)[test.from:test.to]
				s.next(record.Stepped, 0)
				c.hangUp(noticed)
				timeOut(leaving)
				s.runFor(3 * time.Second)
				s.join(1)
				s.runFor(time.Second)
				c.connect()
				left := func() bool { return !slices.ContainsFunc(leaving, func(p *process) bool { return !p.dead }) }
				s.expect(s.runUntil(2100*time.Millisecond, left), "a stage has not left in time")
				f := s.finish()
				s.expect(f.RedoneSteps == 0, "measured: %d steps ran again", f.RedoneSteps)
			})
		}
	}
}

func TestAHaltWithNoPeerWaitsOnlyWhileAResumeMayCome(t *testing.T) {
	t.Parallel()
	for resumable, limit := range map[bool]time.Duration{false: time.Second, true: 6 * time.Second} {
		s := newScript(t, oneStage, replicas(1))
		c := s.newClient(0, 20, 500)
		c.request.Resumable = resumable
		s.awaitTokens(c, 3)
		leaving := s.at(c, 0)
		leaving.drainWithin(time.Millisecond)
		s.expect(s.runUntil(limit, func() bool { return leaving.dead }), "resumable: %v; the stage has not left in %v", resumable, limit)
		s.join(1)
		s.expectEachStepOnce(c)
	}
}

// A client that gets no tokens may well try again and again. The stage's successor may be waiting for it to leave.
func TestResumesThatGetNoTokenDoNotProlongAHalt(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 3} {
		fresh := newScript(t, replicas(1), func(s *setup) { s.stages = stages })
		used, earlier := longContext(t, stages) // whose results are too large to leave with a gateway
		used.await("its end", func() bool { return earlier.done })
		used.runFor(6 * time.Second)
		used.forStages(func(p *process) { p.engine.slowness = 1000 }) // a step takes the usual millisecond
		for _, s := range []*script{fresh, used} {
			c := s.streaming(20)
			leaving := s.at(c, 0)
			timeOut(s.stagesWhere(anyStage)) // with the tokens at a stage that stays, it would not wait at all
			s.runFor(3 * time.Second)
			c.hangUp(0)
			s.runFor(time.Second)
			c.connect()
			s.expect(s.runUntil(2*time.Second, func() bool { return leaving.dead }), "of %d stages, the first has not left", stages)
			s.join(1)
			s.finish()
			expectNil(t, atMost("steps that ran again", s.stepsAgain(), 0))
		}
	}
}

func TestAHaltWithNoPeerDoesNotWaitForAStreamWithNoToken(t *testing.T) {
	t.Parallel()
	s := newScript(t, oneStage, replicas(1))
	c := s.newClient(0, 3000, 2)
	c.request.Resumable = true
	s.next(record.Stepped, 0)
	leaving := s.at(c, 0)
	leaving.drainWithin(time.Millisecond)
	s.expect(s.runUntil(time.Second, func() bool { return leaving.dead }), "the stage has not left in time")
	s.join(1)
	s.expectEachStepOnce(c)
}

func TestStreamsDoNotWaitForAHaltingStageToLeave(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
	var clients []*client
	for range 4 {
		clients = append(clients, s.streaming(500))
	}
	leaving := s.at(clients[0], 0)
	clients[0].cancel() // the stage stays for its resume
	s.runFor(20 * time.Millisecond)
	leaving.drainWithin(time.Millisecond)
	s.finish()
	for _, c := range clients {
		s.expect(c.longestWait < 2*time.Second, "client %d waited %v", c.number, c.longestWait)
	}
}

func TestAHaltingStageIsNoHeir(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), func(s *setup) { s.stages = 2 })
	ended, running := s.streaming(500), s.streaming(500)
	leaving := s.at(running, 0)
	ended.cancel() // the stage stays for its resume
	s.runFor(20 * time.Millisecond)
	before := s.count(record.Rebuilt, leaving)
	leaving.drainWithin(time.Millisecond)
	s.await("it to leave", func() bool { return leaving.dead })
	s.expect(s.count(record.Rebuilt, leaving) == before, "it made %d calls to rebuild", s.count(record.Rebuilt, leaving)-before)
	s.join(1)
	s.awaitClients()
	s.expect(running.err == nil, "the stream ended with: %v", running.err)
}

func TestAnHeirsDrainTimesOutAsItTakesOver(t *testing.T) {
	t.Parallel()
	failovers := 0
	for later := time.Duration(0); later < 150*time.Millisecond; later += 3 * time.Millisecond {
		s := newScript(t, standbys, func(s *setup) { s.stages, s.latency = 1, 12*time.Millisecond })
		c := s.streaming(20)
		s.await("a standby", func() bool { return !lacksStandby(c) })
		standby := c.stream.generation.Spare(0).Peer()
		heir := s.pick(func(p *process) bool { return p.holder != nil && s.peerOf(p) == standby })
		timeOut(s.holdersOf(c))
		s.runFor(later)
		heir.drainWithin(time.Millisecond)
		f := s.finish()
		s.expect(f.RedoneSteps == 0, "%v later: %d steps were redone", later, f.RedoneSteps)
		failovers += f.Failovers
	}
	if measured(t, "%d failovers", failovers); failovers > 0 {
		t.Error("want none")
	}
}

// The stage stays until a later one has room for batch work's results. The stream that has that room
// waits for the stage's successor, which starts only once it has gone.
func TestBatchResultsDoNotHoldAnOnlyReplicaWhoseDrainHasTimedOut(t *testing.T) {
	s := newScript(t, roomFor(1, 400), func(s *setup) { s.stages, s.cost = 3, time.Millisecond })
	first := s.firstStage()
	last := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 2 })
	last.engine.slowness = 10
	s.ofTier(wire.Batch, 300, 20)
	s.runFor(100 * time.Millisecond)
	last.engine.slowness = 0
	c := s.unrefused(0, 300, 50)
	c.request.Tier = wire.Priority
	s.awaitTokens(c, 1)
	first.drainWithin(time.Millisecond)
	s.await("the exit", func() bool { return first.dead })
	s.startStage(0, 0, "", false)
	s.awaitClients()
	measured(t, "it waited %v, and ended with %v", c.longestWait, c.err)
	s.expect(s.finish().RedoneSteps == 0, "steps were redone")
}
