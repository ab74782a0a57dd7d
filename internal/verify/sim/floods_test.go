package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
)

// These tests are of one rule: a stage that lacks memory drops no result.

func smallStages(disks bool) func(*setup) {
	return func(s *setup) {
		s.stages, s.memory, s.stateBytes, s.cost, s.disks = 2, 256<<10, 256, 10*time.Microsecond, disks
	}
}

// crowdOut has some clients hang up, and then a request take nearly all the memory.
func (s *script) crowdOut() {
	for range 20 {
		s.resumable(20).cancel()
	}
	s.runFor(6 * time.Second)
	large := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 750), MaxTokens: 2})
	s.expect(s.runUntil(time.Second, func() bool { return large.done && !large.refused }), "a large request still waits")
}

func TestResultsOutlastAFullMemory(t *testing.T) {
	t.Parallel()
	afterwards := map[string]func(s *script){
		"nothing":    func(*script) {},
		"slow reads": func(s *script) { s.forStages(func(p *process) { p.disk.slowness = time.Second }) },
		"a drain":    func(s *script) { s.replaceStages(time.Hour) },
		"a halt":     func(s *script) { s.replaceStages(time.Millisecond) },
	}
	for name, leave := range leftStreams {
		for then, do := range afterwards {
			for _, disks := range []bool{false, true} {
				s := newScript(t, twoGateways, replicas(1), smallStages(disks), func(s *setup) { s.notes = true })
				c := leave(s)
				s.runFor(time.Second)
				s.crowdOut()
				do(s)
				c.connect()
				s.expectNoRepeatFor(c, fmt.Sprintf("%s, then %s, with disks: %v", name, then, disks))
			}
		}
	}
}

// expectNoRepeatFor is expectNoRepeat for one client of many.
func (s *script) expectNoRepeatFor(c *client, what string) {
	s.t.Helper()
	s.awaitClients()
	own := map[uint64]bool{}
	s.record = slices.DeleteFunc(s.record, func(e recorded) bool {
		own[e.Generation] = own[e.Generation] || e.Kind == record.Began && e.Binding == c.request.Tag[0]
		return !own[e.Generation]
	})
	s.expect(len(s.record) > 0, "%s: the record lacks the client", what)
	s.expectNoRepeat(c, what)
}

func (s *script) forStages(do func(*process)) {
	for _, p := range s.stagesWhere(anyStage) {
		do(p)
	}
}

func (s *script) replaceStages(timeout time.Duration) {
	old := s.stagesWhere(anyStage)
	s.join(1)
	s.runFor(time.Second)
	for _, p := range old {
		p.drainWithin(timeout)
	}
	s.runFor(12 * time.Second)
	for _, p := range old {
		s.expect(p.dead, "%v has not left", p)
	}
}

// floodWithOutputs cuts prompts that the second stage has hardly read. Their outputs at the first are more than its memory holds.
// It returns the first client, and how many were refused.
func (s *script) floodWithOutputs(slowness int) (first *client, refused int) {
	s.forStages(func(p *process) { p.engine.slowness = slowness * p.info.Stage })
	for range 5 {
		c := s.send(0, owner.Request{Prompt: randomPrompt(s.random, 100), MaxTokens: 5, Resumable: true})
		s.runFor(100 * time.Millisecond)
		switch {
		case c.stream == nil:
			c.cancel()
			refused++
		case first == nil:
			first, c.request.Earlier, c.request.Resumed = c, c.stream.where, true // as the cursor of its start says
			c.hangUp(0)
		default:
			c.cancel()
		}
		s.runFor(6500 * time.Millisecond)
	}
	s.forStages(func(p *process) { p.engine.slowness = 0 })
	return first, refused
}

func largeOutputs(s *setup) { s.activationBytes, s.memory, s.cost = 4096, 1<<20, 200*time.Microsecond }

func TestAFloodOfHangUpsGetsNoRequestRefused(t *testing.T) {
	t.Parallel()
	for slowness, disks := range map[int]bool{30: false, 31: true, 200: false, 201: true} { // the last two need 4 s to come to rest
		s := newScript(t, replicas(1), smallStages(disks), largeOutputs)
		c, refused := s.floodWithOutputs(slowness)
		s.expect(refused == 0, "measured: with disks: %v, %d were refused", disks, refused)
		s.expect(s.firstStage().holder.Stats().HeldBytes <= s.memory, "it holds %+v", s.firstStage().holder.Stats())
		c.connect()
		s.expectNoRepeatFor(c, fmt.Sprint("with disks: ", disks))
	}
}

func TestAResumeNeedsNoDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*process){
		"hung": func(p *process) { p.disk.slowness = time.Minute }, "damaged": func(p *process) { p.disk.damaging = 1 },
	} {
		s := newScript(t, replicas(1), smallStages(true), largeOutputs)
		c, _ := s.floodWithOutputs(30)
		s.forStages(harm)
		c.connect()
		s.runFor(5 * time.Second)
		s.expect(c.done && !errors.Is(c.err, owner.ErrStalled), "%s: it still waits", name)
		s.expect(c.err == nil && len(s.problems) == 0, "%s: it ended with %v: %q", name, c.err, s.problems)
	}
}

// The stage has no peer to take its results.
func TestADrainLeavesItsMemoryToAcceptedWork(t *testing.T) {
	t.Parallel()
	s := newScript(t, replicas(1), smallStages(true), oneStage)
	for range 40 {
		s.resumable(20).cancel()
		s.runFor(100 * time.Millisecond)
	}
	s.firstStage().drain()
	s.runFor(100 * time.Millisecond)
	c := s.insist(850)
	s.awaitClients()
	s.expect(c.err == nil && c.refusals == 0 && c.longestWait < 6*time.Second, "it ended with %v, and waited %v", c.err, c.longestWait)
}
