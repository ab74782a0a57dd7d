package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// The older stream's gateway hears no hang-up, and goes on with its handover while the resume looks for the state.
func TestAResumeDuringAHandoverRedoesNoStep(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 3} {
		for late := time.Duration(0); late < 40*time.Millisecond; late += time.Millisecond / 2 {
			s := newScript(t, twoGateways, func(s *setup) { s.stages, s.latency = stages, 4*time.Millisecond })
			c := s.streaming(20)
			unheard := c.stream
			s.at(c, 0).drain()
			s.next(record.Copied, 0)
			c.stream, c.refusedBy = nil, unheard.gateway
			s.runFor(late)
			c.connect()
			s.expectEachStepOnce(c)
		}
	}
}

// The first stage's heir reports how far it has got, with positions that had passed every stage long before.
func TestARebuildIsNoProgress(t *testing.T) {
	s := newScript(t, replicas(2), func(s *setup) { s.stages = 2 })
	c := s.request(600, 5)
	s.runFor(500 * time.Millisecond)
	first, last := s.at(c, 0), s.at(c, 1)
	for _, p := range s.processes {
		p.engine.slowness = 150
	}
	s.crash(first, betweenTurns, false, false)
	s.crash(last, betweenTurns, false, false)
	s.verdict()
}

// Nothing has ended. The holders only fall silent, each under the request, and the client resumes before they are back.
func TestSilentHoldersEndNoResume(t *testing.T) {
	s := newScript(t, replicas(10), func(s *setup) { s.stages, s.stepDelay, s.lease = 1, 100*time.Millisecond, 10*time.Second })
	c := s.streaming(2000)
	var heals []func()
	for moved := true; moved; {
		holder := s.at(c, 0)
		heals = append(heals, s.network.partition(&cut{blocks: around(holder), resets: true}))
		measured(t, "%d holders are cut off", len(heals))
		moved = s.runUntil(time.Second, func() bool { return s.at(c, 0) != holder })
		s.runFor(100 * time.Millisecond)
	}
	c.hangUp(0)
	s.runFor(100 * time.Millisecond)
	c.connect()
	s.expect(errors.Is(c.refusal, placement.ErrOverloaded), "it got %v, want a refusal that it may retry", c.refusal)
	for _, heal := range heals {
		s.after(500*time.Millisecond, heal)
	}
	s.verdict()
	s.expect(c.err == nil, "it ended with %v", c.err)
}

// The cursor leads to a holder whose work is being moved at once, so the resume has an heir there before it is declined.
func TestAResumeSeeksItsStateBeforeAnHeirTakesOver(t *testing.T) {
	s := newScript(t, func(s *setup) { s.stages = 2 })
	c := s.streaming(20)
	cursor := c.request.Earlier
	c.hangUp(0)
	c.request.Earlier.Holders = slices.Clone(cursor.Holders)
	wrong := s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == 1 && p.holder.Empty() })
	c.request.Earlier.Holders[1] = uint32(wrong.links.Instance())
	c.connect()
	gateway := s.gateway()
	heir := s.peerOf(s.pick(func(p *process) bool { return p != wrong && p.holder != nil && p.info.Stage == 1 && p.holder.Empty() }))
	gateway.turn(func(now clock.Time) {
		gateway.owner.AddSpare(c.stream.generation, 1, heir, owner.Spare{Force: true}, now)
		gateway.owner.HandOver(c.stream.generation, 1, "a link to its neighbour was dead", true, now)
	})
	s.expectEachStepOnce(c)
}

// The second gateway has not heard of the newcomer. The cursor may name that, or the holder that has left.
func TestAResumeWaitsForAStageThatItsGatewayHasNotHeardOf(t *testing.T) {
	for _, oldCursor := range []bool{false, true} {
		s := newScript(t, replicas(1), twoGateways)
		s.streaming(20).cancel() // so that the drain waits, and the stage has a holder that both gateways know
		c := s.streaming(20)
		unheard, leaving := c.stream, s.at(c, 1)
		lagging := s.pick(func(p *process) bool { return p.owner != nil && p != unheard.gateway })
		s.after(3*time.Second, raise(&lagging.view.stale, 1))
		if oldCursor {
			c.stream = nil
		}
		before := unheard.route[1]
		move(s.world, leaving)
		s.await("the handover", func() bool { return unheard.route[1] != before })
		s.runFor(100 * time.Millisecond)
		c.stream, c.refusedBy = unheard, unheard.gateway
		c.hangUp(0)
		c.connect()
		redone := s.finish().RedoneSteps
		s.expect(c.reused > 0 && redone == 0, "old cursor: %v: it reused %d positions, and %d steps ran again", oldCursor, c.reused, redone)
	}
}

// The directory may have lost its leader with the same machine.
func TestAResumeWhoseHolderHasDiedDoesNotWaitForTheDirectory(t *testing.T) {
	s := newScript(t)
	c := s.streaming(20)
	victim := s.at(c, 1)
	c.hangUp(0)
	s.kill(victim)
	s.after(time.Minute, s.directory.outage())
	s.runFor(50 * time.Millisecond)
	began := s.now
	c.connect()
	s.awaitTokens(c, 1)
	s.expect(s.now-began < 500*time.Millisecond, "its first token took %v", s.now-began)
	s.finish()
}

// A stage has outputs that it may release only once their inputs have come again, and its link cannot bring those.
func TestAResumeOverADeadLinkRedoesNoStep(t *testing.T) {
	t.Parallel()
	for model, change := range map[string]func(*setup){
		"exact": func(*setup) {}, "inexact": inexact, "large logs": wideActivations, "standbys": standbys, "machines": func(s *setup) { s.hosts = 4 },
	} {
		for name, blocks := range map[string]func(from, to, source, reader *process) bool{
			"forwards":  func(from, to, source, reader *process) bool { return from == source && to == reader },
			"backwards": func(from, to, source, reader *process) bool { return from == reader && to == source },
			"all of the reader's": func(from, to, _, reader *process) bool {
				return from.holder != nil && to.holder != nil && (from == reader || to == reader)
			},
			"all of the source's": func(from, to, source, _ *process) bool {
				return from.holder != nil && to.holder != nil && (from == source || to == source)
			},
		} {
			for _, missed := range []time.Duration{200 * time.Millisecond, 5 * time.Second} { // the second takes longer to release than the link to be judged
				for stage := range 2 {
					t.Run(fmt.Sprint(model, "/", name, "/", missed, "/", stage), func(t *testing.T) {
						s := newScript(t, replicas(2), change)
						c := s.streaming(20)
						source, reader, unheard := s.at(c, stage), s.at(c, stage+1), c.stream
						c.stream = nil
						s.runFor(missed)
						passed := unheard.generation.Delivered()
						c.stream = unheard
						c.hangUp(0)
						s.runFor(100 * time.Millisecond)
						s.after(3*time.Second, s.network.partition(&cut{blocks: func(from, to *process) bool { return blocks(from, to, source, reader) }}))
						since := len(s.record)
						c.connect()
						redone := s.finish().RedoneSteps
						s.expect(!slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < passed }), "old steps ran again")
						// A holder with no link at all can deliver no new step that it runs.
						s.expect(redone == 0 || redone == 1 && strings.HasPrefix(name, "all"), "%d steps ran again", redone)
					})
				}
			}
		}
	}
}

// The cursor leads to a holder that has not heard that it was replaced. An earlier resume may have looked there and left.
func TestAResumeLooksPastAHolderThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, change := range []func(*setup){func(*setup) {}, inexact, standbys, wideActivations} {
		for _, stages := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
			for _, tries := range []int{1, 2} {
				s := newScript(t, replicas(2), twoGateways, change)
				c := s.streaming(20)
				unheard, before := c.stream, c.stream.route
				var replaced []*process
				for _, stage := range stages {
					replaced = append(replaced, s.at(c, stage))
				}
				c.stream = nil
				s.after(3*time.Second, s.part(unheard.gateway, replaced))
				s.await("the failover", func() bool { return unheard.route[stages[0]] != before[stages[0]] })
				s.runFor(400 * time.Millisecond)
				passed, since := unheard.generation.Delivered(), len(s.record)
				c.refusedBy = unheard.gateway
				c.connect()
				if tries == 2 {
					s.await("the search", func() bool { return replaced[0].holder.Live() == 0 })
					c.hangUp(0)
					s.runFor(10 * time.Millisecond)
					c.connect()
				}
				s.awaitClients()
				again := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < passed })
				s.expect(c.err == nil && len(s.problems) == 0 && !again, "stages %v, %d tries: it ended with %v: %q; steps ran again: %v", stages, tries, c.err, s.problems, again)
			}
		}
	}
}

// One stage has gone to its standby, so the others take a resume's first try, and then its second.
// That stage has a standby again only if there is a third replica.
func TestAResumeThatSeeksOneStageKeepsAllItsStandbys(t *testing.T) {
	for _, cost := range []time.Duration{time.Millisecond, 4 * time.Millisecond} { // the second is too long to be moved for balance
		for _, count := range []int{2, 3} {
			for sought := range 3 {
				t.Run(fmt.Sprint(cost, "/", count, "/", sought), func(t *testing.T) {
					s := newScript(t, replicas(count), twoGateways, standbys, func(s *setup) { s.cost = cost })
					c := s.streaming(300)
					s.runFor(time.Second)
					unheard, before := c.stream, c.stream.route[sought]
					heal := s.part(unheard.gateway, []*process{s.at(c, sought)})
					c.stream = nil
					s.await("the failover", func() bool { return unheard.route[sought] != before })
					s.after(800*time.Millisecond, heal)
					s.runFor(200 * time.Millisecond)
					had := map[int]*process{}
					for stage := range 3 {
						if stage != sought || count > 2 {
							s.await("a standby", func() bool { spare := unheard.generation.Spare(stage); return spare != nil && spare.Ready() })
							had[stage] = s.pick(func(p *process) bool { return p.name == unheard.generation.Spare(stage).Peer().Address.Name })
						}
					}
					s.kill(unheard.gateway)
					s.runFor(25 * time.Millisecond)
					since := len(s.record)
					c.connect()
					s.awaitClients()
					s.expect(c.err == nil && len(c.generations) == 3, "it ended with %v, after %d launches", c.err, len(c.generations))
					for stage, holder := range had {
						s.expectKeptStandby(s.record[since:], c.generations[2], stage, holder)
					}
				})
			}
		}
	}
}

// expectKeptStandby is for a resume that meets no fault. Only if the stage moves for balance may others get a whole copy.
func (s *script) expectKeptStandby(events []recorded, generation uint64, stage int, holder *process) {
	s.t.Helper()
	var reigns int
	var kept, anew, elsewhere bool
	for _, e := range events {
		switch {
		case e.Stage != stage:
		case e.Kind == record.Current && e.Generation == generation:
			reigns++
		case e.Kind == record.Reused && e.by == holder && e.Generation == generation && e.Count >= 300:
			kept = true
		case e.Kind == record.Copied && e.From < 300:
			anew, elsewhere = anew || e.by == holder, elsewhere || e.by != holder
		}
	}
	s.expect(kept && !anew, "stage %d: its standby was taken over: %v, and copied anew: %v", stage, kept, anew)
	s.expect(!elsewhere || reigns > 1, "stage %d stayed where it was, and got another standby", stage)
}

// The stage was handed over, and its heir has yet to rebuild the positions that the client has missed. The
// resume gets their results from the first holder, and the rebuild begins again.
func TestAResumeThatEndsARebuildRedoesNoStep(t *testing.T) {
	for stage := range 3 {
		s := newScript(t, replicas(2))
		c := s.streaming(200)
		unheard, holder := c.stream, s.at(c, stage)
		c.stream = nil
		s.runFor(200 * time.Millisecond)
		gateway, heir := s.gateway(), s.peerOf(s.pick(func(p *process) bool { return p.holder != nil && p.info.Stage == stage && p != holder }))
		gateway.turn(func(now clock.Time) {
			gateway.owner.AddSpare(unheard.generation, stage, heir, owner.Spare{}, now)
			gateway.owner.HandOver(unheard.generation, stage, "it is slow", true, now)
		})
		s.runFor(50 * time.Millisecond)
		c.stream = unheard
		known := unheard.generation.Length()
		c.hangUp(0)
		s.runFor(10 * time.Millisecond)
		c.connect()
		redone := s.finish().RedoneSteps
		runs := map[[2]int]int{}
		for _, e := range s.record {
			for position := e.From; position < e.From+e.Count && (e.Kind == record.Stepped || e.Kind == record.Rebuilt); position++ {
				at := [2]int{e.Stage, position}
				runs[at]++
				s.expect(runs[at] == 1 || runs[at] <= 3 && e.Stage == stage && (e.Kind == record.Rebuilt || position < known-1), "stage %d computed position %d %d times", e.Stage, position, runs[at])
			}
		}
		s.expect(redone == 0, "stage %d: %d steps ran again", stage, redone)
	}
}

// Neither resume comes to a holder that has the other's state, and no stage can tell which was first.
func TestOfTwoResumesAtOnceOnlyOneRuns(t *testing.T) {
	t.Parallel()
	for _, stages := range []int{1, 3} {
		for apart := time.Duration(0); apart < 6*time.Millisecond; apart += 200 * time.Microsecond {
			s := newScript(t, twoGateways, func(s *setup) { s.stages, s.latency = stages, 2*time.Millisecond })
			c := s.streaming(20)
			holder := s.at(c, 0)
			c.hangUp(0)
			s.kill(holder)
			s.runFor(70 * time.Millisecond)
			since := len(s.record)
			c.resumedFrom = len(c.request.Seen)
			c.connect()
			c.stream, c.refusedBy = nil, c.stream.gateway
			s.runFor(apart)
			c.connect()
			s.awaitClients()
			again := s.stepsAgainSince(since)
			s.expect(c.err == nil && len(s.problems) == 0 && again == 0, "%d stages, %v apart: it ended with %v: %q; %d steps ran again", stages, apart, c.err, s.problems, again)
		}
	}
}

// No clock can tell the two apart, but the second has the cursor with which the first began.
func TestAResumeIsNotCutByTheOneThatItsCursorNames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := newSeededScript(t, seed, twoGateways, replicas(2))
		s.send(0, owner.Request{Prompt: randomPrompt(s.random, 20), MaxTokens: 12, Resumable: true})
		c := s.clients[0]
		s.awaitTokens(c, 3)
		c.hangUp(300 * time.Millisecond)
		c.resumedFrom = len(c.request.Seen)
		c.connect()
		c.request.Earlier, c.refusedBy = c.stream.where, c.stream.gateway
		c.hangUp(300 * time.Millisecond)
		c.connect()
		s.verdict()
		s.expect(c.err == nil && !c.sentAway, "seed %d: it ended with %v; it was cut: %v", seed, c.err, c.sentAway)
	}
}

// stepsAgainSince counts the steps that ran more than once from an event on.
func (s *script) stepsAgainSince(since int) (again int) {
	stepped := map[[2]int]bool{}
	for _, e := range s.record[since:] {
		for position := e.From; position < e.From+e.Count && e.Kind == record.Stepped; position++ {
			if stepped[[2]int{e.Stage, position}] {
				again++
			}
			stepped[[2]int{e.Stage, position}] = true
		}
	}
	return again
}

// The first resume could not reach the cursor's holders, which are sure of their state. Its client missed its tokens too.
func TestAResumeLooksForAnEarlierOneThatWentElsewhere(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*setup){"exact": func(*setup) {}, "inexact": inexact, "standbys": standbys, "large logs": wideActivations} {
		for _, heard := range []bool{false, true} {
			s := newScript(t, replicas(2), twoGateways, change)
			c := s.streaming(20)
			cursor, first := c.request.Earlier, c.stream.gateway
			var route []*process
			for stage := range s.stages {
				route = append(route, s.at(c, stage))
			}
			s.after(5*time.Second, s.part(s.pick(func(p *process) bool { return p.owner != nil && p != first }), route))
			c.hangUp(0)
			c.refusedBy, c.resumedFrom = first, len(c.request.Seen)
			c.connect()
			unheard := c.stream
			c.stream, c.refusedBy, c.request.Earlier = nil, unheard.gateway, cursor
			length := unheard.generation.Length()
			s.await("the first resume's tokens", func() bool { return unheard.generation.Length() > length+5 })
			passed := unheard.generation.Delivered()
			if heard {
				c.stream = unheard
				c.hangUp(0)
				s.runFor(10 * time.Millisecond)
			}
			since := len(s.record)
			c.connect()
			s.awaitClients()
			old := slices.ContainsFunc(s.record[since:], func(e recorded) bool { return e.Kind == record.Stepped && e.From < passed })
			again := s.stepsAgainSince(since)
			s.expect(c.err == nil && len(s.problems) == 0, "%s, heard %v: it ended with %v: %q", name, heard, c.err, s.problems)
			s.expect(!old && again == 0, "%s, heard %v: missed steps ran again: %v; %d later ones ran twice", name, heard, old, again)
		}
	}
}
