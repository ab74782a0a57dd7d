package owner

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/internal/wire/flow"
	"fernhollow.example/baton/model"
)

// progressLimit leaves time to notice, within the promised 30 s.
const progressLimit = 29 * time.Second

// RoundTime spaces out the passes over all generations, by the owner and by its policy.
const RoundTime = 200 * time.Millisecond

// Ways in which an accepted generation ends without completing.
var (
	ErrStalled  = errors.New("the generation made no progress for 30 s")
	ErrDiverged = errors.New("a rebuilt stage did not reproduce the output of the one that it replaced")
	// ErrOtherBuild is for a model with no Settings, of which another build may have other weights.
	ErrOtherBuild = fmt.Errorf("%w: another build of the program began the answer", ErrDiverged)
	ErrModel      = errors.New("the model failed")
	ErrCutOff     = errors.New("the gateway is cut off from the cluster; resume at another")
	// ErrPoisonous is the request's own fault, so sending it again cannot help.
	ErrPoisonous = errors.New("this request makes the model fail")
	// ErrHandedOff leaves the generation's state with its holders, for a resume at another gateway.
	ErrHandedOff = errors.New("the gateway is draining; resume at another")
	// ErrSuperseded is a cut too, since a resume that was long on its way may have taken the place of a live stream.
	ErrSuperseded error = supersededError{}
	ErrCancelled        = errors.New("the generation was cancelled")
)

type supersededError struct{}

func (supersededError) Error() string { return "a resume of the same completion has taken over" }
func (supersededError) Unwrap() error { return ErrCutOff }

// Request is a generation to run. The caller has checked it against the model's spec.
type Request struct {
	// Prompt is not empty. Seen are output tokens of an earlier generation, fewer than MaxTokens.
	Prompt, Seen    []model.Token
	MaxTokens       int
	Sampling        model.Sampling
	IgnoreEndOfText bool
	Tag             wire.Tag
	// NoteBytes is the longest note that a token can come with, or 0 if there are none.
	NoteBytes int
	// Resumable means that the client gets cursors, and so can go on at another gateway.
	Resumable bool
	// Stops means that the reader would end any stream with the same tokens where it ends this one.
	Stops bool
	// Resumed means that the cluster has accepted this work before, so it is not refused for load.
	Resumed bool
	// Siblings is the number of further choices to admit with it. IsSibling marks such a one, which no load refuses.
	Siblings  int
	IsSibling bool
	// Patient means that the caller would offer it again in a moment, once more has been measured.
	Patient bool
	// MayQueue means that the caller will wait for room and offer it again, so a refusal for load does not count as one.
	MayQueue bool
	// Queued means that it has been waiting, and so would rather have a late first token than a refusal.
	Queued bool
	// Client says who asks. Clients never share state, and under overload they share the cluster by Weight.
	Client string
	Weight float64
	Tier   wire.Tier
	// Contested means that room is to be kept for other clients, even if none has asked yet.
	Contested bool
	// Overflow means that another cell had no room for it. It may use only room to spare.
	Overflow bool
	// Retried means that an earlier try may have started, and no cursor says where. Sought means that all cells
	// have been asked for it. See package relay.
	Retried, Sought bool
	// Cell, unless it is "", names the only one that may run the request, or can have run an earlier try.
	Cell string
	// Waited is how long it has made no progress, if another gateway of its stream has been lost.
	Waited time.Duration
	// Earlier says where state may still be held. It may be zero.
	Earlier Whereabouts
	// Names is filled in by [NameRequest].
	Names Names
}

// HasCursor reports whether the client could resume: it gets cursors, or has come with one.
func (r *Request) HasCursor() bool { return r.Resumable || r.Earlier.Generation != 0 }

// Extras is what the request can take beside its positions.
func (r *Request) Extras() wire.Extras {
	extras := wire.Extras{Fields: wire.FieldsBytes(r.Sampling.Fields)}
	if r.NoteBytes > 0 {
		extras.Notes = int64(r.MaxTokens) * int64(wire.NoteOverhead+r.NoteBytes)
	}
	return extras
}

// Whereabouts is where a generation's state is.
type Whereabouts struct {
	Generation uint64
	// Holders has the low bits of an instance for each stage, and then of each stage's standby, or 0.
	Holders []uint32
	// Build is that of the holders. See [Peer].
	Build uint32
	// Makers are the holders that its tokens may rest on, beside those that run it.
	Makers wire.Makers
	// Scope is the owner's, or zero if that is not known.
	Scope roster.Scope
}

// NamesHolders is false if no state is known of.
func (w Whereabouts) NamesHolders() bool {
	return w.Generation != 0 && slices.ContainsFunc(w.Holders, func(bits uint32) bool { return bits != 0 })
}

// Allows reports whether a holder may go on with an answer that was begun here.
func (w Whereabouts) Allows(p *Peer) bool { return w.Build == 0 || w.Build == p.Build }

// Move is a stage of a generation changing its holder.
type Move struct {
	Stage    int
	From, To link.Identity
	Reason   string
	Silence  Silence
	// Position is the new holder's resume point.
	Position int
}

// Sink takes a generation's news. Its methods must not block or call the owner.
type Sink interface {
	// Routed gives a new route: the first, or one after a Move or a restart of the owner.
	Routed(where Whereabouts, route []link.Identity)
	Moved(move Move)
	Preempted(preemption Preemption)
	// Reused says, before the first token, how many positions no stage had to compute, and how
	// many of those were found stored. The rest are the work of the generation's earlier self.
	Reused(positions, found int)
	// Prefetch says that Token may soon be called.
	Prefetch()
	// Token must not keep note, which is what the model returned with the token.
	Token(token model.Token, note []byte, now clock.Time)
	// End is the last call. err is nil on completion.
	End(err error, endOfText bool)
}

// Generation is one accepted request.
type Generation struct {
	id    uint64 // 0 while it has no route
	index int    // in Owner.generations; -1 once it has ended
	sink  Sink

	history     blocks.Array // the log that stage 0 reads
	unconfirmed int          // the tokens at its end that the client has yet to get; see transcripts.go
	ending      ending       // likewise
	rest        *rest        // nil while it has a client
	in          flow.Inlet   // from the last stage
	inSum       uint32
	drafts      drafts
	tainted     bool // a maker that it has just gained is convicted
	slots       []slot
	progressAt  clock.Time
	known       int // the history's length when the route was made
	movedAt     int // its length when cursors last named a holder that is not the present one
	positions   int // the history's length when it is complete

	refills     []*Binding          // see refills.go
	notes       wire.NoteLog        // of an inexact model; see notes.go
	seeking     []bool              // by stage, from a resume until its first token; see seeking.go
	asking      bool                // see Asking
	transcripts []*wire.Transcribed // that its search has found
	transcribed int                 // the tokens that its client has had straight from those
	found       int                 // the prompt's cached prefix, once that is known
	// preempted means that a holder has asked for that on this route, and preemptedAs is the id that it had until it obeyed.
	preempted   bool
	preemptedAs uint64
	left        leftState
	born, rival time.Duration // see wire.Bind, and wire.Preempt.For
	computed    Part          // by its earlier routes; see Computed
	noteBytes   int           // see Request
	tier        wire.Tier

	// Plan is for the policy.
	Plan any

	prompt, expected   int
	seen               wire.Mark // see wire.Bind
	stops              bool      // see Request
	acceptedAt         clock.Time
	rank               uint64 // see wire.Question
	sampling           model.Sampling
	ignoreEndOfText    bool
	resumable, resumed bool
	hasCursor          bool // its client gets cursors, or came with one
	tag                wire.Tag
	names              Names
	earlier            Whereabouts
	makers             []maker
	// reused means that some stage began with state that it did not compute, and afresh that none may but from left.
	reused, afresh bool
	needsHeirs     bool // see handOverStateless
	held           int  // see Hold
	securedAt      clock.Time
}

// Sink returns the sink that the generation was started with.
func (g *Generation) Sink() Sink { return g.sink }

// ID is the generation's number on its present route, or 0.
func (g *Generation) ID() uint64 { return g.id }

// Routed reports whether the generation has bindings.
func (g *Generation) Routed() bool { return g.id != 0 }

// Ended reports whether the generation is over.
func (g *Generation) Ended() bool { return g.index < 0 }

// Current returns a stage's current binding, which a routed generation always has.
func (g *Generation) Current(stage int) *Binding { return g.slots[stage].current }

// Length is that of the history, without its unconfirmed tokens.
func (g *Generation) Length() int { return g.history.Len() - g.unconfirmed }

// Delivered is how many positions have passed every stage on the present route.
func (g *Generation) Delivered() int { return g.in.Cursor }

// Fresh reports whether the route has given no token yet.
func (g *Generation) Fresh() bool { return g.Length() == g.known }

// Resumed is as in [Request].
func (g *Generation) Resumed() bool { return g.resumed }

// Resumable reports whether the client can go on at another gateway.
func (g *Generation) Resumable() bool { return g.resumable }

// Findable reports whether the client's latest cursor names the holders that run the generation,
// and will go on doing so. A resume that looked elsewhere would run their steps again, and it takes over only one copy.
func (g *Generation) Findable() bool {
	moving := func(s slot) bool {
		changes := slices.ContainsFunc(s.copies, func(b *Binding) bool { return b.announcedAt > 0 || len(s.copies) > 1 && b.peer.draining })
		return s.current.phase != serving || g.replays(s) || changes
	}
	return g.id == 0 || g.Length() > g.movedAt && !slices.ContainsFunc(g.slots, moving)
}

// ProgressAt is when the last stage last gave something new.
func (g *Generation) ProgressAt() clock.Time { return g.progressAt }

// Earlier says where state may be left of the generation's earlier self.
func (g *Generation) Earlier() Whereabouts { return g.earlier }

// MayAdopt reports whether a stage may take over the standby of that earlier self. A copy is compared
// with its source only in its inputs, so the current binding must run on from the same state, or else have
// been lost at once by a resume whose cursor vouches for the history.
func (g *Generation) MayAdopt(stage int) bool {
	slot := &g.slots[stage]
	return g.MayAdoptOnceLost(stage) && (slot.current.phase == lost || slot.continues && slot.current.phase == serving)
}

// MayAdoptOnceLost is what MayAdopt would report if the stage's current binding were lost now.
func (g *Generation) MayAdoptOnceLost(stage int) bool {
	slot := &g.slots[stage]
	return g.id != 0 && g.earlier.Generation != 0 && !slot.adopted && (slot.continues || g.resumed && g.Fresh())
}

// Accept makes a generation, which waits for Launch. It is likely to reach expected positions.
func (o *Owner) Accept(request *Request, expected int, sink Sink, now clock.Time) *Generation {
	g := &Generation{
		index: len(o.generations), sink: sink, history: o.newHistory(request.Prompt), progressAt: now - request.Waited,
		positions: len(request.Prompt) + request.MaxTokens, expected: expected, born: o.config.ClockStart + now - headStart(request.Tier),
		slots: make([]slot, o.config.Spec.Stages), prompt: len(request.Prompt), sampling: request.Sampling,
		ignoreEndOfText: request.IgnoreEndOfText, resumable: request.Resumable, resumed: request.Resumed,
		hasCursor: request.HasCursor(), stops: request.Stops,
		tag: request.Tag, names: request.Names, earlier: request.Earlier, noteBytes: request.NoteBytes, tier: request.Tier,
	}
	for _, token := range request.Seen {
		g.append(token)
	}
	g.seen = wire.Mark{Length: len(request.Seen), Sum: g.sumBetween(0, 0, g.Length())}
	if len(request.Seen) > 0 || request.Resumed || request.Retried || request.Earlier.Generation != 0 {
		g.acceptedAt = max(now, 1)
	}
	if len(request.Seen) > 0 {
		o.addMakers(g, 0, request.Earlier.AllMakers()...)
	}
	if request.Earlier.Generation != 0 {
		g.seeking, g.asking = slices.Repeat([]bool{true}, len(g.slots)), true
	}
	o.generations = append(o.generations, g)
	return g
}

// newHistory keeps one copy of a document, however many prompts begin with it.
func (o *Owner) newHistory(prompt []model.Token) blocks.Array {
	return o.historyPool.NewSharedArray(wire.BytesOf(prompt)) // which copies them
}

func (g *Generation) append(token model.Token) {
	room, _ := g.history.Space(1)
	binary.LittleEndian.PutUint32(room, token)
	g.history.Commit(1)
}

func (g *Generation) tokenAt(place int) model.Token {
	return binary.LittleEndian.Uint32(g.history.At(place))
}

func (o *Owner) readLastStage(g *Generation) {
	last := g.slots[len(g.slots)-1].current
	g.in.Source = last.id
	g.in.Subscribe(&o.coder, last.peer.link, wire.Subscribe{Sum: g.inSum, Credit: g.positions, Stage: len(g.slots)})
}

func (o *Owner) announceRoute(g *Generation) {
	route := make([]link.Identity, len(g.slots))
	for stage, slot := range g.slots {
		route[stage] = slot.current.peer.Address.Identity
	}
	where := g.whereabouts()
	where.Scope = o.scope
	g.sink.Routed(where, route)
}

func (g *Generation) whereabouts() Whereabouts {
	where := Whereabouts{Generation: g.id, Holders: make([]uint32, 2*len(g.slots)), Build: g.slots[0].current.peer.Build}
	for stage, slot := range g.slots {
		holder, standby := slot.current, slot.spare()
		if standby != nil && standby.announcedAt > 0 {
			holder, standby = standby, holder
		}
		where.Holders[stage] = uint32(holder.peer.Address.Instance)
		if standby != nil {
			where.Holders[len(g.slots)+stage] = uint32(standby.peer.Address.Instance)
		}
	}
	where.Makers = g.makersBeside(where.Holders[:len(g.slots)])
	return where
}

// endStalled goes by the clock and not by rounds, which take longer when the process is starved.
func (o *Owner) endStalled(now clock.Time) {
	if now-o.stallsCheckedAt < RoundTime {
		return
	}
	o.stallsCheckedAt = now
	for _, g := range slices.Backward(o.generations) { // the last takes the place of one that ends
		if patience, stall := Patience(g.tier); now-g.progressAt > patience {
			o.end(g, stall, false, now)
		}
	}
}

func (o *Owner) end(g *Generation, err error, endOfText bool, now clock.Time) {
	why, atRest := g.restOf(err, endOfText)
	if g.rest != nil && !errors.Is(err, ErrSuperseded) && !errors.Is(err, ErrDiverged) {
		err = ErrCancelled
	}
	ending, counter, leaves := record.Cancelled, &o.counts.Cancelled, wire.Unbind{}
	switch {
	case err == nil:
		ending, counter, leaves.Keys, leaves.Finished = record.Completed, &o.counts.Completed, o.keysToKeep(g), g.hasCursor
	case errors.Is(err, ErrHandedOff), errors.Is(err, ErrSuperseded):
		ending, leaves.Linger, leaves.HandedOff = record.HandedOff, true, true
	case errors.Is(err, ErrCancelled): // a client that hangs up may be about to resume
		leaves.Linger, leaves.Keys = g.hasCursor, g.rest.cacheable(o.keysToKeep(g), o.config.Spec)
	default:
		ending, counter, leaves.Linger = record.Failed, &o.counts.Failed, errors.Is(err, ErrCutOff)
	}
	if errors.Is(err, ErrCutOff) { // its client goes on elsewhere, as after a hand-off
		counter = &o.counts.Cancelled
	}
	if g.rest == nil {
		*counter++
	} else { // it was counted when its client left
		o.resting--
	}
	if atRest {
		leaves.AtRest, leaves.Transcript = true, g.transcribe(why)
	}
	o.unroute(g, ending, leaves, now)
	last := o.generations[len(o.generations)-1]
	o.generations[g.index], last.index = last, g.index
	o.generations = slices.Delete(o.generations, len(o.generations)-1, len(o.generations))
	g.index = -1
	o.config.Policy.Ended(g, err, now)
	g.history.Free()
	g.sink.End(err, endOfText)
}

// restOf reports whether a generation that ends can leave only a transcript, and gives its ending.
func (g *Generation) restOf(err error, endOfText bool) (why wire.Ending, atRest bool) {
	switch {
	case g.id == 0 || !g.hasCursor:
		return wire.Unended, false
	case err != nil:
		return wire.Unended, g.rest != nil && errors.Is(err, ErrCancelled) && g.atRest()
	case endOfText:
		return wire.EndOfText, true
	case g.Length() == g.positions:
		return wire.Unended, true
	}
	return wire.Stopped, g.stops // its last token has gone round again, but no resume will need that step
}

// unroute ends a generation as the holders know it. leaves says what they keep of it.
func (o *Owner) unroute(g *Generation, ending record.Ending, leaves wire.Unbind, now clock.Time) {
	if g.id == 0 {
		return
	}
	o.config.Policy.Unrouted(g, ending == record.Completed, now)
	ended := record.Event{Kind: record.Ended, Value: uint64(ending)}
	if leaves.Linger || leaves.Finished {
		ended.Count = 1
	}
	if leaves.AtRest {
		if ended.From = 1; g.HasTokens() {
			ended.Stage = g.Length()
		}
	}
	o.record(ended, g, now)
	g.earlier = g.whereabouts()
	g.computed = g.Computed()
	g.in.Seal(&o.coder)
	o.byID.Delete(g.id)
	g.id, g.held, g.transcripts, leaves.Delivered = 0, 0, nil, g.in.Cursor
	g.drafts = drafts{}
	var standbys []uint32
	isTurn := len(leaves.Keys) > 0 && !leaves.Preempted
	// Backwards, so that all stages have the turn before the first tells other owners of it.
	for stage, slot := range slices.Backward(g.slots) {
		for _, b := range slot.copies {
			copyLeaves := wire.Unbind{Linger: leaves.Linger, AtRest: leaves.AtRest}
			if isTurn && b.keepsTurn() && (b.ready || b == slot.spare()) && !g.Fresh() {
				copyLeaves.Keys, standbys = leaves.Keys, append(standbys, uint32(b.peer.Address.Instance))
			}
			if leaves.Preempted && b.role == wire.Copying {
				copyLeaves.Keys, copyLeaves.Preempted = leaves.Keys, true
			}
			if wasCurrent := b.serial == 0; wasCurrent && slot.current.Unproven() && !leaves.AtRest && (leaves.Linger || leaves.Finished) { // its heir may lack its results
				copyLeaves.Finished, copyLeaves.Replaced, copyLeaves.Delivered = leaves.Finished, true, leaves.Delivered
			}
			o.unbind(b, copyLeaves, now)
		}
		if stage == 0 && isTurn {
			leaves.Route, leaves.Standbys = g.earlier.Holders[:len(g.slots)], standbys
		}
		o.unbind(slot.current, leaves, now)
	}
	clear(g.slots)
	for _, reader := range g.refills {
		reader.feed.Link = nil
	}
	g.refills = nil
}

// Reusing reports whether the route may hold state from elsewhere that no token rests on yet.
func (g *Generation) Reusing() bool {
	headStart := slices.ContainsFunc(g.slots, func(s slot) bool { return s.ahead > 0 })
	return (g.reused || headStart || g.earlier.Generation != 0) && g.Fresh()
}

// startAfresh parts a generation from all its state, and has it launched again.
func (o *Owner) startAfresh(g *Generation, leaves wire.Unbind, now clock.Time) {
	o.unroute(g, record.Cancelled, leaves, now)
	if !leaves.Preempted { // they may be what differed
		o.forgetUnconfirmed(g)
	}
	g.earlier, g.afresh, g.seeking, g.left = Whereabouts{Build: g.earlier.Build}, true, nil, leftState{}
	o.config.Policy.Changed(g)
}
