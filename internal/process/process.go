// Package process is the life that stages and gateways share: join, hold a name, drain and stop.
package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/jury"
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

// Process is one stage or gateway. Call Prepare, set Juror and StartDrain, call Listen, and then Join or Replace.
type Process struct {
	Config   Config
	Info     roster.Info
	Juror    *node.JurorConfig // nil in a stage
	Node     *node.Node
	Audit    *audit.File
	flushLog func()
	naming   atomic.Pointer[naming]
	Draining atomic.Bool
	drained  atomic.Bool // in time
	done     chan struct{}
	// turnWanted says that a later move waits behind this one.
	turnWanted atomic.Bool
	// visiting ends once the process serves as a guest with no directory.
	visiting    context.Context
	SetVisiting func()
	StartDrain  func()
}

// Machine is a stage's or a gateway's state machine.
type Machine interface {
	node.Machine
	Live() int
	MayStartAnew(now clock.Time) bool
}

// Prepare checks the model, and describes the process. Once it has succeeded, the process must [Process.Finish].
func (p *Process) Prepare(config Config, m model.Model, info roster.Info) (spec model.Spec, err error) {
	if m == nil {
		return spec, errors.New("no model is configured")
	}
	spec = m.Spec().Clone()
	if err := spec.Validate(); err != nil {
		return spec, fmt.Errorf("model: %w", err)
	}
	p.Config = config
	// The state machines log under the node's lock.
	p.Config.Logger, p.flushLog = spool.Logger(p.Config.Logger)
	info.ModelName, info.Release = spec.Name, release.Version()
	info.Model, info.Stages, info.Protocol = roster.Fingerprint(spec), spec.Stages, wire.Protocol
	info.Settings = roster.ShownSettings(spec.Settings)
	info.Host, info.Zone, info.PID = p.Config.Host, p.Config.Zone, os.Getpid()
	p.Info, p.done = info, make(chan struct{})
	p.visiting, p.SetVisiting = context.WithCancel(context.Background())
	if config.AuditDir != "" {
		p.Audit, err = audit.Create(config.AuditDir)
	}
	return spec, err
}

// Recorder returns the audit record, or nil.
func (p *Process) Recorder() record.Log {
	if p.Audit == nil {
		return nil
	}
	return p.Audit
}

// Listen starts the node, which has no name yet. If it fails, the process has finished.
func (p *Process) Listen(m Machine, answer func(node.Question) ([]byte, error)) (err error) {
	stage, _ := m.(jury.Stage)
	p.Node, err = node.New(node.Config{
		Directory: p.Config.Directory, Transport: p.Config.Transport, Listen: p.Config.Listen, Advertise: p.Config.Advertise,
		Logger: p.Config.Logger, Audit: p.Recorder(), Meta: p.Info.Encode(), Load: m.Live, MayStartAnew: m.MayStartAnew, Answer: answer,
		Reclaim: true, Displaced: p.displaced, Juror: p.Juror, Stage: stage,
	}, m)
	if err != nil {
		p.Finish()
		return err
	}
	p.Node.Start()
	return nil
}

// Await returns once a part of the start has ended its context, which derives from the node's.
func (p *Process) Await(ctx, part context.Context) error {
	select {
	case <-part.Done():
		return context.Cause(p.Node.Context())
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Drain leaves the cluster once it is empty, or once the time is up and it has halted. halted may be nil. It returns at once.
func (p *Process) Drain(begin func(now clock.Time), empty, halted func(now clock.Time) bool) {
	if p.Draining.Swap(true) {
		return
	}
	p.Config.Logger.Info("draining")
	p.Node.Do(begin)
	go func() {
		ctx, cancel := context.WithTimeout(p.Node.Context(), p.Config.DrainTimeout)
		defer cancel()
		p.announceDrain(ctx)
		reason := node.ErrLeft
		p.drained.Store(p.Node.Until(ctx, empty))
		if !p.drained.Load() && p.Node.Context().Err() == nil {
			p.Config.Logger.Warn("the drain timed out; what is left fails", "timeout", p.Config.DrainTimeout)
			reason = node.ErrDrainTimedOut
			if p.Config.OnDrainTimeout != nil {
				p.Config.OnDrainTimeout()
			}
			if halted != nil {
				p.Node.Until(p.Node.Context(), halted)
			}
		}
		p.Node.LeaveFor(p.Node.Context(), reason)
	}()
}

func (p *Process) announceDrain(ctx context.Context) {
	announce := func() {
		ctx, cancel := context.WithTimeout(ctx, announceTimeout)
		defer cancel()
		err := p.Node.Announce(ctx, roster.MarkDraining)
		if err == nil {
			err = p.noteDrain(ctx)
		}
		if err != nil {
			p.Config.Logger.Warn("the directory does not know of the drain", "error", err)
		}
	}
	if p.Node.Stats().OnJuryFor > 0 {
		go announce()
	} else {
		announce()
	}
	time.Sleep(noticeTime)
}

// noteDrain is for gateways that start later. They expect back only the holders of public names.
func (p *Process) noteDrain(ctx context.Context) error {
	name := p.Node.Name()
	if store, ok := p.Config.Directory.(directory.DrainStore); ok && name == roster.PublicName(name) {
		return store.NoteDrain(ctx, name, p.Node.Epoch())
	}
	return nil
}

// Finish ends the process, once its node has stopped.
func (p *Process) Finish() {
	if p.Audit != nil {
		end := p.Audit.Close
		if p.drained.Load() {
			end = p.Audit.CloseDrained
		}
		if err := end(); err != nil {
			p.Config.Logger.Error("the audit record is incomplete", "error", err)
		}
	}
	p.flushLog()
	close(p.done)
}

// Wait returns the Failure once the process has finished.
func (p *Process) Wait() error {
	<-p.done
	return p.Failure()
}

// Failure returns why the node has stopped, or nil if it was drained, closed or replaced.
func (p *Process) Failure() error {
	err := context.Cause(p.Node.Context())
	for _, ordinary := range []error{node.ErrLeft, node.ErrReplaced, directory.ErrLost, ErrStopped} {
		if errors.Is(err, ordinary) {
			return nil
		}
	}
	return err
}

// Done is closed once the process has finished.
func (p *Process) Done() <-chan struct{} { return p.done }
