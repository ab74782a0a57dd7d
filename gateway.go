package baton

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/gateway/cells"
	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/gateway/queue"
	"fernhollow.example/baton/internal/gateway/steer"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/opinion"
	"fernhollow.example/baton/internal/operate/timesheet"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/transport"
)

// Standby says which generations have their state copied to a peer in the background, so that
// losing a stage costs little however long they are.
type Standby uint8

func (s Standby) String() string { return placement.Standby(s).String() }

// UnmarshalText reads budget, always or never.
func (s *Standby) UnmarshalText(text []byte) error {
	return (*placement.Standby)(s).UnmarshalText(text)
}

// The standby policies.
const (
	// StandbyByBudget copies the longer generations, until the rest are quick to recompute.
	StandbyByBudget = Standby(placement.ByBudget)
	// StandbyAlways copies every generation.
	StandbyAlways = Standby(placement.Always)
	// StandbyNever saves the copies, but recovery then takes as long as recomputing does, and may exceed 5 s.
	StandbyNever = Standby(placement.Never)
)

// Defaults of GatewayConfig.
const (
	DefaultPermit         = steer.DefaultPermit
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
	// ErrTooLarge is for a request that no stage could hold, even if it were idle.
	ErrTooLarge = placement.ErrTooLarge
	// ErrOtherModel is for a resume whose answer another model began. Another gateway may take it.
	ErrOtherModel = cursor.ErrOtherModel
)

// OverloadedError is an [ErrOverloaded] with its cause, and a guess at when there will be room.
type OverloadedError struct {
	Cause      string
	RetryAfter time.Duration
}

func (e *OverloadedError) Error() string { return (&placement.OverloadedError{Cause: e.Cause}).Error() }

// Unwrap returns ErrOverloaded.
func (e *OverloadedError) Unwrap() error { return ErrOverloaded }

// publicRefusal gives an owner's refusal a type that callers can name.
func publicRefusal(err error) error {
	if overloaded, ok := errors.AsType[*placement.OverloadedError](err); ok {
		return &OverloadedError{Cause: overloaded.Cause, RetryAfter: overloaded.RetryAfter}
	}
	if errors.Is(err, owner.ErrOtherBuild) {
		return fmt.Errorf("%w: another build of the program began the answer", ErrOtherModel)
	}
	return err
}

// Failures of an accepted generation, besides ErrStopped.
var (
	ErrStalled   = owner.ErrStalled
	ErrDiverged  = owner.ErrDiverged
	ErrModel     = owner.ErrModel
	ErrCancelled = owner.ErrCancelled
	// ErrPoisonous is the request's own fault. Generate refuses with it while it remembers the request.
	ErrPoisonous = owner.ErrPoisonous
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
	// URL is where clients reach the gateway, for status to show and for other versions to pass its resumes to.
	URL string
	// Folder, if set, is where the gateway keeps a file locked, so that the next one there knows of its exit. If most
	// gateways end at once with no such folder, processes that end with them come back under guests' names, for six hours.
	Folder string
	// MaxGenerations is the most that the gateway runs at once. Signed resumes may double it.
	MaxGenerations int
	// QueueTime is the longest that a new request waits for room before it has its answer, up to [MaxQueueTime]. Batch work
	// does not wait, nor does a client that has been refused for longer than that. Negative means that nobody does.
	QueueTime time.Duration
	Standby   Standby
	// NoZoneReserve admits more in a fleet of three or more zones: it leaves room for the loss of a machine, and not of a zone.
	NoZoneReserve bool
	// Permit is how long a stage on a quiet link may be silent before it loses its work.
	// Links with long round trips get more.
	Permit time.Duration
	// BalancerDelay is how long a load balancer may take to use a gateway that has started.
	// If all the other gateways are newer than that, Drain takes effect only once one is not.
	BalancerDelay time.Duration

	// CursorSecret signs cursors, and must be the same at every gateway: derive it from the cluster's
	// key. A resume with a signed cursor is admitted when new requests are refused, up to twice MaxGenerations.
	// With no secret, it is admitted like a new request.
	CursorSecret []byte
	// AcceptedCursorSecret signs nothing, but cursors that it signed count as signed. It lets
	// CursorSecret change one gateway at a time.
	AcceptedCursorSecret []byte
	// SignedResumesOnly refuses any other resume. Billing needs that, since the id, the time and the
	// cached tokens of an unsigned cursor are whatever its client chose.
	SignedResumesOnly bool

	// The hooks may be nil. All but OnLookup, OnSearch, OnNews and OnStatus run one at a time, some 10 ms
	// after the fact, and may call the gateway. One that blocks holds up only the other hooks, whose calls
	// are dropped once a million tokens or 65,536 other calls are waiting.

	// OnToken gets each token's wait since the last one, or since acceptance. A resume that has seen tokens has no first.
	OnToken func(wait time.Duration, first bool)
	// OnTieredToken is OnToken with the generation's tier.
	OnTieredToken func(wait time.Duration, first bool, tier Tier)
	// OnStart gets the trace of each generation that is accepted, with its first route.
	OnStart func(Trace)
	// OnMove is told when a stage of a generation changes its holder.
	OnMove func(Move)
	// OnRecovery is told what moves have cost a generation, once it gives tokens again or ends.
	OnRecovery func(Recovery)
	// OnResumption is told when a stream from another gateway has its first token here.
	OnResumption func(Resumption)
	// OnEnd gets the trace of each generation that ends.
	OnEnd func(Trace)
	// TraceGaps fills [Trace.Gaps] in. It is off because the history does not keep them; see journal/telemetry.md.
	TraceGaps bool
	// OnLookup answers [Lookup] for a generation that has ended. It runs with no lock held.
	OnLookup func(id string) []Trace
	// OnSearch takes the place of OnLookup for a store that can fail. If nothing is found, [Lookup]
	// returns its error, so that a request is not taken for unknown.
	OnSearch func(id string) ([]Trace, error)
	// OnNews answers another gateway's live page, which asks for what this one has seen. It runs with no lock held.
	OnNews func(since string) ([]byte, error)
	// OnStatus answers `baton status` while the directory does not. It runs with no lock held.
	OnStatus func() ([]byte, error)

	cellSize cells.Size // for tests
}

// Gateway is a running gateway. It is safe for concurrent use.
type Gateway struct {
	process       process.Process
	config        GatewayConfig
	spec          model.Spec
	fingerprint   string
	cursors       cursor.Issuer
	hooks         hooks
	follower      *control.Follower
	booksKnown    context.Context // see keepBooks
	bookCaught    chan struct{}
	notifier      notifier
	deliveryWait  atomic.Int64 // a time.Duration
	frontRefusals atomic.Uint64
	verdicts      atomic.Pointer[opinion.Verdicts]
	meter         timesheet.Meter

	// Guarded by the node's lock.
	owner  *steer.Gateway
	queue  *queue.Queue
	queued QueueStats
	departure
	others   otherVersions
	resumes  cursor.Ledger
	troubles troubles
	controls control.Controls
	phases   timesheet.Phases
}

// StartGateway returns once the gateway holds its name, or serves as a guest, and knows the cluster. ctx bounds only that.
func StartGateway(ctx context.Context, config GatewayConfig) (*Gateway, error) {
	config.Permit, config.MaxGenerations = cmp.Or(config.Permit, DefaultPermit), cmp.Or(config.MaxGenerations, DefaultMaxGenerations)
	config.QueueTime = cmp.Or(config.QueueTime, DefaultQueueTime)
	if err := config.validate(); err != nil {
		return nil, err
	}
	g := &Gateway{config: config, queue: queue.New(config.QueueTime), departure: departure{openGateways: map[string]openGateway{}}}
	g.others = otherVersions{peers: map[string]foreigner{}, gateways: map[string]foreigner{}, stages: map[string]foreigner{}}
	p := &g.process
	var err error
	if g.spec, err = config.prepare(p, config.Model, roster.Info{Role: roster.Gateway, URL: config.URL}); err != nil {
		return nil, err
	}
	g.fingerprint, g.hooks.gateway = roster.Fingerprint(g.spec), g
	g.cursors = cursor.Issuer{
		Model: cursor.ModelOf(g.spec), Stages: g.spec.Stages, NamesBuild: g.spec.Settings == "",
		Secret: slices.Clone(config.CursorSecret), AcceptedSecret: slices.Clone(config.AcceptedCursorSecret), SignedOnly: config.SignedResumesOnly,
		Cluster: func() uint64 { return p.Node.Incarnation() }, Clocks: new(wallclocks.Set),
	}
	g.owner = steer.New(steer.Config{
		Spec: g.spec, Permit: config.Permit, Standby: placement.Standby(config.Standby), MaxGenerations: config.MaxGenerations, NoZoneReserve: config.NoZoneReserve,
		RefusedUnread: g.frontRefusals.Load, Queued: g.queue.Len, CellSize: config.cellSize, BookCaught: g.noteBookCaught, AwaitsBooks: true,
		Random: node.NewRandom(), Audit: p.Recorder(), Logger: p.Config.Logger, WhyUnreachable: g.whyUnreachable,
		DeliveryWait: func() time.Duration { return time.Duration(g.deliveryWait.Load()) },
		ClockStart:   time.Duration(time.Now().UnixNano()) - clock.Now(),
	})
	p.Juror = &node.JurorConfig{Host: p.Config.Host, Zone: p.Config.Zone, Folder: config.Folder}
	p.Info.Series, p.StartDrain = g.owner.Series(), g.Drain
	g.follower, g.bookCaught = g.newFollower(), make(chan struct{}, 1)
	if err := p.Listen(gatewayMachine{g.owner, g}, g.answer); err != nil {
		return nil, err
	}
	context.AfterFunc(p.Node.Context(), func() {
		p.Node.Inspect(g.failAll)
		g.hooks.finish()
		p.Finish()
	})
	g.startMeter()
	g.recallControls()
	g.booksKnown = g.keepBooks()
	go g.keepTradingControls()
	go g.keepDeal()
	starting, started := context.WithCancel(ctx)
	defer started()
	go g.hostGuests(starting)
	if err := p.Join(ctx, g.enter); err != nil {
		g.Close()
		return nil, err
	}
	p.Node.Do(func(clock.Time) { g.owner.OpenBooks() }) // it has the directory's now or, as a guest, only its folder's
	g.learnSalt(g.otherGateways())
	go g.keepSharingSalt()
	go g.keepTradingClocks()
	g.awaitStages(ctx)
	g.started.Store(true)
	go g.publishOpinions()
	return g, nil
}

func (g *Gateway) enter(ctx context.Context) error {
	err := g.watch(ctx) // first, since it may have to answer for the jury of its name's last holder
	if err == nil {
		err = g.process.Await(ctx, g.booksKnown)
	}
	if err == nil {
		err = g.process.Claim(ctx, g.config.Index, roster.GatewayName)
	}
	if err == nil {
		err = g.followControls(ctx)
	}
	if err == nil {
		g.process.Node.Do(func(now clock.Time) { g.owner.Apply(nil, now) }) // its share depends on its name
		go g.keepSavingView()
	}
	return err
}

func (c GatewayConfig) validate() error {
	switch {
	case c.Index < AnyFree:
		return fmt.Errorf("gateway index is %d, want 0 or more", c.Index)
	case c.Permit < MinPermit:
		return fmt.Errorf("permit is %v, want at least %v", c.Permit, MinPermit)
	case c.MaxGenerations < 0:
		return fmt.Errorf("max generations is %d, want more than 0", c.MaxGenerations)
	case c.QueueTime > MaxQueueTime:
		return fmt.Errorf("queue time is %v, want at most %v", c.QueueTime, MaxQueueTime)
	case c.Standby > StandbyNever:
		return fmt.Errorf("standby policy %d does not exist", uint8(c.Standby))
	}
	return nil
}

// watch follows the directory, and returns once the first view is in.
func (g *Gateway) watch(ctx context.Context) error {
	n := g.process.Node
	viewed, setViewed := context.WithCancel(n.Context())
	defer setViewed()
	go n.Watch(n.Context(), "", func(changes []directory.Change, now clock.Time) {
		g.owner.Apply(changes, now)
		g.noteGateways(changes, now)
		g.noteVersions(changes)
		setViewed()
	})
	return g.process.Await(ctx, viewed)
}

// awaitStages gives the stages a moment to answer, since no request goes to one that has not.
func (g *Gateway) awaitStages(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, steer.FirstAnswerTime)
	defer cancel()
	g.process.Node.Until(ctx, func(clock.Time) bool { return !g.owner.AwaitsDeal() && g.owner.Settled() })
}

// whyUnreachable puts the cause of a failed dial into words for operators.
func (g *Gateway) whyUnreachable(address string) string {
	err := g.process.Node.DialError(address)
	if mismatch, ok := errors.AsType[transport.MismatchError](err); ok {
		return mismatch.Error()
	}
	for _, cause := range []error{node.ErrLoopback, node.ErrNoAnswer} {
		if errors.Is(err, cause) {
			return cause.Error()
		}
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "it refuses connections"
	}
	return ""
}

func (g *Gateway) failAll(now clock.Time) {
	for _, generation := range g.owner.Generations() {
		g.owner.Cancel(generation, ErrStopped, now)
	}
	for _, relayed := range g.owner.Relay.Streams() {
		relayed.Cancel(ErrStopped)
	}
	g.notifier.run()
}

// gatewayMachine is the owner, with what the gateway adds to the end of each event.
type gatewayMachine struct {
	*steer.Gateway
	gateway *Gateway
}

func (m gatewayMachine) Tick(now clock.Time) {
	m.gateway.lookForTrouble(now)
	m.Gateway.Tick(now)
	m.Ticked(now, clock.Now())
	m.gateway.queue.Tick(now)
	m.gateway.notifier.run()
}

func (m gatewayMachine) Deadline() clock.Time {
	if len(m.gateway.notifier.due) > 0 {
		return clock.Now()
	}
	return min(m.Gateway.Deadline(), m.gateway.queue.Deadline())
}

// Name returns the gateway's endpoint name, such as gateway/0.
func (g *Gateway) Name() string { return g.process.Node.Name() }

// Spec returns the spec of the model that the gateway serves.
func (g *Gateway) Spec() model.Spec { return g.spec.Clone() }

// ModelVersion returns a digest of the model's spec, which includes its settings. Processes share
// a route only within one version. A stream resumes at another only if that gives the same tokens.
func (g *Gateway) ModelVersion() string { return g.fingerprint }

// Ready returns nil if a small request would be accepted now, and otherwise the refusal.
func (g *Gateway) Ready() (err error) {
	g.process.Node.Inspect(func(now clock.Time) { err = g.refusal(now) })
	return err
}

// MayBeSplit reports whether this gateway, or some other process, may be running without the directory.
// The two may then be unable to reach each other, and both serve. A server should end a resumable
// stream whose client it cannot reach, since its resume could not take the work over.
func (g *Gateway) MayBeSplit() bool { return g.process.Node.MayBeSplit() }

// NoteDeliveryWait tells the gateway how long tokens now wait for the server in front of it to send them,
// not counting slow clients. While that stays long, the gateway takes on no more generations.
func (g *Gateway) NoteDeliveryWait(wait time.Duration) { g.deliveryWait.Store(int64(wait)) }

// LinkWait returns how long round trips on most of the gateway's busy links now wait in queues. The
// server in front of it may be filling the network that they share.
func (g *Gateway) LinkWait() (wait time.Duration) {
	g.process.Node.Inspect(func(clock.Time) { wait = g.owner.Queueing() })
	return wait
}

func (g *Gateway) refusal(now clock.Time) error {
	if g.closing() {
		return ErrDraining
	}
	return publicRefusal(g.owner.Admits(now))
}

// closing reports whether the gateway is draining or has stopped.
func (g *Gateway) closing() bool { return g.draining || g.process.Node.Context().Err() != nil }

// Pulse is what a load balancer needs to know of a gateway.
type Pulse struct {
	// Ready means that a small request would be accepted.
	Ready bool
	// Serving means that it would be accepted, or refused only for load.
	Serving  bool
	Draining bool
	// Live counts generations.
	Live  int
	Share Share
}

// Pulse returns the gateway's present state. It needs the lock that every token needs, so it
// does not return while the gateway is stuck. It waits behind no requests.
func (g *Gateway) Pulse() (pulse Pulse) {
	g.process.Node.Inspect(func(now clock.Time) {
		refusal := g.refusal(now)
		pulse = Pulse{Ready: refusal == nil, Serving: refusal == nil || errors.Is(refusal, ErrOverloaded), Draining: g.closing(), Live: g.owner.Live()}
		pulse.Share = g.share()
	})
	return pulse
}

// Wait returns when the gateway has stopped. The error is nil if it was drained, closed or replaced.
func (g *Gateway) Wait() error { return g.process.Wait() }

// Close stops the gateway at once. Its generations fail with ErrStopped.
func (g *Gateway) Close() { g.process.Node.Stop(ErrStopped) }
