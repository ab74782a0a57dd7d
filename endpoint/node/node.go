// Package node runs a protocol state machine over a real transport, directory and clock.
//
// One lock guards the link table and the machine. Whichever goroutine has an event (a connection's reader,
// the timer, a caller of Do) takes it, applies that event and others that wait, lets go, and writes what
// came of them. So on a node that keeps up, a frame crosses no channel on its way through the process.
//
// Nothing that keeps a node alive waits behind its other work. Events wait for the lock in four queues: reads such as
// /pulse and /metrics; clients' requests; the node's own timer, lease and jury; and frames from other nodes. Each turn
// gives every queue about a millisecond, so a flood of requests delays only other requests. A lease is renewed without
// the lock, but a node that is stuck in one turn stops renewing, so that it is replaced.
//
// A dial names the process and epoch that it expects, and any other process refuses it. So a stale address costs one
// failed dial.
package node

import (
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/transport"
)

// Machine is the protocol that a node runs.
type Machine interface {
	link.Handler
	// Start gives the machine the table of a new instance, and Stop takes it away.
	Start(links *link.Table)
	Stop(now clock.Time)
	// Tick is called after every turn of events, and at Deadline.
	Tick(now clock.Time)
	Deadline() clock.Time
}

// Config sets a node up.
type Config struct {
	Directory directory.Directory
	Transport transport.Transport
	Listen    string
	// Advertise is a host, or host:port. If empty, it is the address that the listener is bound to.
	Advertise string
	Logger    *slog.Logger
	// Audit may be nil. It is the record that the machine writes to, and the node commits it before
	// anything is sent and at the end of every turn.
	Audit record.Log
	// Meta describes the node in the directory, and Load is its figure there. Load runs under the lock, in every turn.
	Meta []byte
	Load func() int
	// MayStartAnew reports whether a new instance would cost no work. Only Visit needs it. It runs under the lock.
	MayStartAnew func(now clock.Time) bool
	// Stage is set if the node keeps its state as a guest. Its methods run under the lock.
	Stage jury.Stage
	// Reclaim makes a node outlast its epoch. A jury extends its lease while the directory is away.
	// If the lease ends all the same, it claims its name again, as a new instance.
	Reclaim bool
	// Juror, if set, has the node serve on others' juries. It must then call [Node.Watch].
	Juror *JurorConfig
	// Displaced is called if another process has that name by then. It claims another name, or returns
	// the reason to stop. If it is nil, the reason is ErrReplaced.
	Displaced func(ctx context.Context, name string) error
	// Answer handles questions from [Ask]. It may be nil.
	Answer func(Question) ([]byte, error)
}

// Node is one process's presence in the cluster.
type Node struct {
	dialServer atomic.Pointer[func() (net.Conn, error)] // see AcceptTunnels

	config   Config
	home     home // may be nil
	machine  Machine
	listener transport.Listener
	address  string
	ctx      context.Context // ends when the node stops
	stop     context.CancelCauseFunc
	random   *rand.Rand

	incarnation atomic.Uint64
	move        atomic.Pointer[move] // the latest, or nil
	toldHolder  atomic.Uint64        // an instance; see tellHolder
	farewell    farewell
	load        atomic.Int64 // as of the last tick, so that renewals need no lock
	batchedAt   atomic.Int64 // a clock.Time; see crowdGap
	line        line
	post        post

	// Guarded by the lock.
	stopped    bool
	leaving    bool
	links      *link.Table
	network    *network
	court      *jury.Court
	seats      seats                                // has its own lock
	apply      func([]directory.Change, clock.Time) // see Watch
	retired    link.Stats                           // of earlier tables
	viewed     bool                                 // the directory has answered a watch
	guest      directory.Record                     // see Visit
	name       string
	guestSince clock.Time // if that is a guest's
	lease      directory.Lease
	announced  func(meta []byte) []byte // see Announce
	alarm      *clock.Alarm
	wakeAt     clock.Time
	resumeAt   clock.Time // when postponed messages go

	dialErrors map[string]error // by address
	drainedAs  map[uint64]bool  // the instances that were asked to drain
	lapses     lapses
}

// NewRandom returns a generator with an unguessable seed.
func NewRandom() *rand.Rand {
	var seed [16]byte
	_, _ = crand.Read(seed[:]) // it cannot fail
	return rand.New(rand.NewPCG(binary.LittleEndian.Uint64(seed[:]), binary.LittleEndian.Uint64(seed[8:])))
}

// New listens, but takes no connection until Start.
func New(config Config, machine Machine) (*Node, error) {
	listener, err := config.Transport.Listen(config.Listen)
	if err != nil {
		return nil, err
	}
	address, err := advertised(config.Advertise, listener.Address())
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	if advertiser, ok := listener.(transport.Advertiser); ok {
		advertiser.Advertise(address)
	}
	alarm, err := clock.NewAlarm()
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	n := &Node{
		config: config, home: homeOf(config.Directory), machine: machine, listener: listener, address: address, random: NewRandom(),
		alarm: alarm, wakeAt: clock.Never, resumeAt: clock.Never, dialErrors: map[string]error{}, drainedAs: map[uint64]bool{},
		lapses: lapses{},
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.farewell.ready = make(chan struct{})
	n.openCourt()
	n.startInstance()
	return n, nil
}

// Start runs the machine, which has no name until Claim or TakeOver.
func (n *Node) Start() {
	go n.accept()
	go n.keepTime()
	go n.followExits()
}

func (n *Node) startInstance() {
	n.network = &network{node: n, conns: map[link.ConnID]*conn{}}
	n.links = link.NewTable(n.random.Uint64()|1, n.network, n.machine, n.random, n.config.Logger)
	n.network.links = n.links
	n.court.Start(n.links)
	n.machine.Start(n.links)
}

func (n *Node) stopInstance(now clock.Time) {
	n.machine.Stop(now)
	n.network.closeAll()
	n.retired = n.linkStats()
	n.links.Stats = link.Stats{}
}

func (n *Node) noteLeaving(now clock.Time) {
	if n.config.Audit != nil {
		n.config.Audit.Record(record.Event{Kind: record.Leaving, At: now})
	}
}

func (n *Node) commitAudit() {
	if n.config.Audit != nil {
		n.config.Audit.Commit()
	}
}

// Name returns the name that the node last claimed.
func (n *Node) Name() (name string) {
	n.Inspect(func(clock.Time) { name = n.name })
	return name
}

func (n *Node) instance() (instance uint64) {
	n.Inspect(func(clock.Time) { instance = n.links.Instance() })
	return instance
}

// Stats are the figures of a node's links and lease. The type has no name of its own, so that it is
// assignable to the public one, which documents the fields.
type Stats = struct {
	Reconnects, Refusals, FramesHeld uint64
	Sessions, QueuedBytes            int
	LeaseLeft                        time.Duration
	OnJuryFor, JuryLeft              time.Duration
}

// Stats returns the present figures.
func (n *Node) Stats() (stats Stats) {
	n.Inspect(func(now clock.Time) {
		links := n.linkStats()
		stats = Stats{
			Reconnects: links.Reconnects, Refusals: links.Refusals, FramesHeld: links.FramesHeld,
			Sessions: n.links.Sessions(), QueuedBytes: n.links.QueuedBytes(),
		}
		if n.lease != nil {
			stats.LeaseLeft = n.lease.Remaining()
		}
		if lease, ok := n.lease.(jury.Extensible); ok {
			stats.OnJuryFor, stats.JuryLeft = lease.Account().OnJury(now)
		}
		if tenure := n.court.Guest(); tenure != nil {
			stats.LeaseLeft = max(0, tenure.Until()-now)
			stats.OnJuryFor, stats.JuryLeft = tenure.OnJury(now)
		}
	})
	return stats
}

func (n *Node) linkStats() link.Stats {
	a, b := n.retired, n.links.Stats
	return link.Stats{Reconnects: a.Reconnects + b.Reconnects, Refusals: a.Refusals + b.Refusals, FramesHeld: a.FramesHeld + b.FramesHeld}
}

// Context ends when the node stops, with the reason as its cause.
func (n *Node) Context() context.Context { return n.ctx }

// Stop ends the node at once, as a crash would. Only the first reason counts.
func (n *Node) Stop(reason error) {
	n.Inspect(func(now clock.Time) {
		if !n.stopped {
			n.halt(reason, now)
		}
	})
}

func (n *Node) halt(reason error, now clock.Time) {
	n.stopped = true
	n.alarm.Close()
	n.noteLeaving(now)
	n.stopInstance(now)
	if n.lease != nil {
		n.lease.Abandon()
	}
	// Last, because this tells peers that the machine will start nothing more.
	_ = n.listener.Close()
	n.stop(reason)
}

func (n *Node) sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	return false
}
