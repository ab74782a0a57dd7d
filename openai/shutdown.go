package openai

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/internal/sys/rawio"
)

// This file ends a server without cutting a reply. A load balancer cuts the connections of a server
// that has stopped listening, with whatever they still hold, so the listener closes last.

const (
	shutdownPoll = 20 * time.Millisecond
	// firstRequestInShutdown is how long a shutdown waits for a new connection's request.
	firstRequestInShutdown = 100 * time.Millisecond
)

// replies has the connections whose latest request was an accepted completion.
type replies struct {
	closing atomic.Bool

	mu    sync.Mutex
	conns map[*connection]struct{}
}

func (r *replies) add(c *connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.conns[c] = struct{}{}
}

func (r *replies) remove(c *connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.conns, c)
}

// noteSlowReaders returns the number of connections.
func (r *replies) noteSlowReaders() int {
	r.mu.Lock()
	conns := slices.Collect(maps.Keys(r.conns))
	r.mu.Unlock()
	for _, c := range conns {
		if c.socket != nil && c.stream == nil {
			_ = c.socket.Control(func(fd uintptr) { c.behind.CompareAndSwap(false, rawio.Unsent(fd) > 0) })
		}
	}
	return len(conns)
}

// Shutdown refuses new requests, waits until the replies in progress have been read, and then stops
// listening. When ctx ends, it cuts them. Drain the gateway first, so that it hands its streams off.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.writers.stop()
	replies := &s.connections.replies
	replies.closing.Store(true)
	for replies.noteSlowReaders() > 0 && ctx.Err() == nil {
		s.http.SetKeepAlivesEnabled(false) // which closes each connection once its reply is written
		time.Sleep(shutdownPoll)
	}
	s.pulses.stop()
	for _, conn := range s.connections.Conns() {
		if !conn.Asked() { // net/http would wait 5 s for a connection that a client opened in reserve
			_ = conn.SetReadDeadline(time.Now().Add(firstRequestInShutdown))
		}
	}
	err := s.http.Shutdown(ctx)
	if err != nil {
		_ = s.http.Close()
	}
	s.connections.sharing.shutdown(ctx)
	for _, conn := range s.connections.Conns() {
		_ = conn.Close()
	}
	for s.tunnels.open.Load() > 0 && ctx.Err() == nil {
		time.Sleep(shutdownPoll)
	}
	return err
}

// Close leaves a client that is behind in a shutdown to close first, since nothing else shows that it has read all.
func (c *connection) Close() error {
	if !c.behind.Load() || c.failed.Load() {
		return c.closeNow()
	}
	c.lingering.Do(func() {
		_ = c.CloseWrite()
		limit := time.AfterFunc(time.Duration(c.all.stall.Load()), func() { _ = c.closeNow() })
		go func() {
			_, _ = io.Copy(io.Discard, c.Conn.Conn)
			limit.Reset(0)
		}()
	})
	return nil
}

func (c *connection) closeNow() error {
	c.all.replies.remove(c)
	return c.Conn.Close()
}
