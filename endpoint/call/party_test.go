package call_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/call"
	"fernhollow.example/baton/transport"
)

// unreaped is a directory with no reaper: only a claim frees the name of a lapsed lease.
type unreaped struct {
	directory.Directory
	lapsed sync.Map // of directory.Lease, by name
}

func (d *unreaped) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	if lease, found := d.lapsed.LoadAndDelete(record.Name); found {
		_ = lease.(directory.Lease).Release(ctx)
	}
	return d.Directory.Claim(ctx, record)
}

// party stands for a server's process. It reports each step of a move, and can be frozen or killed.
type party struct {
	counter
	*unreaped
	transport.Transport
	cluster *cluster
	ctx     context.Context
	stop    func()
	report  func(step string)

	frozen    sync.RWMutex
	wasFrozen atomic.Bool
	leases    sync.Map // of directory.Lease
	sockets   sync.Map // of what has a Close
}

func (p *party) serve() (*call.Server, error) {
	config := p.cluster.config
	config.Directory, config.Transport = p, p
	server, err := call.Serve(p.ctx, "counter", config, p)
	if err == nil {
		context.AfterFunc(p.cluster.ctx, server.Endpoint().Close)
	}
	return server, err
}

func (p *party) awaitThaw() {
	p.frozen.RLock()
	defer p.frozen.RUnlock()
}

func (p *party) step(name string) {
	p.report(name)
	p.awaitThaw()
}

// freeze stops the party until its leases have lapsed, and then until wake is closed.
func (p *party) freeze(wake <-chan struct{}) {
	p.wasFrozen.Store(true)
	p.frozen.Lock()
	time.AfterFunc(directory.DefaultLease, func() {
		defer p.frozen.Unlock()
		for name, lease := range p.leases.Range {
			p.lapsed.Store(name, lease)
		}
		<-wake
		for _, lease := range p.leases.Range {
			_ = lease.(directory.Lease).Release(p.ctx)
		}
	})
}

func (p *party) pause() {
	now := make(chan struct{})
	close(now)
	p.freeze(now)
}

func (p *party) unplug() { p.freeze(p.cluster.ctx.Done()) }

func (p *party) kill() {
	p.unplug()
	for socket := range p.sockets.Range {
		_ = socket.(interface{ Close() error }).Close()
	}
}

func (p *party) Snapshot() ([]byte, error) {
	p.step("snapshots")
	return p.counter.Snapshot()
}

func (p *party) Restore(state []byte) error {
	p.step("restores")
	return p.counter.Restore(state)
}

func role(name string) string {
	switch {
	case name == "counter":
		return "name"
	case strings.HasSuffix(name, "/handover"):
		return "notice"
	}
	return "giver"
}

func (p *party) Lookup(ctx context.Context, name string) (directory.Record, error) {
	p.step("looks up the " + role(name))
	return p.unreaped.Lookup(ctx, name)
}

func (p *party) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	p.awaitThaw()
	lease, err := p.unreaped.Claim(ctx, record)
	if err != nil {
		return nil, err
	}
	p.leases.Store(record.Name, lease)
	p.step("has claimed the " + role(record.Name))
	return partyLease{lease, p}, nil
}

type partyLease struct {
	directory.Lease
	party *party
}

func (l partyLease) Release(ctx context.Context) error {
	l.party.step("releases the " + role(l.Record().Name))
	defer l.party.step("has released the " + role(l.Record().Name))
	return l.Lease.Release(ctx)
}

// Remaining hides the renewals that the directory in memory goes on making for a frozen party.
func (l partyLease) Remaining() time.Duration {
	if left := l.Lease.Remaining(); !l.party.wasFrozen.Load() {
		return left
	}
	return 0
}

func (l partyLease) Abandon() {
	l.party.awaitThaw()
	l.Lease.Abandon()
}

func (p *party) Dial(ctx context.Context, address string) (transport.Conn, error) {
	p.awaitThaw()
	return p.own(p.Transport.Dial(ctx, address))
}

func (p *party) Listen(address string) (transport.Listener, error) {
	listener, err := p.Transport.Listen(address)
	if err != nil {
		return nil, err
	}
	p.sockets.Store(listener, nil)
	return partyListener{listener, p}, nil
}

func (p *party) own(conn transport.Conn, err error) (transport.Conn, error) {
	if err != nil {
		return nil, err
	}
	p.sockets.Store(conn, nil)
	return partyConn{conn, p}, nil
}

type partyListener struct {
	transport.Listener
	party *party
}

func (l partyListener) Accept() (transport.Conn, error) { return l.party.own(l.Listener.Accept()) }

type partyConn struct {
	transport.Conn
	party *party
}

func (c partyConn) Send(frames ...[]byte) error {
	c.party.awaitThaw()
	if c.party.ctx.Err() != nil { // so that the peer acts on each last message before it hears the goodbye
		defer time.Sleep(50 * time.Millisecond)
	}
	return c.Conn.Send(frames...)
}

func (c partyConn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	if len(frame) > 4<<10 {
		c.party.report("receives the state")
	}
	c.party.awaitThaw()
	return frame, err
}
