// Package member runs one member of the directory inside this process: an etcd server, a relay
// that batches renewals, and a reaper. It is apart from package etcd so that a program that only
// uses a directory does not link the server.
//
// A member that cannot show that it belongs and is current stays out, and says which [Order] ends that.
// It belongs if the directory has no seat for its name at another address. It is current if its disk
// is sound and those who could have seen its log get further have not. Before it starts etcd it asks
// the others how they stand, and [decide] picks a course. Before it serves, it compares its data with theirs.
//
// What that comes to:
//
//   - A member whose folder is a copy waits for a leader, or for all other members.
//   - After most members restart, names are kept. New claims wait one lease, and up to 10 s more if a member is
//     missing. Nodes that need a name serve as guests until most gateways have reached the members, or half have
//     restarted.
//   - If most return with old disks, the first node that has seen newer data makes them forget all names. A gateway
//     remembers that in its history folder, also across resets. Running nodes claim their names again, and keep their
//     work.
//   - If most start empty and meet none with data, running nodes claim their names again too. New ones serve as guests
//     until all gateways have reached the members.
package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/internal/sys/spool"
)

// maxMembers is the most that etcd recommends.
const maxMembers = 7

// Config describes one member.
type Config struct {
	Name string
	// DataDir is created if missing. The member replaces contents that are damaged or out of date.
	DataDir string
	// ClientAddress and PeerAddress are where the member listens, each host:port.
	ClientAddress, PeerAddress string
	// Peers maps the name of every member, this one included, to the peer address by which the
	// others reach it. If empty, this member is the only one. To change the members, restart each in
	// turn with the new list: one that the list leaves out loses its place when it stops.
	// A member gets a new address only by the order [Move].
	Peers map[string]string
	// NewCluster is the operator's word that no stage or gateway of an earlier directory runs. Members that start
	// empty cannot tell, so without it they give those only guests' names. Set it on all, for the first start only.
	NewCluster bool
	// TLS, if set, guards both ports and must ask for client certificates. All members must have
	// the same certificate, or ones whose chains end in the same authority and share a DNS name.
	// A member shows the first of its Certificates, and trusts the authorities of them all.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Member is a running member.
type Member struct {
	cfg       Config
	log       *slog.Logger
	flushLog  func()
	started   time.Time
	disk      *disk
	peerTLS   transport.TLSInfo
	peers     *http.Client
	clients   *lobby
	relay     *relay.Server
	gate      *gate
	server    atomic.Pointer[server]  // nil while etcd is not running
	front     atomic.Pointer[handOff] // where gRPC connections go
	condition condition
	heard     lastHeard
	delays    atomic.Pointer[map[string]time.Duration] // standing.Delays
	callers   callers

	stop context.CancelFunc
	done chan struct{}
	err  error // set before done is closed
}

// Start returns once the member listens, and ctx bounds only that. The member then finds the
// others by itself, and takes clients once it is a voter.
func Start(ctx context.Context, cfg Config) (_ *Member, err error) {
	cfg.Peers = maps.Clone(cfg.Peers)
	if len(cfg.Peers) == 0 {
		cfg.Peers = map[string]string{cfg.Name: cfg.PeerAddress}
	}
	if err := cfg.check(); err != nil {
		return nil, err
	}
	log, flushLog := spool.Logger(cmp.Or(cfg.Logger, slog.Default())) // a log that blocks must not stop Raft
	m := &Member{cfg: cfg, log: log, flushLog: flushLog, started: time.Now(), peers: newPeerClient(cfg.TLS), done: make(chan struct{})}
	m.relay = relay.NewServer(m.commit)
	m.condition.note(errors.New("it is starting"))
	bypassProxy(cfg, m.log)
	var opened []func() error
	closeAll := func() (err error) {
		for _, closeOne := range opened {
			if closeErr := closeOne(); !errors.Is(closeErr, net.ErrClosed) {
				err = errors.Join(err, closeErr)
			}
		}
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, closeAll())
		}
	}()

	if m.gate, err = newGate(); err != nil {
		return nil, err
	}
	opened = append(opened, m.gate.close)
	clientLimit, peerLimit := portLimits()
	clientListener, err := new(net.ListenConfig).Listen(ctx, "tcp", cfg.ClientAddress)
	if err != nil {
		return nil, fmt.Errorf("the directory's client port: %w", err)
	}
	clientTLS := cfg.TLS.Clone()
	if clientTLS != nil {
		clientTLS.NextProtos = slices.Concat(clientTLS.NextProtos, []string{dial.GRPC}) // gRPC insists
	}
	m.clients = newLobby(rawListener{clientListener}, clientLimit, clientTLS, m.gate, m.log)
	opened = append(opened, m.clients.Close)
	peerListener, err := transport.NewTimeoutListener(cfg.PeerAddress, "http", nil, rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if err != nil {
		return nil, fmt.Errorf("the directory's peer port: %w", err)
	}
	peerLobby := newLobby(peerListener, peerLimit, cfg.TLS, m.gate, m.log)
	peerServer := m.newPeerServer()
	opened = append(opened, peerLobby.Close, peerServer.Close)
	if m.disk, err = openDisk(cfg, m.log); err != nil {
		return nil, err
	}
	opened = append(opened, m.disk.close)
	if cfg.TLS != nil {
		if m.peerTLS, err = writePeerTLS(cfg.TLS, m.disk.path(tlsFolder)); err != nil {
			return nil, err
		}
	}

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	m.stop = stop
	go func() {
		var ports sync.WaitGroup
		open, dismiss := context.WithCancel(context.Background())
		m.refuseClients()
		ports.Go(func() { m.relay.Run(open) })
		ports.Go(m.clients.run)
		ports.Go(peerLobby.run)
		ports.Go(func() { m.acceptClients(open) })
		ports.Go(func() { _ = peerServer.Serve(peerLobby) }) // it fails only when closed
		m.err = errors.Join(m.supervise(running), closeAll())
		dismiss()
		m.front.Load().dismiss()
		ports.Wait()
		m.peers.CloseIdleConnections()
		flushLog()
		close(m.done)
	}()
	return m, nil
}

// Wait returns when the member has stopped: nil after Close, or else why it could not go on.
func (m *Member) Wait() error {
	<-m.done
	return m.err
}

// Close hands over leadership, if the member has it, and stops the member.
func (m *Member) Close() error {
	m.stop()
	return m.Wait()
}

func (c Config) check() error {
	switch _, listed := c.Peers[c.Name]; {
	case c.Name == "":
		return errors.New("the directory member has no name")
	case c.DataDir == "":
		return errors.New("the directory member has no data folder")
	case !listed:
		return fmt.Errorf("the list of peers must include this member, %q", c.Name)
	case len(c.Peers) > maxMembers:
		return fmt.Errorf("the directory has %d members, and the limit is %d", len(c.Peers), maxMembers)
	case c.TLS != nil && (len(c.TLS.Certificates) == 0 || c.TLS.ClientAuth < tls.RequireAnyClientCert):
		return errors.New("the directory's TLS settings need a certificate, and must require one of clients")
	}
	names := map[string]string{}
	for name, address := range c.Peers {
		host, port, err := net.SplitHostPort(address)
		if number, _ := strconv.ParseUint(port, 10, 32); err != nil || host == "" || number == 0 || number > 65535 {
			return fmt.Errorf("the peer address of %s, %q, is not of the form host:port", name, address)
		}
		if other, taken := names[address]; taken {
			return fmt.Errorf("%s and %s have the same peer address, %s", name, other, address)
		}
		names[address] = name
	}
	return nil
}

func (c Config) url(address string) string {
	if c.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}

// addressOf undoes url.
func addressOf(url string) string {
	_, address, _ := strings.Cut(url, "://")
	return address
}

func (c Config) names() []string { return slices.Sorted(maps.Keys(c.Peers)) }

// peerURLs returns every member's, by name.
func (c Config) peerURLs() map[string]string {
	urls := map[string]string{}
	for name, address := range c.Peers {
		urls[name] = c.url(address)
	}
	return urls
}

// clientAddress is where clients can reach this member.
func (m *Member) clientAddress() string {
	host, port, _ := net.SplitHostPort(m.clients.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(m.cfg.Peers[m.cfg.Name])
	}
	return net.JoinHostPort(host, port)
}

// localAddress is where this process can reach its client port, which behind NAT is not where clients do.
func (m *Member) localAddress() string {
	host, port, _ := net.SplitHostPort(m.clients.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1" // Go listens on both families for either wildcard
	}
	return net.JoinHostPort(host, port)
}
