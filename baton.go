// Package baton serves a pipelined model from processes that may join, leave, die, freeze or move
// while generations run.
//
// A cluster has a directory, stages and gateways. Each stage process runs one stage of a [Model]
// and passes activations straight to the next. A gateway accepts requests, routes them, and when a
// stage is lost rebuilds only that stage on a peer. No step runs twice and no token is dropped.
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
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/audit"
	"fernhollow.example/baton/internal/clock"
	"fernhollow.example/baton/internal/link"
	"fernhollow.example/baton/internal/node"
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
	// NodeStats are the figures of a process's links and lease.
	NodeStats = node.Stats
)

// AnyFree takes the lowest replica, or gateway index, whose name is free.
const AnyFree = -1

// DefaultDrainTimeout is the default of Node.DrainTimeout.
const DefaultDrainTimeout = 15 * time.Minute

const (
	announceTimeout = 2 * time.Second
	// noticeTime lets gateways see that a process is draining before it may count as empty.
	noticeTime = 50 * time.Millisecond
)

// ErrStopped fails the generations of a gateway that was closed, or whose drain timed out.
var ErrStopped = errors.New("the gateway has stopped")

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
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// AuditDir, if set, gets a record of every step, for `baton audit`.
	AuditDir string
	// DrainTimeout is how long a drain may take before what is left fails.
	DrainTimeout time.Duration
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

// process is the life that stages and gateways share: join, serve, drain, stop.
type process struct {
	config   Node
	info     roster.Info
	node     *node.Node
	audit    *audit.File
	draining sync.Once
	done     chan struct{}
}

// machine is a stage's or a gateway's state machine.
type machine interface {
	node.Machine
	Live() int
}

func (p *process) prepare(config Node, m Model, info roster.Info) (spec model.Spec, err error) {
	if m == nil {
		return spec, errors.New("no model is configured")
	}
	spec = m.Spec()
	if err := spec.Validate(); err != nil {
		return spec, fmt.Errorf("model: %w", err)
	}
	if p.config, err = config.withDefaults(); err != nil {
		return spec, err
	}
	info.Model, info.Protocol, info.Host, info.PID = roster.Fingerprint(spec), link.Protocol, p.config.Host, os.Getpid()
	p.info, p.done = info, make(chan struct{})
	if config.AuditDir != "" {
		p.audit, err = audit.Create(config.AuditDir)
	}
	return spec, err
}

func (p *process) recorder() audit.Recorder {
	if p.audit == nil {
		return nil
	}
	return p.audit
}

func (p *process) listen(m machine, answer func(node.Question) ([]byte, error)) (err error) {
	p.node, err = node.New(node.Config{
		Directory: p.config.Directory, Transport: p.config.Transport, Listen: p.config.Listen, Advertise: p.config.Advertise,
		Logger: p.config.Logger, Audit: p.recorder(), Meta: p.info.Encode(), Load: m.Live, Reclaim: true, Answer: answer,
	}, m)
	if err != nil {
		p.finish()
		return err
	}
	p.node.Start()
	return nil
}

// claim takes the name with a number, waiting for it, or with AnyFree the first that is free.
func (p *process) claim(ctx context.Context, number int, describe func(number int) string) error {
	if number != AnyFree {
		return p.node.Claim(ctx, describe(number))
	}
	entries, _ := p.config.Directory.List(ctx, "") // only a short cut: claiming decides
	held := map[string]bool{}
	for _, entry := range entries {
		held[entry.Name] = true
	}
	for number = 0; ; number++ {
		name := describe(number)
		if held[name] || held[roster.Incoming(name)] {
			continue
		}
		p.node.Describe(p.info.Encode())
		if err := p.node.TryClaim(ctx, name); !errors.Is(err, directory.ErrHeld) {
			return err
		}
	}
}

// drain leaves the cluster once a condition holds or the time is up. It returns at once.
func (p *process) drain(begin func(now clock.Time), empty func(now clock.Time) bool) {
	p.draining.Do(func() {
		p.config.Logger.Info("draining")
		p.node.Do(begin)
		go func() {
			ctx, cancel := context.WithTimeout(p.node.Context(), p.config.DrainTimeout)
			defer cancel()
			p.announceDrain(ctx)
			if !p.node.Until(ctx, empty) && p.node.Context().Err() == nil {
				p.config.Logger.Warn("the drain timed out; what is left fails", "timeout", p.config.DrainTimeout)
			}
			p.node.Leave(p.node.Context())
		}()
	})
}

func (p *process) announceDrain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	if err := p.node.Announce(ctx, roster.MarkDraining); err != nil {
		p.config.Logger.Warn("the directory does not know of the drain", "error", err)
	}
	time.Sleep(noticeTime)
}

// finish ends the process, once its node has stopped and nothing of it runs any more.
func (p *process) finish() {
	if p.audit != nil {
		if err := p.audit.Close(); err != nil {
			p.config.Logger.Error("the audit record is incomplete", "error", err)
		}
	}
	close(p.done)
}

func (p *process) wait() error {
	<-p.done
	err := context.Cause(p.node.Context())
	for _, ordinary := range []error{node.ErrLeft, node.ErrReplaced, directory.ErrLost, ErrStopped} {
		if errors.Is(err, ordinary) {
			return nil
		}
	}
	return err
}

// Drain drains a stage or a gateway anywhere in the cluster, and returns when it has left.
func Drain(ctx context.Context, config Node, name string) error {
	config, err := config.withDefaults()
	if err != nil {
		return err
	}
	holder, err := config.Directory.Lookup(ctx, name)
	if err != nil {
		return fmt.Errorf("drain %s: %w", name, err)
	}
	if _, err := node.Ask(ctx, config.Transport, holder, node.TopicDrain, ""); err != nil {
		return err
	}
	for {
		present, err := config.Directory.Lookup(ctx, name)
		if errors.Is(err, directory.ErrNotFound) || err == nil && present.Instance != holder.Instance {
			return nil
		}
		select {
		case <-time.After(noticeTime):
		case <-ctx.Done():
			return fmt.Errorf("%s is still draining: %w", name, ctx.Err())
		}
	}
}
