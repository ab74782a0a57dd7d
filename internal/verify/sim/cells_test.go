package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/sys/clock"
)

const cellsMode = "cells"

// runInCells runs a seed's usual kind of faults in a fleet of tiny cells.
func runInCells(seed uint64, trace io.Writer) Result {
	m := *modeOf(seed)
	m.name, m.divided = cellsMode, true
	return runMode(&m, seed, trace)
}

func TestSeedsInCells(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		if r := runInCells(seed, tracer()); !r.OK() {
			t.Fatal(&r)
		}
	}
}

// newCells starts three cells, each with three replicas of two stages and two gateways. All links of the start have ended.
func newCells(t *testing.T, change ...func(*setup)) *script {
	t.Helper()
	t.Parallel()
	divided := func(s *setup) {
		s.stages, s.replicas, s.gateways, s.keepTurns, s.disks = 2, 9, 6, time.Hour, true
		s.cellSize = cells.Size{Stages: 6, Peers: 3, Gateways: 2}
	}
	s := newScript(t, append([]func(*setup){divided}, change...)...)
	s.runFor(40 * time.Second)
	t.Cleanup(func() { measured(t, "the longest wait was %v", longestWait(s.clients)) })
	return s
}

// gatewaysOf returns those of a cell, counting from 1.
func (s *script) gatewaysOf(cell int) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.dead || p.owner == nil || p.owner.Cell() != cell })
}

func (p *process) lists(stage *process) bool {
	return slices.ContainsFunc(p.owner.Peers(), func(peer *owner.Peer) bool { return peer.Address.Instance == stage.links.Instance() })
}

func (w *world) holderOf(peer link.Peer) *process {
	return w.pick(func(p *process) bool { return p.holder != nil && p.links.Instance() == peer.Instance })
}

func (s *script) stagesOf(cell int) []*process { return s.stagesWhere(s.gatewaysOf(cell)[0].lists) }

func (s *script) streamingVia(gateway *process, tokens int) *client {
	s.t.Helper()
	c := s.newClient(0, 200, tokens)
	c.via = gateway
	s.awaitTokens(c, 5)
	return c
}

// sendNextTurn has a conversation begin in cell 1 and go on, with some more of a prompt, at a gateway of cell 2.
func (s *script) sendNextTurn(more int) *client {
	s.t.Helper()
	first := s.streamingVia(s.gatewaysOf(1)[0], 10)
	s.awaitClients()
	c := s.send(time.Second, owner.Request{
		Prompt: slices.Concat(first.request.Prompt, first.request.Seen, randomPrompt(s.random, more)), MaxTokens: 300,
		Sampling: first.request.Sampling,
	})
	c.via, c.follows = s.gatewaysOf(2)[0], first
	return c
}

func ownsWork(p *process) bool { return p.owner != nil && !p.dead && !p.paused && p.owner.Live() > 0 }

func (s *script) awaitOwner() *process {
	s.t.Helper()
	s.await("an owner", func() bool { return slices.ContainsFunc(s.processes, ownsWork) })
	return s.pick(ownsWork)
}

// relayedTurn returns such a turn once it has tokens, and its owner.
func (s *script) relayedTurn() (c *client, back *process) {
	s.t.Helper()
	c = s.sendNextTurn(30)
	s.awaitTokens(c, 5)
	back = s.pick(ownsWork)
	if back.owner.Cell() != 1 {
		s.t.Fatalf("the turn runs in cell %d", back.owner.Cell())
	}
	return c, back
}

func TestEachGatewayListsOnlyItsCell(t *testing.T) {
	s := newCells(t)
	for _, p := range s.processes {
		want := jury.MaxJurors // two of its cell, and three more
		if p.owner != nil {
			want = 6
			p.links.Each(func(s *link.Session) { want += int(min(s.Juror().ID, 1)) }) // gateways are on each other's juries
			p.links.Each(func(s *link.Session) {
				if stage := p.world.holderOf(s.Peer()); stage != nil && !p.lists(stage) { // and on those of stages
					want++
				}
			})
			s.expect(len(p.owner.Peers()) == 6, "%v lists %d stages", p, len(p.owner.Peers()))
		}
		s.expect(p.links.Sessions() == want, "%v has %d links, want %d", p, p.links.Sessions(), want)
	}
}

func TestTurnGoesToTheCellThatHasItsPrefix(t *testing.T) {
	s := newCells(t)
	c, _ := s.relayedTurn()
	s.expect(c.found == 192, "it found %d positions stored", c.found)
	s.expect(len(c.via.owner.Peers()) == 6, "its gateway lists %d stages", len(c.via.owner.Peers()))
	s.finishSmoothly()
}

func TestPopularPrefixDoesNotDrawOtherCellsTraffic(t *testing.T) {
	s := newCells(t, func(s *setup) { s.cost = 50 * time.Microsecond })
	first, front := s.streamingVia(s.gatewaysOf(1)[0], 10), s.gatewaysOf(2)[0]
	s.awaitClients()
	for range 40 {
		c := s.send(0, owner.Request{Prompt: slices.Concat(first.request.Prompt, randomPrompt(s.random, 200)), MaxTokens: 2, Sampling: first.request.Sampling})
		c.via, c.follows = front, first
		s.runFor(100 * time.Millisecond)
	}
	drawn := front.owner.Stats().RelayedToState
	s.expect(drawn > 0 && drawn <= 10, "it drew %d of 40 requests", drawn)
	s.finishSmoothly()
}

func TestResumeGoesToTheCellThatHasItsState(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	lost := c.via
	c.via = s.gatewaysOf(3)[0]
	lost.die(false)
	s.awaitTokens(c, 20)
	s.expect(len(c.via.owner.Peers()) == 6, "its new gateway lists %d stages", len(c.via.owner.Peers()))
	s.finishSmoothly()
}

func TestFrontDoesNotResumeAStreamThatItsClientHas(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	c.request.Resumable, c.via = false, s.gatewaysOf(2)[0]
	c.resume()
	s.awaitTokens(c, 5)
	c.via = s.gatewaysOf(3)[0]
	c.hangUp(2 * time.Second)
	c.connect()
	s.finishSmoothly()
	s.expect(len(c.generations) == 3, "the completion has had %d generations", len(c.generations))
}

// shuffleCells stores a deal that moves half of the fleet. A deal that gateways make moves too few for a test.
func (s *script) shuffleCells() {
	last := s.directory.deal
	next := cells.Deal{Serial: last.Serial + 1, ID: last.ID + 2, Cells: last.Cells, Seats: maps.Clone(last.Seats)}
	for _, group := range slices.Sorted(maps.Keys(next.Seats)) {
		if next.Seats[group] >= 0 && s.chance(0.5) {
			next.Seats[group] = s.random.IntN(next.Cells)
		}
	}
	s.directory.deal, _ = cells.Decode(next.Encode())
}

// The newcomer has yet to read the latest deal.
func TestResumeFindsMovedStateThoughGatewaysDisagreeOnCells(t *testing.T) {
	for run := range 18 {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			s := newCells(t, func(s *setup) {
				s.replicas, s.gateways, s.cellSize = 24, 6, cells.Size{Stages: 1, Peers: 4, Gateways: 1}
			})
			for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Replica%6 == run/6 }) {
				p.die(false)
			}
			s.runFor(5 * time.Second)
			old, newcomer := s.gatewaysOf(run%6 + 1)[0], s.startGateway(6)
			s.runFor(10 * time.Second)
			s.directory.hidesDealsFrom = newcomer
			s.shuffleCells()
			s.runFor(40 * time.Second)
			s.expect(old.owner.Deal() != newcomer.owner.Deal(), "the two have the same deal")
			c := s.streamingVia(old, 100)
			s.at(c, 1).die(false)
			c.hangUp(time.Second)
			s.runFor(800 * time.Millisecond)
			// The newcomer runs the resume itself, as when the state seems to be in its own cell.
			request, since := c.request, len(s.record)
			c.stream = &stream{client: c, ticket: ticket{gateway: newcomer}}
			c.stream.sink, request.Resumed = c.stream, true
			newcomer.turn(func(now clock.Time) { c.stream.Answered(c.stream.StartHere(&request, now)) })
			s.awaitTokens(c, 30)
			s.expect(!s.computesFromTheStart(since), "its state was not found")
			redone := s.finish().RedoneSteps
			s.expect(redone <= 1, "%d steps were redone after one kill", redone)
		})
	}
}

func TestResumeFindsItsStateWithNoGatewayOfThatCell(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	c.via = s.gatewaysOf(3)[0]
	s.network.partition(&cut{blocks: func(from, to *process) bool { return from.owner != nil && to.owner != nil }})
	c.resume()
	s.finishSmoothly()
	s.expect(c.reused >= 200, "it took over %d positions", c.reused)
}

// They answer, so their cell is not taken over.
func TestResumeFindsItsStateThoughThatCellsGatewaysDeclineIt(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	for _, p := range s.gatewaysOf(1) {
		p.owner.Relay.SetDraining(true)
	}
	c.via = s.gatewaysOf(3)[0]
	c.resume()
	s.finishSmoothly()
	s.expect(c.reused >= 200 && c.via.owner.Stats().Accepted == 1, "measured: it took over %d positions", c.reused)
}

func TestClientThatCannotResumeOutlastsItsGenerationsOwner(t *testing.T) {
	for name, fault := range map[string]struct {
		do      func(*script, *process)
		longest time.Duration
	}{
		"killed":   {func(_ *script, p *process) { p.die(false) }, 350 * time.Millisecond},
		"silenced": {func(_ *script, p *process) { p.die(true) }, 650 * time.Millisecond},
		"paused":   {func(s *script, p *process) { s.freezeFor(p, betweenTurns, 3*time.Second) }, 650 * time.Millisecond},
		"drained":  {func(_ *script, p *process) { p.owner.Relay.SetDraining(true) }, 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCells(t)
			c, back := s.relayedTurn()
			fault.do(s, back)
			s.finishSmoothly()
			s.expect(c.err == nil && len(c.generations) == 2 && c.longestWait < fault.longest, "it had %d generations, and ended with %v", len(c.generations), c.err)
		})
	}
}

func TestRelayedGenerationEndsWithItsFront(t *testing.T) {
	s := newCells(t)
	c, back := s.relayedTurn()
	c.done = true // so that it does not come back
	c.via.die(true)
	s.runFor(2 * time.Second)
	s.expect(back.owner.Live() == 0, "it still runs")
}

func TestAGatewayThatOftenStallsEndsOnlyALostFrontsGeneration(t *testing.T) {
	s := newCells(t)
	c, back := s.relayedTurn()
	stall := func() {
		for range 3 {
			s.freezeFor(back, betweenTurns, 200*time.Millisecond)
			s.runFor(time.Second)
		}
	}
	stall()
	s.expect(back.owner.Live() == 1 && len(c.generations) == 1, "measured: it has ended, though its front lives")
	c.done = true // so that it does not come back
	c.via.die(true)
	stall()
	s.expect(back.owner.Live() == 0 && back.owner.Counts().Cancelled == 1, "measured: it was not cancelled within 3 s")
}

func TestRelayedStreamGoesOnAfterItsFrontsPause(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 4 * time.Second, 25 * time.Second} {
		for _, left := range []int{290, 10} {
			for _, drains := range []bool{false, true} {
				t.Run(fmt.Sprintf("%v with %d tokens left, drain %t", pause, left, drains), func(t *testing.T) {
					s := newCells(t)
					c, _ := s.relayedTurn()
					s.awaitTokens(c, c.request.MaxTokens-len(c.request.Seen)-left)
					s.patient = true
					s.after(pause, s.freeze(c.via, betweenTurns, false))
					if holder := s.at(c, 1); drains {
						s.runFor(3 * time.Second)
						holder.drain()
						s.runFor(8 * time.Second)
						s.expect(holder.dead, "a drain has taken over 8 s")
					}
					redone := s.finish().RedoneSteps
					s.expect(c.err == nil && redone == 0, "it ended with %v, and %d steps were redone", c.err, redone)
				})
			}
		}
	}
}

func TestCellBorrowsAStageUntilItHasItsOwnAgain(t *testing.T) {
	s := newCells(t)
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	for _, p := range s.stagesOf(1) {
		if p.info.Stage == 1 {
			p.die(false)
			s.after(20*time.Second, func() { s.startStage(p.info.Replica, 1, "", false) })
		}
	}
	s.awaitTokens(c, 5)
	s.expect(c.longestWait < time.Second, "the stream waited %v", c.longestWait)
	s.runFor(5 * time.Second)
	s.expect(len(c.via.owner.Peers()) == 6, "the gateway lists %+v", c.via.owner.Holders())
	s.finish()
	s.runFor(time.Minute)
	s.expect(slices.Equal(s.stagesOf(2), slices.DeleteFunc(s.stagesOf(2), c.via.lists)), "it still lists its neighbour's")
}

func TestCellThatLosesItsGatewaysIsTakenOver(t *testing.T) {
	for name, lose := range map[string]func(*script, *process){
		"killed": func(_ *script, p *process) { p.die(false) },
		"killed with no directory": func(s *script, p *process) {
			outage(s.world, nil)
			s.runFor(5 * time.Second)
			p.die(true)
		},
		"still in the directory": func(s *script, p *process) {
			s.network.partition(&cut{blocks: func(from, to *process) bool { return from == p || to == p }})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCells(t)
			orphans, heir, other := s.stagesOf(1), s.gatewaysOf(2)[0], s.gatewaysOf(3)[0]
			for _, p := range s.gatewaysOf(1) {
				lose(s, p)
			}
			for i := range 30 {
				s.newClient(time.Duration(i)*100*time.Millisecond, 5, 5).via = []*process{heir, other}[i%2]
			}
			s.runFor(4 * time.Second)
			s.expect(!slices.ContainsFunc(orphans, other.lists), "two cells have taken it over")
			s.expect(len(slices.DeleteFunc(orphans, heir.lists)) == 0, "the next cell has not taken it over")
			s.finishSmoothly()
		})
	}
}

func TestFloodOverflowsOnlyIntoRoomToSpare(t *testing.T) {
	s := newCells(t, func(s *setup) { s.maxGenerations, s.cost = 20, 50*time.Microsecond })
	flooded := s.gatewaysOf(1)[0]
	for i := range 100 {
		c := s.newClient(time.Duration(i)*10*time.Millisecond, 5, 300)
		c.via, c.refusals = flooded, maxRefusals
	}
	s.runFor(2 * time.Second)
	stats := flooded.owner.Stats()
	s.expect(stats.Live == 20 && stats.RelayedToRoom == 2*18 && stats.RefusedOverloaded == 100-20-2*18, "the flooded gateway has %+v", stats)
	for _, p := range slices.Concat(s.gatewaysOf(2), s.gatewaysOf(3)) {
		c := s.newClient(0, 5, 5)
		c.via = p
		s.runFor(200 * time.Millisecond)
		s.expect(c.done && c.refusals == 0 && p.owner.Stats().RelayedToRoom == 0, "%v had no room for its own client", p)
	}
	s.verdict()
}

func TestSlowCellDoesNotDelayTheOthersRequests(t *testing.T) {
	s := newCells(t)
	front := s.gatewaysOf(1)[0]
	for i := range 10 { // each is awake too often to be given up
		for _, p := range s.gatewaysOf(2) {
			s.after(time.Duration(i)*200*time.Millisecond, func() { s.after(199*time.Millisecond, s.freeze(p, betweenTurns, false)) })
		}
	}
	delayed := 0
	for end := s.now + 2*time.Second; s.now < end; s.runFor(50 * time.Millisecond) {
		c, began := s.newClient(0, 5, 1), s.now
		c.via = front
		s.await("a route", func() bool { return len(c.generations) > 0 })
		if s.now-began > 20*time.Millisecond {
			delayed++
		}
	}
	measured(t, "%d requests were delayed", delayed)
	s.expect(delayed <= 2, "too many")
}

func TestRetriesOfABadRequestHarmNoOtherCell(t *testing.T) {
	t.Run("crashes", func(t *testing.T) { retryInOtherCells(t, crashes, owner.ErrPoisonous) })
	t.Run("exits", func(t *testing.T) { retryInOtherCells(t, exits, placement.ErrOverloaded) })
}

func retryInOtherCells(t *testing.T, effect effect, refusal error) {
	t.Helper()
	s := newCells(t, func(s *setup) { s.replicas, s.cellSize.Peers = 18, 6 })
	bad := s.newClient(0, 50, 5)
	bad.via = s.gatewaysOf(1)[0]
	s.poison(bad, 1, 20, effect)
	s.awaitClients()
	s.runFor(time.Second)
	before := s.exits
	for _, p := range slices.Concat(s.gatewaysOf(2), s.gatewaysOf(3)) {
		retry := s.send(0, owner.Request{Prompt: bad.request.Prompt, MaxTokens: 5, Sampling: bad.request.Sampling})
		retry.via, retry.refusals = p, maxRefusals
		s.awaitClients()
		s.expect(errors.Is(retry.err, refusal), "its retry at %v ended with %v", p, retry.err)
	}
	s.expect(before > 0 && s.exits == before, "it ended %d processes, and its retries %d", before, s.exits-before)
}

func TestStreamsKeepTheirHoldersWhenCellsAreDealtAgain(t *testing.T) {
	s := newCells(t, standbys, func(s *setup) { s.cost = 100 * time.Microsecond })
	for _, p := range s.processes {
		if p.owner != nil {
			s.streamingVia(p, 2500)
		}
	}
	for i := range 9 {
		s.join(9 + i)
	}
	for i := range 6 {
		s.startGateway(6 + i)
	}
	s.runFor(time.Second)
	s.shuffleCells()
	s.runFor(44 * time.Second)
	elsewhere := 0
	for _, c := range s.clients {
		if len(c.via.owner.Peers()) > 6 {
			elsewhere++
		}
	}
	s.expect(elsewhere > 0, "no stream is outside its gateway's new cell")
	s.clients[0].via = nil
	s.clients[0].resume()
	s.finishSmoothly()
	s.runFor(40 * time.Second)
	for cell := range 6 {
		s.expect(len(s.stagesOf(cell+1)) == 6 && len(s.gatewaysOf(cell+1)) == 2, "cell %d has %d stages", cell+1, len(s.stagesOf(cell+1)))
	}
}

func TestACellBorrowsAStageThatItHasOnOneMachine(t *testing.T) {
	s := newCells(t, standbys, func(s *setup) { s.hosts, s.cellSize.Machine = 3, 6 })
	c := s.streamingVia(s.gatewaysOf(1)[0], 200)
	s.runFor(time.Second)
	host := s.at(c, 0).info.Host
	for _, p := range s.stagesWhere(func(p *process) bool { return p.info.Host == host }) {
		s.kill(p)
	}
	s.finish()
	s.expect(c.longestWait < 150*time.Millisecond, "measured: the stream waited %v, as for a rebuild", c.longestWait)
}
