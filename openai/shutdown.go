package openai

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/sys/rawio"
)

// This file ends a server without cutting a reply. A load balancer cuts the connections of a server
// that has stopped listening, with whatever they still hold, so the listener closes last.

const (
	shutdownPoll = 20 * time.Millisecond
	readerPoll   = 100 * time.Millisecond
	// firstRequestInShutdown is how long a shutdown waits for a new connection's request.
	firstRequestInShutdown = 100 * time.Millisecond
)

// replies has the connections whose latest request was an accepted completion.
type replies struct {
	closing atomic.Bool
	begin   func() (done func()) // counts a reply as the gateway's work

	mu    sync.Mutex
	conns map[*connection]*outgoing
}

// outgoing is a reply on its way. It is the gateway's work until a look in a drain finds it sent, or its connection closes.
type outgoing struct {
	generation *baton.Stream // nil if it runs elsewhere, and once the handler has returned
	done       func()
}

// add returns what to call once the reply is all written.
func (r *replies) add(c *connection, generation *baton.Stream) (written func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conns[c] == nil {
		r.conns[c] = &outgoing{generation, sync.OnceFunc(r.begin())}
	}
	reply := r.conns[c]
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		reply.generation = nil // or an idle connection would keep its tokens
	}
}

func (r *replies) remove(c *connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reply := r.conns[c]; reply != nil {
		reply.done()
	}
	delete(r.conns, c)
}

// look judges a client once its generation has ended, since until then it may catch up.
// The reply of one that is behind stays work until it has closed, as a load balancer may hold much of it.
func (r *replies) look(c *connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reply := r.conns[c]
	if reply == nil || reply.generation != nil && !reply.generation.Ended() {
		return
	}
	written := c.idle.Load() // first, so that no write comes after the count
	if c.socket != nil && c.stream == nil {
		_ = c.socket.Control(func(fd uintptr) { c.behind.CompareAndSwap(false, rawio.Unsent(fd) > 0) })
	}
	if written && !c.behind.Load() {
		reply.done()
	}
}

// watchReaders looks for slow ones while the gateway drains or is cordoned, until ctx ends.
func (s *Server) watchReaders(ctx context.Context) {
	for ticks := time.Tick(readerPoll); ctx.Err() == nil; <-ticks {
		if s.gateway.Pulse().Draining {
			s.connections.replies.noteSlowReaders()
		}
	}
}

// noteIdleness has each connection know whether its last reply is all written.
func noteIdleness(server *http.Server) {
	guard := server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		guard(conn, state)
		conn.(*connection).idle.Store(state == http.StateIdle)
		conn.(*connection).awaited.Store(state == http.StateIdle)
	}
}

// noteSlowReaders returns the number of connections.
func (r *replies) noteSlowReaders() int {
	r.mu.Lock()
	conns := slices.Collect(maps.Keys(r.conns))
	r.mu.Unlock()
	for _, c := range conns {
		r.look(c)
		if c.behind.Load() && c.idle.Load() {
			_ = c.Close() // or its client would keep it for the next request
		}
	}
	return len(conns)
}

// Shutdown refuses new requests, waits until the replies in progress have been read and load balancers
// have had time to see /ready fail, and then stops listening. When ctx ends, it cuts the replies.
// Drain the gateway first, so that it hands its streams off.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.writers.stop()
	replies := &s.connections.replies
	replies.closing.Store(true)
	s.balancers.leave(ctx)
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

// Close leaves a client that is behind to close first, since nothing else shows that it has read all.
func (c *connection) Close() error {
	c.all.replies.look(c)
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
