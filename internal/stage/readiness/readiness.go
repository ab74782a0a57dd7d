// Package readiness finds out whether a stage is usable.
//
// A rollout stops an old stage for each new one that is ready. Only a gateway knows whether it can
// use a stage, so the stage asks.
package readiness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
)

const (
	// Topic is that of the question. A gateway answers with its objection, or with nothing.
	Topic      = "usable"
	askTimeout = 2 * time.Second
	// probePatience is how long a check waits for a fresh answer. Kubernetes gives a probe a second.
	probePatience = 500 * time.Millisecond
	// approvalLife spares the gateways a connection for every probe of every stage.
	approvalLife = 5 * time.Second
	// maxHosts is how many gateways a guest asks at most.
	maxHosts = 64
	// askedPerCell is how many gateways of each cell a stage asks why none has reached it.
	askedPerCell = 3
)

// Probe is what the gateways last said of a stage. Their silence or absence changes nothing, so
// a gateway's outage neither makes the stages unready nor lets a halted rollout go on.
type Probe struct {
	// verdict is nil until there is one. It points to nil if a gateway can use the stage, or the cluster had none.
	verdict atomic.Pointer[error]

	mu    sync.Mutex
	hosts []directory.Record // see AddHost

	refreshing singleflight.Group // guards the rest
	approver   directory.Record
	approvedAt time.Time
}

// AddHost names a gateway to ask while the stage is a guest. One is not enough, since a gateway
// of another cell may invite the stage and then have no use for it.
func (r *Probe) AddHost(gateway directory.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	others := slices.DeleteFunc(r.hosts, func(host directory.Record) bool { return host.Address == gateway.Address })
	r.hosts = slices.Insert(others[:min(len(others), maxHosts-1)], 0, gateway)
}

func (r *Probe) latestHosts() []directory.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.hosts)
}

// Check returns why the stage is not usable, or nil.
func (r *Probe) Check(p *process.Process) error {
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
func (r *Probe) refresh(p *process.Process) error {
	if r.approver.Name != "" && !r.approved() {
		_ = r.ask(p, []directory.Record{r.approver}) // which spares the directory; failing that, others are asked
	}
	if r.approved() {
		return nil
	}
	r.approver = directory.Record{}
	if hosts := r.latestHosts(); len(hosts) > 0 && p.Node.Visits() {
		return r.ask(p, hosts)
	}
	own, others, err := listGateways(p)
	switch {
	case err != nil && r.verdict.Load() == nil:
		return errors.Join(err, r.ask(p, slices.Concat(p.Node.LinkedJurors())))
	case err != nil:
		return err
	case len(own) > 0:
		return r.ask(p, worthAsking(own, slices.Concat(p.Node.LinkedJurors())))
	case others > 0:
		r.decide(fmt.Errorf("no gateway has the stage's model settings (version %s) and protocol (%d)", p.Info.Model, p.Info.Protocol))
	case r.verdict.Load() == nil:
		r.decide(nil) // stages may start first
	}
	return nil
}

// worthAsking returns the gateways that have a link with the stage, since no other can use it. With none, a few of each
// cell can say why. In a cold start, a question from every stage to every gateway would be most of the fleet's handshakes.
func worthAsking(gateways, linked []directory.Record) []directory.Record {
	chosen := slices.DeleteFunc(slices.Clone(gateways), func(gateway directory.Record) bool {
		return !slices.ContainsFunc(linked, func(peer directory.Record) bool { return peer.Instance == gateway.Instance })
	})
	if len(chosen) > 0 {
		return chosen
	}
	asked := map[int]int{}
	for _, i := range rand.Perm(len(gateways)) {
		info, _ := roster.Decode(gateways[i])
		if asked[info.Cell]++; asked[info.Cell] <= askedPerCell {
			chosen = append(chosen, gateways[i])
		}
	}
	return chosen
}

func (r *Probe) approved() bool { return time.Since(r.approvedAt) < approvalLife }

func (r *Probe) decide(verdict error) { r.verdict.Store(&verdict) }

// ask records what some gateways say. One approval is enough. It returns why any gave no answer.
func (r *Probe) ask(p *process.Process, gateways []directory.Record) (silence error) {
	type answer struct {
		gateway   directory.Record
		objection []byte
		err       error
	}
	ctx, cancel := context.WithTimeout(p.Node.Context(), askTimeout)
	defer cancel()
	answers := make(chan answer, len(gateways))
	self := opinion.Key(p.Node.Name(), p.Node.Epoch().Number)
	for _, gateway := range gateways {
		go func() {
			objection, err := node.Ask(ctx, p.Config.Transport, gateway, Topic, self)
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
func listGateways(p *process.Process) (own []directory.Record, others int, err error) {
	ctx, cancel := context.WithTimeout(p.Node.Context(), askTimeout)
	defer cancel()
	entries, err := p.Config.Directory.List(ctx, roster.GatewayPrefix)
	for _, entry := range entries {
		switch info, _ := roster.Decode(entry.Record); {
		case info.Role != roster.Gateway || info.Draining:
		case info.Model == p.Info.Model && info.Protocol == p.Info.Protocol:
			own = append(own, entry.Record)
		default:
			others++
		}
	}
	return own, others, err
}
