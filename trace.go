package baton

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/endpoint/node"
	"fernhollow.example/baton/internal/gateway/cursor"
	"fernhollow.example/baton/internal/gateway/owner"
	"fernhollow.example/baton/internal/http/requestid"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/stage/readiness"
	"fernhollow.example/baton/internal/sys/clock"
	"fernhollow.example/baton/internal/sys/wallclocks"
	"fernhollow.example/baton/transport"
)

const (
	// maxMoves is how many of a generation's latest moves its trace keeps.
	maxMoves = 256
	// maxFound is how many running generations a lookup returns. Clients may reuse a request id.
	maxFound  = 64
	topicNews = "news"
)

// Trace says where a generation ran and why it moved. It holds no text and no tokens.
type Trace struct {
	ID string `json:"id"`
	// RequestID and Client are the request's RequestID and ClientName.
	RequestID string `json:"request_id,omitempty"`
	Client    string `json:"client,omitempty"`
	// Tier is "priority" or "batch", or empty for the standard one.
	Tier         string    `json:"tier,omitempty"`
	Gateway      string    `json:"gateway"`
	Began        time.Time `json:"began"`
	Ended        time.Time `json:"ended,omitzero"`
	PromptTokens int       `json:"prompt_tokens"`
	// Model is the model's name, and ModelVersion is [Gateway.ModelVersion].
	Model        string `json:"model,omitempty"`
	ModelVersion string `json:"model_version,omitempty"`
	// CachedTokens is how much of the prompt was found stored.
	CachedTokens int `json:"cached_tokens,omitempty"`
	// Tokens counts the output, with what was seen before a resume.
	Tokens int `json:"tokens"`
	// Resumes counts the earlier parts of the request, and SeenTokens the output that its client had from them.
	Resumes    int `json:"resumes,omitempty"`
	SeenTokens int `json:"seen_tokens,omitempty"`
	// Outcome is running, completed, cancelled, handed off or failed.
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`
	// Route is as first placed, by stage.
	Route []Placement `json:"route"`
	Moves []Move      `json:"moves,omitempty"`
	// Preemptions are the latest 256.
	Preemptions []Preemption `json:"preemptions,omitempty"`
	// FirstToken is the wait from acceptance, and LongestGap the longest wait since.
	FirstToken Wait `json:"first_token,omitzero"`
	LongestGap Wait `json:"longest_gap,omitzero"`
	// Gaps are the latest 256 waits between tokens that stood out, or came with a move. See [GatewayConfig.TraceGaps].
	Gaps []Wait `json:"-"`
	// Caller is the request's.
	Caller TraceContext `json:"-"`
}

// TraceContext names a caller's span, by the W3C's headers of these names.
type TraceContext struct{ TraceParent, TraceState string }

// Placement is a holder.
type Placement struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
}

// Move is a stage of a generation changing its holder.
type Move struct {
	ID    string    `json:"id"`
	At    time.Time `json:"at"`
	Stage int       `json:"stage"`
	From  Placement `json:"from"`
	To    Placement `json:"to"`
	// Reason is about From, such as "it exited".
	Reason string `json:"reason"`
	// If From stopped answering, Silent is for how long it had not been heard when it lost its work.
	// WaitedFor is the last thing that the gateway waited for before that, such as "witnesses".
	Silent    time.Duration `json:"silent_ns,omitempty"`
	WaitedFor string        `json:"waited_for,omitempty"`
	// It was Suspected after so much of that silence, and FencedAt is its end. The history keeps neither.
	Suspected time.Duration `json:"-"`
	FencedAt  time.Time     `json:"-"`
	// Position is where To went on.
	Position int `json:"position"`
}

// story is what a stream remembers for its trace.
type story struct {
	id                       cursor.ID
	requestID, clientName    string
	gateway                  string // its name at acceptance, which a pause may cost it
	began                    time.Time
	beganAt, firstAt         clock.Time
	promptTokens, seenTokens int
	ahead                    prompts // at acceptance
	route                    []link.Identity
	moves                    []Move
	gaps                     []span
	caller                   TraceContext
	resumedFrom              uint32 // see Resumption
	preemptions              []Preemption
	firstCourse, gapCourse   course // at the ends of those waits
}

func placementOf(holder link.Identity) Placement {
	return Placement{Name: holder.Name, Epoch: holder.Epoch.Number}
}

func (s *story) add(m owner.Move) Move {
	move := Move{
		ID: s.id.String(), At: time.Now(), Stage: m.Stage, From: placementOf(m.From), To: placementOf(m.To),
		Reason: m.Reason, Silent: m.Silence.Lasted, WaitedFor: m.Silence.WaitedFor, Position: m.Position,
	}
	if move.Suspected = m.Silence.Suspected; m.Silence.FencedAt > 0 {
		move.FencedAt = move.At.Add(m.Silence.FencedAt - clock.Now())
	}
	s.moves = append(s.moves[max(len(s.moves)+1-maxMoves, 0):], move)
	return move
}

func (k *sink) trace() Trace {
	t := Trace{
		ID: k.story.id.String(), Gateway: k.story.gateway, Began: k.story.began, PromptTokens: k.story.promptTokens,
		Tokens: k.seen + len(k.tokens), Outcome: "running", Moves: slices.Clone(k.story.moves),
		RequestID: k.story.requestID, Client: k.story.clientName, Tier: k.tier.unlessStandard(), Caller: k.story.caller, CachedTokens: k.cached,
		Preemptions: slices.Clone(k.story.preemptions),
		Model:       k.gateway.spec.Name, ModelVersion: k.gateway.fingerprint, Resumes: int(k.cursor.Resumes), SeenTokens: k.story.seenTokens,
	}
	for _, holder := range k.story.route {
		t.Route = append(t.Route, placementOf(holder))
	}
	return t
}

func (k *sink) traceWithWaits(now clock.Time) Trace {
	k.gateway.notePause(now)
	t := k.trace()
	t.FirstToken, t.LongestGap = k.waits(now)
	t.Gaps = k.gaps(now)
	return t
}

func (t Trace) ended(err error) Trace {
	t.Ended = time.Now()
	switch {
	case err == nil:
		t.Outcome = "completed"
	case errors.Is(err, ErrCancelled), errors.Is(err, owner.ErrSuperseded):
		t.Outcome = "cancelled"
	case errors.Is(err, ErrHandedOff), errors.Is(err, ErrCutOff):
		t.Outcome = "handed off"
	default:
		t.Outcome, t.Error = "failed", err.Error()
	}
	return t
}

// Trace returns the trace of a generation that this gateway is running, by its id or its RequestID.
func (g *Gateway) Trace(id string) (trace Trace, found bool) {
	if traces := g.runningTraces(id); len(traces) > 0 {
		return traces[0], true
	}
	return Trace{}, false
}

func (g *Gateway) runningTraces(id string) (traces []Trace) {
	g.process.Node.Inspect(func(now clock.Time) {
		for _, k := range g.sinks() {
			if k.story.isCalled(id) && len(traces) < maxFound {
				traces = append(traces, k.traceWithWaits(now))
			}
		}
	})
	return traces
}

// isCalled allows for a request id that has the form of a completion's, and has been taken for one.
func (s *story) isCalled(id string) bool {
	own := s.id.String()
	return id != "" && (own == id || strings.EqualFold(s.requestID, id) ||
		len(id) == len(own) && slices.ContainsFunc(requestid.CompletionPrefixes, func(prefix string) bool { return strings.EqualFold(s.requestID, prefix+id) }))
}

func (g *Gateway) answer(question node.Question) ([]byte, error) {
	switch question.Topic {
	case node.TopicDrain:
		g.Drain()
		return nil, nil
	case node.TopicLookup:
		return g.lookUp(question.Argument)
	case readiness.Topic:
		return g.objectionTo(question.Argument)
	case control.Topic:
		return g.answerCensus(question.Argument)
	case wallclocks.Topic:
		return g.answerClocks(question.Argument)
	case node.TopicTime:
		return g.Timesheet(), nil
	case node.TopicStatus:
		if g.config.OnStatus != nil {
			return g.config.OnStatus()
		}
	case topicNews:
		if g.config.OnNews != nil {
			return g.config.OnNews(question.Argument)
		}
	}
	return nil, fmt.Errorf("a gateway knows nothing of %q", question.Topic)
}

func (g *Gateway) lookUp(id string) ([]byte, error) {
	traces := g.runningTraces(id)
	switch {
	case g.config.OnSearch != nil:
		g.hooks.catchUp() // or one that has just ended would be in neither place
		stored, err := g.config.OnSearch(id)
		if traces = append(traces, stored...); len(traces) == 0 && err != nil {
			return nil, fmt.Errorf("the history of %s: %w", g.Name(), err)
		}
	case g.config.OnLookup != nil:
		g.hooks.catchUp()
		traces = append(traces, g.config.OnLookup(id)...)
	}
	return json.Marshal(traces)
}

// Lookup asks every gateway about a completion id or a RequestID. It returns a trace for each time that the
// request was accepted or resumed, oldest first, and an error for gateways that did not answer.
func Lookup(ctx context.Context, config Node, id string) ([]Trace, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	entries, err := config.Directory.List(ctx, roster.GatewayPrefix)
	if err != nil {
		return nil, err
	}
	var gateways []directory.Record
	for _, entry := range entries {
		gateways = append(gateways, entry.Record)
	}
	return LookupAt(ctx, config.Transport, gateways, id)
}

// LookupAt is [Lookup] among some gateways, and needs no directory. A record needs only its address.
func LookupAt(ctx context.Context, via transport.Transport, gateways []directory.Record, id string) ([]Trace, error) {
	traces, errs := make([][]Trace, len(gateways)), make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() {
			var body []byte
			if body, errs[i] = node.Ask(ctx, via, gateway, node.TopicLookup, id); errs[i] == nil {
				errs[i] = json.Unmarshal(body, &traces[i])
			}
		})
	}
	asking.Wait()
	all := slices.Concat(traces...)
	slices.SortFunc(all, func(a, b Trace) int { return a.Began.Compare(b.Began) })
	return all, errors.Join(errs...)
}
