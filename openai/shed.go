package openai

import (
	"context"
	"encoding/json"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/sys/cputime"
)

// This file has a gateway whose CPU is taken from it hand resumable streams off, as in a drain, until it keeps up with
// the rest. A proxy sees every gateway's lag and moves its streams itself, but a client that resumes by itself cannot.
//
// A gateway that is behind while it has its cores keeps its streams, since its load would only go round.
// See journal/a-slow-gateway.md.

const (
	// Streams go once tokens have waited for over shedLag, at shedAfter looks in a row.
	shedLag, shedAfter = 50 * time.Millisecond, 4
	// They go at a pace that would take shedTime for all, and at most mostShed of them at a look, however late that is.
	shedTime, mostShed = time.Second, 0.25
	// keptStreams are too few to be the cause of a lag.
	keptStreams = 100
	// So many peers are asked, and most must be lagRatio times as quick.
	askedPeers, lagRatio = 3, 4
)

type shedder struct {
	gateway *baton.Gateway
	lag     func() time.Duration
	starved func() bool // since the last call

	looks   int // in a row that have found it slow
	askedAt time.Time
	outdone bool // as of then
}

func (s *Server) newShedder() *shedder {
	before, since := cputime.Read(), time.Now()
	return &shedder{
		gateway: s.gateway,
		lag:     func() time.Duration { return max(s.lag(), time.Duration(s.writers.lineWait.Load())) },
		starved: func() bool {
			total, now := cputime.Read(), time.Now()
			got, offered := total.Since(before), now.Sub(since)*time.Duration(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
			before, since = total, now
			// The kernel counts the wait behind other processes. What a host withholds shows only in late timers.
			return got.Ran < offered/2 && (got.Queued > got.Ran || time.Duration(s.cpuWait.Load()) > shedLag/2)
		},
	}
}

func (s *shedder) run(ctx context.Context) {
	for ticks, last := time.Tick(cpuWaitPeriod), time.Now(); ctx.Err() == nil; <-ticks {
		now := time.Now()
		s.look(ctx, now.Sub(last))
		last = now
	}
}

func (s *shedder) look(ctx context.Context, passed time.Duration) {
	var lag time.Duration
	if s.starved() && s.gateway.Pulse().Live > keptStreams {
		lag = s.lag()
	}
	if s.looks++; lag <= shedLag {
		s.looks = 0
	}
	if s.looks < shedAfter {
		return
	}
	if time.Since(s.askedAt) > peersAnswerTime {
		s.outdone, s.askedAt = s.mostPeersAreQuicker(ctx, lag), time.Now()
	}
	if s.outdone {
		s.gateway.HandOff(min(passed.Seconds()/shedTime.Seconds(), mostShed))
	}
}

// mostPeersAreQuicker asks some on other machines. Those that are full count as no quicker.
func (s *shedder) mostPeersAreQuicker(ctx context.Context, lag time.Duration) bool {
	peers := slices.DeleteFunc(s.gateway.Peers(), func(peer baton.OtherGateway) bool { return peer.SameHost })
	peers = peers[:min(len(peers), askedPeers)]
	search, found := context.WithCancel(ctx)
	defer found()
	var quicker atomic.Int32
	most := func() bool { return 2*int(quicker.Load()) > len(peers) }
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Go(func() {
			ctx, heard := context.WithCancel(search)
			defer heard()
			var beat struct {
				Ready bool
				Lag   time.Duration // in ms
			}
			_ = listenToPulse(ctx, peer, func(line []byte) { // a failure leaves it not ready
				heard()
				_ = json.Unmarshal(line, &beat)
			})
			if beat.Ready && lagRatio*beat.Lag*time.Millisecond < lag {
				quicker.Add(1)
			}
			if most() {
				found()
			}
		})
	}
	asking.Wait()
	return most()
}
