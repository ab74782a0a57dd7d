// Package faulty wraps a transport so that a test can cut links, one way or both, and reset
// connections, with no privileges and no firewall.
//
// Every process of the cluster wraps its transport under a name of its own, such as its process id,
// and follows one file:
//
//	t := faulty.New(tcp.New(tcp.Config{}), strconv.Itoa(os.Getpid()))
//	err := t.Follow(ctx, "faults.json")
//
// Whoever runs the test writes that file:
//
//	err := faulty.Rules{Cuts: []faulty.Link{{From: "4711", To: faulty.Anyone}}}.Save("faults.json")
//
// Within one process, [Transport.Apply] does the same with no file.
package faulty

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"fernhollow.example/baton/transport"
)

var errReset = errors.New("connection reset by a fault rule")

// Transport is a [transport.Transport] that obeys [Rules]. It can talk only to others of its kind.
type Transport struct {
	inner   transport.Transport
	name    string
	current atomic.Pointer[edition]

	mu   sync.Mutex
	ties map[*tie]struct{}
}

// edition is the rules for a while.
type edition struct {
	Rules
	replaced chan struct{}
}

// tie is something that a reset ends: a connection, or an AwaitExit.
type tie struct {
	peer  string
	ctx   context.Context
	sever context.CancelCauseFunc
}

// New wraps a transport, with no faults yet. name is what a [Link] calls this process.
func New(inner transport.Transport, name string) *Transport {
	t := &Transport{inner: inner, name: name, ties: map[*tie]struct{}{}}
	t.current.Store(&edition{replaced: make(chan struct{})})
	return t
}

// Apply replaces the rules.
func (t *Transport) Apply(rules Rules) {
	t.mu.Lock()
	defer t.mu.Unlock()
	rules.Cuts = slices.Clone(rules.Cuts)
	old := t.current.Swap(&edition{rules, make(chan struct{})})
	resets := rules.Resets[min(len(old.Resets), len(rules.Resets)):]
	for tie := range t.ties {
		if covers(resets, t.name, tie.peer) || covers(resets, tie.peer, t.name) {
			tie.sever(errReset)
		}
	}
	close(old.replaced)
}

func (t *Transport) tieTo(ctx context.Context, peer string) *tie {
	tie := &tie{peer: peer}
	tie.ctx, tie.sever = context.WithCancelCause(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ties[tie] = struct{}{}
	context.AfterFunc(tie.ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.ties, tie)
	})
	return tie
}

// awaitLink waits while a link is cut.
func (t *Transport) awaitLink(ctx context.Context, from, to string) error {
	for ctx.Err() == nil {
		rules := t.current.Load()
		if !covers(rules.Cuts, from, to) {
			return nil
		}
		select {
		case <-rules.replaced:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// Dial implements [transport.Transport].
func (t *Transport) Dial(ctx context.Context, address string) (transport.Conn, error) {
	inner, peer, err := t.reach(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := inner.Send([]byte(t.name)); err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return t.newConn(inner, peer), nil
}

// AwaitExit implements [transport.Transport].
func (t *Transport) AwaitExit(ctx context.Context, address string) error {
	probe, peer, err := t.reach(ctx, address)
	if err != nil {
		return err
	}
	_ = probe.Close()
	tie := t.tieTo(ctx, peer)
	defer tie.sever(nil)
	verdict := t.inner.AwaitExit(tie.ctx, address)
	if err := t.awaitLink(tie.ctx, peer, t.name); err != nil {
		return err
	}
	return verdict
}

// reach connects to a listener, learns its name, and waits until neither direction is cut.
func (t *Transport) reach(ctx context.Context, address string) (transport.Conn, string, error) {
	inner, err := t.inner.Dial(ctx, address)
	if err != nil {
		return nil, "", err
	}
	peer, err := receiveName(ctx, inner)
	if err == nil {
		err = t.awaitLink(ctx, t.name, peer)
	}
	if err == nil {
		err = t.awaitLink(ctx, peer, t.name)
	}
	if err != nil {
		_ = inner.Close()
		return nil, "", fmt.Errorf("dial %s: %w", address, err)
	}
	return inner, peer, nil
}

// receiveName reads a connection's first frame, in which the peer names itself.
func receiveName(ctx context.Context, inner transport.Conn) (string, error) {
	stop := context.AfterFunc(ctx, func() { _ = inner.Close() })
	name, err := inner.Receive()
	if !stop() {
		return "", ctx.Err()
	}
	return string(name), err
}
