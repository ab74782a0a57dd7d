// Package baton serves a pipelined model from processes that may join, leave, die, freeze or move
// while generations run.
//
// A cluster has a directory, stages and gateways. Each stage process runs one stage of a [Model]
// and passes activations straight to the next. A gateway accepts requests, routes them, and when a
// stage is lost rebuilds only that stage on a peer. No token is dropped, and no step runs twice unless
// its result was lost because its stage died, failed the call, or was paused or cut off for longer than
// a permit. A resume that comes over 5 s after its stream was cut or ended can find its state gone, and is
// then a new request. docs/guarantees.md has the exact promises, and what they rest on.
//
//	node := baton.Node{Directory: dir}
//	stage, err := baton.StartStage(ctx, baton.StageConfig{Node: node, Model: m, Stage: 0, Replica: baton.AnyFree})
//	...
//	gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: m})
//	stream, err := gateway.Generate(ctx, baton.Request{Prompt: prompt, MaxTokens: 100})
//	for token, err := range stream.Tokens() {
//		...
//	}
//
// Package directory/etcd is the directory for real clusters, and package openai serves a gateway
// over HTTP. Package endpoint offers the names and fenced links alone.
package baton

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/tcp"
)

type (
	// Model is a model that can be cut into stages.
	Model = model.Model
	// Token is a token id.
	Token = model.Token
)

// NodeStats are the figures of a process's links and lease.
type NodeStats struct {
	// Reconnects counts connections that were made again after a break.
	Reconnects uint64
	// Refusals counts dials that reached the wrong process, because a route was stale.
	Refusals uint64
	// FramesHeld counts frames that arrived with no live lease proof, and waited for one.
	FramesHeld uint64
	// Sessions is the number of links to other nodes, and QueuedBytes what they have yet to deliver.
	Sessions, QueuedBytes int
	// LeaseLeft is how long the process is sure to keep its name. At 0 it does no work.
	LeaseLeft time.Duration
	// These are 0 unless the process runs without the directory, on a lease that gateways extend. OnJuryFor
	// is then the time since the directory last renewed the lease, and JuryLeft how much longer that can go on.
	OnJuryFor, JuryLeft time.Duration
}

// AnyFree takes the lowest replica, or gateway index, whose name is free.
const AnyFree = process.AnyFree

// DefaultDrainTimeout is the default of Node.DrainTimeout.
const DefaultDrainTimeout = 15 * time.Minute

// ErrStopped fails the generations of a gateway that was closed, or whose drain timed out.
var ErrStopped = process.ErrStopped

// Node is what every process needs to join a cluster. Only Directory is required.
type Node struct {
	Directory directory.Directory
	// Transport is the data plane. The default is TCP with no key, which listens only on loopback.
	Transport transport.Transport
	// Listen is where peers connect. The default is a free port on loopback.
	Listen string
	// Advertise is the host, or host:port, that peers dial. The default is the listening address.
	Advertise string
	// Host names the machine, so that standby copies go to others. The default is the host name.
	Host string
	// Zone names a group of machines that may fail together, such as a rack or a data centre.
	// Standby copies go to other zones where there are any. It may be empty.
	Zone string
	// Logger defaults to slog.Default(). It is called from a goroutine of its own, so it may block.
	// Once it is 4,096 records behind, later ones are dropped and counted.
	Logger *slog.Logger
	// AuditDir, if set, gets a record of every step, for `baton audit`.
	AuditDir string
	// DrainTimeout is how long a drain may take before what is left fails.
	DrainTimeout time.Duration
	// OnDrainTimeout, if set, is called if that happens. Wait still returns nil, since the process must not be restarted.
	OnDrainTimeout func()
	// FailIfNameTaken makes Wait return an error if the process wakes from a pause to find that another
	// has claimed its fixed name without Replace. Set it under a supervisor that restarts only failures.
	// Otherwise that counts as being replaced. With AnyFree, or in a drain, the process takes another name instead.
	FailIfNameTaken bool
}

func (n Node) withDefaults() (Node, error) {
	if n.Directory == nil {
		return n, errors.New("no directory is configured")
	}
	if n.Transport == nil {
		n.Transport = tcp.New(tcp.Config{})
	}
	hostname, _ := os.Hostname() // without one, hosts are simply unknown
	n.Host, n.Listen = cmp.Or(n.Host, hostname), cmp.Or(n.Listen, "127.0.0.1:0")
	n.Logger, n.DrainTimeout = cmp.Or(n.Logger, slog.Default()), cmp.Or(n.DrainTimeout, DefaultDrainTimeout)
	return n, nil
}

func (n Node) prepare(p *process.Process, m Model, info roster.Info) (model.Spec, error) {
	n, err := n.withDefaults()
	if err != nil {
		return model.Spec{}, err
	}
	return p.Prepare(process.Config(n), m, info)
}
