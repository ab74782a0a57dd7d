package baton

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/gateway/placement"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
)

// newcomerTime is the longest that a request waits for a new stage. It leaves time to refuse within a second.
const newcomerTime = 800 * time.Millisecond

// Request asks for a generation.
type Request struct {
	Prompt []Token
	// MaxTokens is the most output tokens, Seen included.
	MaxTokens int
	// Sampling goes to the model. A Seed of 0 is replaced by one that stays the same after a resume.
	Sampling model.Sampling
	// IgnoreEndOfText goes on to MaxTokens whatever the model says.
	IgnoreEndOfText bool

	// Client says who asks. Clients never share stored state, and under overload they share the
	// cluster in proportion to Weight, which defaults to 1.
	Client string
	Weight float64
	// Tier ranks the request. A resume gets no higher one than its cursor's.
	Tier Tier
	// Contested says that there are other clients. A tenth of each limit is then kept for them before they first ask.
	Contested bool
	// CacheSalt divides a client's stored state further: only requests with the same salt share any.
	CacheSalt string
	// ClientName and RequestID go into the request's trace, and [Lookup] finds it by RequestID.
	ClientName, RequestID string
	// Caller goes into the trace too.
	Caller TraceContext

	// NoQueue refuses the request at once if there is no room, as for one that has already waited at another gateway.
	NoQueue bool

	// Siblings is the number of further choices, with the same prompt and MaxTokens, that the caller will ask for at
	// once. The request is accepted only if all fit. Each of them then gives [Stream.SiblingPass] as its Pass, at any
	// gateway, and no load refuses it.
	Siblings int
	Pass     string

	// Resumable allows [Stream.AppendCursor].
	Resumable bool
	// Ticket gives all tries of a resumable request one id, in case an acceptance is lost on its way.
	// It is the Unix time of the first, a dash and some random text, and counts for two minutes.
	Ticket string
	// FirstTry says that the ticket has not been sent before. That saves asking every stage for an earlier try's work.
	FirstTry bool
	// Cell, from [Gateway.Cell], says that no other cell may run this try, and that all earlier ones with the ticket have said
	// the same. A retry then asks only that cell's stages. If it is not to run there, it gets an [OtherCellError].
	Cell string
	// KeepsStartCursor says that the client keeps the cursor of the stream's start, so that a drain
	// can hand it off before its first token.
	KeepsStartCursor bool
	// Stays says that the client can reach no other gateway, so a drain finishes the stream here.
	Stays bool
	// Format is whatever else shapes the answer that the client sees, such as stop strings.
	Format string
	// Stops says that only the tokens and Format decide where the caller calls [Stream.Complete], as with stop strings.
	// A resume of a stream that was completed may then end by itself, once it has given the same tokens.
	Stops bool
	// Cursor and Seen resume a stream that was lost, at any gateway of the same model. Seen is the
	// output so far, and Cursor that of its end. The new stream has the rest, under the same id.
	// Client, CacheSalt, Prompt, Sampling, IgnoreEndOfText and Format must be as they were.
	Cursor string
	Seen   []Token
	// Ended says that Seen is the whole answer, as when it has a stop string, so nothing runs.
	Ended bool
}

func (r *Request) validate(spec *model.Spec) error {
	outside := func(token Token) bool { return int64(token) >= int64(spec.Vocabulary) }
	sampling := r.Sampling
	switch {
	case len(r.Prompt) == 0:
		return invalid("the prompt is empty")
	case r.MaxTokens < 1:
		return invalid("max tokens is %d, want at least 1", r.MaxTokens)
	case r.MaxTokens > spec.MaxPositions-len(r.Prompt):
		return invalid("%d tokens of prompt and %d of output exceed the model's %d positions", len(r.Prompt), r.MaxTokens, spec.MaxPositions)
	case len(r.Seen) > r.MaxTokens:
		return invalid("%d tokens were seen, but max tokens is %d", len(r.Seen), r.MaxTokens)
	case r.Cursor == "" && len(r.Seen) > 0:
		return invalid("resuming takes both the cursor and the tokens seen")
	case slices.ContainsFunc(r.Prompt, outside) || slices.ContainsFunc(r.Seen, outside):
		return invalid("a token id is outside the vocabulary of %d", spec.Vocabulary)
	case !(sampling.Temperature >= 0) || math.IsInf(sampling.Temperature, 1):
		return invalid("temperature is %v, want 0 or more", sampling.Temperature)
	case !(sampling.TopP >= 0 && sampling.TopP <= 1):
		return invalid("top-p is %v, want 0 to 1", sampling.TopP)
	case !(r.Weight >= 0) || math.IsInf(r.Weight, 1):
		return invalid("weight is %v, want 0 or more", r.Weight)
	case !r.Tier.Valid():
		return invalid("tier is %d, want Batch, Standard or Priority", r.Tier)
	case r.Siblings < 0 || r.Siblings > MaxSiblings:
		return invalid("siblings is %d, want 0 to %d", r.Siblings, MaxSiblings)
	case sampling.TopK < 0:
		return invalid("top-k is %d, want 0 or more", sampling.TopK)
	}
	if err := spec.CheckFields(sampling.Fields); err != nil {
		return invalid("%v", err)
	}
	return nil
}

// tenant names those with whom the request may share state. With no salt it is the client as it is,
// which keeps older cursors valid, unless that could pass for a client with a salt.
func (r *Request) tenant() string {
	if r.CacheSalt == "" && !strings.Contains(r.Client, `" salt "`) {
		return r.Client
	}
	return fmt.Sprintf("%q salt %q", r.Client, r.CacheSalt)
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidRequest, fmt.Sprintf(format, args...))
}

// Generate accepts a request or refuses it. In a burst, a new one first waits for room: see [GatewayConfig.QueueTime].
// Any other has its answer at once, or within 0.8 s while a stage is joining or room is being measured.
// An accepted one completes or fails; ending ctx cancels it. The request's slices are not kept.
func (g *Gateway) Generate(ctx context.Context, request Request) (*Stream, error) {
	if err := request.validate(&g.spec); err != nil {
		return nil, err
	}
	place, brought, err := g.startingCursor(&request)
	if err != nil {
		return nil, err
	}
	s := newStream(g, &request, place, brought)
	if request.Ended || len(request.Seen) == request.MaxTokens {
		g.process.Node.InspectBatched(func(clock.Time) { err = g.owner.Vouch(brought.Where, len(request.Seen)) })
		s.finish(err, false)
		return s, nil
	}
	order := owner.Request{
		NoteBytes: noteBytes(request.Sampling),
		Prompt:    slices.Clone(request.Prompt), Seen: slices.Clone(request.Seen), MaxTokens: request.MaxTokens, Sampling: request.Sampling,
		IgnoreEndOfText: request.IgnoreEndOfText, Tag: place.CompletionTag(), Resumable: request.Resumable, Earlier: brought.Where,
		Client: request.tenant(), Weight: cmp.Or(request.Weight, 1), Contested: request.Contested, Tier: wire.Tier(s.tier), Stops: request.Stops,
	}
	mayHaveStarted := request.Cursor != "" || place.Ticketed() && !request.FirstTry
	order.Retried = mayHaveStarted && brought.Where.Generation == 0 && len(request.Seen) == 0
	if request.Cursor == "" {
		order.Cell, order.Siblings, s.pass = request.Cell, request.Siblings, g.cursors.ReadPass(request.Pass, request.Client)
	}
	if order.Sampling.Seed == 0 {
		order.Sampling.Seed = place.ID.Seed()
	}
	owner.NameRequest(&order, g.spec, request.Sampling.Seed != 0)
	order.Client = request.Client // The names have the salt now, and a new salt must not earn a new share.
	mayQueue := !request.NoQueue && !mayHaveStarted && s.tier > Batch
	if err := (*sink)(s).admit(ctx, &order, brought, mayQueue); err != nil {
		if errors.Is(err, ErrDraining) && request.Cursor == "" && s.tier > Batch {
			g.turnedAway.Add(1)
		}
		return nil, publicRefusal(err)
	}
	s.signPass(&order)
	return s, nil
}

// offer starts a generation or refuses it. If all that it lacks may be the first answer of a stage
// that has just joined, or a measurement that is under way, it waits for that.
func (k *sink) offer(ctx context.Context, order *owner.Request, brought cursor.Receipt) error {
	g, err := k.gateway, ErrDraining
	try := func(now clock.Time) {
		err = ErrDraining
		if g.left || g.draining && !k.mayJoinDrain(brought, now) {
			if brought.Signed {
				k.sendOn(now)
			}
			return
		}
		if g.others.holdsResults(brought) {
			err = errHeldByOtherVersion
			return
		}
		order.Resumed = g.resumes.Privileged(&k.cursor, brought, now)
		order.IsSibling = g.resumes.Honours(k.pass, len(order.Prompt), order.MaxTokens, now)
		k.replay = g.resumes.IsReplay(&k.cursor, brought, now)
		err = k.start(ctx, order, now)
	}
	settled := func(now clock.Time) bool {
		if g.expectsStage(now) || errors.Is(err, placement.ErrMeasuring) && g.owner.Measuring(k) {
			return false
		}
		try(now)
		return !errors.Is(err, placement.ErrMeasuring)
	}
	early := false
	order.Patient = true
	g.process.Node.DoBatched(func(now clock.Time) { early = !settled(now) })
	if !early {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	if !g.process.Node.UntilBatched(waiting, settled) {
		order.Patient, err = false, ErrDraining
		g.process.Node.DoBatched(try)
	}
	return err
}

func (g *Gateway) expectsStage(now clock.Time) bool {
	return g.owner.Expects(now) && errors.Is(g.owner.Admits(now), ErrNoLiveStage)
}

// start offers a generation to the other cells, if there are any, or else to the owner.
func (k *sink) start(ctx context.Context, order *owner.Request, now clock.Time) error {
	g := k.gateway
	k.lastAt, k.story.beganAt, k.story.began, k.story.ahead = now, now, time.Now(), g.troubles.prompts
	k.story.gateway = g.owner.Name()
	if g.streams() == 0 {
		g.troubles.awakeAt, g.troubles.lookAt = now, now // an idle gateway's sleep is no pause
	}
	k.mayHandOff = k.mayHandOff && !g.draining
	order.MayQueue = order.MayQueue && (k.waiter != nil || g.queue.Takes(classOf(order), positionsOf(order), now))
	if k.askCells(ctx, order, now) {
		return errAskingCells
	}
	err := k.StartHere(order, now)
	k.noteAnswer(ctx, order, err, now)
	return err
}

// noteAnswer takes the acceptance of the request, or its refusal.
func (k *sink) noteAnswer(ctx context.Context, order *owner.Request, refusal error, now clock.Time) {
	g := k.gateway
	if refusal != nil {
		if order.Resumed {
			g.noteRefusedResume(now)
		}
		return
	}
	k.unwatch = context.AfterFunc(ctx, (*Stream)(k).Close)
	k.countPrompt(+1)
	if g.draining {
		g.finishing[k.story.id] = true
	}
	if order.IsSibling {
		g.resumes.AddSibling(k.pass)
	}
	if order.Resumed {
		g.resumes.Add(&k.cursor)
	} else {
		g.resumes.AddTry(&k.cursor)
	}
}

// Continues reports whether a request resumes work that the cluster has accepted, so that Generate
// would not refuse it for load. A server in front of the gateway can then spare it too.
func (g *Gateway) Continues(request Request) (privileged bool) {
	if request.Cursor == "" {
		return false
	}
	place, brought, err := g.startingCursor(&request)
	if err != nil {
		return false
	}
	g.process.Node.InspectBatched(func(now clock.Time) { privileged = g.resumes.Privileged(&place, brought, now) })
	return privileged
}

// notelessFields have a meaning in OpenAI's API or other servers', by which nothing comes back with a token.
var notelessFields = []string{
	"frequency_penalty", "presence_penalty", "repetition_penalty", "min_p", "logit_bias",
	"tools", "tool_choice", "parallel_tool_calls", "response_format", "reasoning_effort", "chat_template_kwargs",
}

// noteBytes is the longest note that a request can get. Of any other field, only the model knows whether it asks for one.
func noteBytes(sampling model.Sampling) int {
	var members map[string]json.RawMessage
	if sampling.Fields.Decode(&members) != nil {
		return model.MaxNoteBytes
	}
	longest := 0
	for name := range members {
		switch {
		case name == "logprobs" || name == "top_logprobs":
			var top uint8
			if text, ok := members["top_logprobs"]; ok && json.Unmarshal(text, &top) != nil {
				return model.MaxNoteBytes
			}
			longest = (1 + int(top)) * len(model.AppendLogprob(nil, model.Logprob{}))
		case !slices.Contains(notelessFields, name):
			return model.MaxNoteBytes
		}
	}
	return longest
}
