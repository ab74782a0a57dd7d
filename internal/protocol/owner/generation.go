package owner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/policy/placement"
	"fernhollow.example/baton/internal/protocol/flow"
	"fernhollow.example/baton/internal/protocol/link"
	"fernhollow.example/baton/internal/protocol/wire"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/model"
)

// progressLimit leaves time to notice, within the promised 30 s.
const progressLimit = 29 * time.Second

// maxHistoryBytes bounds what all generations' histories may grow to.
const maxHistoryBytes = 2 << 30

// Ways in which an accepted generation ends without completing.
var (
	ErrStalled  = errors.New("the generation made no progress for 30 s")
	ErrDiverged = errors.New("a rebuilt stage did not reproduce the output of the one that it replaced")
	ErrModel    = errors.New("the model failed")
	ErrCutOff   = errors.New("the gateway is cut off from the cluster; resume at another")
	// ErrPoisonous is the request's own fault, so sending it again cannot help.
	ErrPoisonous = errors.New("this request makes the model fail")
	// ErrHandedOff leaves the generation's state with its holders, for a resume at another gateway.
	ErrHandedOff = errors.New("the gateway is draining; resume at another")
	ErrCancelled = errors.New("the generation was cancelled")
)

// Request is a generation to run. The caller has checked it against the model's spec.
type Request struct {
	// Prompt is not empty. Seen are output tokens of an earlier generation, fewer than MaxTokens.
	Prompt, Seen    []model.Token
	MaxTokens       int
	Sampling        model.Sampling
	IgnoreEndOfText bool
	Tag             wire.Tag
	// Resumable means that the client gets cursors, and so can go on at another gateway.
	Resumable bool
	// Resumed means that the cluster has accepted this work before, so it is not refused for load.
	Resumed bool
	// Client says who asks. Clients never share state, and under overload they share the cluster by Weight.
	Client string
	Weight float64
	// Earlier says where state may still be held. It may be zero.
	Earlier Whereabouts
}

// Whereabouts is where a generation's state is: its id, and the low bits of each holder's instance.
type Whereabouts struct {
	Generation uint64
	Holders    []uint32
}

func (w Whereabouts) names(h *placement.Holder) bool {
	return h.Stage < len(w.Holders) && w.Holders[h.Stage] == uint32(h.Instance)
}

// Move is a stage of a generation changing its holder.
type Move struct {
	Stage    int
	From, To link.Identity
	Reason   string
	// Position is the new holder's resume point.
	Position int
}

// Sink takes a generation's news. Its methods must not block or call the owner.
type Sink interface {
	// Routed gives a new route: the first, or one after a Move or a restart of the owner.
	Routed(where Whereabouts, route []link.Identity)
	Moved(move Move)
	// Reused says, before the first token, how many positions no stage had to compute.
	Reused(positions int)
	// Prefetch says that Token may soon be called.
	Prefetch()
	Token(token model.Token, now clock.Time)
	// End is the last call. err is nil on completion.
	End(err error, endOfText bool)
}

// Generation is one accepted request.
type Generation struct {
	id    uint64 // 0 while it has no route
	index int    // in Owner.generations; -1 once it has ended
	sink  Sink

	history    blocks.Array // the log that stage 0 reads
	in         flow.Inlet   // from the last stage
	inSum      uint32
	slots      []slot
	progressAt clock.Time
	known      int // the history's length when the route was made
	positions  int // the history's length when it is complete

	home, backup *placement.Replica
	restUntil    clock.Time // no optional copy starts before then
	failures     int

	prompt          int
	sampling        model.Sampling
	ignoreEndOfText bool
	resumable       bool
	tag             wire.Tag
	earlier         Whereabouts
}

// Sink returns the sink that the generation was started with.
func (g *Generation) Sink() Sink { return g.sink }

// Admits returns the refusal that a small request would get now, or nil.
func (o *Owner) Admits(now clock.Time) error {
	_, err := o.plan(2, false, now)
	return err
}

func (o *Owner) plan(positions int, resume bool, now clock.Time) (*placement.Replica, error) {
	switch {
	case !o.links.Leased(now):
		return nil, fmt.Errorf("%w: this gateway cannot reach the directory", placement.ErrNoLiveStage)
	case o.darkStage != noStage:
		return nil, fmt.Errorf("%w of stage %d that this gateway can reach", placement.ErrNoLiveStage, o.darkStage)
	case len(o.generations) > o.config.MaxGenerations-1:
		return nil, fmt.Errorf("%w: this gateway runs its limit of %d generations", placement.ErrOverloaded, o.config.MaxGenerations)
	case (o.positions+positions)*model.TokenBytes > maxHistoryBytes:
		return nil, fmt.Errorf("%w: this gateway holds its limit of tokens", placement.ErrOverloaded)
	}
	home, err := o.pickRoute(positions)
	if err == nil && !resume && o.behind(now) {
		return nil, fmt.Errorf("%w: this gateway is behind with the generations that it has", placement.ErrOverloaded)
	}
	return home, err
}

func (o *Owner) pickRoute(positions int) (*placement.Replica, error) {
	return o.fleet.Route(o.route, func(stage int) int64 { return wire.Reservation(o.config.Spec, stage, positions) })
}

// Generate accepts a request or refuses it.
func (o *Owner) Generate(request *Request, sink Sink, now clock.Time) (*Generation, error) {
	positions := len(request.Prompt) + request.MaxTokens
	home, err := o.plan(positions, request.Earlier.Generation != 0, now)
	if errors.Is(err, placement.ErrOverloaded) {
		o.stats.RefusedOverloaded++
		return nil, err
	} else if err != nil {
		o.stats.RefusedNoStage++
		return nil, err
	}
	g := &Generation{
		index: len(o.generations), sink: sink, history: o.historyPool.NewArray(), progressAt: now, positions: positions,
		slots: make([]slot, o.config.Spec.Stages), prompt: len(request.Prompt), sampling: request.Sampling,
		ignoreEndOfText: request.IgnoreEndOfText, resumable: request.Resumable, tag: request.Tag, earlier: request.Earlier,
	}
	for _, tokens := range [][]model.Token{request.Prompt, request.Seen} {
		for _, token := range tokens {
			g.append(token)
		}
	}
	o.generations, o.positions = append(o.generations, g), o.positions+positions
	o.stats.Accepted++
	o.launch(g, home, now)
	return g, nil
}

func (g *Generation) append(token model.Token) {
	room, _ := g.history.Space(1)
	binary.LittleEndian.PutUint32(room, token)
	g.history.Commit(1)
}

// launch binds the route in o.route, except where an earlier generation's holder can be had.
func (o *Owner) launch(g *Generation, home *placement.Replica, now clock.Time) {
	g.id, g.known, g.inSum = o.newID(), g.history.Len(), 0
	g.in = flow.Inlet{Pair: wire.Pair{Reader: g.id}}
	o.byID.Put(g.id, g)
	o.record(audit.Event{Kind: audit.Began, Count: g.known, Value: uint64(len(g.slots))}, g, now)
	for stage := range g.earlier.Holders {
		o.fleet.Column(stage, func(h *placement.Holder) {
			if g.earlier.names(h) && o.peerOf(h).worthTrying() && h.HasRoom(o.reservation(g, stage)) {
				o.route[stage], home = h, o.fleet.Replica(h)
			}
		})
	}
	g.setHome(home)
	// A client that resumes often would otherwise keep a holder from ever leaving.
	draining := slices.ContainsFunc(o.route, func(h *placement.Holder) bool { return h.Fitness == placement.Draining })
	if g.earlier.Generation != 0 && !draining {
		g.restUntil = now + restAfterResume/3 + time.Duration(o.config.Random.Int64N(int64(restAfterResume)))
	}
	for stage, h := range o.route {
		b := o.bind(g, stage, o.peerOf(h), wire.Current, now)
		o.record(audit.Event{Kind: audit.Current, Stage: stage, Binding: b.id}, g, now)
	}
	o.readLastStage(g)
	o.announceRoute(g)
}

func (g *Generation) setHome(home *placement.Replica) {
	if g.home != nil {
		g.home.Homed--
	}
	if g.home = home; home != nil {
		home.Homed++
	}
}

func (o *Owner) readLastStage(g *Generation) {
	last := g.slots[len(g.slots)-1].current
	g.in.Source = last.id
	g.in.Subscribe(&o.coder, last.peer.link, g.inSum, g.positions, false)
}

func (o *Owner) announceRoute(g *Generation) {
	route := make([]link.Identity, len(g.slots))
	for stage, slot := range g.slots {
		route[stage] = slot.current.peer.address.Identity
	}
	g.sink.Routed(g.whereabouts(), route)
}

func (g *Generation) whereabouts() Whereabouts {
	where := Whereabouts{Generation: g.id, Holders: make([]uint32, len(g.slots))}
	for stage, slot := range g.slots {
		b := slot.current
		if slot.spare != nil && slot.spare.announcedAt > 0 {
			b = slot.spare
		}
		where.Holders[stage] = uint32(b.peer.Instance)
	}
	return where
}

// Cancel ends a generation early, unless it has ended. With no error, it counts as completed.
func (o *Owner) Cancel(g *Generation, err error, now clock.Time) {
	if g.index >= 0 {
		o.end(g, err, false, now)
	}
}

// endStalled goes by the clock and not by rounds, which take longer when the process is starved.
func (o *Owner) endStalled(now clock.Time) {
	if now-o.stallsCheckedAt < ticksPerRound*tickEvery {
		return
	}
	o.stallsCheckedAt = now
	for _, g := range slices.Backward(o.generations) { // the last takes the place of one that ends
		if now-g.progressAt > progressLimit {
			o.end(g, ErrStalled, false, now)
		}
	}
}

func (o *Owner) end(g *Generation, err error, endOfText bool, now clock.Time) {
	ending, counter := audit.Failed, &o.stats.Failed
	if err == nil {
		ending, counter = audit.Completed, &o.stats.Completed
	} else if errors.Is(err, ErrCancelled) {
		ending, counter = audit.Cancelled, &o.stats.Cancelled
	}
	*counter++
	o.unroute(g, ending, now)
	last := o.generations[len(o.generations)-1]
	o.generations[g.index], last.index = last, g.index
	o.generations = slices.Delete(o.generations, len(o.generations)-1, len(o.generations))
	g.index, o.positions = -1, o.positions-g.positions
	g.history.Free()
	g.sink.End(err, endOfText)
}

// unroute ends a generation as the holders know it.
func (o *Owner) unroute(g *Generation, ending audit.Ending, now clock.Time) {
	if g.id == 0 {
		return
	}
	o.record(audit.Event{Kind: audit.Ended, Value: uint64(ending)}, g, now)
	g.earlier = g.whereabouts()
	g.in.Seal(&o.coder)
	for _, slot := range g.slots {
		o.unbind(slot.spare, now)
		o.unbind(slot.current, now)
	}
	clear(g.slots)
	g.setHome(nil)
	o.byID.Delete(g.id)
	g.id = 0
}

// reusing reports whether the route may hold an earlier generation's state that no token rests on yet.
func (g *Generation) reusing() bool { return g.earlier.Generation != 0 && g.history.Len() == g.known }

// startAfresh gives up reused state that turned out to belong to another history.
func (o *Owner) startAfresh(g *Generation, now clock.Time) {
	o.unroute(g, audit.Cancelled, now)
	g.earlier = Whereabouts{}
	o.relaunch(g, now)
}
