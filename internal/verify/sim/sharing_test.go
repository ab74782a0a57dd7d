package sim

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// storing is a cluster that keeps turns, and computes a long prompt in about a second.
func storing(s *setup) {
	s.cost, s.keepTurns, s.disks, s.maxPositions = 20*time.Microsecond, time.Minute, true, 70_000
}

func oneStage(s *setup) { s.stages = 1 }

// askAbout sends the start of a client's prompt with another ending.
func (s *script) askAbout(c *client, shared, tokens int) *client {
	next := s.send(0, owner.Request{
		Prompt: slices.Concat(c.request.Prompt[:shared], randomPrompt(s.random, 30)), MaxTokens: tokens, Sampling: c.request.Sampling, Resumable: true,
	})
	next.follows = c
	return next
}

func (s *script) keptBytes() (bytes int64) {
	for _, p := range s.processes {
		if p.holder != nil {
			bytes += p.holder.Stats().KeptBytes
		}
	}
	return bytes
}

func TestARunningPromptIsSharedWithinItsKey(t *testing.T) {
	for _, activation := range []int{0, 512} { // the second is too large to be stored
		s := newScript(t, storing, func(s *setup) { s.activationBytes = activation })
		first := s.streaming(3000)
		s.expect(s.keptBytes() == 0, "a prompt was stored before anything repeated it")
		stranger := s.askAbout(first, 2600, 5)
		stranger.request.Client = "another key"
		s.awaitTokens(stranger, 1)
		for _, shared := range []int{1300, 2600} {
			next := s.askAbout(first, shared, 100)
			s.awaitTokens(next, 1)
			s.expect(next.reused == shared/64*64 && !first.done, "%d of %d positions were reused", next.reused, shared)
		}
		s.expect(stranger.reused == 0, "another key reused %d positions", stranger.reused)
		s.finishSmoothly()
	}
}

func TestALendersFateCostsItsBorrowerNothing(t *testing.T) {
	for name, fate := range map[string]func(*client){"cancelled": (*client).cancel, "resumed": (*client).resume, "handed off": (*client).handOff} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, storing, oneStage, replicas(1), func(s *setup) { s.stateBytes, s.cost = 4096, 200*time.Microsecond })
			first := s.streaming(3000)
			s.at(first, 0).disk.slowness = 200 * time.Millisecond // so that the save lasts
			next := s.askAbout(first, 3000, 5)
			s.next(record.Reused, 0)
			fate(first)
			f := s.finish()
			s.expect(next.reused == 3000/32*32 && f.Failovers == 0, "%d positions were reused, with %d failovers", next.reused, f.Failovers)
		})
	}
}

func TestABorrowerDoesNotWaitForAStalledDisk(t *testing.T) {
	s := newScript(t, storing, oneStage, replicas(1), func(s *setup) {
		s.stateBytes, s.cost, s.memory = 4096, 200*time.Microsecond, 64<<20
	})
	first := s.streaming(3000)
	s.at(first, 0).disk.slowness = 20 * time.Second
	began := s.now
	s.awaitTokens(s.askAbout(first, 3000, 5), 1)
	s.expect(s.now-began < 2*time.Second, "the first token took %v", s.now-began)
	s.finish()
}

func TestOnlyTrafficThatRepeatsItselfIsStored(t *testing.T) {
	s := newScript(t, storing, oneStage, replicas(1), func(s *setup) { s.keepTurns = time.Hour })
	serve := func(c *client) *client {
		s.awaitClients()
		s.runFor(time.Second)
		return c
	}
	for range 3 {
		serve(s.newClient(0, 65_000, 2))
	}
	before := s.keptBytes()
	s.runFor(time.Minute)
	for range 10 {
		serve(s.newClient(0, 2000, 2))
	}
	s.expect(s.keptBytes() == before, "%d more bytes were stored of traffic that repeats nothing", s.keptBytes()-before)
	for conversation := range 4 {
		next := serve(s.askAbout(serve(s.newClient(0, 2000, 2)), 2000, 2))
		s.expect(conversation == 0 || next.reused == 1984, "conversation %d reused %d positions", conversation, next.reused)
	}
	s.finish()
}

func TestABurstIsNotChargedForAPrefixThatEveryReplicaHas(t *testing.T) {
	s := newScript(t, storing, oneStage, func(s *setup) { s.cost, s.keepTurns = 200*time.Microsecond, 20*time.Second })
	first := s.newClient(0, 5050, 2)
	for range 3 {
		first.twin = s.askAbout(first, 5050, 2)
	}
	for range 60 { // for longer than an announcement lasts
		s.runFor(time.Second)
		for range 3 {
			s.askAbout(first, 5050, 2)
		}
	}
	s.awaitClients()
	for range 30 {
		s.askAbout(first, 5050, 2)
	}
	s.finish()
}

func TestATurnThatDoesNotFitWarnsOfAFullStore(t *testing.T) {
	var log strings.Builder
	s := newScript(t, storing, oneStage, replicas(1), func(s *setup) {
		s.stateBytes, s.disks, s.stageLog = 256, false, slog.New(slog.NewTextHandler(&log, nil))
		s.memory = wire.Reservation(model.Spec{Stages: 1, StateBytes: s.stateBytes}, 0, 1500)
	})
	s.request(1200, 2)
	s.finish()
	s.runFor(time.Second)
	s.expect(strings.Contains(log.String(), "the store is full") && !strings.Contains(log.String(), "cannot be read"), "the log says %q", log.String())
}
