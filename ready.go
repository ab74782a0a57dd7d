package baton

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
)

// A rollout stops an old stage for each new one that is ready. Only a gateway knows whether it can
// use a stage, so the stage asks. This file has both ends of that question.

const (
	topicUsable = "usable"
	askTimeout  = 2 * time.Second
	// probePatience is how long a check waits for a fresh answer. Kubernetes gives a probe a second.
	probePatience = 500 * time.Millisecond
	// approvalLife spares the gateways a connection for every probe of every stage.
	approvalLife = 5 * time.Second
)

// readiness is what the gateways last said of a stage. Their silence or absence changes nothing, so
// a gateway's outage neither makes the stages unready nor lets a halted rollout go on.
type readiness struct {
	// verdict is nil until there is one. It points to nil if a gateway can use the stage, or the cluster had none.
	verdict atomic.Pointer[error]
	// host is the last gateway to have invited the stage as a guest.
	host atomic.Pointer[directory.Record]

	refreshing singleflight.Group // guards the rest
	approver   directory.Record
	approvedAt time.Time
}

func (r *readiness) check(p *process) error {
	silence := errors.New("no answer has come yet")
	select {
	case result := <-r.refreshing.DoChan("", func() (any, error) { return nil, r.refresh(p) }):
		silence = result.Err
	case <-time.After(probePatience):
	}
	if verdict := r.verdict.Load(); verdict != nil {
		return *verdict
	}
	return fmt.Errorf("no gateway has said that it can use the stage: %w", silence)
}

// refresh renews the verdict, or returns why it cannot.
func (r *readiness) refresh(p *process) error {
	if r.approver.Name != "" && !r.approved() {
		_ = r.ask(p, []directory.Record{r.approver}) // which spares the directory; failing that, all are asked
	}
	if r.approved() {
		return nil
	}
	r.approver = directory.Record{}
	if host := r.host.Load(); host != nil && p.node.Visits() {
		return r.ask(p, []directory.Record{*host})
	}
	own, others, err := p.listGateways()
	switch {
	case err != nil:
		return err
	case len(own) > 0:
		return r.ask(p, own)
	case others > 0:
		r.decide(fmt.Errorf("no gateway has the stage's model settings (version %s) and protocol (%d)", p.info.Model, p.info.Protocol))
	case r.verdict.Load() == nil:
		r.decide(nil) // stages may start first
	}
	return nil
}

func (r *readiness) approved() bool { return time.Since(r.approvedAt) < approvalLife }

func (r *readiness) decide(verdict error) { r.verdict.Store(&verdict) }

// ask records what some gateways say. One approval is enough. It returns why any gave no answer.
func (r *readiness) ask(p *process, gateways []directory.Record) (silence error) {
	type answer struct {
		gateway   directory.Record
		objection []byte
		err       error
	}
	ctx, cancel := context.WithTimeout(p.node.Context(), askTimeout)
	defer cancel()
	answers := make(chan answer, len(gateways))
	self := opinion.Key(p.node.Name(), p.node.Epoch().Number)
	for _, gateway := range gateways {
		go func() {
			objection, err := node.Ask(ctx, p.config.Transport, gateway, topicUsable, self)
			answers <- answer{gateway, objection, err}
		}()
	}
	var refusal error
	for range gateways {
		switch a := <-answers; {
		case a.err != nil:
			silence = a.err
		case len(a.objection) > 0:
			refusal = fmt.Errorf("%s cannot use the stage: %s", a.gateway.Name, a.objection)
		default:
			r.decide(nil)
			r.approver, r.approvedAt = a.gateway, time.Now()
			return nil
		}
	}
	if refusal != nil {
		r.decide(refusal)
	}
	return silence
}

// listGateways returns those of the process's own version, and counts the others. It leaves out any that drain.
func (p *process) listGateways() (own []directory.Record, others int, err error) {
	ctx, cancel := context.WithTimeout(p.node.Context(), askTimeout)
	defer cancel()
	entries, err := p.config.Directory.List(ctx, roster.GatewayPrefix)
	for _, entry := range entries {
		switch info, _ := roster.Decode(entry.Record); {
		case info.Role != roster.Gateway || info.Draining:
		case info.Model == p.info.Model && info.Protocol == p.info.Protocol:
			own = append(own, entry.Record)
		default:
			others++
		}
	}
	return own, others, err
}

// objectionTo returns why the gateway would give a stage no work, or nothing. An error means that it has no say.
func (g *Gateway) objectionTo(stage string) ([]byte, error) {
	var draining, upgrading bool
	g.process.node.InspectBatched(func(clock.Time) { draining, upgrading = g.closing(), len(g.others.stages) > 0 })
	if draining {
		return nil, ErrDraining
	}
	verdicts := g.verdicts.Load()
	objection, tried := verdicts.Objection(stage)
	if !tried {
		return nil, errors.New("it is still trying the stage")
	}
	// Otherwise one stage's rollout could end the old version before the new one can serve.
	if missing, lacks := verdicts.MissingStage(g.spec.Stages); objection == "" && lacks && upgrading {
		objection = fmt.Sprintf("another version of the model runs, and this one has no usable stage %d", missing)
	}
	return []byte(objection), nil
}
