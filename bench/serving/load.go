package main

import (
	"context"
	"fmt"
	"referee/testbed"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// patience is how long a client waits for a token before it gives the stream up.
	patience = 45 * time.Second
	// retryDelay precedes a new try of a request that failed before its first token.
	retryDelay = 50 * time.Millisecond
)

// A load is clients that each ask for one stream after another.
type load struct {
	urls     []string
	tokens   int // in a stream
	expected func(prompt string, n int) string

	ctx      context.Context
	cancel   context.CancelFunc
	size     int
	clients  sync.WaitGroup
	timing   atomic.Bool
	closing  atomic.Bool
	received atomic.Int64 // tokens

	mu    sync.Mutex
	tally tally
}

func newLoad(c *cluster, tokens int) *load {
	l := &load{urls: c.urls(), tokens: tokens, expected: c.expected}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// grow starts clients, over one second, until there are n.
func (l *load) grow(n int) {
	first := l.size
	for ; l.size < n; l.size++ {
		id := l.size
		l.clients.Go(func() {
			time.Sleep(time.Second * time.Duration(id-first) / time.Duration(n-first))
			// First streams differ in length, so that later requests arrive evenly.
			tokens := l.tokens/2 + l.tokens*(id-first)/(n-first)
			for turn := 0; !l.closing.Load(); turn++ {
				prompt := fmt.Sprintf("%06d %06d ", id, turn) + strings.Repeat("word ", 20)
				s := l.request(prompt, tokens, id+turn)
				verdict := s.verdict(l.expected)
				l.mu.Lock()
				l.tally.add(s, verdict)
				l.mu.Unlock()
				tokens = l.tokens
			}
		})
	}
	time.Sleep(time.Second)
}

// request tries the front ends in turn, as a load balancer would, until one sends a token. It never resumes a stream.
func (l *load) request(prompt string, tokens, front int) stream {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	giveUp := time.AfterFunc(patience, cancel)
	defer giveUp.Stop()

	s := stream{prompt: prompt, asked: tokens}
	var text strings.Builder
	last := time.Now()
	got := func(piece string) {
		now := time.Now()
		if l.timing.Load() {
			s.waited(now.Sub(last), text.Len() == 0)
		}
		last = now
		giveUp.Reset(patience)
		text.WriteString(piece)
		l.received.Add(int64(countTokens(piece)))
	}
	for ; ; front++ {
		s.err = complete(ctx, l.urls[front%len(l.urls)], prompt, tokens, got)
		if s.text = text.String(); s.text != "" {
			return s
		}
		s.tries++
		if l.closing.Load() && s.tries > len(l.urls) {
			return s
		}
		if !testbed.Sleep(ctx, retryDelay) {
			return s
		}
	}
}

// beginTiming leaves the waits of the warm-up behind.
func (l *load) beginTiming() { l.timing.Store(true) }

// finish lets the running streams end.
func (l *load) finish() tally {
	l.closing.Store(true)
	l.clients.Wait()
	return l.tally
}

// abandon cuts the running streams, which then count as lost.
func (l *load) abandon() tally {
	l.closing.Store(true)
	l.cancel()
	return l.finish()
}
