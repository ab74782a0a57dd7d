// Package endpoint gives a process a stable name that can move between processes, and links to
// other names that are fenced by lease proofs.
//
// One process at a time holds a name, under a lease and an epoch. A [Link] joins two holders, each
// under one epoch. It delivers messages once and in order, across cuts of any length, and never
// delivers one after its sender's name has got a newer epoch. So a holder that froze, lost its
// name and woke up cannot be mistaken for its successor.
//
// A link does not follow a name. When it ends, dial the name again.
package endpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

const (
	// maxUnaccepted is how many links may wait for Accept. Further dials are hung up on.
	maxUnaccepted = 128
	redialEvery   = 50 * time.Millisecond
)

var (
	// ErrFenced means that the peer no longer holds its name under the link's epoch.
	ErrFenced = errors.New("the peer has left, died or lost its name")
	// ErrBroken means that a link has ended though its peer may still hold its name: the peer gave up
	// before its Dial returned, or broke the protocol.
	ErrBroken = errors.New("the link is broken")
	// ErrClosed means that this endpoint, or this side of a link, was closed.
	ErrClosed = errors.New("closed")
)

// Config sets an endpoint up. Only Directory is required.
type Config struct {
	Directory directory.Directory
	// Transport defaults to TCP with no key, which listens only on loopback.
	Transport transport.Transport
	// Listen defaults to a free port on loopback.
	Listen string
	// Advertise is the host, or host:port, that peers dial. The default is the listening address.
	Advertise string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Endpoint is a name that this process holds, under one epoch. It is safe for concurrent use.
type Endpoint struct {
	directory directory.Directory
	node      *node.Node
	identity  link.Identity
	incoming  chan *Link

	// Guarded by the node's lock.
	links     *link.Table
	releasing bool
}

// Claim takes a name. If another process holds it, Claim waits until that one releases it or
// its lease ends. ctx bounds only the wait.
func Claim(ctx context.Context, name string, config Config) (*Endpoint, error) {
	if config.Directory == nil {
		return nil, errors.New("no directory is configured")
	}
	if config.Transport == nil {
		config.Transport = tcp.New(tcp.Config{})
	}
	e := &Endpoint{directory: config.Directory, incoming: make(chan *Link, maxUnaccepted)}
	logger, _ := spool.Logger(cmp.Or(config.Logger, slog.Default())) // the node logs under its lock
	var err error
	e.node, err = node.New(node.Config{
		Directory: config.Directory, Transport: config.Transport, Listen: cmp.Or(config.Listen, "127.0.0.1:0"),
		Advertise: config.Advertise, Logger: logger, Load: func() int { return e.links.Sessions() },
	}, (*machine)(e))
	if err != nil {
		return nil, err
	}
	e.node.Start()
	if err := e.node.Claim(ctx, name); err != nil {
		e.Close()
		return nil, fmt.Errorf("claim %s: %w", name, err)
	}
	e.node.Inspect(func(clock.Time) { e.identity = e.links.Identity() })
	return e, nil
}

// Name returns the endpoint's name.
func (e *Endpoint) Name() string { return e.identity.Name }

// Epoch returns the epoch of this claim of the name.
func (e *Endpoint) Epoch() directory.Epoch { return e.identity.Epoch }

// Done is closed when the endpoint has been closed or released, or has lost its lease.
// To go on after a lost lease, claim the name again.
func (e *Endpoint) Done() <-chan struct{} { return e.node.Context().Done() }

// Err is nil until Done, and then ErrClosed or directory.ErrLost.
func (e *Endpoint) Err() error {
	err := context.Cause(e.node.Context())
	if errors.Is(err, node.ErrLeft) {
		return ErrClosed
	}
	return err
}

// Dial connects to whoever holds a name, and waits for it to have a holder that answers, also
// through an outage of the directory.
func (e *Endpoint) Dial(ctx context.Context, name string) (*Link, error) {
	for {
		l, err := e.dialOnce(ctx, name)
		if err == nil {
			return l, nil
		}
		select {
		case <-e.Done():
			return nil, e.Err()
		case <-time.After(redialEvery):
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w: %w", name, err, ctx.Err())
		}
	}
}

func (e *Endpoint) dialOnce(ctx context.Context, name string) (*Link, error) {
	holder, err := e.directory.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	var l *Link
	if !e.node.Do(func(now clock.Time) {
		l = e.newLink(e.links.Dial(link.PeerOf(holder), true, now))
		l.dialed = true
		l.session.Hold()
	}) {
		return nil, e.Err()
	}
	if err := l.await(ctx, func(clock.Time) bool { return l.confirm() }); err != nil {
		l.abort(err)
		return nil, err
	}
	return l, nil
}

// Accept returns the next link that a peer has dialed.
func (e *Endpoint) Accept(ctx context.Context) (*Link, error) {
	select {
	case l := <-e.incoming:
		return l, nil
	case <-e.Done():
		return nil, e.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Release ends every link and frees the name, so that a successor need not wait for the lease.
// Messages that peers have not received by then are fenced. If ctx ends first, the lease runs out instead.
func (e *Endpoint) Release(ctx context.Context) {
	e.node.Inspect(func(clock.Time) { e.releasing = true })
	e.node.Leave(ctx)
}

// Close stops at once, as a crash would. The name is free when its lease has run out.
func (e *Endpoint) Close() { e.node.Stop(ErrClosed) }

// machine is an endpoint as its node sees it.
type machine Endpoint

func (m *machine) Start(links *link.Table) { m.links = links }
func (*machine) Stop(clock.Time)           {}
func (*machine) Tick(clock.Time)           {}
func (*machine) Deadline() clock.Time      { return clock.Never }

func (m *machine) Message(s *link.Session, message []byte, _ clock.Time) error {
	l, known := s.User.(*Link)
	if !known {
		if len(m.incoming) == cap(m.incoming) {
			s.Close()
			return nil
		}
		l = (*Endpoint)(m).newLink(s)
		m.incoming <- l
	} else if !l.dialed {
		l.confirmed = true
		s.Persist(true)
	}
	return l.take(message)
}

func (m *machine) Closed(s *link.Session, why link.Reason, _ clock.Time) {
	switch l, ok := s.User.(*Link); {
	case !ok:
	case m.releasing:
		l.end(ErrClosed)
	case why == link.Exited, why == link.Refused, why == link.Left && l.confirmed:
		l.end(ErrFenced)
	default:
		l.end(ErrBroken)
	}
}
