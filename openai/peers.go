package openai

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
)

// This file tells a stream whose parser is down whether another gateway could take it. Gateways may share
// an engine, and a stream that is cut with nowhere to go loses its work.

// Each round asks some peers at random, and its answer counts for a while.
const peersPerRound, peersAnswerTime = 8, 500 * time.Millisecond

type peers struct {
	gateway *baton.Gateway

	mu      sync.Mutex
	askedAt time.Time
	allDown bool
}

// areDown reports whether some peers answer, and none of those serves. A client may reach peers that we cannot.
func (p *peers) areDown() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.askedAt) < peersAnswerTime {
		return p.allDown
	}
	search, found := context.WithCancel(context.Background())
	defer found()
	var answered atomic.Bool
	var asking sync.WaitGroup
	all := p.gateway.Peers()
	for _, peer := range all[:min(len(all), peersPerRound)] {
		asking.Go(func() {
			ctx, heard := context.WithCancel(search)
			defer heard()
			_ = listenToPulse(ctx, peer, func(line []byte) { // a failure is no answer
				answered.Store(true)
				if heard(); bytes.Contains(line, []byte(`"serving":true`)) {
					found()
				}
			})
		})
	}
	asking.Wait()
	p.askedAt, p.allDown = time.Now(), answered.Load() && search.Err() == nil
	return p.allDown
}
