package baton

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/owner"
	"fernhollow.example/baton/internal/protocol/roster"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/runtime/node"
	"fernhollow.example/baton/model"
)

// Standby says which generations have their state copied to a peer in the background, so that
// losing a stage costs little however long they are.
type Standby = placement.Standby

// The standby policies.
const (
	// StandbyByBudget copies the longer generations, until the rest are quick to recompute.
	StandbyByBudget = placement.ByBudget
	// StandbyAlways copies every generation.
	StandbyAlways = placement.Always
	// StandbyNever halves memory, but recovery then takes as long as recomputing does, and may exceed 5 s.
	StandbyNever = placement.Never
)

// Defaults of GatewayConfig.
const (
	DefaultPermit         = owner.DefaultPermit
	DefaultMaxGenerations = 20000
)

// MinPermit is the shortest GatewayConfig.Permit.
const MinPermit = 50 * time.Millisecond

// Refusals. The error that Generate returns wraps one, and adds the cause.
var (
	ErrNoLiveStage    = placement.ErrNoLiveStage
	ErrOverloaded     = placement.ErrOverloaded
	ErrDraining       = errors.New("the gateway is draining")
	ErrInvalidRequest = errors.New("invalid request")
)

// Failures of an accepted generation, besides ErrStopped.
var (
	ErrStalled   = owner.ErrStalled
	ErrDiverged  = owner.ErrDiverged
	ErrModel     = owner.ErrModel
	ErrCancelled = owner.ErrCancelled
	// ErrCutOff ends only resumable generations, so that they go on at another gateway.
	ErrCutOff = owner.ErrCutOff
	// ErrHandedOff is the ErrCutOff of a gateway that drains. Such an error matches both.
	ErrHandedOff = owner.ErrHandedOff
)

// GatewayConfig sets a gateway up.
type GatewayConfig struct {
	Node
	// Model gives the spec. A gateway loads no stage.
	Model Model
	// Index makes the name gateway/Index. It may be AnyFree.
	Index int
	// URL is where clients reach the gateway, for status to show.
	URL string
	// MaxGenerations is the most that the gateway runs at once.
	MaxGenerations int
	Standby        Standby
	// Permit is how long a stage on a quiet link may be silent before it loses its work.
	// Links with long round trips get more.
	Permit time.Duration

	// The hooks may be nil. They run under the gateway's lock, so they must not block or call it.

	// OnToken gets each token's wait since the last one, or since acceptance.
	OnToken func(wait time.Duration, first bool)
	// OnStart gets the trace of each generation that is accepted, with its first route.
	OnStart func(Trace)
	// OnMove is told when a stage of a generation changes its holder.
	OnMove func(Move)
	// OnEnd gets the trace of each generation that ends.
	OnEnd func(Trace)
	// OnLookup answers [Lookup] for a generation that has ended. It runs with no lock held.
	OnLookup func(id string) []Trace
	// OnNews answers another gateway's live page, which asks for what this one has seen. It runs with no lock held.
	OnNews func(since string) ([]byte, error)
}

type (
	// OwnerStats are the figures of a gateway's generations.
	OwnerStats = owner.Stats
	// HolderView is a gateway's opinion of one stage process.
	HolderView = owner.HolderView
)

// GatewayStats are a gateway's gauges and counters.
type GatewayStats struct {
	OwnerStats
	Node NodeStats
}

// Gateway is a running gateway. It is safe for concurrent use.
type Gateway struct {
	process process
	config  GatewayConfig
	spec    model.Spec

	// Guarded by the node's lock.
	owner *owner.Owner
	departure
}

// StartGateway returns once the gateway holds its name and knows the cluster. ctx bounds only that.
func StartGateway(ctx context.Context, config GatewayConfig) (*Gateway, error) {
	config.Permit, config.MaxGenerations = cmp.Or(config.Permit, DefaultPermit), cmp.Or(config.MaxGenerations, DefaultMaxGenerations)
	if err := config.validate(); err != nil {
		return nil, err
	}
	g := &Gateway{config: config, departure: departure{openGateways: map[string]struct{}{}}}
	p := &g.process
	var err error
	if g.spec, err = p.prepare(config.Node, config.Model, roster.Info{Role: roster.Gateway, URL: config.URL}); err != nil {
		return nil, err
	}
	g.owner = owner.New(owner.Config{
		Spec: g.spec, Permit: config.Permit, Standby: config.Standby, MaxGenerations: config.MaxGenerations,
		Random: node.NewRandom(), Audit: p.recorder(), Logger: p.config.Logger,
	})
	if err := p.listen(g.owner, g.answer); err != nil {
		return nil, err
	}
	context.AfterFunc(p.node.Context(), func() {
		p.node.Inspect(g.failAll)
		p.finish()
	})
	if err = p.claim(ctx, config.Index, roster.GatewayName); err == nil {
		err = g.watch(ctx)
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	go g.publishOpinions()
	return g, nil
}

func (c GatewayConfig) validate() error {
	switch {
	case c.Index < AnyFree:
		return fmt.Errorf("gateway index is %d, want 0 or more", c.Index)
	case c.Permit < MinPermit:
		return fmt.Errorf("permit is %v, want at least %v", c.Permit, MinPermit)
	case c.MaxGenerations < 0:
		return fmt.Errorf("max generations is %d, want more than 0", c.MaxGenerations)
	case c.Standby > StandbyNever:
		return fmt.Errorf("standby policy %d does not exist", uint8(c.Standby))
	}
	return nil
}

// watch follows the directory, and returns once the first view is in.
func (g *Gateway) watch(ctx context.Context) error {
	n := g.process.node
	viewed, setViewed := context.WithCancel(n.Context())
	defer setViewed()
	go g.process.config.Directory.Watch(n.Context(), "", func(changes []directory.Change) {
		n.Do(func(now clock.Time) {
			g.owner.Apply(changes, now)
			g.noteGateways(changes)
		})
		setViewed()
	})
	select {
	case <-viewed.Done():
		return context.Cause(n.Context())
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Gateway) failAll(now clock.Time) {
	for _, generation := range g.owner.Generations() {
		g.owner.Cancel(generation, ErrStopped, now)
	}
}

// Name returns the gateway's endpoint name, such as gateway/0.
func (g *Gateway) Name() string { return g.process.node.Name() }

// Spec returns the spec of the model that the gateway serves.
func (g *Gateway) Spec() model.Spec { return g.spec }

// Ready returns nil if a small request would be accepted now, and otherwise the refusal.
func (g *Gateway) Ready() (err error) {
	g.process.node.Inspect(func(now clock.Time) { err = g.refusal(now) })
	return err
}

func (g *Gateway) refusal(now clock.Time) error {
	if g.closing() {
		return ErrDraining
	}
	return g.owner.Admits(now)
}

// closing reports whether the gateway is draining or has stopped.
func (g *Gateway) closing() bool { return g.draining || g.process.node.Context().Err() != nil }

// Pulse is what a load balancer needs to know of a gateway.
type Pulse struct {
	// Ready means that a small request would be accepted.
	Ready    bool
	Draining bool
	// Live counts generations.
	Live int
}

// Pulse returns the gateway's present state. It takes the lock that every token needs, so it
// does not return while the gateway is stuck.
func (g *Gateway) Pulse() (pulse Pulse) {
	g.process.node.Inspect(func(now clock.Time) {
		pulse = Pulse{Ready: g.refusal(now) == nil, Draining: g.closing(), Live: g.owner.Live()}
	})
	return pulse
}

// Wait returns when the gateway has stopped. The error is nil if it was drained, closed or replaced.
func (g *Gateway) Wait() error { return g.process.wait() }

// Close stops the gateway at once. Its generations fail with ErrStopped.
func (g *Gateway) Close() { g.process.node.Stop(ErrStopped) }

// Stats returns the present figures.
func (g *Gateway) Stats() GatewayStats {
	stats := GatewayStats{Node: g.process.node.Stats()}
	g.process.node.Inspect(func(clock.Time) { stats.OwnerStats = g.owner.Stats() })
	return stats
}

// LongestWait returns the longest that a generation has now been waiting since its last token.
func (g *Gateway) LongestWait() (longest time.Duration) {
	g.process.node.Inspect(func(now clock.Time) {
		for _, generation := range g.owner.Generations() {
			if k, ok := generation.Sink().(*sink); ok && len(k.tokens) > 0 {
				longest = max(longest, now-k.lastAt)
			}
		}
	})
	return longest
}

// BetweenHooks runs read under the lock that the hooks run under, so that they can keep plain counters.
func (g *Gateway) BetweenHooks(read func()) { g.process.node.Inspect(func(clock.Time) { read() }) }

// Holders returns the gateway's view of every stage process, by replica and stage.
func (g *Gateway) Holders() (views []HolderView) {
	g.process.node.Inspect(func(clock.Time) { views = g.owner.Holders() })
	return views
}
