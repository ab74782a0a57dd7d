package baton

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

const (
	announceTimeout = 2 * time.Second
	// noticeTime lets gateways see that a process is draining before it may count as empty.
	noticeTime = 50 * time.Millisecond
)

// process is the life that stages and gateways share: join, serve, drain, stop.
type process struct {
	config   Node
	info     roster.Info
	juror    *node.JurorConfig // nil in a stage
	node     *node.Node
	audit    *audit.File
	flushLog func()
	naming   atomic.Pointer[naming]
	draining atomic.Bool
	drained  atomic.Bool // in time
	done     chan struct{}
	// visiting ends once the process serves as a guest with no directory.
	visiting    context.Context
	setVisiting func()
	startDrain  func()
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
	// The state machines log under the node's lock.
	p.config.Logger, p.flushLog = spool.Logger(p.config.Logger)
	info.ModelName, info.Release = spec.Name, release.Version()
	info.Model, info.Stages, info.Protocol = roster.Fingerprint(spec), spec.Stages, wire.Protocol
	info.Host, info.Zone, info.PID = p.config.Host, p.config.Zone, os.Getpid()
	p.info, p.done = info, make(chan struct{})
	p.visiting, p.setVisiting = context.WithCancel(context.Background())
	if config.AuditDir != "" {
		p.audit, err = audit.Create(config.AuditDir)
	}
	return spec, err
}

func (p *process) recorder() record.Log {
	if p.audit == nil {
		return nil
	}
	return p.audit
}

func (p *process) listen(m machine, answer func(node.Question) ([]byte, error)) (err error) {
	p.node, err = node.New(node.Config{
		Directory: p.config.Directory, Transport: p.config.Transport, Listen: p.config.Listen, Advertise: p.config.Advertise,
		Logger: p.config.Logger, Audit: p.recorder(), Meta: p.info.Encode(), Load: m.Live, Answer: answer,
		Reclaim: true, Displaced: p.displaced, Juror: p.juror,
	}, m)
	if err != nil {
		p.finish()
		return err
	}
	p.node.Start()
	return nil
}

// await returns once a part of the start has ended its context, which derives from the node's.
func (p *process) await(ctx, part context.Context) error {
	select {
	case <-part.Done():
		return context.Cause(p.node.Context())
	case <-ctx.Done():
		return ctx.Err()
	}
}

// drain leaves the cluster once it is empty, or once the time is up and it has halted. halted may be nil. It returns at once.
func (p *process) drain(begin func(now clock.Time), empty, halted func(now clock.Time) bool) {
	if p.draining.Swap(true) {
		return
	}
	p.config.Logger.Info("draining")
	p.node.Do(begin)
	go func() {
		ctx, cancel := context.WithTimeout(p.node.Context(), p.config.DrainTimeout)
		defer cancel()
		p.announceDrain(ctx)
		reason := node.ErrLeft
		p.drained.Store(p.node.Until(ctx, empty))
		if !p.drained.Load() && p.node.Context().Err() == nil {
			p.config.Logger.Warn("the drain timed out; what is left fails", "timeout", p.config.DrainTimeout)
			reason = node.ErrDrainTimedOut
			if p.config.OnDrainTimeout != nil {
				p.config.OnDrainTimeout()
			}
			if halted != nil {
				p.node.Until(p.node.Context(), halted)
			}
		}
		p.node.LeaveFor(p.node.Context(), reason)
	}()
}

func (p *process) announceDrain(ctx context.Context) {
	announce := func() {
		ctx, cancel := context.WithTimeout(ctx, announceTimeout)
		defer cancel()
		err := p.node.Announce(ctx, roster.MarkDraining)
		if err == nil {
			err = p.noteDrain(ctx)
		}
		if err != nil {
			p.config.Logger.Warn("the directory does not know of the drain", "error", err)
		}
	}
	if p.node.Stats().OnJuryFor > 0 {
		go announce()
	} else {
		announce()
	}
	time.Sleep(noticeTime)
}

// noteDrain is for gateways that start later. They expect back only the holders of public names.
func (p *process) noteDrain(ctx context.Context) error {
	name := p.node.Name()
	if store, ok := p.config.Directory.(directory.DrainStore); ok && name == roster.PublicName(name) {
		return store.NoteDrain(ctx, name, p.node.Epoch())
	}
	return nil
}

// finish ends the process, once its node has stopped.
func (p *process) finish() {
	if p.audit != nil {
		end := p.audit.Close
		if p.drained.Load() {
			end = p.audit.CloseDrained
		}
		if err := end(); err != nil {
			p.config.Logger.Error("the audit record is incomplete", "error", err)
		}
	}
	p.flushLog()
	close(p.done)
}

func (p *process) wait() error {
	<-p.done
	return p.failure()
}

// failure returns why the node has stopped, or nil if it was drained, closed or replaced.
func (p *process) failure() error {
	err := context.Cause(p.node.Context())
	for _, ordinary := range []error{node.ErrLeft, node.ErrReplaced, directory.ErrLost, ErrStopped} {
		if errors.Is(err, ordinary) {
			return nil
		}
	}
	return err
}
